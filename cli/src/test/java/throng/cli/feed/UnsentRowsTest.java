package throng.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Remains;
import throng.model.Epochs;

class UnsentRowsTest {
  private static final Epochs EPOCHS = new Epochs(10_000);

  private int declared;
  private long phone;

  /** One phone of three has no position in any row, and then no time either. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void inAFileThatIsSortedByPhoneEachEpochHasItsBadRows(boolean timed) {
    List<Long> marked = new ArrayList<>();
    UnsentRows rows = new UnsentRows(true, EPOCHS, row -> marked.add(row.phone()));
    for (phone = 1; phone <= 3; phone++) {
      for (long epoch = 100; epoch < 120; epoch++) {
        long time = timed ? EPOCHS.startMillis(epoch) : Remains.NO_TIME;
        if (phone == 2) {
          rows.add(new Remains(phone, time, Double.NaN, Double.NaN, 0), new Span(100, 119));
        } else {
          rows.read(phone, epoch);
        }
      }
    }

    for (long epoch = 100; epoch < 120; epoch++) {
      rows.reach(epoch);
      assertThat(marked).containsExactly(2L);
      marked.clear();
    }
  }

  @Test
  void aReplayDeclaresEachRowInItsOwnEpoch() {
    UnsentRows rows = new UnsentRows(true, EPOCHS, row -> declared++);
    for (long epoch : new long[] {7, 9, 9, 8}) {
      rows.read(++phone, epoch);
      rows.add(Remains.NOTHING, Span.EMPTY);
    }

    assertThat(declared).isZero();
    rows.reach(8);
    assertThat(declared).isEqualTo(2);
    rows.reach(9);
    assertThat(declared).isEqualTo(4);
  }

  @Test
  void unwantedRowsAreDeclaredOnlyIfTheyAreFarOffAndAmongWantedOnes() {
    UnsentRows rows = new UnsentRows(false, EPOCHS, row -> declared++);
    rows.addUnwanted(3_600_000);
    IntStream.range(0, 200).forEach(row -> rows.read(++phone, 7));
    rows.addUnwanted(5000);
    rows.addUnwanted(3_600_000);
    rows.read(++phone, 8);
    rows.addUnwanted(3_600_000);

    assertThat(declared).isEqualTo(1);
  }

  @Test
  void aShuffledFileHasNothingToDeclare() {
    UnsentRows rows = new UnsentRows(true, EPOCHS, row -> declared++);
    Random random = new Random(1);
    for (int row = 0; row < 1000; row++) {
      rows.read(++phone, random.nextInt(20));
      rows.addUnwanted(3_600_000);
    }
    rows.reach(20);

    assertThat(declared).isZero();
  }

  @Test
  void aLiveFeedDeclaresAtOnce() {
    UnsentRows rows = new UnsentRows(false, EPOCHS, row -> declared++);
    rows.read(++phone, 7);
    rows.add(Remains.NOTHING, Span.EMPTY);

    assertThat(declared).isEqualTo(1);
  }
}
