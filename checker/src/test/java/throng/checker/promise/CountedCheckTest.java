package throng.checker.promise;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.client.Verdict.COUNTED;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.checker.load.Population;
import throng.city.Scenario;
import throng.model.Completeness;

class CountedCheckTest {
  @TempDir Path folder;

  @Test
  void phonesThatRunOutAreDueWhileTheFeedsSend() throws IOException {
    assertThat(brokenIfSomeRunOutInEpoch4(new SmallRun(folder, 1, 5)))
        .containsExactly(Promise.AVAILABLE);
  }

  @Test
  void noneIsDueInAnEpochThatIsCarriedAfterTheFeedsHaveClosed() throws IOException {
    assertThat(brokenIfSomeRunOutInEpoch4(new SmallRun(folder, 1, 4))).isEmpty();
  }

  private static Set<Promise> brokenIfSomeRunOutInEpoch4(SmallRun run) {
    for (int phone = 0; phone < 1_000; phone++) {
      long epoch = phone < 20 ? 1 : 3;
      run.send(phone, run.at(epoch * 10_000, 0, 0), COUNTED, epoch);
    }
    run.publish(3, 1_000, Completeness.COMPLETE);
    run.publish(4, 980, Completeness.COMPLETE);
    Findings findings = new Findings();
    new CountedCheck(run.history(), run.times, findings)
        .check(
            run.phones(findings, 4),
            new Population(run.parameters, Scenario.NIGHT, 1, 1_000, 0, 0),
            run.reports.epochs().last());
    return findings.broken().keySet();
  }
}
