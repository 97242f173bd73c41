package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.Verdict;
import throng.protocol.PublishProtocol;
import throng.proxy.phones.EpochScanner;
import throng.proxy.wire.ProxyProtocol;
import throng.proxy.wire.ProxyProtocol.Offer;
import throng.testkit.SimCore;
import throng.testkit.SimMachine;
import throng.testkit.World;

/** Other proxies go on with an epoch while it has no sealer, but only the leader decides it. */
class StandInTest {
  private static final int PHONES = 1000;

  /** From the start of an epoch to its close. */
  private static final long CLOSE_MILLIS = 11_000;

  /** A cluster that has sealed one epoch, and holds the reports of the next. */
  private static final class Run {
    final ProxyCluster cluster = ProxyCluster.inRacks(1, "abcab", Long.MAX_VALUE);
    final World world = cluster.world;
    final Feed feed = cluster.feed("feed");
    final List<Offer> offers = new ArrayList<>();
    final Set<String> sealers = new HashSet<>();
    final long closesAt;
    int talliedPhones;

    Run(int phones) {
      world.runFor(10_000 - world.nowMillis() % 10_000);
      cluster.sendCrowd(feed, phones, world.nowMillis());
      world.runFor(10_000);
      closesAt = world.nowMillis() + CLOSE_MILLIS;
      cluster.sendCrowd(feed, phones, world.nowMillis());
      world.runFor(5000);
      world.tap(call -> call.request(ProxyProtocol.OFFER).ifPresent(offers::add));
      world.tap(call -> call.request(ProxyProtocol.TALLY).ifPresent(t -> sealers.add(t.sealer())));
    }

    /** Gives each proxy a core, on which its share of the tallies takes about so long. */
    void talliesTake(long millis) {
      for (SimMachine<?> proxy : cluster.proxies) {
        proxy.workOn(new SimCore(world, result -> tallied(result) * millis * 5 / PHONES));
      }
    }

    private int tallied(Object result) {
      int phones =
          result instanceof EpochScanner.Output scan && !scan.tallies().isEmpty()
              ? scan.shards().stream().mapToInt(EpochScanner.Scanned::phones).sum()
              : 0;
      talliedPhones += phones;
      return phones;
    }

    void runUntilAfterClose(long millis) {
      world.runFor(closesAt + millis - world.nowMillis());
    }

    SimMachine<?> leader() {
      return world.machine(cluster.ledger.leader());
    }

    void assertAllCountedWithin(long millis) {
      cluster.finish(feed);
      StorageAudit.check(cluster);
      assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED);
      assertThat(cluster.sent).allMatch(each -> each.answeredAt - each.sentAt <= millis);
    }
  }

  @Test
  void everyProxyHasSealedAndPublishedOnceBeforeItMust() {
    ProxyCluster cluster = ProxyCluster.inRacks(1, "abcab", Long.MAX_VALUE);
    cluster.proxies.forEach(
        proxy ->
            proxy.workOn(
                new SimCore(
                    cluster.world, result -> result instanceof EpochScanner.Output ? 300 : 0)));
    Set<String> sealers = new HashSet<>();
    Set<String> publishers = new HashSet<>();
    cluster.world.tap(
        call -> call.request(ProxyProtocol.TALLY).ifPresent(t -> sealers.add(t.sealer())));
    cluster.world.tap(
        call -> call.request(PublishProtocol.BLOCKS).ifPresent(b -> publishers.add(call.from())));
    Feed feed = cluster.feed("feed");

    for (int expected : List.of(5, 1)) {
      sealers.clear();
      publishers.clear();
      cluster.sendCrowd(feed, PHONES, cluster.world.nowMillis());
      cluster.world.runFor(15_000);
      assertThat(sealers).hasSize(expected).isEqualTo(publishers);
    }
    StorageAudit.check(cluster);
  }

  @Test
  void theEpochIsTalliedWhileTheNextLeaderIsElected() {
    Run run = new Run(PHONES);
    run.talliesTake(1200);
    run.runUntilAfterClose(-100);
    run.leader().crash();
    run.cluster.ledger.holdElections(3000);

    run.assertAllCountedWithin(CLOSE_MILLIS + 3500);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 600, 900})
  void theLeadersDeathCostsOnlyItsOwnTally(long millis) {
    Run run = new Run(PHONES);
    run.talliesTake(1000);
    run.runUntilAfterClose(millis);
    run.leader().crash();

    run.assertAllCountedWithin(15_000);
    assertThat(run.talliedPhones).isLessThan(PHONES * 13 / 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3000, 7000})
  void nobodyStandsInOrHedgesForBeingSlowTogether(long tallyMillis) {
    Run run = new Run(PHONES);
    run.talliesTake(tallyMillis);

    run.assertAllCountedWithin(CLOSE_MILLIS + 2 * tallyMillis + 500);
    assertThat(run.sealers).containsExactly(run.leader().name());
    assertThat(run.talliedPhones).isEqualTo(PHONES);
  }

  /** Either side would lose reports, and could offer its release just as the split heals. */
  @ParameterizedTest
  @ValueSource(ints = {4000, 6000, 9000})
  void aStandInGivesUpOnNoHolder(long splitMillis) {
    Run run = new Run(PHONES);
    run.runUntilAfterClose(-2000);
    run.cluster.proxies.forEach(proxy -> run.cluster.ledger.cutOff().add(proxy.name()));
    run.world.isolate(List.of("proxy-3", "proxy-4"));
    run.runUntilAfterClose(splitMillis);
    run.cluster.ledger.cutOff().clear();
    run.world.heal();
    run.cluster.ledger.elect("proxy-0");

    run.assertAllCountedWithin(CLOSE_MILLIS + splitMillis + 1500);
  }

  /** Voters with old disks may have elected it, and storage have another cloak of that epoch. */
  @Test
  void aLeaderTakesNoOfferUntilStorageHasAnswered() {
    Run run = withoutALeaderAtTheClose(PHONES);
    String next = run.cluster.proxies.stream().filter(SimMachine::isUp).toList().get(3).name();
    run.cluster.storage.forEach(server -> run.world.cut(next, server.name()));
    int entries = run.cluster.ledger.size();
    run.cluster.ledger.elect(next);
    run.world.runFor(1400);

    assertThat(run.offers).isNotEmpty();
    assertThat(run.cluster.ledger.size()).isEqualTo(entries);
    run.assertAllCountedWithin(15_000);
  }

  /** As from a stand-in that was paused while the ledger was lost, and began anew. */
  @Test
  void norOneFromAnotherHistory() {
    Run other = withoutALeaderAtTheClose(PHONES / 2);
    // A stand-in that comes to lead sends its offer to nobody.
    other.cluster.ledger.elect(
        other.cluster.proxies.stream()
            .filter(proxy -> proxy.isUp() && !other.sealers.contains(proxy.name()))
            .findFirst()
            .orElseThrow()
            .name());
    other.cluster.finish(other.feed);
    Run run = new Run(PHONES);
    SimMachine<?> leader = run.leader();
    SimMachine<?> follower = run.cluster.proxies.get(leader.name().equals("proxy-0") ? 1 : 0);

    int entries = run.cluster.ledger.size();
    run.world.await(
        follower.network().call(leader.node(), ProxyProtocol.OFFER, other.offers.get(0), 1000));
    run.world.runFor(1000);

    assertThat(run.cluster.ledger.size()).isEqualTo(entries);
    run.assertAllCountedWithin(15_000);
  }

  private static Run withoutALeaderAtTheClose(int phones) {
    Run run = new Run(phones);
    run.runUntilAfterClose(-1000);
    run.leader().crash();
    run.cluster.ledger.holdElections(2000);
    run.runUntilAfterClose(500);
    return run;
  }
}
