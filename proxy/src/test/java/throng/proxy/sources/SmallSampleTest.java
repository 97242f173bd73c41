package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.proxy.ProxyCluster;

/** Which phones are shed is chance, and in a small service area that shows. */
class SmallSampleTest extends TwoTowns {
  @Test
  @ExpectedToFail(
      value = "cover-94: a small service area's coverage is off while it is shed",
      withExceptions = AssertionError.class)
  void itsCoverageIsRightOrWithheld() {
    use(ProxyCluster.withCarry(30_000, 3, 400));
    west = town(Town.WEST, 300, cluster.feed("west"));
    settle();
    for (long period : new long[] {4000, 3000, 2000}) {
      west.periodMillis = period;
      run(50_000);
    }
    unseen = epochsSinceFault();

    assertThat(sinceEverywhere())
        .noneMatch(each -> Math.abs(each.said().share() - each.counted()) > DOUBT);
  }
}
