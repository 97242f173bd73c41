package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.proxy.ProxyCluster.Sent;
import throng.testkit.SimMachine;

/** Feeds that end badly, and what the next one finds. */
class FeedEndingsTest {
  private static final long EPOCH_MILLIS = 10_000;
  private static final long EPOCH = 179_916_840;

  @Test
  void thePhonesOfALiveFeedAreMissingWhetherItIsAbandonedOrClosed() {
    for (boolean abandoned : List.of(false, true)) {
      ProxyCluster cluster = new ProxyCluster(1, 3, EPOCH_MILLIS, ClockSource.WALL);
      Feed ending = cluster.feed("ending");
      Feed other = cluster.feed("other");
      Sent last = null;
      for (int epoch = 0; epoch < 6; epoch++) {
        long now = cluster.world.nowMillis();
        if (epoch < 3) {
          cluster.sendCrowd(ending, 200, now);
        } else if (epoch == 3) {
          if (abandoned) {
            ending.abandon();
          }
          assertThat(ending.finish()).isNotNull();
        }
        for (int phone = 0; phone < 200; phone++) {
          last = cluster.send(other, new Report("o" + phone, now, 45.0005, 10.0005, 0, 0));
        }
        cluster.world.runFor(EPOCH_MILLIS);
      }
      cluster.finish(ending, other);

      long lastEpoch = last.epoch;
      assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED);
      assertThat(cluster.archive.manifests())
          .filteredOn(manifest -> manifest.epoch() == lastEpoch)
          .singleElement()
          .matches(manifest -> manifest.coverage() == 0.5);
    }
  }

  @Test
  void anAbandonedReplayLeavesItsLastEpochOpenForTheRestOfItsRows() {
    ProxyCluster cluster = new ProxyCluster(1, 3, EPOCH_MILLIS, ClockSource.FEED);
    Feed broken = cluster.feed("broken");
    List<Sent> whole = replay(cluster, broken, EPOCH, 20);
    List<Sent> cut = replay(cluster, broken, EPOCH + 1, 10);
    broken.abandon();
    cluster.finish(broken);
    assertThat(whole).allMatch(each -> each.verdict == Verdict.COUNTED);
    assertThat(cut).allMatch(each -> each.verdict == Verdict.UNKNOWN);

    cluster.world.runFor(60_000);
    Feed again = cluster.feed("again");
    List<Sent> mended = replay(cluster, again, EPOCH + 1, 20);
    cluster.finish(again);
    assertThat(mended).allMatch(each -> !each.verdict.refused() && each.epoch == EPOCH + 1);
    assertThat(mended.subList(10, 20)).allMatch(each -> each.verdict == Verdict.COUNTED);
  }

  @Test
  void oneFastClockDoesNotMakeAFeedCloseTheNextRecordingsFirstEpoch() {
    ProxyCluster cluster = new ProxyCluster(1, 3, EPOCH_MILLIS, ClockSource.FEED);
    Feed first = cluster.feed("first");
    List<Sent> before = replay(cluster, first, EPOCH, 20);
    cluster.send(first, new Report("fast", (EPOCH + 1) * EPOCH_MILLIS, 45.0005, 10.0005, 0, 0));
    cluster.finish(first);
    Feed next = cluster.feed("next");
    List<Sent> after = replay(cluster, next, EPOCH + 1, 20);
    cluster.finish(next);

    assertThat(before).allMatch(each -> each.verdict == Verdict.COUNTED);
    assertThat(after).allMatch(each -> each.verdict == Verdict.COUNTED && each.epoch == EPOCH + 1);
  }

  @Test
  void aReportFromOutsideKeepsThatReasonWhenAFaultKeepsItOut() {
    ProxyCluster cluster = new ProxyCluster(1, 3, EPOCH_MILLIS, ClockSource.WALL);
    Feed feed = cluster.feed("a");
    cluster.world.isolate(List.of("a"));
    cluster.world.runFor(6000);
    Sent outside = cluster.send(feed, new Report("far", cluster.world.nowMillis(), 41, 12, 0, 0));
    Sent poor =
        cluster.send(
            feed, new Report("poor", cluster.world.nowMillis(), 45.0005, 10.0005, 0, 0, 30_000));
    cluster.world.runFor(30_000);
    cluster.world.heal();
    cluster.finish(feed);

    assertThat(outside.verdict).isEqualTo(Verdict.OUTSIDE);
    assertThat(poor.verdict).isEqualTo(Verdict.UNAVAILABLE);
  }

  @Test
  void theFeedClockIsKnownAfterEveryProxyHasRestarted() {
    ProxyCluster cluster = new ProxyCluster(1, 3, EPOCH_MILLIS, ClockSource.FEED);
    Feed first = cluster.feed("first");
    assertThat(first.clockEpoch()).isEqualTo(Epochs.NONE);
    replay(cluster, first, EPOCH, 20);
    cluster.finish(first);
    cluster.proxies.forEach(SimMachine::crash);
    cluster.proxies.forEach(SimMachine::start);
    cluster.awaitReady();

    Feed next = cluster.feed("next");
    cluster.world.await(next.connected());
    assertThat(next.clockEpoch()).isEqualTo(EPOCH + 1);
  }

  @Test
  void aListenerThatThrowsAnErrorHearsEachVerdictOnceAndFailsTheNextCall() {
    ProxyCluster cluster = new ProxyCluster(1, 3, EPOCH_MILLIS, ClockSource.WALL);
    List<Long> heard = new ArrayList<>();
    Feed feed =
        cluster.feed(
            "a",
            (tag, epoch, verdict, sent, answered) -> {
              heard.add(tag);
              throw new AssertionError("the listener's own");
            });
    cluster.sendCrowd(feed, 500, cluster.world.nowMillis());
    cluster.finish(feed);

    assertThat(heard).hasSize(500).doesNotHaveDuplicates();
    assertThatIllegalStateException()
        .isThrownBy(feed::close)
        .withMessageContaining("the listener's own");
  }

  @Test
  void aReportFromTomorrowThatIsSentBeforeTheClusterHasItsTimeIsRefused() {
    ProxyCluster cluster = new ProxyCluster(1, 3, EPOCH_MILLIS, ClockSource.WALL);
    cluster.storage.forEach(SimMachine::crash);
    cluster.proxies.forEach(SimMachine::crash);
    cluster.proxies.forEach(SimMachine::start);
    Feed feed = cluster.feed("a");
    cluster.world.await(feed.connected());
    assertThat(feed.clockEpoch()).isEqualTo(Epochs.NONE);
    long now = cluster.world.nowMillis();
    Sent fast = cluster.send(feed, new Report("fast", now + 86_400_000, 45.0005, 10.0005, 0, 0));
    List<Sent> crowd = cluster.sendCrowd(feed, 20, now);
    cluster.world.runFor(3000);
    cluster.storage.forEach(SimMachine::start);
    cluster.finish(feed);

    assertThat(fast.verdict).isEqualTo(Verdict.FUTURE);
    assertThat(crowd).allMatch(each -> each.verdict == Verdict.COUNTED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"paused in turn", "cut off in turn", "paused together"})
  void proxiesThatLoseTouchWithASlowFeedForAWhileDoNotPassIt(String fault) {
    ProxyCluster cluster = new ProxyCluster(1, 3, EPOCH_MILLIS, ClockSource.FEED);
    Feed slow = cluster.feed("slow");
    replay(cluster, slow, EPOCH, 20);
    Feed fast = cluster.feed("fast");
    fast.advanceTo(EPOCH + 5);
    cluster.world.runFor(5000);
    for (SimMachine<?> proxy : cluster.proxies) {
      switch (fault) {
        case "paused in turn" -> proxy.pause();
        case "cut off in turn" -> cluster.world.cut("slow", proxy.name());
        default -> cluster.proxies.forEach(SimMachine::pause);
      }
      cluster.world.runFor(12_000);
      cluster.world.heal();
      cluster.proxies.stream().filter(SimMachine::isPaused).forEach(SimMachine::resume);
      cluster.world.runFor(8000);
    }
    replay(cluster, slow, EPOCH + 1, 20);
    cluster.finish(slow, fast);

    assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED);
  }

  private static List<Sent> replay(ProxyCluster cluster, Feed feed, long epoch, int phones) {
    feed.advanceTo(epoch);
    return cluster.sendCrowd(feed, phones, epoch * EPOCH_MILLIS);
  }
}
