package throng.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.checker.promise.Findings;
import throng.city.Scenario;

class SeedOutcomeTest {
  @Test
  void aCheckThatHadNothingToCheckIsNamed() {
    Findings findings = new Findings();
    findings.count("answers_checked", 7);
    findings.count("reports_due_within_budget", 0);
    LoadPlan plan = new LoadPlan(1, Scenario.RUSH, 1, Duration.ZERO, Duration.ofSeconds(15));

    assertThat(SeedOutcome.of(plan, Path.of("run"), findings).idleChecks())
        .contains(
            "the share of phones that is counted", "the share of reports that is acknowledged")
        .doesNotContain("exact counts");
  }

  @Test
  @ExpectedToFail("test-22: a run passes though its checks had no work")
  void aRunThatCheckedNothingDoesNotPass() {
    LoadPlan plan = new LoadPlan(1, Scenario.RUSH, 1, Duration.ZERO, Duration.ofSeconds(15));

    assertThat(SeedOutcome.of(plan, Path.of("run"), new Findings()).passed()).isFalse();
  }
}
