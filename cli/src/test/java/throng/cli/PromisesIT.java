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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.checker.FlowReplay;
import throng.checker.LoadPlan;
import throng.checker.SeedOutcome;
import throng.checker.evidence.OldHours;
import throng.checker.fault.FaultKind;
import throng.checker.fault.Schedule;
import throng.checker.fault.Schedule.Severity;
import throng.city.Scenario;
import throng.cluster.folder.ClusterSpec;
import throng.model.Parameters;

/**
 * Short runs of {@code chaos}: real processes, with every report, answer and stored byte checked
 * against every promise. The assertions here add that each run did what it was meant to. Epochs are
 * short, so that many pass; {@link FreshnessIT} has the usual ones.
 */
class PromisesIT {
  private static final long EPOCH_MILLIS = 2_000;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  /** The checker finds it wrong if a tile under k is counted, or refused before its epoch ends. */
  @ParameterizedTest
  @ValueSource(ints = {Parameters.DEFAULT_MAX_CELL, Parameters.DEFAULT_MIN_CELL})
  void atNightSparseReportsWaitAndAreThenRefused(int maxCell) throws IOException {
    // It takes more phones to fill any 100 m cell.
    int phones = maxCell == Parameters.DEFAULT_MIN_CELL ? 5 * PHONES : PHONES;
    LoadPlan plan = new LoadPlan(SEED, Scenario.NIGHT, phones, Duration.ZERO, PROMISED);

    Map<String, Long> figures = run(plan, maxCell, Set.of(FaultKind.KILL), Severity.ANY);

    assertThat(figures).containsKeys("verdict_sparse", "verdict_counted");
    if (phones > PHONES) {
      assertThat(figures.get("early_scans")).isPositive();
    }
  }

  /** Answers with blanks for excluded ground are not scanned, so it also runs with none. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void killingTheLeaderAndAStorageServerLosesNoAcknowledgedReport(boolean excluding)
      throws IOException {
    LoadPlan plain = new LoadPlan(SEED, Scenario.STADIUM, PHONES, Duration.ofSeconds(5), PROMISED);
    LoadPlan plan = excluding ? plain.withExclusions() : plain;

    Map<String, Long> figures =
        run(plan, Parameters.DEFAULT_MAX_CELL, Set.of(FaultKind.KILL), Severity.WORST_MOMENT);

    assertThat(figures.get("fault_kill")).isGreaterThanOrEqualTo(2);
    assertThat(figures).containsKeys("verdict_counted", "bounds_checked_series");
    if (excluding) {
      assertThat(figures).containsKeys("reports_opted_out", "reports_on_excluded_ground");
    }
  }

  @Test
  void everyPromiseHoldsUnderMixedFaults() throws IOException {
    LoadPlan plan = new LoadPlan(SEED, Scenario.RUSH, PHONES, Duration.ofSeconds(45), PROMISED);

    Map<String, Long> figures =
        run(
            plan,
            Parameters.DEFAULT_MAX_CELL,
            EnumSet.range(FaultKind.KILL, FaultKind.REPLACE),
            Severity.ANY);

    assertThat(figures)
        .containsKeys(
            "slowest_recovery_ms",
            "closed_answers_repeated",
            "holdbacks_sampled",
            "objects_still",
            "objects_moving",
            "phones_nowhere",
            "verdict_late",
            "verdict_duplicate",
            "verdict_outside");
  }

  @Test
  void otherHistoriesLostFilesClockJumpsAndFaultsInTurnBreakNoPromise() throws IOException {
    Set<FaultKind> faults = EnumSet.range(FaultKind.FOREIGN_FILES, FaultKind.REMOVALS_IN_TURN);
    LoadPlan plan = new LoadPlan(SEED, Scenario.RUSH, PHONES, Duration.ZERO, PROMISED);

    Map<String, Long> figures =
        run(
            plan,
            Parameters.DEFAULT_MAX_CELL,
            Schedule.onceEach(SEED, faults).withOldHours(OldHours.FEWEST));

    if (figures.containsKey("skipped_clock-jump") && !"true".equals(System.getenv("CI"))) {
      System.err.println("SKIPPED: the clock's jump needs faketime");
      faults.remove(FaultKind.CLOCK_JUMP);
    }
    assertThat(faults).allSatisfy(kind -> assertThat(figures).containsKey("fault_" + kind));
  }

  @Test
  void carryAndCoverageHoldThroughSlowNodesALostSiteAndADeadFeed() throws IOException {
    Set<FaultKind> faults = EnumSet.of(FaultKind.SLOW, FaultKind.SITE, FaultKind.TAKEOVER);
    LoadPlan plan = new LoadPlan(SEED, Scenario.RUSH, PHONES, Duration.ZERO, PROMISED);

    Map<String, Long> figures =
        run(plan, Parameters.DEFAULT_MAX_CELL, Schedule.onceEach(SEED, faults));

    assertThat(figures.get("coverages_checked_under_1")).isPositive();
    assertThat(figures.get("phones_counted_within_budget")).isPositive();
  }

  @Test
  void aDeadFeedsPhonesAreMissingUntilTheyReportAgain() throws IOException {
    LoadPlan plan = new LoadPlan(SEED, Scenario.RUSH, PHONES, Duration.ZERO, PROMISED);

    Map<String, Long> figures =
        run(
            plan,
            Parameters.DEFAULT_MAX_CELL,
            Schedule.onceEach(SEED, EnumSet.of(FaultKind.DEAD_FEED)));

    assertThat(figures)
        .containsKeys("short_counts_checked", "coverages_checked_under_1", "coverages_demanded")
        .containsEntry("coverages_uneven_off", 0L)
        .doesNotContainKey("coverages_unknown_once_complete");
  }

  /** With no unruly feed the whole service area can be complete, and must get a coverage. */
  @Test
  void stoppedFeedsAreIncompleteAndDeploysAndPhonesThatSwitchOffAreNot() throws IOException {
    LoadPlan plan =
        new LoadPlan(SEED, Scenario.RUSH, PHONES, Duration.ZERO, PROMISED).withoutUnrulyFeeds();

    Map<String, Long> figures =
        run(
            plan,
            Parameters.DEFAULT_MAX_CELL,
            Schedule.onceEach(SEED, EnumSet.range(FaultKind.CLOSED_FEED, FaultKind.SWITCH_OFF)));

    assertThat(figures)
        .containsKeys("complete_checked_true", "short_counts_checked", "coverages_demanded");
  }

  @Test
  void coverageShowsWhatAnOverloadSheds() throws IOException {
    LoadPlan plan = new LoadPlan(SEED, Scenario.RUSH, PHONES, Duration.ZERO, PROMISED);

    Map<String, Long> figures =
        run(
            plan,
            Parameters.DEFAULT_MAX_CELL,
            Schedule.onceEach(SEED, EnumSet.of(FaultKind.OVERLOAD)));

    assertThat(figures.get("coverages_checked_under_1")).isPositive();
    assertThat(figures).containsKeys("verdict_overloaded", "coverages_demanded");
  }

  @Test
  void killingAProxyAndAStorageServerChangesNoTableOfFlows() throws IOException {
    LoadPlan plan = new LoadPlan(SEED, Scenario.RUSH, 3000, Duration.ZERO, PROMISED);

    SeedOutcome outcome =
        new FlowReplay(plan, folder, System.err::println)
            .run(ClusterSpec.of(FlowReplay.parameters(0)));

    assertThat(outcome.examples()).as("broken promises; the record is in %s", folder).isEmpty();
    assertThat(outcome.figures())
        .containsKeys("flow_numbers_checked", "flow_medians_checked", "flow_legs_rationed");
  }

  private Map<String, Long> run(
      LoadPlan plan, int maxCell, Set<FaultKind> faults, Severity severity) throws IOException {
    return run(plan, maxCell, new Schedule(plan.seed(), faults, severity));
  }

  private Map<String, Long> run(LoadPlan plan, int maxCell, Schedule schedule) throws IOException {
    return CheckedRuns.run(folder, plan, maxCell, EPOCH_MILLIS, schedule);
  }
}
