package throng.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HiddenRecordTest extends MemberOnATopic {
  @Test
  void anOffsetThatIsOffByOneLosesNothingSilently() {
    numberInSecond = at -> at + (at >= 300 && at < 350 ? 1 : 0);
    now = 13_000;
    run(8000);

    assertThat(sent.size() + skipped[1] + inGaps[1]).isEqualTo(4200);
  }
}
