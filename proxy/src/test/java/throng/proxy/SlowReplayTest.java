package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.client.Verdict;
import throng.client.wire.FeedProtocol;
import throng.model.ClockSource;
import throng.proxy.ProxyProtocol.Copy;
import throng.testkit.Machine;

/** Under the feed clock, proxies that are only busy cost time and nothing else. */
class SlowReplayTest {
  private static final long EPOCH_MILLIS = 10_000;
  private static final long FIRST = 100;

  @Test
  void aBusyProxyCausesNoThirdCopy() {
    Town town = new Town(1, 5, EPOCH_MILLIS, ClockSource.FEED);
    Feed feed = town.feed("a");
    town.world.runFor(3000);
    Set<String> copies = new HashSet<>();
    Set<String> parcels = new HashSet<>();
    town.world.tap(
        delivery ->
            delivery
                .request(FeedProtocol.SUBMIT)
                .or(() -> delivery.request(ProxyProtocol.HOLD).map(Copy::batch))
                .stream()
                .flatMap(batch -> batch.parcels().stream())
                .map(parcel -> parcel.shard() + "/" + parcel.sequence())
                .forEach(
                    parcel -> {
                      parcels.add(parcel);
                      copies.add(parcel + " at " + delivery.to());
                    }));
    Machine<?> busy = town.proxies.get(1);
    busy.pause();
    town.world.schedule(1400, busy::resume);
    town.sendCrowd(feed, 1000, FIRST * EPOCH_MILLIS);
    town.world.runFor(3000);
    town.finish(feed);

    assertThat(town.totals()).isEqualTo(Map.of(Verdict.COUNTED, 1000L));
    assertThat(parcels).isNotEmpty();
    assertThat(copies).hasSize(2 * parcels.size());
  }

  @Test
  void closedEpochsWaitTheirTurnHoweverLongThatTakes() {
    Town town = new Town(1, 3, EPOCH_MILLIS, ClockSource.FEED);
    replaySlowly(town, 5, 10);

    assertThat(town.totals()).isEqualTo(Map.of(Verdict.COUNTED, 50L));
    Audit.check(town);
  }

  @Test
  void reportsWaitForRoomWhileEpochsAreBeingPublished() {
    Town town =
        new Town(
            1, 3, EPOCH_MILLIS, ClockSource.FEED, 60 * (HeldRows.BYTES + HeldEpoch.PARCEL_BYTES));
    replaySlowly(town, 8, 30);

    assertThat(town.totals()).isEqualTo(Map.of(Verdict.COUNTED, 240L));
    Audit.check(town);
  }

  @Test
  void aLargeFeedKeepsFewerEpochsWaiting() {
    Town town = new Town(1, 3, EPOCH_MILLIS, ClockSource.FEED);
    Feed slowest = town.feed("slowest");
    slowest.advanceTo(FIRST);
    Feed large = town.feed("large", (tag, epoch, verdict, sent, answered) -> {});
    for (long epoch = FIRST; epoch < FIRST + 3; epoch++) {
      assertThat(large.hasRoom()).isTrue();
      for (int phone = 0; phone < 360_000; phone++) {
        large.send(phone, phone, epoch, 45.0005, 10.0005, 0, 0);
      }
      large.advanceTo(epoch + 1);
      town.world.runFor(1000);
    }

    assertThat(large.hasRoom()).isFalse();
  }

  /** Sends some epochs, while the ledger commits only once in 30 s. */
  private static void replaySlowly(Town town, int epochs, int phones) {
    town.ledger.throttle(30_000);
    Feed feed = town.feed("a");
    for (long epoch = FIRST; epoch < FIRST + epochs; epoch++) {
      feed.advanceTo(epoch);
      town.sendCrowd(feed, phones, epoch * EPOCH_MILLIS);
      town.world.runFor(500);
    }
    var finished = feed.finish();
    town.world.runUntil(finished::isDone, epochs * 200_000L);
  }
}
