package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.client.wire.Batch;
import throng.client.wire.FeedProtocol;
import throng.client.wire.FeedProtocol.Ask;
import throng.client.wire.Rows;
import throng.client.wire.Shards;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.Role;
import throng.net.rpc.Network;
import throng.proxy.wire.ProxyProtocol;
import throng.testkit.SimMachine;
import throng.testkit.World;

/** Slowness that every proxy shares must not multiply the traffic. */
class CongestionTest {
  private static final int REPORTS = 3000;

  @Test
  void whenEveryLinkIsSlowARowIsCopiedOnlyAFewTimes() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 12, 10_000, ClockSource.WALL);
    World world = cluster.world;
    Feed feed = cluster.feed("a");
    world.runFor(10_000 - world.nowMillis() % 10_000);
    long[] rows = new long[2];
    world.tap(
        call -> {
          call.request(FeedProtocol.SUBMIT).ifPresent(batch -> rows[0] += rows(batch));
          call.request(ProxyProtocol.HOLD).ifPresent(batch -> rows[1] += rows(batch));
        });
    cluster.proxies.forEach(proxy -> world.delay(proxy.name(), 110));

    for (int phone = 0; phone < REPORTS; phone++) {
      cluster.send(feed, new Report("p" + phone, world.nowMillis(), 45.0005, 10.0005, 0, 0));
      world.runFor(2);
    }
    world.runFor(2000);
    cluster.proxies.forEach(proxy -> world.delay(proxy.name(), 0));
    cluster.finish(feed);

    assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED);
    assertThat(rows[0]).as("rows that the feed sent").isBetween((long) REPORTS, 2L * REPORTS);
    assertThat(rows[1]).as("rows that proxies copied").isBetween((long) REPORTS, 3L * REPORTS);
  }

  /** Each proxy stands still for half of the time, so none is better than a shard's own. */
  @Test
  void whenEveryProxyIsBusyAFeedDoesNotGoRoundThem() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 6, 10_000, ClockSource.WALL);
    World world = cluster.world;
    Feed feed = cluster.feed("a");
    world.runFor(10_000 - world.nowMillis() % 10_000);
    long settled = world.nowMillis() + 3000;
    long[] rows = new long[1];
    world.tap(
        call ->
            call.request(FeedProtocol.SUBMIT)
                .filter(batch -> world.nowMillis() > settled)
                .ifPresent(batch -> rows[0] += rows(batch)));

    for (int phone = 0; phone < 800; phone++) {
      cluster.send(feed, new Report("p" + phone, world.nowMillis(), 45.0005, 10.0005, 0, 0));
      if (phone % 15 == 0) {
        cluster.proxies.get(phone / 15 % 6).work(450);
      }
      world.runFor(10);
    }
    cluster.finish(feed);

    assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED);
    assertThat(rows[0]).as("of the last 500 rows, and some that lingered").isBetween(500L, 600L);
  }

  @ParameterizedTest
  @CsvSource({"3, false", "1, true"})
  void aFeedSendsItsEpochAgainOnlyIfProxiesOfTwoSitesRestart(int second, boolean again) {
    ProxyCluster cluster = ProxyCluster.inRacks(1, "abcabc", Long.MAX_VALUE);
    World world = cluster.world;
    Feed feed = cluster.feed("a");
    world.runFor(10_000 - world.nowMillis() % 10_000);
    cluster.sendCrowd(feed, 500, world.nowMillis());
    world.runFor(2000);
    long[] rows = new long[1];
    world.tap(call -> call.request(FeedProtocol.SUBMIT).ifPresent(batch -> rows[0] += rows(batch)));

    cluster.proxies.get(0).restart();
    cluster.proxies.get(second).restart();
    cluster.finish(feed);

    assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED);
    assertThat(rows[0] >= 500).as("%d rows were sent again", rows[0]).isEqualTo(again);
  }

  /** Two holders are paused, so the leader waits three seconds for them. */
  @Test
  void anEpochThatWaitsIsAskedForLessAndLessOften() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 5, 10_000, ClockSource.WALL);
    World world = cluster.world;
    Feed feed = cluster.feed("a");
    world.runFor(10_000 - world.nowMillis() % 10_000);
    cluster.sendCrowd(feed, 500, world.nowMillis());
    world.runFor(9000);
    List<SimMachine<ProxyService>> followers =
        cluster.proxies.stream()
            .filter(each -> !each.name().equals(cluster.ledger.leader()))
            .toList();
    followers.subList(0, 2).forEach(SimMachine::pause);
    int[] freezes = new int[1];
    world.tap(
        call -> {
          if (call.to().equals(followers.get(2).name())
              && call.from().equals(cluster.ledger.leader())) {
            call.request(ProxyProtocol.FREEZE).ifPresent(freeze -> freezes[0]++);
          }
        });

    world.runFor(6000);

    assertThat(freezes[0]).isBetween(2, 30);
  }

  @Test
  void standInsAddNoCopiesOfAReleaseToASlowLedger() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 5, 10_000, ClockSource.WALL);
    Feed feed = cluster.feed("a");
    cluster.world.runFor(15_000 - cluster.world.nowMillis() % 10_000);
    cluster.ledger.slowDisks(1900);
    long before = cluster.ledger.releasesAppended();

    for (int epoch = 0; epoch < 3; epoch++) {
      cluster.sendCrowd(feed, 100, cluster.world.nowMillis());
      cluster.world.runFor(10_000);
    }

    assertThat(cluster.ledger.releasesAppended() - before).isEqualTo(3);
  }

  @Test
  void aQuestionThatNobodyCanAnswerIsPassedOnTwentyTimesASecondAtMost() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 5, 10_000, ClockSource.WALL);
    World world = cluster.world;
    Feed live = cluster.feed("live");
    long epoch = cluster.sendCrowd(live, 10, world.nowMillis()).get(0).epoch;
    cluster.finish(live);
    cluster.proxies.forEach(SimMachine::restart);
    cluster.awaitReady();
    Network feed = world.client("a", Role.FEED).network();
    Ask forgotten = new Ask(1, epoch, List.of(Shards.of(ProxyCluster.phone("p0"))), true);
    int[] passedOn = new int[1];
    world.tap(call -> call.request(ProxyProtocol.RULE).ifPresent(ask -> passedOn[0]++));

    for (long end = world.nowMillis() + 2000; world.nowMillis() < end; ) {
      world.await(feed.call(cluster.proxies.get(0).node(), FeedProtocol.ASK, forgotten, 5000));
    }

    assertThat(passedOn[0]).isBetween(4, 44);
  }

  @Test
  void aFeedsProgressStaysSmallWhileItsRowsAreLateAndNothingIsPublished() {
    ProxyCluster cluster = ProxyCluster.lifeSize(1, new Bounds(10, 45, 11, 46), Long.MAX_VALUE);
    World world = cluster.world;
    Feed feed = cluster.feed("a");
    cluster.archive.refuseNotices(true);
    int[] largest = new int[1];
    world.tap(
        call -> {
          if (call.method().equals(FeedProtocol.PROGRESS)) {
            largest[0] = Math.max(largest[0], call.bytes().length);
          }
        });

    for (int epoch = 0; epoch < 2; epoch++) {
      for (int phone = 0; phone < 900; phone++) {
        int row = phone / 30;
        double lat = 45.01 + row * 0.03;
        double lon = 10.01 + phone % 30 * 0.03;
        cluster.send(feed, new Report("p" + phone, world.nowMillis() - 300_000, lat, lon, 0, 0));
      }
      world.runFor(10_000);
    }

    assertThat(largest[0]).isBetween(1, 4096);
  }

  private static long rows(Batch batch) {
    return batch.parcels().stream().mapToLong(parcel -> new Rows(parcel.rows()).size()).sum();
  }
}
