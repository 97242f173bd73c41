package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.client.wire.Shedding;
import throng.model.Manifest;
import throng.proxy.ProxyCluster.Sent;
import throng.testkit.SimMachine;
import throng.testkit.World;

/** More phones than the proxies can take are shed evenly, and the epoch says by how much. */
class OverloadTest {
  /** Each of five proxies takes this many, and each report is on two. */
  private static final int CAPACITY = 4000;

  private static final int PEAK = CAPACITY * 5 / 2;
  private static final int USUAL = PEAK * 8 / 10;
  private static final long START = World.START_MILLIS + 10_000;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void twiceThePeakLetsNineTenthsOfItThroughInTimeAndIsOverAnEpochLater(long seed) {
    ProxyCluster cluster = ProxyCluster.inRacks(seed, "     ", CAPACITY);
    Feed[] feeds = {cluster.feed("a"), cluster.feed("b")};
    int[] phones = {USUAL, USUAL, 2 * PEAK, 2 * PEAK, 2 * PEAK, 2 * PEAK, USUAL, USUAL, USUAL};
    run(cluster, feeds, phones, false);

    StorageAudit.check(cluster);
    assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED, Verdict.OVERLOADED);
    assertThat(cluster.sent).allMatch(each -> each.answeredAt - each.sentAt <= 15_000, "P2");
    for (int epoch : List.of(0, 1, 7, 8)) {
      assertThat(verdicts(cluster, epoch, Verdict.COUNTED)).hasSize(USUAL);
    }
    for (int epoch = 2; epoch < 6; epoch++) {
      Manifest manifest = manifest(cluster, epoch);
      int through = verdicts(cluster, epoch, Verdict.COUNTED).size();
      assertThat(through).isBetween(PEAK * 9 / 10, PEAK * 21 / 20);
      int admitted = ProxyCluster.coverage(manifest).admitted();
      assertThat((double) admitted / Shedding.ALL).isCloseTo(through / (2.0 * PEAK), within(0.02));
      assertThat(manifest.totals().overall().complete()).isFalse();
      assertThat(verdicts(cluster, epoch, Verdict.OVERLOADED))
          .as("only the shed are refused")
          .noneMatch(each -> Shedding.admits(ProxyCluster.phone(each.report.phone()), admitted));
    }
    assertThat(verdicts(cluster, 5, Verdict.OVERLOADED))
        .as("those that the feeds refused themselves")
        .filteredOn(each -> each.answeredAt == each.sentAt)
        .hasSizeGreaterThan(PEAK * 9 / 10);
  }

  @Test
  void coverageIsTrueForRoughPhonesThroughAnOverloadAndAKill() {
    ProxyCluster cluster = ProxyCluster.inRacks(1, "     ", CAPACITY);
    Feed[] feeds = {cluster.feed("a"), cluster.feed("b")};
    cluster.world.schedule(64_000, () -> cluster.world.machine(cluster.ledger.leader()).crash());
    cluster.world.schedule(
        84_000,
        () -> cluster.proxies.stream().filter(each -> !each.isUp()).forEach(each -> each.start()));
    int[] phones = IntStream.range(0, 12).map(epoch -> 2 * PEAK).toArray();
    run(cluster, feeds, phones, true);

    StorageAudit.check(cluster);
    assertThat(cluster.sent).allMatch(each -> each.answeredAt - each.sentAt <= 15_000, "P2");
    for (int epoch = 3; epoch < phones.length; epoch++) {
      Manifest manifest = manifest(cluster, epoch);
      int admitted = ProxyCluster.coverage(manifest).admitted();
      assertThat(admitted).as("epoch %d", epoch).isBetween(3500, 6000);
      assertThat(manifest.coverage())
          .as("epoch %d", epoch)
          .isCloseTo(cluster.archive.weight(manifest) / (2.0 * PEAK), within(0.02));
    }
  }

  @Test
  void aShareThatAFeedFollowsIsNotLostWithTheProxyThatSetIt() {
    ProxyCluster cluster = ProxyCluster.inRacks(1, "   ", 500);
    Feed feed = cluster.feed("a");
    SimMachine<?> alone =
        cluster.proxies.stream()
            .filter(each -> !each.name().equals(cluster.ledger.leader()))
            .findFirst()
            .orElseThrow();
    List<String> others =
        cluster.proxies.stream()
            .map(SimMachine::name)
            .filter(name -> !name.equals(alone.name()))
            .toList();
    // What it says no longer reaches the others, and only it gets the surge.
    others.forEach(other -> cluster.world.cut(alone.name(), other));
    Feed surge = cluster.feed("surge");
    others.forEach(other -> cluster.world.cut("surge", other));
    cluster.sendCrowd(surge, 2000, cluster.world.nowMillis());
    cluster.world.runFor(3000);
    cluster.world.machine("surge").crash();
    List<Sent> sent = cluster.sendCrowd(feed, 300, cluster.world.nowMillis());
    alone.crash();
    cluster.finish(feed);

    Manifest manifest = manifest(cluster, (int) (sent.get(0).epoch - START / 10_000));
    assertThat(ProxyCluster.coverage(manifest).admitted()).isEqualTo(Shedding.ALL);
    assertThat(sent).allMatch(each -> each.verdict == Verdict.COUNTED);
  }

  /**
   * Its own epoch may have taken its phone, so naming that one would say that it was counted there.
   */
  @Test
  void aLateReportThatIsShedNamesTheEpochThatShedIt() {
    ProxyCluster cluster = ProxyCluster.inRacks(1, "     ", CAPACITY);
    Feed[] feeds = {cluster.feed("a"), cluster.feed("b")};

    run(cluster, feeds, new int[] {USUAL, 2 * PEAK, 2 * PEAK, 2 * PEAK}, true);

    assertThat(cluster.sent)
        .filteredOn(each -> each.verdict == Verdict.OVERLOADED && each.answeredAt == each.sentAt)
        .filteredOn(each -> each.sentAt / 10_000 > each.report.timeMillis() / 10_000)
        .filteredOn(each -> each.sentAt % 10_000 > 1500)
        .hasSizeGreaterThan(100)
        .allMatch(each -> each.epoch == each.sentAt / 10_000);
  }

  @Test
  void aReportThatMissesItsEpochAndIsShedByTheNextIsOverloadedThere() {
    ProxyCluster cluster = ProxyCluster.inRacks(1, "     ", CAPACITY);
    Feed[] feeds = {cluster.feed("a"), cluster.feed("b")};
    World world = cluster.world;
    world.schedule(START + 29_000 - world.nowMillis(), () -> world.isolate(List.of("a")));
    world.schedule(START + 35_000 - world.nowMillis(), world::heal);

    run(cluster, feeds, new int[] {USUAL, 2 * PEAK, 2 * PEAK, 2 * PEAK}, false);

    assertThat(cluster.totals()).doesNotContainKeys(Verdict.LATE, Verdict.UNAVAILABLE);
    assertThat(verdicts(cluster, 3, Verdict.OVERLOADED))
        .anyMatch(each -> each.sentAt < START + 30_000);
  }

  /** Each phone reports once an epoch; a {@code rough} one is 1 to 7 s late, and loses some. */
  private static void run(ProxyCluster cluster, Feed[] feeds, int[] phones, boolean rough) {
    World world = cluster.world;
    Random random = new Random(1);
    for (int epoch = 0; epoch < phones.length; epoch++) {
      for (int phone = 0; phone < phones[epoch]; phone++) {
        long time = START + epoch * 10_000L + phone * 7919L % 10_000;
        Report report = new Report("p" + phone, time, 45.0005, 10.0005, 0, 0);
        Feed feed = feeds[phone % feeds.length];
        long delay = rough ? random.nextInt(1000, 7000) : 0;
        if (!rough || random.nextInt(8) > 0) {
          world.schedule(time + delay - world.nowMillis(), () -> cluster.send(feed, report));
        }
      }
    }
    world.runFor(START + (phones.length + 1) * 10_000L - world.nowMillis());
    cluster.finish(feeds);
  }

  private static List<Sent> verdicts(ProxyCluster cluster, int epoch, Verdict verdict) {
    return cluster.sent.stream()
        .filter(each -> each.epoch == START / 10_000 + epoch && each.verdict == verdict)
        .toList();
  }

  private static Manifest manifest(ProxyCluster cluster, int epoch) {
    return cluster.archive.manifests().stream()
        .filter(each -> each.epoch() == START / 10_000 + epoch)
        .findFirst()
        .orElseThrow();
  }
}
