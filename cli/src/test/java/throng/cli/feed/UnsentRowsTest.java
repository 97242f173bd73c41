package throng.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UnsentRowsTest {
  private int declared;

  @Test
  void aReplayDeclaresEachRowInItsOwnEpoch() {
    UnsentRows rows = new UnsentRows(true, 10_000, () -> declared++);
    for (long epoch : new long[] {7, 9, 9, 8}) {
      rows.read(epoch);
      rows.add();
    }

    assertThat(declared).isZero();
    rows.reach(8);
    assertThat(declared).isEqualTo(2);
    rows.reach(9);
    assertThat(declared).isEqualTo(4);
  }

  @Test
  void unwantedRowsAreDeclaredOnlyIfTheyAreFarOffAndAmongWantedOnes() {
    UnsentRows rows = new UnsentRows(false, 10_000, () -> declared++);
    rows.addUnwanted(3_600_000);
    IntStream.range(0, 200).forEach(row -> rows.read(7));
    rows.addUnwanted(5000);
    rows.addUnwanted(3_600_000);
    rows.read(8);
    rows.addUnwanted(3_600_000);

    assertThat(declared).isEqualTo(1);
  }

  @Test
  void aShuffledFileHasNothingToDeclare() {
    UnsentRows rows = new UnsentRows(true, 10_000, () -> declared++);
    Random random = new Random(1);
    for (int row = 0; row < 1000; row++) {
      rows.read(random.nextInt(20));
      rows.addUnwanted(3_600_000);
    }
    rows.reach(20);

    assertThat(declared).isZero();
  }

  @Test
  void aLiveFeedDeclaresAtOnce() {
    UnsentRows rows = new UnsentRows(false, 10_000, () -> declared++);
    rows.read(7);
    rows.add();

    assertThat(declared).isEqualTo(1);
  }
}
