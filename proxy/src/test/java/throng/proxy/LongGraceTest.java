package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ContiguousSet;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.client.Verdict;
import throng.client.wire.Origin;
import throng.model.SourceStatus;
import throng.proxy.ProxyCluster.Sent;

/** The shortest epoch and the longest grace leave the most epochs open at once. */
class LongGraceTest {
  private final ProxyCluster cluster = ProxyCluster.withEpochAndGrace(1000, 60_000);

  @Test
  void reportsAreHeldWhileNothingIsSealedForOverAMinute() {
    Feed feed = cluster.feed("a");
    List<Sent> last = new ArrayList<>();
    cluster.proxies.forEach(proxy -> cluster.ledger.cutOff().add(proxy.name()));
    for (int second = 0; second < 150; second++) {
      List<Sent> sent = cluster.sendCrowd(feed, 10, cluster.world.nowMillis());
      last.addAll(second < 100 ? List.of() : sent);
      cluster.world.runFor(1000);
    }
    cluster.ledger.cutOff().clear();
    cluster.finish(feed);

    assertThat(last).extracting(each -> each.verdict).containsOnly(Verdict.COUNTED);
  }

  @Test
  void aFeedOfManyPartsAccountsForEveryOpenEpoch() {
    Feed feed = cluster.feed("a", FeedSource.named("topic").shared());
    feed.parts().hold(ContiguousSet.closedOpen(0, Origin.MAX_PARTS), Origin.MAX_PARTS);
    feed.parts().turnTo(0);
    for (int second = 0; second < 100; second++) {
      cluster.sendCrowd(feed, 20, cluster.world.nowMillis());
      cluster.world.runFor(1000);
    }

    assertThat(cluster.sources()).extracting(SourceStatus::complete).containsExactly(true);
  }
}
