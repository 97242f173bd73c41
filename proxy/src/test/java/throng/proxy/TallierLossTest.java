package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.client.wire.Shards;
import throng.model.Manifest;
import throng.model.Parameters;
import throng.proxy.phones.EpochScanner;
import throng.testkit.SimCore;
import throng.testkit.SimMachine;
import throng.testkit.World;

/**
 * Under an hour's carry, most phones rest and report, some fall silent, and some come to the square
 * and go. Whenever a tallier is lost, its standbys must release what it would have.
 */
class TallierLossTest {
  private static final int PHONES = 1500;
  private static final int EPOCHS = 12;
  private static final long START = World.START_MILLIS + 10_000;

  @Test
  void theSameBlocksAndVerdictsComeInTime() {
    List<?> unharmed = run(1, cluster -> {});
    LongStream.range(0, Long.getLong("seeds", 24))
        .parallel()
        .forEach(
            seed ->
                assertThat(run(1, cluster -> fail(cluster, seed)))
                    .as("seed %d", seed)
                    .isEqualTo(unharmed));
  }

  @Test
  void soTheyDoIfTheStandbysHaveRested() {
    List<?> scanned = run(1, cluster -> {});
    LongStream.range(0, Long.getLong("seeds", 12))
        .parallel()
        .forEach(
            seed -> {
              List<Object> work = new ArrayList<>();
              Consumer<ProxyCluster> faults =
                  cluster -> {
                    SimCore core = new SimCore(cluster.world, result -> work.add(result) ? 0 : 1);
                    cluster.proxies.forEach(proxy -> proxy.workOn(core));
                    fail(cluster, seed);
                  };
              assertThat(run(ProxyCluster.RESTING, faults)).as("seed %d", seed).isEqualTo(scanned);
              assertThat(work)
                  .filteredOn(EpochScanner.Followed.class::isInstance)
                  .hasSizeGreaterThan(3 * Shards.COUNT);
            });
  }

  /** Three in four faults come while an epoch is being decided, or just after. */
  private static void fail(ProxyCluster cluster, long seed) {
    World world = cluster.world;
    Random random = new Random(seed);
    SimMachine<?> proxy = cluster.proxies.get(random.nextInt(cluster.proxies.size()));
    Runnable fault =
        switch ((int) seed % 3) {
          case 0 -> proxy::crash;
          case 1 -> proxy::pause;
          default -> proxy::restart;
        };
    long close = START + 61_000;
    world.schedule(close + random.nextInt(seed % 4 == 0 ? 10_000 : 250) - world.nowMillis(), fault);
  }

  private static List<?> run(long seed, Consumer<ProxyCluster> faults) {
    ProxyCluster cluster = ProxyCluster.carrying(seed, "abcab", Parameters.MAX_CARRY_MILLIS);
    World world = cluster.world;
    Feed feed = cluster.feed("feed");
    faults.accept(cluster);
    for (int epoch = 0; epoch < EPOCHS; epoch++) {
      world.runFor(START + epoch * 10_000L + 100 - world.nowMillis());
      for (int phone = 20 * epoch; phone < PHONES; phone++) {
        boolean inSquare = phone % 10 == 0 ? (phone / 10 + epoch) % 6 < 2 : phone % 2 == 0;
        double latitude = (inSquare ? 45.002 : 45.007) + (phone + epoch) % 3 * 1e-4;
        double longitude = inSquare ? 10.002 : 10.002 + epoch * 1e-3;
        cluster.send(feed, new Report("p" + phone, world.nowMillis(), latitude, longitude, 0, 0));
      }
    }
    cluster.finish(feed);

    assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED);
    assertThat(cluster.sent).allMatch(each -> each.answeredAt - each.sentAt <= 15_000, "P2");
    List<Manifest> released =
        cluster.archive.manifests().stream().filter(each -> !each.gap()).toList();
    assertThat(released).hasSize(EPOCHS).map(cluster.archive::weight).containsOnly(PHONES);
    return released.stream().map(Manifest::blocks).toList();
  }
}
