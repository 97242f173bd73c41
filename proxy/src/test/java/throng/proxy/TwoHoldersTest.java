package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.proxy.wire.ProxyProtocol;
import throng.testkit.SimMachine;
import throng.testkit.World;

/**
 * A shard's two holders don't have the same, and one is killed as soon as the epoch is decided.
 * {@code -Dseeds=N} tries more.
 */
class TwoHoldersTest {
  private static final long START = World.START_MILLIS + 10_000;
  private static final int SEEDS = Integer.getInteger("seeds", 40);
  private static final int EPOCHS = 5;
  private static final int STRUCK = 2;

  /** Each reports in every other epoch, so half of an epoch's phones are carried. */
  private static final int PHONES = 4000;

  /** A distant feed's last parcels reach one proxy as the epoch freezes, and not its standby. */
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

  /** The follower that it can't use has the only other copy of some tables. */
  @ParameterizedTest
  @CsvSource({"abc, true", "abc, false", "abcab, true", "abcab, false"})
  void norWhenALeaderWithOneBadLinkSealsAndDies(String racks, boolean cut) {
    assertThat(
            IntStream.range(0, SEEDS / 4)
                .parallel()
                .mapToObj(seed -> runWithLeader(seed, racks, cut))
                .flatMap(Optional::stream))
        .isEmpty();
  }

  /** After a pause the follower lacks parcels, so it only stands by, and nothing waits for it. */
  @Test
  void norWhenThatLinkIsCutJustAfterTheFreeze() {
    ProxyCluster cluster = ProxyCluster.inRacks(1, "abc", Long.MAX_VALUE);
    World world = cluster.world;
    Feed feed = load(cluster);
    world.runFor(START + STRUCK * 10_000L + 3000 - world.nowMillis());
    String leader = cluster.ledger.leader();
    SimMachine<?> follower = cluster.proxies.get(leader.equals("proxy-0") ? 1 : 0);
    follower.pause();
    world.schedule(1500, () -> cluster.sendCrowd(feed, PHONES, world.nowMillis()));
    world.schedule(3000, follower::resume);
    world.tap(
        call -> {
          if (call.method().equals(ProxyProtocol.FREEZE) && call.to().equals(follower.name())) {
            world.cut(leader, follower.name());
            world.schedule(1, () -> world.cut(follower.name(), leader));
          }
        });
    world.runUntil(() -> cluster.archive.hasBlocksOf(START / 10_000 + STRUCK), 20_000);
    world.machine(leader).crash();

    assertThat(losses(1, cluster, feed)).isEmpty();
  }

  /** Its tallies have reached the cloaker, so nothing else shows that it is gone. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void norWhenATallierDiesAsItsStandbyFetchesItsParcels(int seed) {
    // A standby lacks parcels only if some arrive just as the epoch closes.
    assertThat(IntStream.of(150, 170, 190, 210).anyMatch(delay -> strikesATallier(seed, delay)))
        .isTrue();
  }

  /** Nothing may be lost, whether or not it finds the moment. */
  private static boolean strikesATallier(int seed, int feedDelayMillis) {
    ProxyCluster cluster = ProxyCluster.inRacks(seed, "abc", Long.MAX_VALUE);
    World world = cluster.world;
    Feed feed = load(cluster);
    world.delay("feed", feedDelayMillis);
    world.runFor(START + STRUCK * 10_000L + 9000 - world.nowMillis());
    List<SimMachine<?>> struck = new ArrayList<>();
    world.tap(
        call ->
            call.request(ProxyProtocol.MIRROR)
                .filter(mirror -> !List.of(call.to(), mirror.tallier()).contains(call.from()))
                .filter(mirror -> struck.isEmpty())
                .map(mirror -> world.machine(mirror.tallier()))
                .ifPresent(
                    tallier -> {
                      struck.add(tallier);
                      world.schedule(15, seed % 2 == 0 ? tallier::crash : tallier::restart);
                    }));

    assertThat(losses(seed, cluster, feed)).isEmpty();
    return !struck.isEmpty();
  }

  private static Optional<String> runWithLeader(int seed, String racks, boolean cut) {
    ProxyCluster cluster = ProxyCluster.inRacks(seed, racks, Long.MAX_VALUE);
    World world = cluster.world;
    Feed feed = load(cluster);
    world.runFor(START + STRUCK * 10_000L + 5000 + seed * 613 % 6000 - world.nowMillis());
    SimMachine<?> leader = world.machine(cluster.ledger.leader());
    String follower =
        cluster.proxies.stream()
            .filter(proxy -> !proxy.node().rack().equals(leader.node().rack()))
            .findFirst()
            .orElseThrow()
            .name();
    if (cut) {
      world.cut(leader.name(), follower);
      world.cut(follower, leader.name());
    } else {
      world.delay(leader.name(), follower, 200);
    }
    world.runUntil(() -> cluster.archive.hasBlocksOf(START / 10_000 + STRUCK), 20_000);
    world.runFor(seed % 3 * 400L);
    if (seed % 2 == 0) {
      leader.crash();
    } else {
      world.heal();
      leader.restart();
    }
    return losses(seed, cluster, feed);
  }

  private static Feed load(ProxyCluster cluster) {
    World world = cluster.world;
    Feed feed = cluster.feed("feed");
    cluster.proxies.forEach(proxy -> world.delay(proxy.name(), 25));
    for (int i = 0; i < EPOCHS * PHONES / 2; i++) {
      long time = START + i * 20_000L / PHONES;
      Report report = new Report("p" + i % PHONES, time, 45.0005, 10.0005, 0, 0);
      long lateness = world.random().nextInt(1500);
      world.schedule(time + lateness - world.nowMillis(), () -> cluster.send(feed, report));
    }
    return feed;
  }

  private static Optional<String> run(int seed, boolean followersCutApart) {
    ProxyCluster cluster = ProxyCluster.inRacks(seed, "   ", Long.MAX_VALUE);
    World world = cluster.world;
    Feed feed = load(cluster);
    world.delay("feed", 110 + seed * 37 % 80);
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
    return losses(seed, cluster, feed);
  }

  /** Gives what went wrong. */
  private static Optional<String> losses(int seed, ProxyCluster cluster, Feed feed) {
    World world = cluster.world;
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
