package throng.proxy.decisions;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import throng.client.Feed;
import throng.client.Verdict;
import throng.client.wire.FeedProtocol;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.Digest;
import throng.model.EpochTotals;
import throng.model.Epochs;
import throng.model.FormatException;
import throng.model.Gap;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.Node;
import throng.model.Role;
import throng.model.Signed;
import throng.net.rpc.Codec;
import throng.net.rpc.RpcMethod;
import throng.protocol.Notice;
import throng.protocol.PublishProtocol;
import throng.protocol.PublishProtocol.Tip;
import throng.proxy.ProxyCluster;
import throng.proxy.ProxyCluster.Sent;
import throng.proxy.ProxyService;
import throng.proxy.publishing.LedgerReconciler;
import throng.proxy.sources.SourceMemory;
import throng.proxy.wire.ProxyProtocol;
import throng.testkit.SimMachine;
import throng.testkit.VersionOne;

/** What a starting proxy makes of storage's word on what is newest. */
class ReconcilingTest {
  private static final EpochTotals.V1 TOTALS = new EpochTotals.V1(null, 1, 1, List.of());

  static final long EPOCH = 180_000_000;

  @Test
  void storageCannotStopSealingWithACatalogInPlaceOfAManifest() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.WALL);
    Signed catalog = Signed.sign(cluster.world.catalog().encode(), cluster.world.signingKey());
    assertSealsDespite(cluster, new Tip(catalog, null, catalog));
  }

  @Test
  void aLedgerDoesNotGoOnFromTheDiskOfAServerThatItsPeersHaveYetToConfirm() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.WALL);
    long later = cluster.world.nowMillis() / 10_000 + 1000;
    byte[] forked =
        VersionOne.manifest(later, new ManifestId(later - 1, Digest.NONE), List.of(), TOTALS, 0)
            .encode();
    Tip tip = new Tip(Signed.sign(forked, cluster.world.signingKey()), null, null, true);
    cluster.archive.claim(cluster.storage.get(0).name(), tip);
    cluster.proxies.forEach(SimMachine::restart);
    cluster.awaitReady();
    assertCounts(cluster, cluster.world.nowMillis());
  }

  @Test
  void aSignatureOfNothingIsAMalformedReply() {
    ByteBuf reply = Unpooled.buffer();
    Codec.cbor(Map.class).write(Map.of("manifest", Map.of()), reply);
    assertThatThrownBy(() -> PublishProtocol.TIP.response().read(reply))
        .isInstanceOf(FormatException.class);
  }

  @Test
  void aLostLedgerGoesOnFromAManifestThatOnlyOneServerHas() {
    for (long seed = 0; seed < 10; seed++) {
      ProxyCluster cluster = new ProxyCluster(seed, 3, 10_000, ClockSource.FEED);
      Feed first = cluster.feed("first");
      cluster.sendCrowd(first, 8, EPOCH * 10_000);
      cluster.finish(first);
      cluster.world.runFor(5000);
      cluster.storage.stream()
          .skip(1)
          .forEach(server -> cluster.archive.claim(server.name(), new Tip(null, null, null)));
      cluster.proxies.forEach(SimMachine::crash);
      cluster.ledger.wipe();
      cluster.proxies.forEach(SimMachine::start);
      cluster.storage.get(0).pause();
      cluster.world.runFor(200);
      cluster.storage.get(0).resume();
      cluster.awaitReady();
      assertThat(cluster.reopen(EPOCH - 5)).as("seed %d", seed).isEqualTo(EPOCH + 1);

      Feed second = cluster.feed("second");
      List<Sent> again = cluster.sendCrowd(second, 12, EPOCH * 10_000);
      cluster.finish(second);
      assertThat(again).as("seed %d", seed).allMatch(each -> each.verdict == Verdict.LATE);
    }
  }

  @Test
  void aRestoredClusterCloaksNothingThatItWasFedAfterTheBackup() {
    ProxyCluster cluster = restoredToItsFirstEpoch();
    Feed second = cluster.feed("second");
    List<Sent> again = cluster.sendCrowd(second, 12, (EPOCH + 1) * 10_000);
    second.finish();
    cluster.world.runFor(30_000);
    assertThat(again).noneMatch(each -> each.verdict == Verdict.COUNTED);
    assertThat(cluster.archive.manifests()).hasSize(1);
    assertThat(cluster.proxies.get(0).service().status().problems())
        .contains(LedgerReconciler.REOPEN);

    assertThat(cluster.reopen(EPOCH + 50)).isEqualTo(EPOCH + 50);
    cluster.world.runFor(1000);
    cluster.proxies.forEach(SimMachine::restart);
    cluster.awaitReady();
    Feed third = cluster.feed("third");
    List<Sent> late = cluster.sendCrowd(third, 12, (EPOCH + 50) * 10_000);
    cluster.finish(third);
    assertThat(late).allMatch(each -> each.verdict == Verdict.LATE);
    assertCounts(cluster, (EPOCH + 51) * 10_000);
    assertThat(cluster.archive.manifests()).map(Manifest::gap).containsExactly(false, true, false);
  }

  @Test
  void reopeningGoesOnFromEpochsThatAServerHasBroughtBack() {
    ProxyCluster cluster = restoredToItsFirstEpoch();
    Manifest returned = bringBackAnEpoch(cluster);

    assertThat(cluster.reopen(EPOCH + 5)).isEqualTo(EPOCH + 5);

    assertCounts(cluster, (EPOCH + 6) * 10_000);
    assertThat(cluster.archive.manifests().get(2).parent()).isEqualTo(returned.id());
  }

  @Test
  void aLedgerGivesUpAReleaseThatMostOfStorageCanNeverTake() {
    ProxyCluster cluster = restoredToItsFirstEpoch();
    cluster.archive.refuseNotices(true);
    assertThatThrownBy(() -> cluster.reopen(EPOCH + 5)).hasMessageContaining("yet to take");
    Manifest returned = bringBackAnEpoch(cluster);
    cluster.world.runFor(10_000);
    cluster.archive.refuseNotices(false);

    assertThat(cluster.reopen(EPOCH + 5)).isEqualTo(EPOCH + 5);

    assertCounts(cluster, (EPOCH + 6) * 10_000);
    assertThat(cluster.archive.manifests().get(2).parent()).isEqualTo(returned.id());
  }

  @Test
  void reopeningClosesEveryDeclaredGap() {
    ProxyCluster cluster = restoredToItsFirstEpoch();
    Catalog old = cluster.world.catalog();
    List<Gap> gaps = List.of(new Gap(EPOCH + 20, EPOCH + 30, EPOCH + 19, Digest.NONE));
    cluster.propose(
        new Catalog(2, old.nodes(), old.places(), List.of(), List.of(), gaps, List.of()));

    assertThat(cluster.reopen(EPOCH + 5)).isEqualTo(EPOCH + 29);
  }

  /** As when the other servers have taken it from one that kept its disk. */
  private static Manifest bringBackAnEpoch(ProxyCluster cluster) {
    ManifestId backedUp = cluster.archive.manifests().get(0).id();
    Manifest later = VersionOne.manifest(EPOCH + 1, backedUp, List.of(), TOTALS, 0);
    Signed signed = Signed.sign(later.encode(), cluster.world.signingKey());
    cluster.storage.forEach(server -> cluster.archive.store(server.name(), signed));
    return later;
  }

  @Test
  void aRestartDoesNotReopenARestoredCluster() {
    ProxyCluster cluster = restoredToItsFirstEpoch();
    cluster.proxies.forEach(SimMachine::restart);
    cluster.awaitReady();
    Feed feed = cluster.feed("second");
    cluster.world.runFor(10_000);
    assertThat(feed.connected()).isNotDone();
  }

  @Test
  void reopeningMayBeRepeatedButClosesNothingMore() {
    ProxyCluster cluster = restoredToItsFirstEpoch();
    assertThat(cluster.reopen(EPOCH - 5)).isEqualTo(EPOCH + 1);
    assertThat(cluster.reopen(EPOCH - 5)).isEqualTo(EPOCH + 1);
    assertThatThrownBy(() -> cluster.reopen(EPOCH + 9)).hasMessageContaining("not waiting");
    assertCounts(cluster, (EPOCH + 2) * 10_000);
  }

  @Test
  void aProxyThatNeverStoppedAsksStorageAgainBeforeItLeads() {
    ProxyCluster cluster = new ProxyCluster(1, 5, 10_000, ClockSource.WALL);
    List<SimMachine<ProxyService>> ignorant = cluster.proxies.subList(0, 2);
    List<SimMachine<ProxyService>> forgetful = cluster.proxies.subList(2, 5);
    ignorant.forEach(proxy -> cluster.ledger.cutOff().add(proxy.name()));
    Feed feed = cluster.feed("a");
    cluster.world.runFor(3000);
    cluster.sendCrowd(feed, 500, cluster.world.nowMillis());
    cluster.finish(feed);
    List<Manifest> published = cluster.archive.manifests();

    forgetful.forEach(SimMachine::crash);
    cluster.world.runFor(4000);
    cluster.ledger.forgetAllThatTheCutOffLack();
    cluster.ledger.cutOff().clear();
    forgetful.subList(0, 2).forEach(SimMachine::start);
    cluster.ledger.elect(ignorant.get(0).name());
    cluster.world.runFor(30_000);

    assertThat(cluster.archive.manifests()).startsWith(published.toArray(Manifest[]::new));
    assertThat(cluster.archive.manifests()).hasSizeGreaterThan(published.size());
  }

  @Test
  void aProxyThatIsElectedWhileCutOffFromStorageHandsTheLeadOn() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.WALL);
    String leader = cluster.ledger.leader();
    String cutOff =
        cluster.proxies.stream()
            .map(SimMachine::name)
            .filter(not(leader::equals))
            .findFirst()
            .orElseThrow();
    cluster.storage.forEach(server -> cluster.world.cut(cutOff, server.name()));
    cluster.ledger.elect(cutOff);
    cluster.world.runFor(3000);
    assertCounts(cluster, cluster.world.nowMillis());
  }

  @Test
  void aForgedNoticeMakesNoGap() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.WALL);
    Signed forged = new Signed(new Notice(Epochs.MAX).encode(), new byte[64]);
    assertSealsDespite(cluster, new Tip(null, null, forged));
  }

  @ParameterizedTest
  @EnumSource
  void aLostLedgerNeverCloaksAgainWhatHadBegunToLeave(ClockSource clock) {
    for (long seed = 0; seed < 5; seed++) {
      ProxyCluster cluster = new ProxyCluster(seed, 3, 10_000, clock);
      long time = cluster.world.nowMillis();
      loseTheLedgerAt(PublishProtocol.BLOCKS, cluster, time);
      // As when machines are restored from snapshots, whose clocks go on from where they were.
      long back = time - cluster.world.nowMillis();
      cluster.proxies.forEach(proxy -> proxy.setClockOffset(back));
      cluster.proxies.forEach(SimMachine::start);
      cluster.awaitReady();

      Feed second = cluster.feed("second");
      List<Sent> again = cluster.sendCrowd(second, 12, time);
      List<Sent> next = cluster.sendCrowd(second, 12, time + 10_000);
      cluster.finish(second);
      assertThat(again).as("seed %d", seed).allMatch(each -> each.verdict == Verdict.LATE);
      assertThat(next).as("seed %d", seed).allMatch(each -> each.verdict == Verdict.COUNTED);
    }
  }

  @Test
  void aLostEpochIsNoGapWhileAServerThatIsDownMayHaveItsManifest() {
    ProxyCluster cluster = ProxyCluster.ofVersion(5, ClockSource.FEED);
    SimMachine<?> only =
        cluster.world.machine(loseTheLedgerAt(PublishProtocol.MANIFEST, cluster, EPOCH * 10_000));
    // What later releases have published needs no wait.
    cluster.archive.unprepare(cluster.world.signingKey());
    cluster.storage.stream()
        .filter(server -> !server.equals(only))
        .forEach(server -> cluster.archive.forgetManifests(server.name()));
    only.crash();
    cluster.proxies.forEach(SimMachine::start);
    cluster.world.runFor(10_000);
    assertThat(cluster.proxies.get(0).service().status().problems())
        .anyMatch(problem -> problem.contains("waits for " + only.name()));

    only.start();
    cluster.awaitReady();
    cluster.reopen(EPOCH);
    assertCounts(cluster, (EPOCH + 2) * 10_000);
    assertThat(cluster.archive.manifests()).map(Manifest::gap).containsExactly(false, true, false);
  }

  @Test
  void aWipedProxyFollowsTheCatalogPastTheServersInItsSettings() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.FEED);
    Catalog settings = cluster.world.catalog();
    List<Node> nodes = new ArrayList<>(settings.nodes(Role.PROXY));
    for (int i = 0; i < ProxyCluster.STORAGE; i++) {
      Node added = new Node("new-" + i, Role.STORAGE, "host", 2000 + i, "", false, false);
      cluster.world.start(added, cluster.archive::serve);
      nodes.add(added);
    }
    Catalog moved = new Catalog(2, nodes, settings.places(), List.of(), List.of());
    cluster.propose(moved);
    assertCounts(cluster, EPOCH * 10_000);
    Signed signed = Signed.sign(cluster.ofItsVersion(moved).encode(), cluster.world.signingKey());
    cluster.archive.claim(cluster.storage.get(0).name(), new Tip(null, signed, null));
    cluster.storage.stream().skip(1).forEach(SimMachine::crash);

    loseTheLedger(cluster);
    cluster.proxies.forEach(SimMachine::start);
    cluster.awaitReady();
    cluster.reopen(EPOCH);
    assertCounts(cluster, (EPOCH + 2) * 10_000);
  }

  @Test
  void aLostLedgerTakesNoChangeToACatalogThatIsOld() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.WALL);
    Catalog old = cluster.world.catalog();
    cluster.propose(new Catalog(2, old.nodes(), old.places(), List.of(), List.of("stolen")));
    loseTheLedger(cluster);
    cluster.storage.forEach(SimMachine::crash);
    cluster.proxies.forEach(SimMachine::start);
    cluster.world.runFor(5000);

    Catalog fork = new Catalog(2, old.nodes(), old.places(), List.of(), List.of("other"));
    assertThatThrownBy(() -> cluster.propose(fork)).hasMessageContaining("newest catalog");
    cluster.storage.forEach(SimMachine::start);
    cluster.awaitReady();
    assertThat(cluster.propose(fork).revoked()).containsExactly("stolen");
  }

  @Test
  void aProxyWithOldSettingsCopiesNothingToARevokedOne() {
    ProxyCluster cluster = new ProxyCluster(1, 4, 10_000, ClockSource.FEED);
    Catalog old = cluster.world.catalog();
    Catalog next = revokeTheLastProxy(cluster);
    String revoked = next.revoked().get(0);
    cluster.world.setCatalog(next);
    Feed feed = cluster.feed("a");
    cluster.world.setCatalog(old);
    cluster.world.tap(
        call ->
            assertThat(call.to().equals(revoked) && call.method().equals(ProxyProtocol.HOLD))
                .isFalse());

    SimMachine<ProxyService> stale = cluster.proxies.get(0);
    stale.crash();
    cluster.ledger.forgetSnapshot(stale.name());
    cluster.ledger.cutOff().add(stale.name());
    cluster.storage.forEach(SimMachine::pause);
    stale.start();
    cluster.world.runFor(3000);
    List<Sent> sent = cluster.sendCrowd(feed, 500, EPOCH * 10_000);
    cluster.world.runFor(3000);
    cluster.storage.forEach(SimMachine::resume);
    cluster.ledger.cutOff().remove(stale.name());
    cluster.finish(feed);
    assertThat(sent).allMatch(each -> each.verdict == Verdict.COUNTED);
  }

  @Test
  void aFeedWithOldSettingsSendsNothingToARevokedProxy() {
    ProxyCluster cluster = new ProxyCluster(1, 4, 10_000, ClockSource.FEED);
    revokeTheLastProxy(cluster);
    cluster.proxies.stream().limit(3).forEach(SimMachine::pause);
    List<RpcMethod<?, ?>> calls = new ArrayList<>();
    cluster.world.tap(call -> calls.add(call.method()));

    cluster.sendCrowd(cluster.feed("a"), 500, EPOCH * 10_000);
    cluster.world.runFor(3000);
    assertThat(calls).contains(FeedProtocol.WATCH).doesNotContain(FeedProtocol.SUBMIT);
  }

  @Test
  void aReleaseThatWasDraftedBeforeARecoveryLoses() {
    Manifest manifest =
        VersionOne.manifest(EPOCH, ManifestId.NONE, List.of(Digest.NONE), TOTALS, 0);
    LedgerEntry release =
        new LedgerEntry.Release(
            Decision.gap(manifest, LedgerState.NOTHING, SourceMemory.NONE), List.of());

    assertThat(LedgerState.NOTHING.apply(release, new Epochs(10_000)).lastEpoch()).isEqualTo(EPOCH);
    assertThat(LedgerState.NOTHING.afterDisaster().apply(release, new Epochs(10_000)).lastEpoch())
        .isEqualTo(Epochs.NONE);
  }

  /** Storage looks the same whether or not more epochs were published after its backup. */
  private static ProxyCluster restoredToItsFirstEpoch() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.FEED);
    assertCounts(cluster, EPOCH * 10_000);
    loseTheLedger(cluster);
    cluster.proxies.forEach(SimMachine::start);
    cluster.awaitReady();
    return cluster;
  }

  /** It goes on running, and never learns of it. */
  private static Catalog revokeTheLastProxy(ProxyCluster cluster) {
    Catalog old = cluster.world.catalog();
    String revoked = cluster.proxies.get(3).name();
    List<Node> rest = old.nodes().stream().filter(node -> !node.name().equals(revoked)).toList();
    cluster.ledger.cutOff().add(revoked);
    return cluster.propose(new Catalog(2, rest, old.places(), List.of(), List.of(revoked)));
  }

  /** Feeds an epoch until one server has got a call about it, and returns that server's name. */
  static String loseTheLedgerAt(RpcMethod<?, ?> method, ProxyCluster cluster, long time) {
    List<String> reached = new ArrayList<>();
    cluster.world.tap(
        call -> {
          if (call.method().equals(method)) {
            reached.add(call.to());
          }
        });
    Feed first = cluster.feed("first");
    cluster.sendCrowd(first, 8, time);
    first.finish();
    cluster.world.runUntil(() -> !reached.isEmpty(), 20_000);
    cluster.world.machine("first").crash();
    loseTheLedger(cluster);
    return reached.get(0);
  }

  static void loseTheLedger(ProxyCluster cluster) {
    cluster.proxies.forEach(SimMachine::crash);
    cluster.ledger.wipe();
    cluster.world.runFor(100);
  }

  static void assertCounts(ProxyCluster cluster, long time) {
    Feed feed = cluster.feed("feed-" + time);
    List<Sent> sent = cluster.sendCrowd(feed, 10, time);
    cluster.finish(feed);
    assertThat(sent).allMatch(each -> each.verdict == Verdict.COUNTED);
  }

  /** Three of five give the tip, so that every majority includes it. */
  private static void assertSealsDespite(ProxyCluster cluster, Tip tip) {
    cluster.storage.stream().limit(3).forEach(server -> cluster.archive.claim(server.name(), tip));
    cluster.proxies.forEach(SimMachine::restart);
    cluster.awaitReady();
    assertCounts(cluster, cluster.world.nowMillis());
  }
}
