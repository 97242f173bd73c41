package throng.proxy.coverage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.Report;
import throng.client.wire.Shards;
import throng.model.ClockSource;
import throng.model.Manifest;
import throng.proxy.ProxyCluster;
import throng.proxy.ProxyService;
import throng.testkit.SimMachine;

/** Holds each epoch's coverage to the share of its reports that were really tallied. */
class CoverageTest {
  private static final long EPOCH_MILLIS = 10_000;
  private static final double STEP = 1.0 / Shards.COUNT;

  /** A silent feed's size is an estimate. */
  private static final double DOUBT = 0.02;

  @Test
  void itIsTrueOrUnknownInTheEpochInWhichASplitBegins() {
    LongStream.range(0, 20)
        .forEach(
            seed -> {
              ProxyCluster cluster = new ProxyCluster(seed, 5, EPOCH_MILLIS, ClockSource.WALL);
              Feed feed = cluster.feed("a");
              cluster.world.schedule(
                  10_000 + cluster.world.random().nextInt(10_000), () -> split(cluster));
              load(cluster, 30_000, feed);
              cluster.finish(feed);

              assertTrueOrUnknown(cluster, STEP);
              assertThat(released(cluster)).anyMatch(each -> tallied(cluster, each) < 0.7);
            });
  }

  @Test
  void noFaultsOfTheProxiesMakeItTooHigh() {
    LongStream.range(0, Long.getLong("seeds", 150))
        .parallel()
        .forEach(
            seed -> {
              ProxyCluster cluster =
                  new ProxyCluster(seed, seed % 3 == 0 ? 3 : 5, 2000, ClockSource.WALL);
              Feed feed = cluster.feed("a");
              load(cluster, 5000, feed);
              for (int faults = 1 + cluster.world.random().nextInt(6); faults > 0; faults--) {
                cluster.world.schedule(
                    cluster.world.random().nextInt(6000), () -> failSome(cluster));
              }
              load(cluster, 14_000, feed);
              cluster.finish(feed);

              for (Manifest manifest : known(cluster)) {
                assertThat(manifest.coverage())
                    .as("seed %d, epoch %d", seed, manifest.epoch())
                    .isLessThanOrEqualTo(tallied(cluster, manifest) + DOUBT);
              }
            });
  }

  @Test
  void aFeedOnTheFarSideOfASplitThatTookSomeTablesLeavesItUnknown() {
    ProxyCluster cluster = new ProxyCluster(1, 5, EPOCH_MILLIS, ClockSource.WALL);
    Feed near = cluster.feed("near");
    Feed far = cluster.feed("far");
    load(cluster, 25_000, near, far);
    split(cluster);
    cluster.proxies.subList(0, 2).forEach(proxy -> sever(cluster, "near", proxy.name()));
    cluster.proxies.subList(2, 5).forEach(proxy -> sever(cluster, "far", proxy.name()));
    load(cluster, 40_000, near, far);
    cluster.finish(near, far);

    List<Manifest> released = released(cluster);
    assertThat(released.subList(0, 2)).allMatch(each -> each.coverage() == 1);
    assertThat(released.subList(2, released.size() - 1))
        .hasSizeGreaterThan(2)
        .allMatch(each -> Double.isNaN(each.coverage()));
  }

  @ParameterizedTest
  @CsvSource({"1000, true", "60000, true", "60000, false"})
  void aFeedThatDoesNotOutliveEveryProxyLeavesItUnknown(int downMillis, boolean disksLost) {
    ProxyCluster cluster = new ProxyCluster(1, 3, EPOCH_MILLIS, ClockSource.WALL);
    Feed steady = cluster.feed("steady");
    load(cluster, 35_000, steady, cluster.feed("doomed"));
    cluster.world.machine("doomed").crash();
    cluster.proxies.forEach(SimMachine::crash);
    if (disksLost) {
      cluster.ledger.wipe();
    }
    int before = released(cluster).size();
    load(cluster, downMillis, steady);
    cluster.proxies.forEach(SimMachine::start);
    load(cluster, 40_000, steady);

    List<Manifest> after = released(cluster).subList(before, released(cluster).size());
    assertThat(after).hasSizeGreaterThan(2).allMatch(each -> Double.isNaN(each.coverage()));
  }

  @Test
  void twoProxiesThatAreOnlyDownCostNoCoverage() {
    ProxyCluster cluster = new ProxyCluster(1, 5, EPOCH_MILLIS, ClockSource.WALL);
    cluster.proxies.subList(0, 2).forEach(SimMachine::crash);
    Feed feed = cluster.feed("a");
    load(cluster, 30_000, feed);
    cluster.finish(feed);

    assertThat(released(cluster)).hasSizeGreaterThan(2).allMatch(each -> each.coverage() == 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 5})
  void itIsTrueOrUnknownWhenProxiesStandStillThroughAnEpochsEnd(int paused) {
    ProxyCluster cluster = new ProxyCluster(1, 5, EPOCH_MILLIS, ClockSource.WALL);
    Feed feed = cluster.feed("a");
    load(cluster, 25_000, feed);
    for (SimMachine<?> proxy : cluster.proxies.subList(0, paused)) {
      proxy.pause();
      cluster.world.schedule(9_000, proxy::resume);
    }
    load(cluster, 25_000, feed);
    cluster.finish(feed);

    assertTrueOrUnknown(cluster, DOUBT);
    assertThat(released(cluster).get(released(cluster).size() - 1).coverage()).isOne();
  }

  /** Until the minority notices the split, it is slow, and the feed may resend most elsewhere. */
  @ParameterizedTest
  @CsvSource({"0, 1.0", "100, 1.0", "1000, 0.8"})
  void aReplayOwnsUpToWhatACutOffMinorityHolds(int splitMillis, double talliedBelow) {
    ProxyCluster cluster = new ProxyCluster(1, 5, EPOCH_MILLIS, ClockSource.FEED);
    Feed feed = cluster.feed("a");
    cluster.sendCrowd(feed, 1000, cluster.world.nowMillis());
    cluster.world.runFor(1000);
    split(cluster);
    cluster.world.runFor(splitMillis);
    for (int phone = 1000; phone < 2000; phone++) {
      sendOne(cluster, feed, cluster.sent.get(0).report.timeMillis());
    }
    cluster.finish(feed);

    assertThat(released(cluster))
        .singleElement()
        .matches(each -> tallied(cluster, each) < talliedBelow && Double.isNaN(each.coverage()));
  }

  @Test
  void aFeedThatDiesIsMissedUntilAnotherTakesItsLoad() {
    ProxyCluster cluster = new ProxyCluster(1, 3, EPOCH_MILLIS, ClockSource.WALL);
    Feed steady = cluster.feed("steady");
    load(cluster, 30_000, steady, cluster.feed("doomed"));
    cluster.world.machine("doomed").crash();
    load(cluster, 40_000, steady);
    assertThat(newest(cluster).coverage()).isBetween(0.5 - DOUBT, 0.5 + DOUBT);

    load(cluster, 30_000, steady, cluster.feed("successor"));
    assertThat(newest(cluster).coverage()).isEqualTo(1);
  }

  @Test
  void aCityThatWakesUpDoesNotStandInForADeadFeed() {
    ProxyCluster cluster = new ProxyCluster(1, 3, EPOCH_MILLIS, ClockSource.WALL);
    Feed steady = cluster.feed("steady");
    Feed doomed = cluster.feed("doomed");
    for (int epoch = 0; epoch < 30; epoch++) {
      cluster.sendCrowd(steady, 1900 + 10 * epoch, cluster.world.nowMillis());
      if (epoch < 3) {
        sendOthers(cluster, doomed, 100);
      } else if (epoch == 3) {
        cluster.world.machine("doomed").crash();
      }
      cluster.world.runFor(EPOCH_MILLIS);
    }

    assertThat(newest(cluster).coverage()).isBetween(0.94, 0.96);
  }

  @Test
  void aFeedThatStoodStillDoesNotVouchForTheLittleThatItTook() {
    ProxyCluster cluster = new ProxyCluster(1, 3, EPOCH_MILLIS, ClockSource.WALL);
    Feed feed = cluster.feed("a");
    load(cluster, 22_000, feed);
    cluster.world.machine("a").pause();
    cluster.world.runFor(8_000);
    cluster.world.machine("a").resume();
    cluster.world.runFor(5_000);

    assertThat(newest(cluster).coverage()).isBetween(0.2, 0.25);
  }

  @Test
  void norDoesAFeedThatHadNoRoom() {
    ProxyCluster cluster = new ProxyCluster(1, 3, EPOCH_MILLIS, ClockSource.WALL, 1 << 26);
    Feed feed = cluster.feed("a", (tag, epoch, verdict, sent, answered) -> {});
    load(cluster, 22_000, feed);
    cluster.world.isolate(List.of("a"));
    for (int phone = 0; feed.hasRoom(); phone++) {
      feed.offer(
          0, new Report("q" + phone, cluster.world.nowMillis() + EPOCH_MILLIS, 45, 10, 0, 0));
    }
    cluster.world.runFor(7_500);
    cluster.world.heal();
    cluster.world.runFor(5_000);

    assertThat(newest(cluster).coverage()).isBetween(0.2, 0.25);
  }

  @Test
  void aSplitThatMayHideNewPhonesOfAFeedWithNoSentCountsLeavesItUnknown() {
    ProxyCluster cluster = new ProxyCluster(1, 5, EPOCH_MILLIS, ClockSource.WALL);
    Feed feed = cluster.feed("a");
    Feed brief = cluster.mute("brief");
    cluster.proxies.subList(0, 2).forEach(proxy -> sever(cluster, "a", proxy.name()));
    split(cluster);
    cluster.world.runFor(2000);
    for (int i = 0; i < 2000; i++) {
      sendOne(cluster, brief, cluster.world.nowMillis());
      sendOne(cluster, feed, cluster.world.nowMillis());
    }
    CompletableFuture<Void> ended = brief.finish();
    cluster.world.runFor(15_000);
    cluster.world.await(ended);

    Manifest manifest = released(cluster).get(0);
    assertThat(tallied(cluster, manifest)).isLessThan(0.85);
    assertThat(manifest.coverage()).isNaN();
  }

  @Test
  void oneReportOfAFeedWithNoSentCountsPutsNothingInDoubt() {
    ProxyCluster cluster = new ProxyCluster(1, 3, EPOCH_MILLIS, ClockSource.WALL);
    Feed feed = cluster.feed("a");
    Feed brief = cluster.mute("brief");
    sendOne(cluster, brief, cluster.world.nowMillis());
    CompletableFuture<Void> ended = brief.finish();
    load(cluster, 2_000, feed);
    cluster.proxies.subList(0, 2).forEach(SimMachine::restart);
    cluster.world.runFor(5_000);
    cluster.proxies.get(2).pause();
    cluster.world.schedule(3_500, cluster.proxies.get(2)::resume);
    cluster.world.await(ended);

    assertThat(newest(cluster).coverage()).isOne();
  }

  @Test
  void aFeedThatDiesIsForgottenAfterAnHourWhereOthersReport() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 60_000, ClockSource.WALL);
    Feed steady = cluster.feed("steady");
    Feed doomed = cluster.feed("doomed");
    List<Double> coverage = new ArrayList<>();
    for (int minute = 0; minute < 67; minute++) {
      cluster.sendCrowd(steady, 20, cluster.world.nowMillis());
      if (minute < 2) {
        sendOthers(cluster, doomed, 20);
      } else if (minute == 2) {
        cluster.world.machine("doomed").crash();
      }
      cluster.world.runFor(60_000);
      coverage.add(newest(cluster).coverage());
    }

    assertThat(coverage.subList(3, 62)).containsOnly(0.5);
    assertThat(coverage.subList(65, 67)).containsOnly(1.0);
  }

  @Test
  void aFeedThatClosesIsNotMissedThoughOneProxyNeverHeardSo() {
    ProxyCluster cluster = new ProxyCluster(1, 3, EPOCH_MILLIS, ClockSource.WALL);
    Feed steady = cluster.feed("steady");
    Feed leaving = cluster.feed("leaving");
    load(cluster, 25_000, steady, leaving);
    sever(cluster, "leaving", cluster.proxies.get(1).name());
    cluster.world.runFor(1000);
    CompletableFuture<Void> left = leaving.finish();
    load(cluster, 40_000, steady);

    assertThat(left).isCompleted();
    assertThat(released(cluster)).hasSizeGreaterThan(4).allMatch(each -> each.coverage() == 1);
  }

  /** Gives each feed 100 reports a second, from phones of its own that report once an epoch. */
  private static void load(ProxyCluster cluster, long millis, Feed... feeds) {
    for (long end = cluster.world.nowMillis() + millis; cluster.world.nowMillis() < end; ) {
      long now = cluster.world.nowMillis();
      for (int feed = 0; feed < feeds.length; feed++) {
        String phone = "f" + feed + "p" + now % cluster.parameters.epochMillis() / 10;
        cluster.send(feeds[feed], new Report(phone, now, 45.0005, 10.0005, 0, 0));
      }
      cluster.world.runFor(10);
    }
  }

  private static void sendOthers(ProxyCluster cluster, Feed feed, int phones) {
    for (int phone = 0; phone < phones; phone++) {
      cluster.send(
          feed, new Report("q" + phone, cluster.world.nowMillis(), 45.0005, 10.0005, 0, 0));
    }
  }

  /** Everyone stands together, so that no report is sparse. */
  private static void sendOne(ProxyCluster cluster, Feed feed, long timeMillis) {
    cluster.send(feed, new Report("p" + cluster.sent.size(), timeMillis, 45.0005, 10.0005, 0, 0));
  }

  /** Cuts two proxies off from the other three. Feeds still reach them all. */
  private static void split(ProxyCluster cluster) {
    for (SimMachine<?> minor : cluster.proxies.subList(0, 2)) {
      cluster.ledger.cutOff().add(minor.name());
      cluster.proxies.subList(2, 5).forEach(major -> sever(cluster, minor.name(), major.name()));
    }
  }

  /** Kills, pauses or cuts off some proxies together, for up to 6 s. */
  private static void failSome(ProxyCluster cluster) {
    RandomGenerator random = cluster.world.random();
    List<SimMachine<ProxyService>> some =
        cluster.proxies.stream().filter(each -> each.isUp() && random.nextBoolean()).toList();
    int millis = random.nextInt(6000);
    switch (random.nextInt(3)) {
      case 0 -> {
        some.forEach(SimMachine::crash);
        cluster.world.schedule(
            millis, () -> some.stream().filter(each -> !each.isUp()).forEach(SimMachine::start));
      }
      case 1 -> {
        some.forEach(SimMachine::pause);
        cluster.world.schedule(
            millis, () -> some.stream().filter(SimMachine::isUp).forEach(SimMachine::resume));
      }
      default -> {
        for (SimMachine<?> other : cluster.proxies) {
          if (!some.contains(other)) {
            some.forEach(one -> sever(cluster, one.name(), other.name()));
          }
        }
        cluster.world.schedule(millis, cluster.world::heal);
      }
    }
  }

  private static void sever(ProxyCluster cluster, String one, String other) {
    cluster.world.cut(one, other);
    cluster.world.cut(other, one);
  }

  private static void assertTrueOrUnknown(ProxyCluster cluster, double within) {
    assertThat(released(cluster)).isNotEmpty();
    assertThat(known(cluster))
        .allSatisfy(
            manifest -> {
              double truth = tallied(cluster, manifest);
              assertThat(manifest.coverage()).isBetween(truth - within, Math.nextUp(truth));
            });
  }

  /** The share of an epoch's reports that storage has. */
  private static double tallied(ProxyCluster cluster, Manifest manifest) {
    long sent = cluster.sent.stream().filter(each -> each.epoch == manifest.epoch()).count();
    return cluster.archive.weight(manifest) / (double) sent;
  }

  private static List<Manifest> released(ProxyCluster cluster) {
    return cluster.archive.manifests().stream().filter(each -> !each.gap()).toList();
  }

  private static List<Manifest> known(ProxyCluster cluster) {
    return released(cluster).stream().filter(each -> !Double.isNaN(each.coverage())).toList();
  }

  private static Manifest newest(ProxyCluster cluster) {
    List<Manifest> all = cluster.archive.manifests();
    return all.get(all.size() - 1);
  }
}
