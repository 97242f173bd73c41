package throng.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class HiddenRecordTest extends MemberOnATopic {
  @Test
  @ExpectedToFail("feed-59: a false offset that hides exactly one record is not declared")
  void anOffsetThatIsOffByOneLosesNothingSilently() {
    numberInSecond = at -> at + (at >= 300 && at < 350 ? 1 : 0);
    now = 13_000;
    run(8000);

    assertThat(sent.size() + skipped[1] + inGaps[1]).isEqualTo(4200);
  }
}
