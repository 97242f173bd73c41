package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import throng.checker.ChaosRun;
import throng.checker.LoadPlan;
import throng.checker.SeedOutcome;
import throng.checker.fault.FaultKind;
import throng.checker.fault.Schedule;
import throng.cluster.folder.ClusterSpec;
import throng.model.ClockSource;
import throng.model.Parameters;

/** Runs of {@code chaos} that must break no promise. */
final class CheckedRuns {
  /** It gives the same load and faults at any hour. {@code -Dseed=N} tries others. */
  static final long SEED = Long.getLong("seed", 1);

  static final int PHONES = 30_000;

  /** The longest that a report may take from being sent to being counted. */
  static final Duration PROMISED = Duration.ofSeconds(15);

  private CheckedRuns() {}

  /** Returns the run's figures. Its record stays in the folder. */
  static Map<String, Long> run(
      Path folder, LoadPlan plan, int maxCell, long epochMillis, Schedule schedule)
      throws IOException {
    Parameters parameters =
        new Parameters(
                ClusterSpec.HALVERN,
                Parameters.DEFAULT_K,
                Parameters.DEFAULT_MIN_CELL,
                maxCell,
                Parameters.DEFAULT_SPEEDS,
                epochMillis,
                Parameters.DEFAULT_GRACE_MILLIS,
                Parameters.DEFAULT_RETENTION_MILLIS,
                ClockSource.WALL)
            .withCarry(ChaosRun.usualCarryMillis(epochMillis));
    ClusterSpec spec = ClusterSpec.of(parameters);
    SeedOutcome outcome =
        new ChaosRun(plan, schedule, folder, System.err::println)
            .run(
                schedule.uses(FaultKind.SITE)
                    ? spec.withNodes(spec.proxies(), ChaosRun.FEWEST_SERVERS_IN_SITES, 1)
                    : spec);
    assertThat(outcome.examples()).as("broken promises; the record is in %s", folder).isEmpty();
    return outcome.figures();
  }
}
