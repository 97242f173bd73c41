package throng.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import throng.checker.fault.FaultKind;
import throng.checker.fault.Schedule;
import throng.checker.promise.Findings;
import throng.city.Scenario;

class SeedOutcomeTest {
  @Test
  void aCheckThatHadNothingToCheckIsNamed() {
    Findings findings = new Findings();
    findings.count("answers_checked", 7);
    findings.count("reports_due_within_budget", 0);
    LoadPlan plan = new LoadPlan(1, Scenario.RUSH, 1, Duration.ZERO, Duration.ofSeconds(15));

    assertThat(SeedOutcome.of(plan, Path.of("run"), findings, SeedOutcome.SAFETY).idleChecks())
        .contains(
            "the share of phones that is counted", "the share of reports that is acknowledged")
        .doesNotContain("exact counts");
  }

  @Test
  void aRunThatCheckedNothingDoesNotPass() {
    LoadPlan plan = new LoadPlan(1, Scenario.RUSH, 1, Duration.ZERO, Duration.ofSeconds(15));

    assertThat(SeedOutcome.of(plan, Path.of("run"), new Findings(), SeedOutcome.SAFETY).passed())
        .isFalse();
  }

  @Test
  void aDeadFeedsRunPassesOnlyOnceACoverageWasDemanded() {
    LoadPlan plan = new LoadPlan(1, Scenario.RUSH, 1, Duration.ZERO, Duration.ofSeconds(15));
    Set<String> needed = SeedOutcome.neededBy(Schedule.onceEach(1, Set.of(FaultKind.DEAD_FEED)));
    Findings findings = new Findings();
    SeedOutcome.SERVICE.forEach(figure -> findings.count(figure, 1));
    findings.count("short_counts_checked", 1);
    findings.count("coverages_checked_under_1", 1);

    assertThat(SeedOutcome.of(plan, Path.of("run"), findings, needed).missedChecks())
        .containsExactly("a coverage that must be known");
    findings.count("coverages_demanded", 1);
    assertThat(SeedOutcome.of(plan, Path.of("run"), findings, needed).passed()).isTrue();
  }
}
