package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Verdict;
import throng.client.wire.Shards;
import throng.proxy.decisions.Decision;
import throng.proxy.phones.EpochScanner;
import throng.proxy.phones.PhoneTable;
import throng.proxy.wire.ProxyProtocol;
import throng.testkit.DeliveredRequest;
import throng.testkit.SimMachine;
import throng.testkit.World;

/** One of three sites is lost, and returns. The work that this makes is counted, and not timed. */
class ReturningSiteTest {
  private static final int PHONES = 4000;
  private static final long EPOCH_MILLIS = 10_000;

  /** So a proxy needs more than an epoch for all of its tables. */
  private long tableMillis = 1500;

  private final ProxyCluster cluster =
      ProxyCluster.carrying(ProxyCluster.RESTING + Long.getLong("seed", 0), "abcabc", 300_000);
  private final World world = cluster.world;
  private final SteadyLoad load = new SteadyLoad(cluster, 1);
  private final Map<Long, Decision> decisions = new TreeMap<>();

  /** For each call for a table, how long before the next close it came. */
  private final List<Long> copiedBeforeClose = new ArrayList<>();

  /** How many shards the proxies which were never lost have scanned as standbys. */
  private int scannedTwice;

  ReturningSiteTest() {
    world.tap(this::note);
    for (SimMachine<?> proxy : cluster.proxies) {
      proxy.delayWork(result -> charge(proxy, result));
    }
    run(4, PHONES);
  }

  @Test
  void newStandbysRestFromTheirFirstEpoch() {
    site("a").forEach(SimMachine::crash);
    scannedTwice = 0;
    run(5, PHONES);

    // A copy that outlasts a decision is caught up by a scan, and each proxy has few at a time.
    assertThat(scannedTwice).isLessThan(Shards.COUNT / 4);
    assertThat(problems()).noneMatch(problem -> problem.startsWith("is copying"));
    assertAllCounted();
  }

  @Test
  void tablesMoveBackBetweenClosesAndAreStoodByForFirst() {
    loseAndReturn();
    decisions.clear();
    // Until it has the time, a proxy knows of no close.
    world.schedule(1000, copiedBeforeClose::clear);
    run(8, PHONES);

    assertThat(copiedBeforeClose).hasSizeGreaterThan(Shards.COUNT / 2).allMatch(left -> left > 900);
    List<Decision> all = List.copyOf(decisions.values());
    for (int i = 1; i < all.size(); i++) {
      for (int shard = 0; shard < Shards.COUNT; shard++) {
        List<String> holders = all.get(i).shards().get(shard).holders();
        assertThat(holders).hasSize(2);
        assertThat(all.get(i - 1).shards().get(shard).holders()).contains(holders.get(0));
      }
    }
    Shards shards = new Shards(cluster.proxies.stream().map(SimMachine::node).toList());
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      assertThat(all.get(all.size() - 1).shards().get(shard).holders())
          .containsExactly(
              shards.preference(shard).get(0).name(), shards.preference(shard).get(1).name());
    }
    assertAllCounted();
  }

  /** Most phones report no more, so only their tables have them. */
  @ParameterizedTest
  @ValueSource(longs = {21_020, 24_000, 31_050})
  void anotherSiteMayBeLostWhileTheyMove(long millis) {
    loseAndReturn();
    world.schedule(millis, () -> site("b").forEach(SimMachine::crash));
    run(6, PHONES / 10);

    assertAllCounted();
  }

  /** The usual holders then stand by without their tables, which take them long to get. */
  @Test
  void aProxyThatStandsInAndMissesACloseStillMakesItsTables() {
    loseAndReturn();
    tableMillis = 16_000;
    String follower =
        site("b").stream()
            .map(SimMachine::name)
            .filter(name -> !name.equals(cluster.ledger.leader()))
            .findFirst()
            .orElseThrow();
    world.schedule(30_900, world.machine(follower)::pause);
    world.schedule(32_500, world.machine(follower)::resume);
    run(6, PHONES);

    assertAllCounted();
  }

  private void loseAndReturn() {
    site("a").forEach(SimMachine::crash);
    run(5, PHONES);
    for (SimMachine<?> proxy : site("a")) {
      proxy.start();
      proxy.delayWork(result -> charge(proxy, result));
    }
  }

  private void run(int epochs, int phones) {
    load.run(IntStream.range(0, epochs).map(epoch -> phones).toArray());
  }

  private void assertAllCounted() {
    load.finish();
    assertThat(load.verdicts)
        .allSatisfy(each -> assertThat(each).containsOnlyKeys(Verdict.COUNTED));
    assertThat(load.slowestMillis.values()).allMatch(millis -> millis <= 14_000);
    assertThat(cluster.archive.manifests())
        .filteredOn(each -> !each.gap())
        .extracting(cluster.archive::weight)
        .containsOnly(PHONES);
  }

  private List<String> problems() {
    return cluster.proxies.stream()
        .filter(SimMachine::isUp)
        .flatMap(proxy -> proxy.service().status().problems().stream())
        .toList();
  }

  private long charge(SimMachine<?> proxy, Object result) {
    if (result instanceof EpochScanner.Output scan
        && scan.tallies().isEmpty()
        && !site("a").contains(proxy)) {
      scannedTwice += scan.shards().size();
    }
    return result instanceof Optional<?> copy && copy.orElse(null) instanceof PhoneTable
        ? tableMillis
        : 0;
  }

  private void note(DeliveredRequest request) {
    request
        .request(ProxyProtocol.FREEZE)
        .map(ProxyProtocol.Freeze::decision)
        .map(Decision::decode)
        .ifPresent(decision -> decisions.put(decision.epoch(), decision));
    if (request.request(ProxyProtocol.FETCH_TABLE).isPresent()) {
      long grace = cluster.parameters.graceMillis();
      copiedBeforeClose.add(EPOCH_MILLIS - (world.nowMillis() - grace) % EPOCH_MILLIS);
    }
  }

  private List<SimMachine<ProxyService>> site(String rack) {
    return cluster.proxies.stream().filter(proxy -> proxy.node().rack().equals(rack)).toList();
  }
}
