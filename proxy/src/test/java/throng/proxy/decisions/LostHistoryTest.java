package throng.proxy.decisions;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.proxy.decisions.ReconcilingTest.EPOCH;
import static throng.proxy.decisions.ReconcilingTest.assertCounts;
import static throng.proxy.decisions.ReconcilingTest.loseTheLedgerAt;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.Feed;
import throng.client.Verdict;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.Manifest;
import throng.model.Node;
import throng.model.Role;
import throng.model.Signed;
import throng.net.rpc.Network;
import throng.net.rpc.RpcMethod;
import throng.protocol.AdminProtocol;
import throng.protocol.Notice;
import throng.protocol.PublishProtocol;
import throng.protocol.PublishProtocol.Tip;
import throng.proxy.ProxyCluster;
import throng.proxy.ProxyCluster.Sent;
import throng.proxy.ProxyService;
import throng.proxy.publishing.LedgerReconciler;
import throng.proxy.publishing.RollbackGuard;
import throng.testkit.SimDisk;
import throng.testkit.SimMachine;

/** What leaves for storage, and what is counted, once the ledger or storage has lost its tail. */
class LostHistoryTest {
  @Test
  void aProxyThatWakesIntoAnotherHistorySendsNoSecondCloak() {
    ProxyCluster cluster = new ProxyCluster(1, 5, 10_000, ClockSource.FEED);
    SimMachine<ProxyService> sleeper = cluster.proxies.get(4);
    List<SimMachine<ProxyService>> others = cluster.proxies.subList(0, 4);
    cluster.archive.refuseNotices(true);
    Feed first = cluster.feed("first");
    cluster.sendCrowd(first, 8, EPOCH * 10_000);
    first.finish();
    cluster.world.runUntil(() -> isWaitingToPublish(sleeper), 20_000);
    cluster.world.machine("first").crash();
    sleeper.pause();
    cluster.ledger.cutOff().add(sleeper.name());
    others.forEach(SimMachine::crash);
    cluster.ledger.wipe();
    cluster.world.runFor(100);
    cluster.archive.refuseNotices(false);
    others.forEach(SimMachine::start);
    Feed second = cluster.feed("second");
    cluster.sendCrowd(second, 12, EPOCH * 10_000);
    second.finish();
    cluster.world.runUntil(() -> cluster.archive.manifests().size() == 1, 120_000);
    List<RpcMethod<?, ?>> sent = new ArrayList<>();
    cluster.world.tap(call -> sent.add(call.method()));
    cluster.world.runFor(1000);
    sent.clear();

    sleeper.resume();
    cluster.world.runFor(10_000);

    assertThat(sent).contains(PublishProtocol.NOTICE).doesNotContain(PublishProtocol.BLOCKS);
  }

  @Test
  void aRecoveredLedgerSendsNoReleaseInPlaceOfOneThatMayHaveLeft() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.FEED);
    assertCounts(cluster, EPOCH * 10_000);

    recoverWithAReleaseInDoubt(cluster);

    assertThat(cluster.archive.hasBlocksOf(EPOCH + 1)).isFalse();
    cluster.reopen(EPOCH + 1);
    assertCounts(cluster, (EPOCH + 2) * 10_000);
  }

  @Test
  void norDoesItWhenThatIsTheClustersFirst() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.FEED);

    recoverWithAReleaseInDoubt(cluster);

    assertThat(cluster.archive.hasBlocksOf(EPOCH + 1)).isFalse();
    assertCounts(cluster, (EPOCH + 2) * 10_000);
  }

  private static void recoverWithAReleaseInDoubt(ProxyCluster cluster) {
    cluster.archive.refuseNotices(true);
    Feed feed = cluster.feed("second");
    cluster.sendCrowd(feed, 8, (EPOCH + 1) * 10_000);
    feed.finish();
    cluster.world.runUntil(
        () -> cluster.proxies.stream().anyMatch(LostHistoryTest::isWaitingToPublish), 20_000);
    cluster.world.machine("second").crash();
    claimNotice(cluster, EPOCH + 1);

    cluster.ledger.recover();
    cluster.world.runFor(100);
    cluster.archive.refuseNotices(false);
    cluster.world.runFor(10_000);
  }

  @Test
  void aRecoveryMakesAGapOfOnlyTheEpochsThatMayHaveLeft() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.FEED);
    assertCounts(cluster, EPOCH * 10_000);
    claimNotice(cluster, EPOCH + 1);
    cluster.ledger.recover();
    cluster.world.runFor(10_000);

    assertCounts(cluster, (EPOCH + 2) * 10_000);
    assertThat(cluster.archive.hasBlocksOf(EPOCH + 1)).isFalse();
  }

  @Test
  void aRecoveryCostsNoEpochThatIsFedAfterIt() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.FEED);
    assertCounts(cluster, EPOCH * 10_000);
    cluster.ledger.recover();
    cluster.world.runFor(10_000);

    assertCounts(cluster, (EPOCH + 1) * 10_000);
  }

  @Test
  void storageThatHasLostItsNewestManifestGetsItAgainThoughNothingIsFed() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.FEED);
    assertCounts(cluster, EPOCH * 10_000);
    cluster.world.runFor(5000);

    cluster.storage.forEach(server -> cluster.archive.forgetManifests(server.name()));
    cluster.world.runFor(15_000);

    assertThat(cluster.storage).allMatch(at -> cluster.archive.tip(at.name()).manifest() != null);
  }

  @Test
  void underTheFeedClockEveryServerIsToldWhichManifestIsTheNewest() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.FEED);
    assertCounts(cluster, EPOCH * 10_000);
    cluster.world.runFor(5000);
    List<String> told = new ArrayList<>();
    cluster.world.tap(
        call -> call.request(PublishProtocol.MANIFEST).ifPresent(sent -> told.add(call.to())));

    cluster.world.runFor(15_000);

    assertThat(cluster.storage).allMatch(server -> told.contains(server.name()));
  }

  /** Storage's stand-in keeps all that it has received, and fails at an epoch's second cloak. */
  @ParameterizedTest(name = "machines that restarted: {0}")
  @ValueSource(ints = {0, 2, 3})
  void puttingEveryDiskBackCloaksNoEpochTwice(int restarted) throws IOException {
    ProxyCluster cluster = withEveryDiskPutBack(restarted);
    Feed again = cluster.feed("again");
    List<Sent> sent = cluster.sendCrowd(again, 12, (EPOCH + 10) * 10_000);
    cluster.finish(again);

    assertThat(sent).noneMatch(each -> each.verdict == Verdict.COUNTED);
    assertThat(cluster.proxies)
        .allMatch(at -> at.service().status().problems().contains(LedgerReconciler.REOPEN));
  }

  @Test
  @ExpectedToFail(
      value = "leak-8: nothing can check the time that reopen is given",
      withExceptions = AssertionError.class)
  void tooEarlyAReopenCloaksNoEpochTwice() throws IOException {
    ProxyCluster cluster = withEveryDiskPutBack(3);
    cluster.world.runFor(10_000);
    cluster.reopen(EPOCH);
    Feed again = cluster.feed("again");
    List<Sent> sent = cluster.sendCrowd(again, 12, (EPOCH + 10) * 10_000);
    cluster.finish(again);

    assertThat(sent).noneMatch(each -> each.verdict == Verdict.COUNTED);
  }

  @Test
  void aRotationDoesNotHideWhatTheMachinesRememberFromTooEarlyAReopen() throws IOException {
    ProxyCluster cluster = withEveryDiskPutBack(3);
    cluster.proxies.forEach(SimMachine::crash);
    RollbackGuard.Notes notes = ProxyCluster.notesOf(cluster.proxies.get(2).disk().folder());
    Files.move(notes.forLaterKeys(), notes.ofEarlierKeys().get(0));
    cluster.archive.cutChainAfter(EPOCH);
    cluster.proxies.forEach(SimMachine::start);
    cluster.world.runFor(10_000);

    assertThat(cluster.reopen(EPOCH)).isEqualTo(EPOCH + 10);
  }

  /** Its disks are from before it published the tenth epoch after {@code EPOCH}. */
  private static ProxyCluster withEveryDiskPutBack(int restarted) throws IOException {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.FEED);
    assertCounts(cluster, EPOCH * 10_000);
    cluster.world.runFor(5000);
    int entries = cluster.ledger.size();
    List<SimDisk> disks = cluster.proxies.stream().map(at -> at.disk().snapshot()).toList();
    cluster.storage.forEach(at -> cluster.archive.claim(at.name(), cluster.archive.tip(at.name())));
    assertCounts(cluster, (EPOCH + 10) * 10_000);

    cluster.proxies.forEach(SimMachine::crash);
    cluster.world.runFor(5000);
    cluster.ledger.keepFirst(entries);
    loseMemory(cluster, restarted);
    for (int i = 0; i < disks.size(); i++) {
      cluster.proxies.get(i).disk().restore(disks.get(i));
      cluster.proxies.get(i).start();
    }
    cluster.awaitReady();
    return cluster;
  }

  @ParameterizedTest(name = "machines that restarted: {0}")
  @ValueSource(ints = {0, 2, 3})
  void aColdStartNeedsTheOperatorOnlyIfNoMachineRemembersAndCostsNoEpoch(int restarted)
      throws IOException {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.FEED);
    assertCounts(cluster, EPOCH * 10_000);
    cluster.world.runFor(5000);
    cluster.proxies.forEach(SimMachine::crash);
    loseMemory(cluster, restarted);
    cluster.proxies.forEach(SimMachine::start);
    cluster.world.runFor(10_000);

    assertThat(cluster.proxies)
        .filteredOn(at -> at.service().status().problems().contains(LedgerReconciler.REOPEN))
        .hasSize(restarted == 3 ? 3 : 0);
    assertThat(cluster.reopen(EPOCH)).isEqualTo(EPOCH);
    assertCounts(cluster, (EPOCH + 1) * 10_000);
  }

  private static void loseMemory(ProxyCluster cluster, int machines) throws IOException {
    for (SimMachine<?> proxy : cluster.proxies.subList(0, machines)) {
      Files.delete(ProxyCluster.noteOf(proxy.disk().folder()));
    }
  }

  @Test
  void removingTheDeadServerAsStatusSaysEndsTheWaitAfterALostLedger() {
    ProxyCluster cluster = ProxyCluster.ofVersion(5, ClockSource.WALL);
    loseTheLedgerAt(PublishProtocol.BLOCKS, cluster, cluster.world.nowMillis());
    // What later releases have published needs no wait.
    cluster.archive.unprepare(cluster.world.signingKey());
    Node dead = cluster.storage.get(0).node();
    cluster.storage.get(0).crash();
    int published = cluster.archive.manifests().size();
    cluster.proxies.forEach(SimMachine::start);
    cluster.world.runFor(30_000);
    assertThat(cluster.proxies.get(0).service().status().problems())
        .anyMatch(it -> it.contains(dead.name()) && it.contains("throng node remove --force"));

    Catalog first = cluster.world.catalog();
    List<Node> rest = first.nodes().stream().filter(node -> !node.equals(dead)).toList();
    Catalog without = new Catalog(2, rest, first.places(), List.of(), List.of(dead.name()));
    Network operator = cluster.world.client("operator", Role.OPERATOR).network();
    Node leader = cluster.world.machine(cluster.ledger.leader()).node();
    cluster.world.await(operator.call(leader, AdminProtocol.PROPOSE, without, 5000));
    cluster.world.runFor(30_000);

    assertThat(cluster.archive.manifests()).hasSizeGreaterThan(published);
  }

  @Test
  void sealingGoesOnAfterALostLedgerThoughOneServerIsDead() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);
    loseTheLedgerAt(PublishProtocol.BLOCKS, cluster, cluster.world.nowMillis());
    cluster.storage.get(0).crash();
    int published = cluster.archive.manifests().size();

    cluster.proxies.forEach(SimMachine::start);
    cluster.world.runFor(30_000);

    assertThat(cluster.archive.manifests()).hasSizeGreaterThan(published);
  }

  /** Storage's stand-in fails at a second manifest of an epoch, or a fork of the chain. */
  @ParameterizedTest
  @EnumSource(ClockSource.class)
  void aManifestThatOnlyTheDeadServerHasIsPublishedAgain(ClockSource clock) {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, clock);
    String only = loseTheLedgerAt(PublishProtocol.MANIFEST, cluster, cluster.world.nowMillis());
    cluster.world.machine(only).crash();
    cluster.storage.forEach(server -> cluster.archive.forgetManifests(server.name()));
    Manifest lost = cluster.archive.manifests().get(0);

    cluster.proxies.forEach(SimMachine::start);
    cluster.world.runFor(30_000);
    if (clock == ClockSource.FEED) {
      cluster.reopen(lost.epoch());
    }

    assertThat(cluster.archive.manifests()).hasSizeGreaterThan(1).startsWith(lost);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void ledgersThatAreLostInTurnBesideOtherDeadServersMakeOneChain(int seed) {
    ProxyCluster cluster = ProxyCluster.withDefaults(seed, 3, 10_000, ClockSource.WALL);
    Random random = new Random(seed);
    List<RpcMethod<?, ?>> steps =
        List.of(PublishProtocol.NOTICE, PublishProtocol.PREPARE, PublishProtocol.MANIFEST);
    AtomicInteger callsLeft = new AtomicInteger();
    cluster.world.tap(call -> callsLeft.addAndGet(steps.contains(call.method()) ? -1 : 0));
    cluster.world.runFor(30_000);
    for (int disaster = 0; disaster < 8; disaster++) {
      SimMachine<?> dead = cluster.storage.get(random.nextInt(cluster.storage.size()));
      dead.crash();
      callsLeft.set(1 + random.nextInt(14));
      for (int waited = 0; callsLeft.get() > 0 && waited < 20_000; waited++) {
        cluster.world.runFor(1);
      }
      // The calls that are under way reach only some of the servers.
      cluster.storage.stream().filter(any -> random.nextBoolean()).forEach(SimMachine::crash);
      ReconcilingTest.loseTheLedger(cluster);
      cluster.storage.stream().filter(server -> !server.isUp()).forEach(SimMachine::start);
      cluster.proxies.forEach(SimMachine::start);
    }
    int published = cluster.archive.manifests().size();
    cluster.world.runFor(30_000);

    assertThat(cluster.archive.manifests()).hasSizeGreaterThan(published);
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 10));
  }

  /** As if the members that are lost had decided an epoch otherwise, and begun to publish it. */
  private static void claimNotice(ProxyCluster cluster, long epoch) {
    Signed notice = Signed.sign(new Notice(epoch).encode(), cluster.world.signingKey());
    String server = cluster.storage.get(0).name();
    cluster.archive.claim(server, new Tip(cluster.archive.tip(server).manifest(), null, notice));
  }

  private static boolean isWaitingToPublish(SimMachine<ProxyService> proxy) {
    return proxy.service().status().problems().stream()
        .anyMatch(it -> it.contains("can't publish"));
  }
}
