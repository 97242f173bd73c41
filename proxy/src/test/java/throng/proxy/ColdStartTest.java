package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.model.ClockSource;
import throng.testkit.SimMachine;
import throng.testkit.World;

/**
 * Proxies that have just started are short of CPU by turns, which is no fault. So one may be lost
 * at any moment, whatever {@code status} says, and no phone with it. {@code -Dseeds=N} tries more.
 */
class ColdStartTest {
  private static final int SEEDS = Integer.getInteger("seeds", 25);
  private static final long EPOCH_MILLIS = 2000;
  private static final int EPOCHS = 12;
  private static final int COLD_EPOCHS = 6;

  /** Each reports in every other epoch, so half of an epoch's phones are carried. */
  private static final int PHONES = 1000;

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void oneProxyMayBeLostWhileAllAreCold(int proxies) {
    assertThat(
            IntStream.range(0, SEEDS)
                .parallel()
                .mapToObj(seed -> run(seed, proxies))
                .flatMap(Optional::stream))
        .isEmpty();
  }

  private static Optional<String> run(int seed, int proxies) {
    ProxyCluster cluster = ProxyCluster.withDefaults(seed, proxies, EPOCH_MILLIS, ClockSource.WALL);
    World world = cluster.world;
    RandomGenerator random = world.random();
    Feed feed = cluster.feed("feed");
    world.runFor(2 * EPOCH_MILLIS - world.nowMillis() % EPOCH_MILLIS);
    long start = world.nowMillis();
    starveByTurns(cluster, start + COLD_EPOCHS * EPOCH_MILLIS);
    world.schedule(
        random.nextLong(2 * EPOCH_MILLIS, COLD_EPOCHS * EPOCH_MILLIS),
        () -> strike(world, cluster.proxies.get(random.nextInt(proxies)), seed % 3));

    for (int i = 0; i < EPOCHS * PHONES / 2; i++) {
      cluster.send(feed, new Report("p" + i % PHONES, world.nowMillis(), 45.0005, 10.0005, 0, 0));
      world.runFor(2 * EPOCH_MILLIS / PHONES);
    }
    cluster.finish(feed);

    List<Integer> weights =
        cluster.archive.manifests().stream()
            .filter(manifest -> manifest.epoch() > start / EPOCH_MILLIS)
            .limit(EPOCHS - 1)
            .map(cluster.archive::weight)
            .toList();
    boolean whole =
        weights.stream().allMatch(weight -> weight == PHONES)
            && List.of(Verdict.COUNTED, Verdict.DUPLICATE).containsAll(cluster.totals().keySet());
    if (!whole) {
      return Optional.of("seed %d: %s, %s".formatted(seed, weights, cluster.totals()));
    }
    StorageAudit.check(cluster);
    return Optional.empty();
  }

  /** One proxy after another, often the leader, answers late and works slowly for a moment. */
  private static void starveByTurns(ProxyCluster cluster, long until) {
    World world = cluster.world;
    RandomGenerator random = world.random();
    SimMachine<?> proxy =
        random.nextBoolean()
            ? world.machine(cluster.ledger.leader())
            : cluster.proxies.get(random.nextInt(cluster.proxies.size()));
    starve(world, proxy, random.nextInt(50, 250), random.nextInt(1, 50));
    world.schedule(
        random.nextInt(500, 2000),
        () -> {
          starve(world, proxy, 0, 1);
          if (world.nowMillis() < until) {
            starveByTurns(cluster, until);
          }
        });
  }

  private static void starve(World world, SimMachine<?> proxy, int delayMillis, int timesSlower) {
    world.delay(proxy.name(), delayMillis);
    if (proxy.isUp()) {
      proxy.slowWork(timesSlower);
    }
  }

  private static void strike(World world, SimMachine<?> proxy, int kind) {
    switch (kind) {
      case 0 -> proxy.crash();
      case 1 -> proxy.restart();
      default -> {
        proxy.pause();
        world.schedule(8000, proxy::resume);
      }
    }
  }
}
