package throng.proxy.holding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.client.Verdict;
import throng.client.wire.FeedProtocol;
import throng.client.wire.Rows;
import throng.model.ClockSource;
import throng.proxy.ProxyCluster;
import throng.proxy.StorageAudit;
import throng.proxy.wire.ProxyProtocol;
import throng.testkit.SimMachine;

/** Under the feed clock, proxies that are only busy cost time and nothing else. */
class SlowReplayTest {
  private static final long EPOCH_MILLIS = 10_000;
  private static final long FIRST = 100;

  @Test
  void aBusyProxyCausesNoThirdCopy() {
    ProxyCluster cluster = new ProxyCluster(1, 5, EPOCH_MILLIS, ClockSource.FEED);
    Feed feed = cluster.feed("a");
    cluster.world.runFor(3000);
    Set<String> copies = new HashSet<>();
    Set<String> parcels = new HashSet<>();
    cluster.world.tap(
        delivery ->
            delivery
                .request(FeedProtocol.SUBMIT)
                .or(() -> delivery.request(ProxyProtocol.HOLD))
                .stream()
                .flatMap(batch -> batch.parcels().stream())
                .map(parcel -> parcel.shard() + "/" + parcel.sequence())
                .forEach(
                    parcel -> {
                      parcels.add(parcel);
                      copies.add(parcel + " at " + delivery.to());
                    }));
    SimMachine<?> busy = cluster.proxies.get(1);
    busy.pause();
    cluster.world.schedule(1400, busy::resume);
    cluster.sendCrowd(feed, 1000, FIRST * EPOCH_MILLIS);
    cluster.world.runFor(3000);
    cluster.finish(feed);

    assertThat(cluster.totals()).isEqualTo(Map.of(Verdict.COUNTED, 1000L));
    assertThat(parcels).isNotEmpty();
    assertThat(copies).hasSize(2 * parcels.size());
  }

  @Test
  void closedEpochsWaitTheirTurnHoweverLongThatTakes() {
    ProxyCluster cluster = new ProxyCluster(1, 3, EPOCH_MILLIS, ClockSource.FEED);
    replaySlowly(cluster, 5, 10);

    assertThat(cluster.totals()).isEqualTo(Map.of(Verdict.COUNTED, 50L));
    StorageAudit.check(cluster);
  }

  @Test
  void reportsWaitForRoomWhileEpochsAreBeingPublished() {
    ProxyCluster cluster =
        new ProxyCluster(
            1, 3, EPOCH_MILLIS, ClockSource.FEED, 60 * (Rows.BYTES + HeldEpoch.PARCEL_BYTES));
    replaySlowly(cluster, 8, 30);

    assertThat(cluster.totals()).isEqualTo(Map.of(Verdict.COUNTED, 240L));
    StorageAudit.check(cluster);
  }

  @Test
  void aLargeFeedKeepsFewerEpochsWaiting() {
    ProxyCluster cluster = new ProxyCluster(1, 3, EPOCH_MILLIS, ClockSource.FEED);
    Feed slowest = cluster.feed("slowest");
    slowest.advanceTo(FIRST);
    Feed large = cluster.feed("large", (tag, epoch, verdict, sent, answered) -> {});
    for (long epoch = FIRST; epoch < FIRST + 3; epoch++) {
      assertThat(large.hasRoom()).isTrue();
      for (int phone = 0; phone < 360_000; phone++) {
        large.send(phone, phone, epoch, 45.0005, 10.0005, 0, 0);
      }
      large.advanceTo(epoch + 1);
      cluster.world.runFor(1000);
    }

    assertThat(large.hasRoom()).isFalse();
  }

  /** Sends some epochs, while the ledger commits only once in 30 s. */
  private static void replaySlowly(ProxyCluster cluster, int epochs, int phones) {
    cluster.ledger.throttle(30_000);
    Feed feed = cluster.feed("a");
    for (long epoch = FIRST; epoch < FIRST + epochs; epoch++) {
      feed.advanceTo(epoch);
      cluster.sendCrowd(feed, phones, epoch * EPOCH_MILLIS);
      cluster.world.runFor(500);
    }
    var finished = feed.finish();
    cluster.world.runUntil(finished::isDone, epochs * 200_000L);
  }
}
