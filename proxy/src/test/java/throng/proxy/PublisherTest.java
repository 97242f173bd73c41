package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.client.Verdict;
import throng.model.ClockSource;

class PublisherTest {
  @Test
  void noBlockLeavesWhileStorageRefusesItsNotice() {
    Town town = new Town(1, 3, 10_000, ClockSource.WALL);
    Feed feed = town.feed("a");
    town.archive.refuseNotices(true);
    long epoch = town.sendCrowd(feed, 10, town.world.nowMillis()).get(0).epoch;
    town.world.runFor(20_000);
    assertThat(town.archive.hasBlocksOf(epoch)).isFalse();

    town.archive.refuseNotices(false);
    town.finish(feed);
    assertThat(town.totals()).isEqualTo(Map.of(Verdict.COUNTED, 10L));
  }
}
