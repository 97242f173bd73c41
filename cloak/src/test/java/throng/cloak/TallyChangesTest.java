package throng.cloak;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Motions;

/** Holds the merge with no branches to a sorted map, and to the plain writer's bytes. */
class TallyChangesTest {
  private final TallyChanges merger = new TallyChanges();

  @ParameterizedTest
  @ValueSource(ints = {4, 9, 16, 24, 31, 41})
  void stepsAndCountsOfEveryLengthAreMerged(int keyBits) {
    Random random = new Random(keyBits);
    SortedMap<Long, Integer> users = new TreeMap<>();
    CellTally tally = TallyChanges.EMPTY;
    for (int round = 0; round < 60; round++) {
      users.keySet().removeIf(key -> !isStill(key));
      for (Map.Entry<Long, Integer> each : Map.copyOf(users).entrySet()) {
        change(users, each.getKey(), -random.nextInt(each.getValue() + 1));
      }
      for (int left = random.nextInt(round % 2 == 0 ? 5 : 700); left > 0; left--) {
        int crowd = random.nextInt(50) == 0 ? random.nextInt(300) : 0;
        long key = random.nextLong(1L << keyBits);
        change(users, random.nextBoolean() ? key : key & -(1 << Motions.BITS), 1 + crowd);
      }

      tally = merger.applyToStill(tally);

      CellTally.Writer plain = new CellTally.Writer();
      users.forEach(plain::add);
      assertThat(tally.bytes()).isEqualTo(plain.finish().bytes());
      assertThat(TallyChanges.sum(tally, TallyChanges.EMPTY).bytes()).isEqualTo(tally.bytes());
    }
  }

  @Test
  void aUserCannotLeaveACellThatHasNone() {
    merger.changes().add(TallyChanges.of(64, -1));

    assertThatIllegalStateException().isThrownBy(() -> merger.applyToStill(TallyChanges.EMPTY));
  }

  private static boolean isStill(long key) {
    return Doubt.isStill((int) key & ((1 << Motions.BITS) - 1));
  }

  private void change(SortedMap<Long, Integer> users, long key, int by) {
    for (int i = 0; i < Math.abs(by); i++) {
      merger.changes().add(TallyChanges.of(key, Integer.signum(by)));
    }
    users.merge(key, by, (had, more) -> had + more == 0 ? null : had + more);
  }
}
