package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.cli.CheckedRuns.PHONES;
import static throng.cli.CheckedRuns.PROMISED;
import static throng.cli.CheckedRuns.SEED;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import throng.checker.LoadPlan;
import throng.checker.fault.FaultKind;
import throng.checker.fault.Schedule;
import throng.city.Scenario;
import throng.model.Parameters;

/**
 * Runs of {@code chaos} with the usual 10 s epochs, which leave a fault only 5 of the promised 15
 * seconds. Every other promise is checked too.
 */
class FreshnessIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void slowAndThinLinksLoseNoReportAndDelayNoCount() throws IOException {
    run(EnumSet.of(FaultKind.SLOW_LINK, FaultKind.SLOW_FOLLOWER, FaultKind.THIN_FOLLOWER));
  }

  @Test
  void faultsInTurnLoseNoReportAndDelayNoCount() throws IOException {
    run(EnumSet.of(FaultKind.KILLS_IN_TURN, FaultKind.ROLLING_RESTART, FaultKind.QUICK_SUCCESSION));
  }

  private void run(Set<FaultKind> faults) throws IOException {
    Map<String, Long> figures =
        CheckedRuns.run(
            folder,
            new LoadPlan(SEED, Scenario.RUSH, PHONES, Duration.ZERO, PROMISED),
            Parameters.DEFAULT_MAX_CELL,
            Parameters.DEFAULT_EPOCH_MILLIS,
            Schedule.onceEach(SEED, faults));

    assertThat(faults).allSatisfy(kind -> assertThat(figures).containsKey("fault_" + kind));
    assertThat(figures.get("slowest_send_to_count_ms")).isPositive();
    assertThat(figures.get("phones_counted_within_budget")).isPositive();
    System.err.printf(
        "%s: the slowest report took %d ms to be counted%n",
        faults, figures.get("slowest_send_to_count_ms"));
  }
}
