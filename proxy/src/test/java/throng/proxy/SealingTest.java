package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.client.Verdict;
import throng.model.ClockSource;
import throng.model.Manifest;
import throng.proxy.ProxyCluster.Sent;
import throng.testkit.SimMachine;

class SealingTest {
  private static final long EPOCH = 180_000_000;

  @Test
  void anEpochWithNoReportIsAGapNotAnEmptyCity() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.WALL);
    cluster.world.runFor(25_000);

    assertThat(cluster.archive.manifests()).hasSizeGreaterThan(2).allMatch(Manifest::gap);
  }

  @Test
  void withoutTheLedgerEpochsQueueAndTheOldestBecomeGaps() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.WALL);
    Feed feed = cluster.feed("a");
    cluster.proxies.forEach(proxy -> cluster.ledger.cutOff().add(proxy.name()));
    for (int epoch = 0; epoch < 9; epoch++) {
      cluster.sendCrowd(feed, 10, cluster.world.nowMillis());
      cluster.world.runFor(10_000);
    }
    cluster.ledger.cutOff().clear();
    cluster.finish(feed);

    assertThat(cluster.sent.subList(0, 10)).allMatch(each -> each.verdict == Verdict.UNAVAILABLE);
    assertThat(cluster.sent.subList(30, 90)).allMatch(each -> each.verdict == Verdict.COUNTED);
    StorageAudit.check(cluster);
  }

  @Test
  void losingBothHoldersOfSomeNewPhonesMakesCoverageUnknown() {
    ProxyCluster cluster = new ProxyCluster(1, 5, 10_000, ClockSource.WALL);
    Feed feed = cluster.feed("a");
    cluster.world.runFor(2000);
    List<Sent> sent = cluster.sendCrowd(feed, 2000, cluster.world.nowMillis());
    cluster.world.runFor(2000);
    cluster.proxies.get(0).crash();
    cluster.proxies.get(1).crash();
    cluster.finish(feed);

    Manifest manifest = cluster.archive.manifests().get(cluster.archive.manifests().size() - 1);
    assertThat(manifest.epoch()).isEqualTo(sent.get(0).epoch);
    assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED, Verdict.UNAVAILABLE);
    assertThat(cluster.totals().get(Verdict.COUNTED) / 2000.0).isLessThan(0.95);
    assertThat(manifest.coverage()).isNaN();
  }

  @Test
  void newPhonesThatOnlyACutOffMinorityHoldsMakeCoverageUnknown() {
    ProxyCluster cluster = new ProxyCluster(1, 5, 10_000, ClockSource.WALL);
    Feed feed = cluster.mute("a");
    Feed other = cluster.mute("other");
    for (SimMachine<?> minor : cluster.proxies.subList(0, 2)) {
      cluster.world.cut("other", minor.name());
      cluster.ledger.cutOff().add(minor.name());
      for (SimMachine<?> major : cluster.proxies.subList(2, 5)) {
        cluster.world.cut(minor.name(), major.name());
        cluster.world.cut(major.name(), minor.name());
      }
    }
    cluster.world.runFor(12_000);
    List<Sent> sent = cluster.sendCrowd(feed, 2000, cluster.world.nowMillis());
    for (int phone = 2000; phone < 3000; phone++) {
      cluster.sendFromAnywhere(other, phone, cluster.world.nowMillis());
    }
    cluster.finish(feed, other);

    long epoch = sent.get(0).epoch;
    double counted = sent.stream().filter(each -> each.verdict == Verdict.COUNTED).count() / 2000.0;
    assertThat(counted).isLessThan(0.7);
    assertThat(cluster.archive.manifests())
        .filteredOn(manifest -> manifest.epoch() == epoch)
        .singleElement()
        .matches(manifest -> Double.isNaN(manifest.coverage()));
  }

  @Test
  void aProxyThatFallsBehindTheLedgerCostsNoVerdict() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.WALL);
    Feed feed = cluster.feed("a");
    cluster.ledger.cutOff().add(cluster.proxies.get(1).name());
    cluster.sendCrowd(feed, 500, cluster.world.nowMillis());
    cluster.finish(feed);

    assertThat(cluster.totals()).isEqualTo(Map.of(Verdict.COUNTED, 500L));
  }

  @Test
  void aReplayWaitsForTwoProxiesThatOnlyStall() {
    ProxyCluster cluster = new ProxyCluster(1, 5, 10_000, ClockSource.FEED);
    Feed feed = cluster.feed("a");
    cluster.sendCrowd(feed, 2000, EPOCH * 10_000);
    cluster.world.runFor(1000);
    for (SimMachine<?> proxy : cluster.proxies.subList(0, 2)) {
      proxy.pause();
      cluster.world.schedule(10_000, proxy::resume);
    }
    cluster.finish(feed);

    assertThat(cluster.totals()).isEqualTo(Map.of(Verdict.COUNTED, 2000L));
  }

  @Test
  void feedTimeWaitsForTheSlowestFeedAndTheLastToEndClosesItsEpoch() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.FEED);
    Feed fast = cluster.feed("fast");
    Feed slow = cluster.feed("slow");
    cluster.sendCrowd(fast, 3, EPOCH * 10_000);
    fast.advanceTo(EPOCH + 2);
    cluster.sendCrowd(fast, 5, (EPOCH + 2) * 10_000);
    Sent stray = cluster.sendCrowd(fast, 1, (EPOCH + 999) * 10_000).get(0);
    CompletableFuture<Void> fastDone = fast.finish();
    cluster.world.runFor(120_000);
    assertThat(cluster.archive.manifests()).isEmpty();

    cluster.sendCrowd(slow, 4, EPOCH * 10_000);
    cluster.finish(slow);
    cluster.world.await(fastDone);
    assertThat(stray.verdict).isEqualTo(Verdict.FUTURE);
    assertThat(cluster.totals())
        .isEqualTo(Map.of(Verdict.COUNTED, 9L, Verdict.DUPLICATE, 3L, Verdict.FUTURE, 1L));
    assertThat(cluster.archive.manifests().stream().map(Manifest::epoch))
        .containsExactly(EPOCH, EPOCH + 2);
  }

  @Test
  void feedTimeStillWaitsForTheSlowestFeedAfterEveryProxyRestarts() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.FEED);
    Feed fast = cluster.feed("fast");
    Feed slow = cluster.feed("slow");
    slow.advanceTo(EPOCH);
    fast.advanceTo(EPOCH + 3);
    cluster.world.runFor(2000);
    cluster.world.isolate(List.of("slow"));
    cluster.proxies.forEach(SimMachine::restart);
    cluster.world.runFor(1200);
    cluster.world.heal();
    cluster.world.runFor(5000);
    List<Sent> sent = cluster.sendCrowd(slow, 8, EPOCH * 10_000);
    cluster.finish(fast, slow);

    assertThat(sent).allMatch(each -> each.verdict == Verdict.COUNTED);
  }

  @Test
  void aLedgerThatLostEverythingNeverDecidesAnEpochAgain() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.FEED);
    Feed first = cluster.feed("first");
    cluster.sendCrowd(first, 8, EPOCH * 10_000);
    cluster.finish(first);
    cluster.proxies.forEach(SimMachine::crash);
    cluster.ledger.wipe();
    cluster.proxies.forEach(SimMachine::start);
    cluster.awaitReady();
    cluster.reopen(EPOCH);

    Feed second = cluster.feed("second");
    List<Sent> again = cluster.sendCrowd(second, 12, EPOCH * 10_000);
    List<Sent> next = cluster.sendCrowd(second, 12, (EPOCH + 2) * 10_000);
    cluster.finish(second);
    assertThat(again).allMatch(each -> each.verdict == Verdict.LATE);
    assertThat(next).allMatch(each -> each.verdict == Verdict.COUNTED);
    StorageAudit.check(cluster);
  }

  @Test
  void afterADisasterRecoveryEpochsThatMayHaveBeenCloakedBecomeGaps() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.WALL);
    Feed feed = cluster.feed("a");
    cluster.proxies.forEach(proxy -> cluster.ledger.cutOff().add(proxy.name()));
    List<Sent> doubtful = cluster.sendCrowd(feed, 10, cluster.world.nowMillis());
    cluster.world.runFor(15_000);
    List<Sent> open = cluster.sendCrowd(feed, 10, cluster.world.nowMillis());
    cluster.ledger.recover();
    cluster.finish(feed);

    assertThat(doubtful).allMatch(each -> each.verdict == Verdict.UNAVAILABLE);
    assertThat(open).allMatch(each -> each.verdict == Verdict.COUNTED);
  }
}
