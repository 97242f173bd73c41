package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.proxy.phones.EpochScanner;
import throng.proxy.wire.ProxyProtocol;
import throng.testkit.SimCore;
import throng.testkit.SimMachine;
import throng.testkit.World;

/** Among many machines, some are slow in every epoch. That must make no work for the others. */
class HiccupsTest {
  private final ProxyCluster cluster = ProxyCluster.inRacks(1, "abcabc", Long.MAX_VALUE);
  private final World world = cluster.world;
  private final Feed feed = cluster.feed("feed");

  @Test
  void aHolderThatStandsStillForAMomentHasNothingToFetchAfterTheClose() {
    warmUp();
    SimMachine<?> holder = followers().get(0);
    List<String> pulls = new ArrayList<>();
    world.tap(call -> call.request(ProxyProtocol.PULL).ifPresent(pull -> pulls.add(call.to())));

    world.schedule(2000, holder::pause);
    world.schedule(3200, holder::resume);
    for (int phone = 0; phone < 3000; phone++) {
      cluster.send(feed, new Report("p" + phone, world.nowMillis(), 45.0005, 10.0005, 0, 0));
      world.runFor(2);
    }

    assertAllCounted();
    assertThat(pulls).isEmpty();
  }

  @Test
  void whileAProxyGetsItsTablesBackTheirHoldersGetTheParcelsInTime() {
    warmUp();
    SimMachine<?> holder = followers().get(0);
    holder.crash();
    warmUp();
    holder.restart();
    world.runFor(2000);
    List<String> pullers = new ArrayList<>();
    world.tap(call -> call.request(ProxyProtocol.PULL).ifPresent(pull -> pullers.add(call.from())));

    cluster.sendCrowd(feed, 1000, world.nowMillis());

    assertAllCounted();
    assertThat(pullers).isEmpty();
  }

  @Test
  void nobodyStandsInForASealerThatWaitsForSlowTalliers() {
    warmUp();
    slowTallies(followers().subList(0, 2), 2000);
    Set<String> sealers = new HashSet<>();
    world.tap(
        call -> call.request(ProxyProtocol.TALLY).ifPresent(task -> sealers.add(call.from())));

    cluster.sendCrowd(feed, 1000, world.nowMillis());

    assertAllCounted();
    assertThat(sealers).containsExactly(cluster.ledger.leader());
  }

  @Test
  void slowTalliersGetNoShareOfTheCloak() {
    warmUp();
    List<SimMachine<ProxyService>> slow = followers().subList(0, 2);
    slowTallies(slow, 900);
    Set<String> cloakers = new HashSet<>();
    world.tap(call -> call.request(ProxyProtocol.CLOAK).ifPresent(task -> cloakers.add(call.to())));

    cluster.sendCrowd(feed, 200_000, world.nowMillis());

    assertAllCounted();
    assertThat(cloakers).isNotEmpty().doesNotContain(slow.get(0).name(), slow.get(1).name());
  }

  /** Ends early in an epoch, once every proxy has tables and has rehearsed. */
  private void warmUp() {
    for (int epoch = 0; epoch < 2; epoch++) {
      cluster.sendCrowd(feed, 1000, world.nowMillis());
      world.runFor(10_000);
    }
    world.runFor(20_000 - world.nowMillis() % 10_000);
    world.runFor(2000);
  }

  /** Neighbours are in different sites. */
  private List<SimMachine<ProxyService>> followers() {
    return cluster.proxies.stream()
        .filter(proxy -> !proxy.name().equals(cluster.ledger.leader()))
        .toList();
  }

  private void slowTallies(List<SimMachine<ProxyService>> proxies, long millis) {
    proxies.forEach(
        proxy ->
            proxy.workOn(
                new SimCore(world, result -> result instanceof EpochScanner.Output ? millis : 0)));
  }

  private void assertAllCounted() {
    cluster.finish(feed);
    assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED);
  }
}
