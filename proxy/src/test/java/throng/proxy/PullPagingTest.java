package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.client.Verdict;
import throng.client.wire.Rows;
import throng.model.ClockSource;
import throng.proxy.wire.ProxyProtocol;
import throng.proxy.wire.ProxyProtocol.Pull;
import throng.testkit.World;

class PullPagingTest {
  private static final int PHONES = 5 * ProxyProtocol.PULL_BYTES / Rows.BYTES;

  @Test
  void aHolderThatMissedMoreThanAPageFetchesItAllAndCanGiveTheVerdicts() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.WALL, 1 << 28);
    World world = cluster.world;
    Feed feed = cluster.feed("a");
    world.runFor(10_000 - world.nowMillis() % 10_000);
    cluster.sendCrowd(feed, 2000, world.nowMillis());
    world.runFor(11_500);

    String absent = cluster.ledger.leader().equals("proxy-0") ? "proxy-1" : "proxy-0";
    world.isolate(List.of(absent));
    world.runFor(1000);
    cluster.sent.clear();
    cluster.sendCrowd(feed, PHONES, world.nowMillis());
    world.runFor(3000);
    world.heal();
    List<Pull> pulls = new ArrayList<>();
    world.tap(call -> call.request(ProxyProtocol.PULL).ifPresent(pulls::add));
    world.runUntil(() -> cluster.sent.get(0).verdict != null, 15_000);
    cluster.finish(feed);

    assertThat(cluster.totals()).isEqualTo(Map.of(Verdict.COUNTED, (long) PHONES));
    assertThat(pulls).as("a few pages, and not a call for each shard").hasSizeBetween(4, 10);
    assertThat(cluster.healthy()).as("it made its tables, and need not copy them").isTrue();
  }
}
