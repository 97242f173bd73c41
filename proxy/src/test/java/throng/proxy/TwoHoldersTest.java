package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.testkit.SimMachine;
import throng.testkit.World;

/**
 * A distant feed's last parcels reach one proxy as the epoch freezes, and not its standby. That
 * proxy is killed as soon as the epoch is decided. {@code -Dseeds=N} tries more.
 */
class TwoHoldersTest {
  private static final long START = World.START_MILLIS + 10_000;
  private static final int SEEDS = Integer.getInteger("seeds", 40);
  private static final int EPOCHS = 5;
  private static final int STRUCK = 2;

  /** Each reports in every other epoch, so half of an epoch's phones are carried. */
  private static final int PHONES = 4000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noAcknowledgedPhoneIsLost(boolean followersCutApart) {
    assertThat(
            IntStream.range(0, SEEDS)
                .parallel()
                .mapToObj(seed -> run(seed, followersCutApart))
                .flatMap(Optional::stream))
        .isEmpty();
  }

  /** Gives what went wrong. */
  private static Optional<String> run(int seed, boolean followersCutApart) {
    ProxyCluster cluster = ProxyCluster.inRacks(seed, "   ", Long.MAX_VALUE);
    World world = cluster.world;
    Feed feed = cluster.feed("feed");
    cluster.proxies.forEach(proxy -> world.delay(proxy.name(), 25));
    world.delay("feed", 110 + seed * 37 % 80);
    for (int i = 0; i < EPOCHS * PHONES / 2; i++) {
      long time = START + i * 20_000L / PHONES;
      Report report = new Report("p" + i % PHONES, time, 45.0005, 10.0005, 0, 0);
      long lateness = world.random().nextInt(1500);
      world.schedule(time + lateness - world.nowMillis(), () -> cluster.send(feed, report));
    }
    world.runFor(START + STRUCK * 10_000L + 9000 - world.nowMillis());
    List<SimMachine<ProxyService>> followers =
        cluster.proxies.stream()
            .filter(proxy -> !proxy.name().equals(cluster.ledger.leader()))
            .toList();
    if (followersCutApart) {
      world.cut(followers.get(0).name(), followers.get(1).name());
      world.cut(followers.get(1).name(), followers.get(0).name());
    }
    world.runUntil(() -> cluster.archive.hasBlocksOf(START / 10_000 + STRUCK), 20_000);
    followers.get(seed % 2).crash();
    world.runFor(START + EPOCHS * 10_000L + 2000 - world.nowMillis());
    cluster.finish(feed);

    List<Integer> weights =
        cluster.archive.manifests().stream()
            .filter(manifest -> manifest.epoch() >= START / 10_000 + STRUCK)
            .limit(EPOCHS - STRUCK)
            .map(cluster.archive::weight)
            .toList();
    boolean whole =
        weights.stream().allMatch(weight -> weight == PHONES)
            && List.of(Verdict.COUNTED, Verdict.DUPLICATE).containsAll(cluster.totals().keySet());
    return whole
        ? Optional.empty()
        : Optional.of("seed %d: %s, %s".formatted(seed, weights, cluster.totals()));
  }
}
