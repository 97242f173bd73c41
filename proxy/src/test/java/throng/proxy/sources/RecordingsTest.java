package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.client.Report;
import throng.model.ClockSource;
import throng.model.SourceRule;
import throng.model.SourceStatus.Failure;
import throng.proxy.ProxyCluster;
import throng.testkit.SimMachine;
import throng.testkit.World;

/** Under the feed clock, sources go by the recorded times, and closing is a recording's end. */
class RecordingsTest {
  private static final int PHONES = 800;
  private static final long FIRST = World.START_MILLIS / 10_000;

  private ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.FEED);

  @Test
  void aRecordingIsCompleteOnceItHasRunForACarry() {
    cluster.finish(replay(cluster.feed("a"), 0, 6, PHONES));

    assertThat(flags()).containsExactly(false, false, false, true, true, true);
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "true, 15000", "false, 15000"})
  void oneThatHasEndedIsNotWaitedForAfterRestarts(
      boolean closesAfterItsLastEpoch, int millisBetween) {
    Feed first = replay(cluster.feed("first"), 0, 5, PHONES);
    if (closesAfterItsLastEpoch) {
      first.advanceTo(FIRST + 5);
      cluster.world.runFor(10_000);
    }
    cluster.finish(first);
    cluster.world.runFor(1000);
    for (SimMachine<?> proxy : cluster.proxies) {
      proxy.restart();
      cluster.world.runFor(millisBetween);
    }
    cluster.awaitReady();
    cluster.finish(replay(cluster.feed("second"), 10, 15, PHONES / 3));

    assertThat(flags()).endsWith(false, true, true);
  }

  @Test
  void rowsMayBeALongEpochApart() {
    cluster = new ProxyCluster(1, 3, 60_000, ClockSource.FEED);
    Feed feed = cluster.feed("a");
    for (long epoch = FIRST / 6; epoch < FIRST / 6 + 4; epoch++) {
      feed.advanceTo(epoch);
      cluster.sendCrowd(feed, PHONES, epoch * 60_000 + 30_000);
      cluster.world.runFor(1000);
    }
    cluster.finish(feed);

    assertThat(flags()).containsExactly(false, true, true, true);
  }

  @Test
  void anAbandonedRecordingIsWaitedFor() {
    Feed first = replay(cluster.feed("first"), 0, 5, PHONES);
    first.abandon();
    cluster.world.runFor(15_000);
    cluster.finish(replay(cluster.feed("second"), 10, 15, PHONES / 3));

    assertThat(flags()).endsWith(false, false, false);
  }

  @Test
  void theNextFileOfARecordingGoesOnComplete() {
    cluster.finish(replay(cluster.feed("one", FeedSource.named("a")), 0, 5, PHONES));
    cluster.finish(replay(cluster.feed("two", FeedSource.named("a")), 5, 10, PHONES));

    assertThat(flags().subList(3, 10)).containsOnly(true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPartThatEndsBeforeTheOthersIsMissed(boolean named) {
    FeedSource source = FeedSource.named("a");
    Feed main = cluster.feed("main", named ? source.part(0, 2) : source);
    Feed town = cluster.feed("town", named ? source.part(1, 2) : source);
    for (int epoch = 0; epoch < 14; epoch++) {
      if (epoch < 6) {
        town.advanceTo(FIRST + epoch);
        for (int phone = 0; phone < PHONES / 10; phone++) {
          long time = (FIRST + epoch) * 10_000 + 5000;
          cluster.send(town, new Report("t" + phone, time, Town.LATITUDE, Town.EAST, 0, 0));
        }
      } else if (epoch == 6) {
        assertThat(town.finish()).isNotNull();
      }
      replay(main, epoch, epoch + 1, PHONES);
    }
    cluster.finish(main);

    assertThat(flags().subList(3, 7)).containsOnly(true);
    assertThat(flags().subList(9, 14)).containsOnly(false);
  }

  /** After the hole, each epoch hears from another quarter of the phones. */
  @Test
  void aHoleInARecordingMakesItIncompleteUntilItsPhonesAreBack() {
    Feed feed = replay(cluster.feed("a"), 0, 5, PHONES);
    for (int quarters = 1; quarters <= 4; quarters++) {
      replay(feed, 11 + quarters, 12 + quarters, quarters * PHONES / 4);
    }
    cluster.finish(replay(feed, 16, 17, PHONES));

    assertThat(flags()).endsWith(true, false, false, false, true, true);
  }

  /** Until the minority notices the split, it is slow, and the feed may resend most elsewhere. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100, 1000})
  void aReplayOwnsUpToWhatACutOffMinorityHolds(int splitMillis) {
    cluster = new ProxyCluster(1, 5, 10_000, ClockSource.FEED);
    Feed feed = replay(cluster.feed("a"), 0, 3, PHONES);
    feed.advanceTo(FIRST + 3);
    cluster.world.runFor(1000);
    for (SimMachine<?> minor : cluster.proxies.subList(0, 2)) {
      cluster.ledger.cutOff().add(minor.name());
      for (SimMachine<?> major : cluster.proxies.subList(2, 5)) {
        cluster.world.cut(minor.name(), major.name());
        cluster.world.cut(major.name(), minor.name());
      }
    }
    cluster.world.runFor(splitMillis);
    cluster.finish(replay(feed, 3, 4, PHONES));

    cluster.proxies.subList(0, 2).forEach(SimMachine::crash);

    assertThat(flags()).containsExactly(false, true, true, false);
    assertThat(cluster.archive.manifests().get(3).totals().overall().knownShare()).isNull();
    assertThat(cluster.sources().get(0).failures())
        .extracting(Failure::rule)
        .contains(SourceRule.TABLE_LOST);
  }

  private Feed replay(Feed feed, int from, int to, int phones) {
    for (long epoch = FIRST + from; epoch < FIRST + to; epoch++) {
      feed.advanceTo(epoch);
      cluster.sendCrowd(feed, phones, epoch * 10_000 + 5000);
      cluster.world.runFor(1000);
    }
    return feed;
  }

  private List<Boolean> flags() {
    return cluster.archive.manifests().stream()
        .filter(each -> !each.gap())
        .map(each -> each.totals().overall().complete())
        .toList();
  }
}
