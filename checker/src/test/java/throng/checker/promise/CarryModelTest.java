package throng.checker.promise;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.client.Verdict.COUNTED;
import static throng.client.Verdict.DUPLICATE;
import static throng.client.Verdict.OUTSIDE;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.checker.evidence.Reading;
import throng.client.Verdict;

/** Phone 0's newest report is from outside, and is sent after the grace of its epoch, 1. */
class CarryModelTest {
  private SmallRun run;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    run = new SmallRun(folder, 1, 2);
  }

  @Test
  void itWasTakenIfTheFeedCouldHaveSentItAgain() {
    sendOutside(21_022, 22_000);

    assertThat(brokenIfAnOlderIs(DUPLICATE)).isEmpty();
    assertThat(brokenIfAnOlderIs(COUNTED)).containsExactly(Promise.P3);
  }

  @Test
  void itsFateIsUnknownIfItWasTooOldByItsVerdict() {
    sendOutside(21_022, 60_000);

    assertThat(brokenIfAnOlderIs(DUPLICATE)).isEmpty();
    assertThat(brokenIfAnOlderIs(COUNTED)).isEmpty();
  }

  @Test
  void itWasDroppedIfItWasTooOldWhenSent() {
    sendOutside(60_000, 60_000);

    assertThat(brokenIfAnOlderIs(DUPLICATE)).containsExactly(Promise.P3);
    assertThat(brokenIfAnOlderIs(COUNTED)).isEmpty();
  }

  private void sendOutside(long sentMillis, long answeredMillis) {
    Reading outside = new Reading(15_000, run.parameters.bounds().east() + 1, 45, 0, 0, false);
    run.sheet(1).send(0, outside, sentMillis);
    run.sheet(1).answer(0, OUTSIDE, 1, answeredMillis);
  }

  private Set<Promise> brokenIfAnOlderIs(Verdict verdict) {
    run.send(0, run.at(5_000, 0, 0), verdict, 1);
    Findings findings = new Findings();
    run.phones(findings);
    return findings.broken().keySet();
  }
}
