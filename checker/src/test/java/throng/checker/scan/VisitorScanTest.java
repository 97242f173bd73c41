package throng.checker.scan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.ImmutableIntArray;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import throng.cluster.folder.ClusterSpec;
import throng.model.ClockSource;
import throng.model.Completeness;
import throng.model.Parameters;
import throng.model.PlaceBlock;

class VisitorScanTest {
  private static final Parameters PARAMETERS =
      Parameters.defaults(ClusterSpec.HALVERN, ClockSource.WALL);

  @Test
  void aPartOfOneEpochHasThatEpochsNumbersWhateverItsLadder() {
    long last = PARAMETERS.epochs().perSlot() - 1;
    PlaceSample sample =
        new PlaceSample(
            last,
            last,
            PARAMETERS.initialRules(),
            Completeness.WHOLE,
            new PlaceBlock.Entry(1, 1, 770, 700, ImmutableIntArray.of(667)));

    assertThat(VisitorScan.parts(PARAMETERS.epochs(), new TreeMap<>(Map.of(last, sample))))
        .map(VisitorScan::visitors)
        .containsExactly(new Numbers(770, 770, 902));
  }
}
