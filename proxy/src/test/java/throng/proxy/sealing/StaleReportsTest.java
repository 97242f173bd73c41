package throng.proxy.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Coverage when a source has nothing but reports that are minutes or hours old. */
class StaleReportsTest extends TwoTowns {
  @Test
  void aNextRunThatIsMinutesBehindLacksItsTown() {
    start(cluster.feed("east"));
    east.feed.finish();
    east.feed = null;
    run(40_000);
    east.feed = cluster.feed("again");
    east.lagMillis = 200_000;
    run(30_000);
    before = released().size();
    run(60_000);

    assertTrueThroughout();
  }

  @Test
  void soDoesOneThatIsBehindInOneOfItsTowns() {
    start(cluster.feed("east"));
    west.feed.finish();
    east.feed.finish();
    west.feed = cluster.feed("again");
    east.feed = null;
    run(40_000);
    east.feed = west.feed;
    east.lagMillis = 200_000;
    run(30_000);
    before = released().size();
    run(40_000);

    assertTrueThroughout();
  }

  @Test
  @ExpectedToFail("cover-18: one request of stale reports makes coverage unknown")
  void oneRequestOfYesterdaysReportsChangesNothing() {
    start(cluster.feed("east"));
    cluster.sendCrowd(cluster.mute("stale"), 100, cluster.world.nowMillis() - 24 * HOUR_MILLIS);
    run(60_000);

    assertThat(afterFault()).allMatch(each -> each.coverage() == 1);
  }
}
