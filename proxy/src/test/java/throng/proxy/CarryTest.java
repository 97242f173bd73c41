package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.model.ClockSource;
import throng.model.Manifest;
import throng.proxy.ProxyCluster.Sent;
import throng.proxy.decisions.LedgerState;
import throng.proxy.wire.ProxyProtocol;
import throng.testkit.SimMachine;
import throng.testkit.World;

/** A report stands for its phone until a newer one comes, or 30 s have passed. */
class CarryTest {
  private static final int PHONES = 1000;

  @Test
  void aSilentPhoneIsCountedUntilItsReportIsThirtySecondsOlderThanTheEpochsMiddle() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);
    Feed feed = cluster.feed("a");
    cluster.world.runFor(World.START_MILLIS + 16_000 - cluster.world.nowMillis());
    for (int phones : List.of(500, 100, 100, 100, 100, 100)) {
      cluster.sendCrowd(feed, phones, cluster.world.nowMillis());
      cluster.world.runFor(10_000);
    }
    cluster.finish(feed);

    assertThat(weights(cluster)).containsExactly(500, 500, 500, 500, 100, 100);
    assertThat(incomplete(cluster)).containsExactly(true, true, true, false, false, false);
    StorageAudit.check(cluster);
  }

  @ParameterizedTest
  @ValueSource(longs = {1000, 2000})
  void aLongCarryOutlastsTheDecisionsThatTheLedgerKeeps(long epochMillis) {
    int epochs = LedgerState.RECENT + 30;
    ProxyCluster cluster = ProxyCluster.withCarry(epochs * epochMillis, epochs, Long.MAX_VALUE);
    cluster.sendCrowd(cluster.feed("a"), 100, cluster.world.nowMillis());
    cluster.world.runFor((LedgerState.RECENT + 10) * epochMillis);
    cluster.proxies.get(0).restart();
    cluster.world.runFor(40 * epochMillis);

    assertThat(weights(cluster)).hasSize(epochs).containsOnly(100);
  }

  @Test
  void aFeedThatSendsEveryTwentySecondsLeavesNoGap() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);
    Feed feed = cluster.mute("a");
    for (int batch = 0; batch < 3; batch++) {
      cluster.sendCrowd(feed, 100, cluster.world.nowMillis());
      cluster.world.runFor(20_000);
    }

    assertThat(weights(cluster)).containsExactly(100, 100, 100, 100, 100);
  }

  @Test
  void whenTheOnlyFeedDiesItsPhonesAreCountedWhileAllTheirReportsStand() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);
    cluster.sendCrowd(cluster.feed("a"), 100, cluster.world.nowMillis());
    cluster.world.runFor(2000);
    cluster.world.machine("a").pause();
    cluster.world.runFor(70_000);

    assertThat(weights(cluster)).containsExactly(100, 100, 100);
  }

  @Test
  void anEpochWithoutReportsIsAGapOnceTheLastReportsMayHaveRunOut() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);
    Feed feed = cluster.feed("a");
    cluster.world.runFor(11_000 - cluster.world.nowMillis() % 10_000);
    cluster.sendCrowd(feed, 100, cluster.world.nowMillis());
    cluster.world.runFor(10_000);
    cluster.sendCrowd(feed, 60, cluster.world.nowMillis());
    cluster.finish(feed);
    cluster.world.runFor(60_000);

    assertThat(weights(cluster)).containsExactly(100, 100, 100, 60);
    assertThat(incomplete(cluster)).containsOnly(true);
  }

  @Test
  void batchesWhosePhonesSwitchOffNeverShowThemAsMissingBetweenBatches() {
    ProxyCluster cluster = afterBatches(1000, 1000, 1000, 1000, 970, 940, 910);

    assertThat(released(cluster).subList(5, 13)).allMatch(manifest -> manifest.coverage() == 1);
  }

  @Test
  void batchesWhosePhonesSwitchOffLeaveNoGap() {
    assertThat(weights(afterBatches(1000, 970, 940, 910)))
        .containsExactly(1000, 1000, 1000, 970, 970, 940, 940);
  }

  @Test
  void aSteadyFeedThatPausesOnceAndThenEndsIsNotTakenForBatches() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);
    Feed feed = cluster.mute("a");
    cluster.world.runFor(12_500 - cluster.world.nowMillis() % 10_000);
    for (int phones : List.of(1000, 1000, 1000, 1000, 0, 970, 0, 0, 0)) {
      cluster.sendCrowd(feed, phones, cluster.world.nowMillis());
      cluster.world.runFor(10_000);
    }

    assertThat(weights(cluster)).containsExactly(1000, 1000, 1000, 1000, 1000, 1000, 970, 970);
    assertThat(incomplete(cluster)).endsWith(false, false, false, true, true);
  }

  @Test
  void phonesOfTheLastBatchThatRunOutBeforeTheNextAreNeverLeftOutUnseen() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);
    Feed feed = cluster.feed("a");
    cluster.world.runFor(12_000 - cluster.world.nowMillis() % 10_000);
    for (int batch = 0; batch < 3; batch++) {
      for (int phone = 0; phone < PHONES; phone++) {
        long time = cluster.world.nowMillis() - 2000 - 10 * phone;
        cluster.send(feed, new Report("p" + phone, time, 45.0005, 10.0005, 0, 0));
      }
      cluster.world.runFor(30_000);
    }

    assertThat(weights(cluster)).anyMatch(weight -> weight < PHONES);
    assertThat(incomplete(cluster)).containsOnly(true);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void anEpochWithoutReportsWaitsForTheLastHolderOfATable(int skipped) {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 5, 10_000, ClockSource.WALL);
    Feed feed = cluster.mute("a");
    cluster.world.runFor(12_500 - cluster.world.nowMillis() % 10_000);
    cluster.sendCrowd(feed, 1000, cluster.world.nowMillis());
    cluster.world.runFor(17_500);
    List<? extends SimMachine<?>> two =
        cluster.proxies.stream()
            .filter(each -> !each.service().status().leader())
            .skip(skipped)
            .limit(2)
            .toList();
    two.get(0).pause();
    two.get(1).restart();
    cluster.world.runFor(2500);
    two.get(0).resume();
    cluster.world.runFor(5000);

    assertThat(weights(cluster)).containsExactly(1000, 1000);
  }

  @Test
  void anEpochWithoutReportsIsStillCarriedAtTheSecondAttempt() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);
    Feed feed = cluster.mute("a");
    cluster.world.runFor(12_500 - cluster.world.nowMillis() % 10_000);
    cluster.sendCrowd(feed, 1000, cluster.world.nowMillis());
    cluster.world.runFor(15_000);
    SimMachine<?> follower =
        cluster.proxies.stream().filter(each -> !each.service().status().leader()).toList().get(0);
    cluster.world.tap(
        call -> {
          if (call.method().equals(ProxyProtocol.TALLY)) {
            follower.pause();
          }
        });
    cluster.world.runFor(10_000);

    assertThat(weights(cluster)).containsExactly(1000, 1000);
  }

  /** A batch of so many phones every 20 s, as by JSON. */
  private static ProxyCluster afterBatches(int... phones) {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);
    Feed feed = cluster.mute("a");
    cluster.world.runFor(12_500 - cluster.world.nowMillis() % 10_000);
    for (int batch = 0; batch < phones.length; batch++) {
      cluster.sendCrowd(feed, phones[batch], cluster.world.nowMillis());
      cluster.world.runFor(batch < phones.length - 1 ? 20_000 : 12_000);
    }
    return cluster;
  }

  @Test
  void aRecordingsHoleIsAGapUnlessEarlierReportsStandThroughAllOfIt() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.FEED);
    Feed feed = cluster.feed("a");
    long start = World.START_MILLIS / 10_000;
    for (int epoch : List.of(0, 2, 5, 9)) {
      feed.advanceTo(start + epoch);
      // After the last hole, most phones have yet to report again.
      cluster.sendCrowd(feed, epoch == 9 ? 40 : 100, (start + epoch) * 10_000);
      cluster.world.runFor(1000);
    }
    cluster.finish(feed);

    assertThat(released(cluster))
        .extracting(manifest -> (int) (manifest.epoch() - start))
        .containsExactly(0, 1, 2, 3, 4, 5, 9);
    assertThat(incomplete(cluster)).endsWith(true);
    StorageAudit.check(cluster);
  }

  @Test
  void theNewestReportWinsThroughAnyFeedInAnyOrderAndARedeliveryIsNeverNew() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);
    Feed one = cluster.feed("one");
    Feed other = cluster.feed("other");
    cluster.world.runFor(World.START_MILLIS + 15_000 - cluster.world.nowMillis());
    long now = cluster.world.nowMillis();
    List<Sent> newer = cluster.sendCrowd(one, 50, now);
    List<Sent> older = new ArrayList<>(cluster.sendCrowd(other, 50, now - 1));
    older.addAll(cluster.sendCrowd(one, 50, now - 2));
    cluster.world.runFor(10_000);
    List<Sent> again = cluster.sendCrowd(other, 50, now);
    cluster.finish(one, other);

    assertThat(newer).allMatch(each -> each.verdict == Verdict.COUNTED);
    assertThat(older).allMatch(each -> each.verdict == Verdict.DUPLICATE);
    assertThat(again).allMatch(each -> each.verdict == Verdict.DUPLICATE);
    assertThat(weights(cluster)).containsExactly(50, 50);
  }

  @Test
  void roughPhonesAreNearlyAllCountedThroughARollingRestart() {
    LongStream.range(0, 10)
        .parallel()
        .forEach(
            seed -> {
              ProxyCluster cluster =
                  ProxyCluster.withDefaults(seed, seed % 2 == 0 ? 3 : 5, 10_000, ClockSource.WALL);
              Feed[] feeds = {cluster.feed("a"), cluster.feed("b")};
              long end = sendRoughly(cluster, feeds, new Random(seed), 16);
              cluster.world.runFor(35_000);
              for (SimMachine<?> proxy : cluster.proxies) {
                proxy.restart();
                cluster.world.runUntil(cluster::healthy, 30_000);
              }
              cluster.world.runFor(end - cluster.world.nowMillis());
              cluster.finish(feeds);

              StorageAudit.check(cluster);
              assertThat(cluster.totals().keySet())
                  .isSubsetOf(Verdict.COUNTED, Verdict.DUPLICATE, Verdict.SPARSE);
              assertThat(weights(cluster).subList(4, 16))
                  .as("seed %d", seed)
                  .allMatch(weight -> weight >= 0.99 * PHONES && weight <= PHONES);
            });
  }

  /**
   * Reports come 1 to 7 s late, through either feed, and one in eight is lost. Returns their end.
   */
  private static long sendRoughly(ProxyCluster cluster, Feed[] feeds, Random random, int ticks) {
    long start = cluster.world.nowMillis();
    for (int phone = 0; phone < PHONES; phone++) {
      double lat = 45 + random.nextDouble(0.002);
      double lon = 10 + random.nextDouble(0.004);
      int phase = random.nextInt(10_000);
      for (int tick = 0; tick < ticks; tick++) {
        long time = start + phase + tick * 10_000L + random.nextInt(1000);
        Report report = new Report("p" + phone, time, lat, lon, phone % 2, 90);
        Feed feed = feeds[random.nextInt(feeds.length)];
        if (random.nextInt(8) > 0) {
          cluster.world.schedule(
              time - start + random.nextInt(1000, 7000), () -> cluster.send(feed, report));
        }
      }
    }
    return start + (ticks + 2) * 10_000L;
  }

  private static List<Manifest> released(ProxyCluster cluster) {
    return cluster.archive.manifests().stream().filter(each -> !each.gap()).toList();
  }

  private static List<Boolean> incomplete(ProxyCluster cluster) {
    return released(cluster).stream().map(each -> each.totals().overall().isIncomplete()).toList();
  }

  private static List<Integer> weights(ProxyCluster cluster) {
    return released(cluster).stream().map(cluster.archive::weight).toList();
  }
}
