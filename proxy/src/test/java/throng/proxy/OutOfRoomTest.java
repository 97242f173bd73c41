package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.client.wire.Shards;
import throng.client.wire.Shedding;
import throng.model.Manifest;
import throng.proxy.memory.MemoryAccount;
import throng.testkit.SimMachine;
import throng.testkit.World;

/** Loads that would take more than a proxy's account. Few shards have phones, so each is large. */
class OutOfRoomTest {
  private static final long START = World.START_MILLIS + 10_000;
  private static final int SHARDS = 10;
  private static final MemoryAccount ACCOUNT = new MemoryAccount(12 << 20);

  private final Iterator<String> names =
      Stream.iterate(0, number -> number + 1)
          .map(number -> "p" + number)
          .filter(name -> Shards.of(ProxyCluster.phone(name)) < SHARDS)
          .iterator();

  private ProxyCluster cluster;
  private Feed feed;
  private double mostBytes;

  /** A phone on the move is settled in every epoch, which takes the most memory. */
  private double speed = 1;

  private double latitude = 45.0055;
  private double longitude = 10.0105;

  @Test
  void idsThatKeepChangingAreShedWithinTheAccount() {
    double share = shareOfChangingIds();

    assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED, Verdict.OVERLOADED);
    assertThat(share).isPositive().isLessThanOrEqualTo(1.7);
  }

  @Test
  @ExpectedToFail(
      value = "core-95: ids that keep changing can be shed to half of what fits",
      withExceptions = AssertionError.class)
  void andNoFurtherThanTheyMustBe() {
    assertThat(shareOfChangingIds()).isBetween(0.57, 1.7);
  }

  /** The last epoch's, as a multiple of the one that fits. */
  private double shareOfChangingIds() {
    start("abc");
    for (int epoch = 0; epoch < 5; epoch++) {
      report(next((int) (ACCOUNT.reports() * 3 / 2)), 10_000);
    }
    finish();
    double fitting = Shedding.ALL * (double) ACCOUNT.phones() / (5.0 * (double) ACCOUNT.reports());
    return admitted(Iterables.getLast(manifests())) / fitting;
  }

  /** No limit on reports or phones foresees that one proxy has all of some large shards. */
  @Test
  void aTallyThatDoesNotFitIsMadeAgainWithFewerPhones() {
    start("abc");
    List<String> carried = next((int) (ACCOUNT.phones() * 3 / 2 * 0.45));
    report(carried, 10_000);
    report(next(carried.size()), 10_000);
    report(next((int) (ACCOUNT.reports() * 3 / 2 * 0.9)), 5000);
    cluster.proxies.get(1).crash();
    run(5000);
    finish();

    assertThat(admitted(manifests().get(1))).isEqualTo(Shedding.ALL);
    assertThat(admitted(manifests().get(2))).isLessThan(Shedding.ALL);
  }

  @Test
  void aSitesOnlyProxyTakesOverWhatFitsAndTheRestOnceItHasShed() {
    start("abcab");
    List<List<String>> thirds =
        IntStream.range(0, 3).mapToObj(third -> next((int) (ACCOUNT.phones() * 0.55))).toList();
    for (int epoch = 0; epoch < 6; epoch++) {
      report(thirds.get(epoch % 3), 10_000);
    }
    assertThat(admitted(Iterables.getLast(manifests()))).isEqualTo(Shedding.ALL);

    cluster.proxies.get(0).crash();
    cluster.proxies.get(3).crash();
    for (int epoch = 0; epoch < 5; epoch++) {
      report(thirds.get(epoch % 3), 10_000);
    }
    finish();

    assertThat(cluster.proxies.get(2).service().status().problems())
        .noneMatch(problem -> problem.startsWith("is copying"));
    Manifest last = Iterables.getLast(manifests());
    assertThat(admitted(last)).isBetween(4500, 7000);
    assertThat((long) cluster.archive.weight(last))
        .as("no table was lost")
        .isEqualTo(
            thirds.stream()
                .flatMap(List::stream)
                .filter(name -> Shedding.admits(ProxyCluster.phone(name), admitted(last)))
                .count());
  }

  /** Those that are at rest and silent take no undo log. */
  @Test
  void phonesAtRestAreNotShedWhileTheyFit() {
    start("abcab");
    speed = 0;
    List<List<String>> thirds =
        IntStream.range(0, 3).mapToObj(third -> next((int) (ACCOUNT.phones() * 0.38))).toList();
    for (int epoch = 0; epoch < 8; epoch++) {
      if (epoch == 5) {
        cluster.proxies.get(0).crash();
        cluster.proxies.get(3).crash();
      }
      report(thirds.get(epoch % 3), 10_000);
    }
    cluster.finish(feed);

    assertThat(manifests()).allMatch(each -> admitted(each) == Shedding.ALL);
  }

  @Test
  void phonesThatAreShedWhileAProxyRestartsCountAgainWithNoNewReport() {
    start("abc");
    speed = 0;
    int fifth = (int) (ACCOUNT.phones() * 3 / 2 / 5);
    for (int epoch = 0; epoch < 6; epoch++) {
      report(next(epoch < 5 ? fifth : 60), 10_000);
    }
    assertThat(cluster.proxies.get(1).service().status().percentFull()).isBetween(67, 100);
    cluster.proxies.get(0).crash();
    for (int epoch = 0; epoch < 12; epoch++) {
      if (epoch == 3) {
        cluster.proxies.get(0).start();
      }
      report(next(60), 10_000);
    }
    finish();

    assertThat(manifests()).anyMatch(each -> admitted(each) < Shedding.ALL);
    assertThat(cluster.archive.weight(Iterables.getLast(manifests()))).isGreaterThan(5 * fifth);
  }

  /** A place remembers a phone at rest for as long as it is shed, unless memory is short. */
  @Test
  void idsThatKeepChangingInAPlaceLeaveTheTablesOnceTheyAreShed() {
    start("abc");
    speed = 0;
    latitude = 45.002;
    longitude = 10.002;
    for (int epoch = 0; epoch < 12; epoch++) {
      report(next((int) (ACCOUNT.reports() * 3 / 2 * 0.9)), 10_000);
    }
    finish();

    assertThat(cluster.proxies)
        .allSatisfy(
            proxy ->
                assertThat(bytes(proxy, use -> !use.equals("visitors")) / (double) ACCOUNT.limit())
                    .isLessThan(0.45));
  }

  @Test
  void aReplayThatOutgrowsTheAccountIsShedToo() {
    cluster = ProxyCluster.replayingWithAnHoursCarry(ACCOUNT.limit() / 2);
    feed = cluster.feed("a");
    for (int epoch = 0; epoch < 40; epoch++) {
      long time = START + epoch * 10_000L;
      feed.advanceTo(time / 10_000);
      next(epoch < 3 ? 40_000 : 4000).forEach(name -> send(name, time));
      run(1500);
    }
    finish();

    assertThat(manifests()).hasSize(40);
    assertThat(manifests().stream().mapToInt(OutOfRoomTest::admitted).min().orElseThrow())
        .isBetween(Shedding.ALL / 4, Shedding.ALL / 2);
  }

  private void start(String racks) {
    cluster = ProxyCluster.withAnHoursCarry(racks, 10_000, Long.MAX_VALUE, ACCOUNT.limit() / 2);
    feed = cluster.feed("a");
    run(START + 1000 - cluster.world.nowMillis());
  }

  private List<String> next(int count) {
    return Stream.generate(names::next).limit(count).toList();
  }

  private void report(List<String> phones, long thenMillis) {
    phones.forEach(name -> send(name, cluster.world.nowMillis()));
    run(thenMillis);
  }

  private void send(String name, long time) {
    cluster.send(feed, new Report(name, time, latitude, longitude, speed, 90));
  }

  private void run(long millis) {
    for (long end = cluster.world.nowMillis() + millis; cluster.world.nowMillis() < end; ) {
      cluster.world.runFor(5);
      cluster.proxies.stream()
          .filter(SimMachine::isUp)
          .forEach(proxy -> mostBytes = Math.max(mostBytes, bytes(proxy, use -> true)));
    }
  }

  private static double bytes(SimMachine<?> proxy, Predicate<String> uses) {
    return proxy.context().metrics().scrape("throng_memory_bytes"::equals).stream()
        .flatMap(metric -> ((GaugeSnapshot) metric).getDataPoints().stream())
        .filter(point -> uses.test(point.getLabels().getValue(0)))
        .mapToDouble(GaugeDataPointSnapshot::getValue)
        .sum();
  }

  private void finish() {
    run(5000);
    cluster.finish(feed);
    assertThat(mostBytes / (double) ACCOUNT.limit()).isBetween(0.4, 1.0);
    assertThat(manifests()).noneMatch(Manifest::gap);
    for (Manifest manifest : manifests()) {
      assertThat((long) cluster.archive.weight(manifest))
          .isGreaterThanOrEqualTo(
              cluster.sent.stream()
                  .filter(each -> each.epoch == manifest.epoch() && each.verdict == Verdict.COUNTED)
                  .count());
      if (admitted(manifest) < Shedding.ALL) {
        assertThat(manifest.totals().overall().complete()).isFalse();
      }
    }
  }

  private static int admitted(Manifest manifest) {
    return ProxyCluster.coverage(manifest).admitted();
  }

  private List<Manifest> manifests() {
    return cluster.archive.manifests().stream()
        .filter(each -> each.epoch() >= START / 10_000)
        .toList();
  }
}
