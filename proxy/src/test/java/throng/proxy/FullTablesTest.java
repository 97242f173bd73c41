package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.client.wire.Rows;
import throng.model.Epochs;
import throng.model.Manifest;
import throng.proxy.shedding.Capacity;
import throng.proxy.shedding.LoadShedder;
import throng.testkit.World;

/**
 * Phones that report once in three epochs fill the tables, while the reports are within capacity.
 */
class FullTablesTest {
  private static final long START = World.START_MILLIS + 10_000;
  private static final int BYTES_PER_REPORT = 200;

  @Test
  void tablesThatFillTheMemoryLeaveRoomForReports() {
    LoadShedder shedder =
        new LoadShedder(
            new Epochs(10_000), 1000, new Capacity(40 << 20, Long.MAX_VALUE), true, () -> 0);
    assertThat(shedder.roomForRows(40 << 20)).isGreaterThan(2 * shedder.limit() * Rows.BYTES);
  }

  /** The feed clock sheds nothing, so a long carry keeps more phones than the memory is for. */
  @Test
  void aLightLoadIsCountedBesideTablesThatOverfillTheMemory() {
    int memory = 2 << 20;
    int phones = 15_000;
    ProxyCluster cluster = ProxyCluster.replayingWithAnHoursCarry(memory);
    Feed feed = cluster.feed("a");
    // A proxy holds two thirds of the phones, and each takes over 64 bytes.
    int enough = memory / 64 * 3 / 2;
    int sent = 0;
    for (long time = START; sent < enough + 1000; time += 10_000, phones = 1000) {
      feed.advanceTo(time / 10_000);
      for (int last = sent + phones; sent < last; sent++) {
        cluster.send(feed, new Report("p" + sent, time, 45.0005, 10.0005, 0, 0));
      }
      cluster.world.runFor(1000);
    }
    cluster.finish(feed);

    assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED);
    assertThat(cluster.archive.weight(Iterables.getLast(manifests(cluster)))).isEqualTo(sent);
  }

  @Test
  void aReplayThatOutgrowsTheMemoryIsNamedInTheStatus() {
    ProxyCluster cluster = ProxyCluster.replayingWithAnHoursCarry(1 << 20);
    Feed feed = cluster.feed("a");
    feed.advanceTo(START / 10_000);
    cluster.sendCrowd(feed, 100_000, START);
    feed.advanceTo(START / 10_000 + 1);
    cluster.world.runFor(20_000);

    assertThat(cluster.proxies)
        .flatMap(proxy -> proxy.service().status().problems())
        .anyMatch(problem -> problem.contains("no memory for more reports"));
  }

  @Test
  void tablesThatAreNearlyFullRefuseNoReport() {
    ProxyCluster cluster = ProxyCluster.withMemory(1, 20 << 20);

    run(cluster, 55_000, 55_000, 55_000, 1000, 1000, 1000, 1000);

    assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED);
    assertThat(cluster.archive.weight(manifests(cluster).get(6))).isEqualTo(3000);
  }

  @Test
  void phonesAreShedUntilTheTablesFitAndNoLonger() {
    int capacity = 2000;
    int copiesPerProxy = capacity * 3 / 2;
    int busy = copiesPerProxy * 85 / 100;
    ProxyCluster cluster = ProxyCluster.withMemory(1, capacity * BYTES_PER_REPORT);

    run(cluster, IntStream.range(0, 17).map(epoch -> epoch < 11 ? busy : 100).toArray());

    List<Manifest> manifests = manifests(cluster);
    assertThat(manifests).hasSize(17).noneMatch(Manifest::gap);
    for (Manifest full : manifests.subList(4, 11)) {
      assertThat((double) cluster.archive.weight(full) / copiesPerProxy).isBetween(1.4, 1.85);
    }
    assertThat(ProxyCluster.coverage(manifests.get(16)).admitted()).isEqualTo(10_000);
  }

  /** The tables grow for a carry, and then no more. */
  @ParameterizedTest
  @CsvSource({"48, 0", "56, 6"})
  void aLoadWhoseTablesFitIsNotShedOnceTheyHaveStoppedGrowing(int percent, int fromEpoch) {
    int capacity = 2000;
    ProxyCluster cluster = ProxyCluster.withMemory(1, capacity * BYTES_PER_REPORT);

    run(cluster, IntStream.range(0, 12).map(epoch -> capacity * 3 / 2 * percent / 100).toArray());

    assertThat(manifests(cluster).subList(fromEpoch, 12))
        .allMatch(manifest -> ProxyCluster.coverage(manifest).admitted() == 10_000);
  }

  private static void run(ProxyCluster cluster, int... reports) {
    World world = cluster.world;
    Feed feed = cluster.feed("a");
    for (int epoch = 0; epoch < reports.length; epoch++) {
      world.runFor(START + epoch * 10_000L + 4000 - world.nowMillis());
      for (int phone = 0; phone < reports[epoch]; phone++) {
        String name = "p" + epoch % 3 + "-" + phone;
        cluster.send(feed, new Report(name, world.nowMillis(), 45.0005, 10.0005, 0, 0));
      }
    }
    world.runFor(10_000);
    cluster.finish(feed);
  }

  private static List<Manifest> manifests(ProxyCluster cluster) {
    return cluster.archive.manifests().stream()
        .filter(each -> each.epoch() >= START / 10_000)
        .toList();
  }
}
