package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.util.List;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.client.Verdict;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.Manifest;
import throng.model.Node;
import throng.model.Role;
import throng.model.RuleChange;
import throng.net.rpc.Empty;
import throng.net.rpc.Network;
import throng.protocol.AdminProtocol;
import throng.testkit.SimMachine;
import throng.testkit.World;

/** As {@link FullStorageTest}, under the feed clock. Data is kept for an hour. */
class FullStorageInAReplayTest {
  private static final long HOUR = 360;
  private static final long NEXT_HOUR = (World.START_MILLIS / 3_600_000 + 1) * HOUR;

  @Test
  void historyExpiresAsAFeedGoesOn() {
    assertThat(expiredEpochsAfterTwoHours(/* fills= */ false)).isPositive();
  }

  @Test
  void soItDoesWhenStorageIsFull() {
    assertThat(expiredEpochsAfterTwoHours(/* fills= */ true)).isPositive();
  }

  @Test
  void aShorterRetentionMakesRoomWhileTheFeedWaitsAndNoRowIsLost() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.FEED);
    Feed feed = cluster.feed("a");
    RuleChange aDay = retention(cluster, NEXT_HOUR, 24);
    propose(cluster, List.of(aDay));
    long first = NEXT_HOUR + 2 * HOUR;
    fillAfterThreeEpochs(cluster, feed, first, 1, 15);
    cluster.world.runFor(10_000);
    assertThat(cluster.archive.offeredMark()).isLessThan(first - 23 * HOUR);

    propose(cluster, List.of(aDay, retention(cluster, first + HOUR, 2)));
    cluster.world.runFor(25_000);
    long offered = cluster.archive.offeredMark();
    cluster.archive.refuseNotices(false);
    cluster.finish(feed);

    assertThat(offered).isBetween(first - 2 * HOUR, first + 15 - 2 * HOUR);
    assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED);
    assertThat(cluster.archive.manifests().stream().map(Manifest::expiredBefore).toList())
        .isSorted()
        .contains(offered);
  }

  @Test
  void andSoItDoesWhenNoEpochIsLeftToSeal() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.FEED);
    RuleChange aDay = retention(cluster, NEXT_HOUR, 24);
    propose(cluster, List.of(aDay));
    long first = NEXT_HOUR + 2 * HOUR;
    Feed feed = cluster.feed("a");
    fillAfterThreeEpochs(cluster, feed, first, 1, 7);

    propose(cluster, List.of(aDay, retention(cluster, first + HOUR, 2)));
    cluster.world.runFor(60_000);

    long offered = cluster.archive.offeredMark();
    assertThat(offered).isGreaterThanOrEqualTo(first - 2 * HOUR);

    // What storage has deleted stays expired, though every proxy restarts and the day comes back.
    cluster.proxies.forEach(SimMachine::crash);
    cluster.proxies.forEach(SimMachine::start);
    cluster.archive.refuseNotices(false);
    cluster.awaitReady();
    propose(
        cluster,
        List.of(aDay, retention(cluster, first + HOUR, 2), retention(cluster, first + HOUR, 24)));
    feed.advanceTo(first + 8);
    cluster.sendCrowd(feed, 100, (first + 8) * 10_000);
    cluster.finish(feed);

    assertThat(Iterables.getLast(cluster.archive.manifests()).expiredBefore()).isEqualTo(offered);
  }

  @Test
  void aFeedThatLeapsByDaysExpiresOnlyAnHour() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.FEED);
    Feed feed = cluster.feed("a");
    propose(cluster, List.of(retention(cluster, NEXT_HOUR, 24)));
    long first = NEXT_HOUR + 2 * HOUR;
    fillAfterThreeEpochs(cluster, feed, first, 48 * HOUR, 15);
    cluster.world.runFor(120_000);

    assertThat(cluster.archive.offeredMark()).isBetween(first - 24 * HOUR, first - 22 * HOUR);
  }

  private static void fillAfterThreeEpochs(
      ProxyCluster cluster, Feed feed, long first, long apart, int steps) {
    for (int step = 0; step < steps; step++) {
      long epoch = first + step * apart;
      cluster.archive.refuseNotices(step > 3);
      feed.advanceTo(epoch);
      cluster.sendCrowd(feed, 100, epoch * 10_000);
      cluster.world.runFor(2000);
    }
  }

  private static RuleChange retention(ProxyCluster cluster, long from, int hours) {
    RuleChange was = RuleChange.initial(cluster.parameters);
    return new RuleChange(from, was.bounds(), was.k(), was.carryMillis(), hours * 3_600_000L);
  }

  private static void propose(ProxyCluster cluster, List<RuleChange> changes) {
    cluster.world.runFor(5000);
    Network operator = cluster.world.client("operator-" + changes.size(), Role.OPERATOR).network();
    Node proxy = cluster.proxies.get(0).node();
    Catalog was =
        cluster.world.await(operator.call(proxy, AdminProtocol.READ, Empty.VALUE, 5000)).catalog();
    Catalog next =
        new Catalog(
            was.version() + 1,
            was.nodes(),
            was.places(),
            List.of(),
            List.of(),
            List.of(),
            changes,
            was.parts());
    cluster.world.await(operator.call(proxy, AdminProtocol.PROPOSE, next, 5000));
  }

  private static long expiredEpochsAfterTwoHours(boolean fills) {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.FEED);
    Feed feed = cluster.feed("a");
    long first = World.START_MILLIS / 10_000;
    for (int step = 0; step < 144; step++) {
      long epoch = first + step * 5L;
      cluster.archive.refuseNotices(fills && step > 2);
      feed.advanceTo(epoch);
      cluster.sendCrowd(feed, 20, epoch * 10_000);
      cluster.world.runFor(2500);
    }

    long published = Iterables.getLast(cluster.archive.manifests()).expiredBefore();
    return Math.max(published, cluster.archive.offeredMark()) - first;
  }
}
