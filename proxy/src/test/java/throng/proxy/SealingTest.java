package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.client.Feed;
import throng.client.Verdict;
import throng.model.ClockSource;
import throng.model.Manifest;
import throng.proxy.Town.Sent;
import throng.testkit.Machine;

class SealingTest {
  private static final long EPOCH = 180_000_000;

  @Test
  void anEpochWithNoReportIsAGapNotAnEmptyCity() {
    Town town = new Town(1, 3, 10_000, ClockSource.WALL);
    town.world.runFor(25_000);

    assertThat(town.archive.manifests()).hasSizeGreaterThan(2).allMatch(Manifest::gap);
  }

  @Test
  void withoutTheLedgerEpochsQueueAndTheOldestBecomeGaps() {
    Town town = new Town(1, 3, 10_000, ClockSource.WALL);
    Feed feed = town.feed("a");
    town.proxies.forEach(proxy -> town.ledger.cutOff().add(proxy.name()));
    for (int epoch = 0; epoch < 9; epoch++) {
      town.sendCrowd(feed, 10, town.world.nowMillis());
      town.world.runFor(10_000);
    }
    town.ledger.cutOff().clear();
    town.finish(feed);

    assertThat(town.sent.subList(0, 10)).allMatch(each -> each.verdict == Verdict.UNAVAILABLE);
    assertThat(town.sent.subList(30, 90)).allMatch(each -> each.verdict == Verdict.COUNTED);
    Audit.check(town);
  }

  @Test
  void losingBothHoldersOfSomeShardsShowsInCoverage() {
    Town town = new Town(1, 5, 10_000, ClockSource.WALL);
    Feed feed = town.feed("a");
    town.world.runFor(2000);
    List<Sent> sent = town.sendCrowd(feed, 2000, town.world.nowMillis());
    town.world.runFor(2000);
    town.proxies.get(0).crash();
    town.proxies.get(1).crash();
    town.finish(feed);

    Manifest manifest = town.archive.manifests().get(town.archive.manifests().size() - 1);
    assertThat(manifest.epoch()).isEqualTo(sent.get(0).epoch);
    assertThat(town.totals()).containsOnlyKeys(Verdict.COUNTED, Verdict.UNAVAILABLE);
    assertThat(town.totals().get(Verdict.COUNTED) / 2000.0)
        .isCloseTo(manifest.coverage(), Offset.offset(0.03));
    assertThat(manifest.coverage()).isLessThan(0.95);
  }

  @ParameterizedTest
  @CsvSource({"1, 1.0", "3, 0.0"})
  void withoutADocketCoverageFallsIfEveryHolderStandsStillThroughAnEpochsEnd(
      int paused, double coverage) {
    Town town = new Town(1, 3, 10_000, ClockSource.WALL);
    Feed feed = town.feed("a");
    long epoch = town.sendCrowd(feed, 1000, town.world.nowMillis()).get(0).epoch;
    CompletableFuture<Void> endsWithItsFirstRows = feed.finish();
    town.world.runFor(1000);
    for (Machine<?> proxy : town.proxies.subList(0, paused)) {
      proxy.pause();
      town.world.schedule(15_000, proxy::resume);
    }
    town.world.await(endsWithItsFirstRows);

    assertThat(town.archive.manifests())
        .filteredOn(manifest -> manifest.epoch() == epoch)
        .extracting(Manifest::coverage)
        .containsExactly(coverage);
  }

  @Test
  void reportsThatOnlyACutOffMinorityHoldsShowInCoverage() {
    Town town = new Town(1, 5, 10_000, ClockSource.WALL);
    Feed feed = town.feed("a");
    Feed other = town.feed("other");
    for (Machine<?> minor : town.proxies.subList(0, 2)) {
      town.world.cut("other", minor.name());
      town.ledger.cutOff().add(minor.name());
      for (Machine<?> major : town.proxies.subList(2, 5)) {
        town.world.cut(minor.name(), major.name());
        town.world.cut(major.name(), minor.name());
      }
    }
    town.world.runFor(12_000);
    List<Sent> sent = town.sendCrowd(feed, 2000, town.world.nowMillis());
    for (int phone = 2000; phone < 3000; phone++) {
      town.sendFromAnywhere(other, phone, town.world.nowMillis());
    }
    town.finish(feed, other);

    long epoch = sent.get(0).epoch;
    double counted = sent.stream().filter(each -> each.verdict == Verdict.COUNTED).count() / 2000.0;
    assertThat(counted).isLessThan(0.7);
    assertThat(town.archive.manifests())
        .filteredOn(manifest -> manifest.epoch() == epoch)
        .singleElement()
        .matches(manifest -> Math.abs(manifest.coverage() - counted) < 0.03);
  }

  @Test
  void aProxyThatFallsBehindTheLedgerCostsNoVerdict() {
    Town town = new Town(1, 3, 10_000, ClockSource.WALL);
    Feed feed = town.feed("a");
    town.ledger.cutOff().add(town.proxies.get(1).name());
    town.sendCrowd(feed, 500, town.world.nowMillis());
    town.finish(feed);

    assertThat(town.totals()).isEqualTo(Map.of(Verdict.COUNTED, 500L));
  }

  @Test
  void aReplayWaitsForTwoProxiesThatOnlyStall() {
    Town town = new Town(1, 5, 10_000, ClockSource.FEED);
    Feed feed = town.feed("a");
    town.sendCrowd(feed, 2000, EPOCH * 10_000);
    town.world.runFor(1000);
    for (Machine<?> proxy : town.proxies.subList(0, 2)) {
      proxy.pause();
      town.world.schedule(10_000, proxy::resume);
    }
    town.finish(feed);

    assertThat(town.totals()).isEqualTo(Map.of(Verdict.COUNTED, 2000L));
  }

  @Test
  void feedTimeWaitsForTheSlowestFeedAndTheLastToEndClosesItsEpoch() {
    Town town = new Town(1, 3, 10_000, ClockSource.FEED);
    Feed fast = town.feed("fast");
    Feed slow = town.feed("slow");
    town.sendCrowd(fast, 3, EPOCH * 10_000);
    fast.advanceTo(EPOCH + 2);
    town.sendCrowd(fast, 5, (EPOCH + 2) * 10_000);
    Sent stray = town.sendCrowd(fast, 1, (EPOCH + 999) * 10_000).get(0);
    CompletableFuture<Void> fastDone = fast.finish();
    town.world.runFor(120_000);
    assertThat(town.archive.manifests()).isEmpty();

    town.sendCrowd(slow, 4, EPOCH * 10_000);
    town.finish(slow);
    town.world.await(fastDone);
    assertThat(stray.verdict).isEqualTo(Verdict.FUTURE);
    assertThat(town.totals())
        .isEqualTo(Map.of(Verdict.COUNTED, 9L, Verdict.DUPLICATE, 3L, Verdict.FUTURE, 1L));
    assertThat(town.archive.manifests().stream().map(Manifest::epoch))
        .containsExactly(EPOCH, EPOCH + 2);
  }

  @Test
  void feedTimeStillWaitsForTheSlowestFeedAfterEveryProxyRestarts() {
    Town town = new Town(1, 3, 10_000, ClockSource.FEED);
    Feed fast = town.feed("fast");
    Feed slow = town.feed("slow");
    slow.advanceTo(EPOCH);
    fast.advanceTo(EPOCH + 3);
    town.world.runFor(2000);
    town.world.isolate(List.of("slow"));
    town.proxies.forEach(Machine::restart);
    town.world.runFor(1200);
    town.world.heal();
    town.world.runFor(5000);
    List<Sent> sent = town.sendCrowd(slow, 8, EPOCH * 10_000);
    town.finish(fast, slow);

    assertThat(sent).allMatch(each -> each.verdict == Verdict.COUNTED);
  }

  @Test
  void aLedgerThatLostEverythingNeverDecidesAnEpochAgain() {
    Town town = new Town(1, 3, 10_000, ClockSource.FEED);
    Feed first = town.feed("first");
    town.sendCrowd(first, 8, EPOCH * 10_000);
    town.finish(first);
    town.proxies.forEach(Machine::crash);
    town.ledger.wipe();
    town.proxies.forEach(Machine::start);
    town.awaitReady();
    town.reopen(EPOCH);

    Feed second = town.feed("second");
    List<Sent> again = town.sendCrowd(second, 12, EPOCH * 10_000);
    List<Sent> next = town.sendCrowd(second, 12, (EPOCH + 2) * 10_000);
    town.finish(second);
    assertThat(again).allMatch(each -> each.verdict == Verdict.LATE);
    assertThat(next).allMatch(each -> each.verdict == Verdict.COUNTED);
    Audit.check(town, EPOCH);
  }

  @Test
  void afterADisasterRecoveryEpochsThatMayHaveBeenCloakedBecomeGaps() {
    Town town = new Town(1, 3, 10_000, ClockSource.WALL);
    Feed feed = town.feed("a");
    town.proxies.forEach(proxy -> town.ledger.cutOff().add(proxy.name()));
    List<Sent> doubtful = town.sendCrowd(feed, 10, town.world.nowMillis());
    town.world.runFor(15_000);
    List<Sent> open = town.sendCrowd(feed, 10, town.world.nowMillis());
    town.ledger.recover();
    town.finish(feed);

    assertThat(doubtful).allMatch(each -> each.verdict == Verdict.UNAVAILABLE);
    assertThat(open).allMatch(each -> each.verdict == Verdict.COUNTED);
  }
}
