package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.model.Coverage;

/** Two sources carry the same phones. */
class TwoPathsTest extends TwoTowns {
  @Test
  @ExpectedToFail(
      value = "cover-141: a source that closes is missed though another has all its phones",
      withExceptions = AssertionError.class)
  void oneMayClose() {
    west = town(Town.WEST, PHONES, runOf("first"));
    east = town(Town.WEST, PHONES, runOf("second"));
    west.lagMillis = 200;
    run(120_000);

    close(east);
    run(120_000);

    assertThat(now(west).said()).isEqualTo(Coverage.COMPLETE);
  }
}
