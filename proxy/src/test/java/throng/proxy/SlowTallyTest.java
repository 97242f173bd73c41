package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.Verdict;
import throng.model.Completeness;
import throng.proxy.phones.EpochScanner;
import throng.testkit.SimCore;
import throng.testkit.SimMachine;
import throng.testkit.World;

/** One proxy answers at once, but its scans take seconds, as large ones do with little CPU. */
class SlowTallyTest {
  private static final int PHONES = 1000;

  private ProxyCluster cluster;
  private World world;
  private Feed feed;
  private SimMachine<?> slow;

  /** For all of the phones, on the slow proxy. The others take 1 ms for each. */
  private long slowScanMillis = PHONES;

  @ParameterizedTest
  @ValueSource(ints = {10, 1000})
  void aFollowerWhoseWorkIsSlowMakesNoReportLate(int times) {
    start("abc", false);
    slow.slowWork(times);
    run(5);

    assertAllCountedInTime();
  }

  @ParameterizedTest
  @CsvSource({"abc, true", "abc, false", "abcab, true", "abcab, false"})
  void norDoesOneWhoseScansNeverKeepUp(String racks, boolean leads) {
    startOnCores(racks, leads);
    slowScanMillis = 100_000;
    run(12);

    assertAllCountedInTime();
  }

  /** Each scan that waits keeps its epoch's rows and tables. */
  @Test
  void itTakesOnNoMoreScansThanItCanEnd() {
    start("abc", false);
    long[] busyUntil = {0};
    slow.workOn(
        new SimCore(
            world,
            result -> {
              busyUntil[0] = Math.max(busyUntil[0], world.nowMillis()) + 100 * phones(result);
              return 100 * phones(result);
            }));
    run(40);

    assertThat(busyUntil[0] - world.nowMillis()).as("five epochs' scans").isLessThan(340_000);
    assertAllCountedInTime();
  }

  @Test
  void itIsNamedUntilItIsInTimeAgain() {
    startOnCores("abc", false);
    run(2);
    slowScanMillis = 10_000;
    run(1);
    assertThat(problems()).isEmpty();

    run(2);
    assertThat(problems())
        .containsExactly(slow.name() + " is too slow with its tallies, and other proxies do them");

    slowScanMillis = PHONES;
    run(2);
    assertThat(problems()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {10_000, 100_000})
  void statusIsNeverWellWhileItStaysSlow(int scanMillis) {
    startOnCores("abc", false);
    run(2);
    slowScanMillis = scanMillis;
    run(3);

    for (int second = 0; second < 150; second++) {
      if (second % 10 == 0) {
        cluster.sendCrowd(feed, PHONES, world.nowMillis());
      }
      assertThat(problems()).as("after %d s", second).isNotEmpty();
      world.runFor(1000);
    }
  }

  /** It loses every race, but still makes the tables after each decision. */
  @Test
  void itStaysAHolderSoThatAnotherMayBeLost() {
    startOnCores("abc", false);
    slowScanMillis = 10_000;
    run(4);
    world.runFor(3000);
    world.machine(cluster.ledger.leader()).crash();
    long epoch = cluster.sendCrowd(feed, 10, world.nowMillis()).get(0).epoch;
    world.runFor(10_000);
    run(2);
    cluster.finish(feed);

    StorageAudit.check(cluster);
    assertThat(cluster.archive.manifests())
        .filteredOn(each -> each.epoch() == epoch)
        .extracting(cluster.archive::weight)
        .as("the phones of the epoch before are carried")
        .containsExactly(PHONES);
    assertThat(cluster.archive.manifests())
        .filteredOn(each -> !each.gap())
        .map(ProxyCluster::coverage)
        .allMatch(each -> each.admitted() == Completeness.WHOLE, "nothing is shed")
        .allMatch(each -> each.reached() == Completeness.WHOLE, "no table is lost");
  }

  private void start(String racks, boolean leads) {
    cluster = ProxyCluster.inRacks(1, racks, Long.MAX_VALUE);
    world = cluster.world;
    feed = cluster.feed("feed");
    world.runFor(10_000 - world.nowMillis() % 10_000);
    slow =
        cluster.proxies.stream()
            .filter(each -> each.name().equals(cluster.ledger.leader()) == leads)
            .findFirst()
            .orElseThrow();
  }

  private void startOnCores(String racks, boolean leads) {
    start(racks, leads);
    for (SimMachine<?> proxy : cluster.proxies) {
      boolean isSlow = proxy.equals(slow);
      proxy.workOn(
          new SimCore(
              world, result -> phones(result) * (isSlow ? slowScanMillis : PHONES) / PHONES));
    }
  }

  private static long phones(Object result) {
    return result instanceof EpochScanner.Output scan
        ? scan.shards().stream().mapToLong(EpochScanner.Scanned::phones).sum()
        : 0;
  }

  private void run(int epochs) {
    for (int epoch = 0; epoch < epochs; epoch++) {
      cluster.sendCrowd(feed, PHONES, world.nowMillis());
      world.runFor(10_000);
    }
  }

  private List<String> problems() {
    return cluster.proxies.stream()
        .flatMap(each -> each.service().status().problems().stream())
        .toList();
  }

  private void assertAllCountedInTime() {
    cluster.finish(feed);
    StorageAudit.check(cluster);
    assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED);
    assertThat(cluster.sent).allMatch(each -> each.answeredAt - each.sentAt <= 15_000);
  }
}
