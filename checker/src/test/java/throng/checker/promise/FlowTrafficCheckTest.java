package throng.checker.promise;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import throng.cluster.folder.ClusterSpec;
import throng.model.ClockSource;
import throng.model.Parameters;
import throng.model.flows.FlowBlock;
import throng.model.flows.FlowLevel;
import throng.model.flows.FlowPairs;
import throng.model.flows.FlowPeriod;
import throng.model.flows.FlowRow;
import throng.model.flows.FlowRules;

class FlowTrafficCheckTest {
  private static final FlowPeriod HOUR = new FlowPeriod(1200, 1212, false);
  private static final long CLOSED = 30 * (1212 + 4);

  private final Findings findings = new Findings();
  private final FlowTrafficCheck check =
      new FlowTrafficCheck(Parameters.defaults(ClusterSpec.HALVERN, ClockSource.WALL), findings);

  @Test
  void anHourItsDayAndTheNextHourAreNoRepeat() {
    check.onBlock(block(CLOSED, HOUR, 20, List.of()));
    check.onBlock(block(CLOSED, new FlowPeriod(924, 1212, true), 20, List.of()));
    check.onBlock(block(CLOSED + 360, new FlowPeriod(1212, 1224, false), 20, List.of()));

    assertThat(findings.examples()).isEmpty();
  }

  @Test
  void aSecondReleaseOfAnySlotIsFound() {
    check.onBlock(block(CLOSED, HOUR, 20, List.of()));
    check.onBlock(block(CLOSED + 360, new FlowPeriod(1211, 1224, false), 20, List.of()));

    assertThat(findings.broken()).containsOnlyKeys(Promise.P6);
  }

  @Test
  void anEarlyReleaseAndALowerKAreFound() {
    FlowRow row = new FlowRow(FlowLevel.GROUP, FlowPairs.of(0, 0), 39, -1, -1);

    check.onBlock(block(CLOSED - 1, HOUR, 19, List.of(row)));

    assertThat(findings.broken()).containsOnlyKeys(Promise.P4, Promise.P5);
  }

  private static FlowBlock block(long epoch, FlowPeriod period, int k, List<FlowRow> rows) {
    return new FlowBlock(epoch, period, 0, new FlowRules(k, 1), 0, rows);
  }
}
