package throng.proxy;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.ImmutableLongArray;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.BitSet;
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
import throng.model.Epochs;
import throng.model.FormatException;
import throng.model.Manifest;
import throng.model.Node;
import throng.model.Role;
import throng.model.Signed;
import throng.net.Codec;
import throng.net.Method;
import throng.net.Network;
import throng.protocol.Administration;
import throng.protocol.Notice;
import throng.protocol.Publishing;
import throng.protocol.Publishing.Tip;
import throng.proxy.Town.Sent;
import throng.testkit.Machine;

/** What a starting proxy makes of storage's word on what is newest. */
class ReconcilingTest {
  private static final long EPOCH = 180_000_000;

  @Test
  void storageCannotStopSealingWithACatalogInPlaceOfAManifest() {
    Town town = new Town(1, 3, 10_000, ClockSource.WALL);
    Signed catalog = Signed.sign(town.world.catalog().encode(), town.world.signingKey());
    assertSealsDespite(town, new Tip(catalog, null, catalog));
  }

  @Test
  void aLedgerDoesNotGoOnFromTheDiskOfAServerThatItsPeersHaveYetToConfirm() {
    Town town = new Town(1, 3, 10_000, ClockSource.WALL);
    long later = town.world.nowMillis() / 10_000 + 1000;
    byte[] forked =
        new Manifest(later, later - 1, Digest.NONE, List.of(), null, 1, 1, 0, List.of()).encode();
    Tip tip = new Tip(Signed.sign(forked, town.world.signingKey()), null, null, true);
    town.archive.claim(town.storage.get(0).name(), tip);
    town.proxies.forEach(Machine::restart);
    town.awaitReady();
    assertCounts(town, town.world.nowMillis());
  }

  @Test
  void aSignatureOfNothingIsAMalformedReply() {
    ByteBuf reply = Unpooled.buffer();
    Codec.cbor(Map.class).write(Map.of("manifest", Map.of()), reply);
    assertThatThrownBy(() -> Publishing.TIP.response().read(reply))
        .isInstanceOf(FormatException.class);
  }

  @Test
  void aLostLedgerGoesOnFromAManifestThatOnlyOneServerHas() {
    for (long seed = 0; seed < 10; seed++) {
      Town town = new Town(seed, 3, 10_000, ClockSource.FEED);
      Feed first = town.feed("first");
      town.sendCrowd(first, 8, EPOCH * 10_000);
      town.finish(first);
      town.world.runFor(5000);
      town.storage.stream()
          .skip(1)
          .forEach(server -> town.archive.claim(server.name(), new Tip(null, null, null)));
      town.proxies.forEach(Machine::crash);
      town.ledger.wipe();
      town.proxies.forEach(Machine::start);
      town.storage.get(0).pause();
      town.world.runFor(200);
      town.storage.get(0).resume();
      town.awaitReady();
      assertThat(town.reopen(EPOCH - 5)).as("seed %d", seed).isEqualTo(EPOCH + 1);

      Feed second = town.feed("second");
      List<Sent> again = town.sendCrowd(second, 12, EPOCH * 10_000);
      town.finish(second);
      assertThat(again).as("seed %d", seed).allMatch(each -> each.verdict == Verdict.LATE);
    }
  }

  @Test
  void aRestoredClusterCloaksNothingThatItWasFedAfterTheBackup() {
    Town town = restoredToItsFirstEpoch();
    Feed second = town.feed("second");
    List<Sent> again = town.sendCrowd(second, 12, (EPOCH + 1) * 10_000);
    second.finish();
    town.world.runFor(30_000);
    assertThat(again).noneMatch(each -> each.verdict == Verdict.COUNTED);
    assertThat(town.archive.manifests()).hasSize(1);
    assertThat(town.proxies.get(0).service().status().problems()).contains(Reconciler.REOPEN);

    assertThat(town.reopen(EPOCH + 50)).isEqualTo(EPOCH + 50);
    town.world.runFor(1000);
    town.proxies.forEach(Machine::restart);
    town.awaitReady();
    Feed third = town.feed("third");
    List<Sent> late = town.sendCrowd(third, 12, (EPOCH + 50) * 10_000);
    town.finish(third);
    assertThat(late).allMatch(each -> each.verdict == Verdict.LATE);
    assertCounts(town, (EPOCH + 51) * 10_000);
    assertThat(town.archive.manifests()).map(Manifest::gap).containsExactly(false, true, false);
  }

  @Test
  void aRestartDoesNotReopenARestoredCluster() {
    Town town = restoredToItsFirstEpoch();
    town.proxies.forEach(Machine::restart);
    town.awaitReady();
    Feed feed = town.feed("second");
    town.world.runFor(10_000);
    assertThat(feed.connected()).isNotDone();
  }

  @Test
  void reopeningMayBeRepeatedButClosesNothingMore() {
    Town town = restoredToItsFirstEpoch();
    assertThat(town.reopen(EPOCH - 5)).isEqualTo(EPOCH + 1);
    assertThat(town.reopen(EPOCH - 5)).isEqualTo(EPOCH + 1);
    assertThatThrownBy(() -> town.reopen(EPOCH + 9)).hasMessageContaining("not waiting");
    assertCounts(town, (EPOCH + 2) * 10_000);
  }

  @Test
  void aProxyThatNeverStoppedAsksStorageAgainBeforeItLeads() {
    Town town = new Town(1, 5, 10_000, ClockSource.WALL);
    List<Machine<ProxyService>> ignorant = town.proxies.subList(0, 2);
    List<Machine<ProxyService>> forgetful = town.proxies.subList(2, 5);
    ignorant.forEach(proxy -> town.ledger.cutOff().add(proxy.name()));
    Feed feed = town.feed("a");
    town.world.runFor(3000);
    town.sendCrowd(feed, 500, town.world.nowMillis());
    town.finish(feed);
    List<Manifest> published = town.archive.manifests();

    forgetful.forEach(Machine::crash);
    town.world.runFor(4000);
    town.ledger.forgetAllThatTheCutOffLack();
    town.ledger.cutOff().clear();
    forgetful.subList(0, 2).forEach(Machine::start);
    town.ledger.elect(ignorant.get(0).name());
    town.world.runFor(30_000);

    assertThat(town.archive.manifests()).startsWith(published.toArray(Manifest[]::new));
    assertThat(town.archive.manifests()).hasSizeGreaterThan(published.size());
  }

  @Test
  void aProxyThatIsElectedWhileCutOffFromStorageHandsTheLeadOn() {
    Town town = new Town(1, 3, 10_000, ClockSource.WALL);
    String leader = town.ledger.leader();
    String cutOff =
        town.proxies.stream()
            .map(Machine::name)
            .filter(not(leader::equals))
            .findFirst()
            .orElseThrow();
    town.storage.forEach(server -> town.world.cut(cutOff, server.name()));
    town.ledger.elect(cutOff);
    town.world.runFor(3000);
    assertCounts(town, town.world.nowMillis());
  }

  @Test
  void aForgedNoticeMakesNoGap() {
    Town town = new Town(1, 3, 10_000, ClockSource.WALL);
    Signed forged = new Signed(new Notice(Epochs.MAX).encode(), new byte[64]);
    assertSealsDespite(town, new Tip(null, null, forged));
  }

  @ParameterizedTest
  @EnumSource
  void aLostLedgerNeverCloaksAgainWhatHadBegunToLeave(ClockSource clock) {
    for (long seed = 0; seed < 5; seed++) {
      Town town = new Town(seed, 3, 10_000, clock);
      long time = town.world.nowMillis();
      loseTheLedgerAt(Publishing.BLOCKS, town, time);
      // As when machines are restored from snapshots, whose clocks go on from where they were.
      long back = time - town.world.nowMillis();
      town.proxies.forEach(proxy -> proxy.setClockOffset(back));
      town.proxies.forEach(Machine::start);
      town.awaitReady();

      Feed second = town.feed("second");
      List<Sent> again = town.sendCrowd(second, 12, time);
      List<Sent> next = town.sendCrowd(second, 12, time + 10_000);
      town.finish(second);
      assertThat(again).as("seed %d", seed).allMatch(each -> each.verdict == Verdict.LATE);
      assertThat(next).as("seed %d", seed).allMatch(each -> each.verdict == Verdict.COUNTED);
    }
  }

  @Test
  void aLostEpochIsNoGapWhileAServerThatIsDownMayHaveItsManifest() {
    Town town = new Town(1, 3, 10_000, ClockSource.FEED);
    Machine<?> only =
        town.world.machine(loseTheLedgerAt(Publishing.MANIFEST, town, EPOCH * 10_000));
    town.storage.stream()
        .filter(server -> !server.equals(only))
        .forEach(server -> town.archive.forgetManifests(server.name()));
    only.crash();
    town.proxies.forEach(Machine::start);
    town.world.runFor(10_000);
    assertThat(town.proxies.get(0).service().status().problems())
        .anyMatch(problem -> problem.contains("waits for " + only.name()));

    only.start();
    town.awaitReady();
    town.reopen(EPOCH);
    assertCounts(town, (EPOCH + 2) * 10_000);
    assertThat(town.archive.manifests()).map(Manifest::gap).containsExactly(false, true, false);
  }

  @Test
  void aWipedProxyFollowsTheCatalogPastTheServersInItsSettings() {
    Town town = new Town(1, 3, 10_000, ClockSource.FEED);
    Catalog settings = town.world.catalog();
    List<Node> nodes = new ArrayList<>(settings.nodes(Role.PROXY));
    for (int i = 0; i < Town.STORAGE; i++) {
      Node added = new Node("new-" + i, Role.STORAGE, "host", 2000 + i, "", false, false);
      town.world.start(added, town.archive::serve);
      nodes.add(added);
    }
    Catalog moved = new Catalog(2, nodes, settings.places(), List.of(), List.of());
    propose(town, moved);
    assertCounts(town, EPOCH * 10_000);
    Signed signed = Signed.sign(moved.encode(), town.world.signingKey());
    town.archive.claim(town.storage.get(0).name(), new Tip(null, signed, null));
    town.storage.stream().skip(1).forEach(Machine::crash);

    loseTheLedger(town);
    town.proxies.forEach(Machine::start);
    town.awaitReady();
    town.reopen(EPOCH);
    assertCounts(town, (EPOCH + 2) * 10_000);
  }

  @Test
  void aLostLedgerTakesNoChangeToACatalogThatIsOld() {
    Town town = new Town(1, 3, 10_000, ClockSource.WALL);
    Catalog old = town.world.catalog();
    propose(town, new Catalog(2, old.nodes(), old.places(), List.of(), List.of("stolen")));
    loseTheLedger(town);
    town.storage.forEach(Machine::crash);
    town.proxies.forEach(Machine::start);
    town.world.runFor(5000);

    Catalog fork = new Catalog(2, old.nodes(), old.places(), List.of(), List.of("other"));
    assertThatThrownBy(() -> propose(town, fork)).hasMessageContaining("newest catalog");
    town.storage.forEach(Machine::start);
    town.awaitReady();
    assertThat(propose(town, fork).revoked()).containsExactly("stolen");
  }

  @Test
  void aProxyWithOldSettingsCopiesNothingToARevokedOne() {
    Town town = new Town(1, 4, 10_000, ClockSource.FEED);
    Catalog old = town.world.catalog();
    Catalog next = revokeTheLastProxy(town);
    String revoked = next.revoked().get(0);
    town.world.setCatalog(next);
    Feed feed = town.feed("a");
    town.world.setCatalog(old);
    town.world.tap(
        call ->
            assertThat(call.to().equals(revoked) && call.method().equals(ProxyProtocol.HOLD))
                .isFalse());

    Machine<ProxyService> stale = town.proxies.get(0);
    stale.crash();
    town.ledger.forgetSnapshot(stale.name());
    town.ledger.cutOff().add(stale.name());
    town.storage.forEach(Machine::pause);
    stale.start();
    town.world.runFor(3000);
    List<Sent> sent = town.sendCrowd(feed, 500, EPOCH * 10_000);
    town.world.runFor(3000);
    town.storage.forEach(Machine::resume);
    town.ledger.cutOff().remove(stale.name());
    town.finish(feed);
    assertThat(sent).allMatch(each -> each.verdict == Verdict.COUNTED);
  }

  @Test
  void aFeedWithOldSettingsSendsNothingToARevokedProxy() {
    Town town = new Town(1, 4, 10_000, ClockSource.FEED);
    revokeTheLastProxy(town);
    town.proxies.stream().limit(3).forEach(Machine::pause);
    List<Method<?, ?>> calls = new ArrayList<>();
    town.world.tap(call -> calls.add(call.method()));

    town.sendCrowd(town.feed("a"), 500, EPOCH * 10_000);
    town.world.runFor(3000);
    assertThat(calls).contains(FeedProtocol.WATCH).doesNotContain(FeedProtocol.SUBMIT);
  }

  @Test
  void aReleaseThatWasDraftedBeforeARecoveryLoses() {
    Manifest manifest =
        new Manifest(
            EPOCH, Epochs.NONE, Digest.NONE, List.of(Digest.NONE), null, 1, 1, 0, List.of());
    Entry release =
        new Entry.Release(
            new Decision(manifest, 1, ImmutableLongArray.of(), new BitSet()), List.of());

    assertThat(Decided.NOTHING.apply(release).lastEpoch()).isEqualTo(EPOCH);
    assertThat(Decided.NOTHING.afterDisaster().apply(release).lastEpoch()).isEqualTo(Epochs.NONE);
  }

  /** Storage looks the same whether or not more epochs were published after its backup. */
  private static Town restoredToItsFirstEpoch() {
    Town town = new Town(1, 3, 10_000, ClockSource.FEED);
    assertCounts(town, EPOCH * 10_000);
    loseTheLedger(town);
    town.proxies.forEach(Machine::start);
    town.awaitReady();
    return town;
  }

  /** It goes on running, and never learns of it. */
  private static Catalog revokeTheLastProxy(Town town) {
    Catalog old = town.world.catalog();
    String revoked = town.proxies.get(3).name();
    List<Node> rest = old.nodes().stream().filter(node -> !node.name().equals(revoked)).toList();
    town.ledger.cutOff().add(revoked);
    return propose(town, new Catalog(2, rest, old.places(), List.of(), List.of(revoked)));
  }

  /** Feeds an epoch until one server has got a call about it, and returns that server's name. */
  private static String loseTheLedgerAt(Method<?, ?> method, Town town, long time) {
    List<String> reached = new ArrayList<>();
    town.world.tap(
        call -> {
          if (call.method().equals(method)) {
            reached.add(call.to());
          }
        });
    Feed first = town.feed("first");
    town.sendCrowd(first, 8, time);
    first.finish();
    town.world.runUntil(() -> !reached.isEmpty(), 20_000);
    town.world.machine("first").crash();
    loseTheLedger(town);
    return reached.get(0);
  }

  private static void loseTheLedger(Town town) {
    town.proxies.forEach(Machine::crash);
    town.ledger.wipe();
    town.world.runFor(100);
  }

  private static Catalog propose(Town town, Catalog next) {
    Network operator =
        town.world.client("operator-" + town.world.nowMillis(), Role.OPERATOR).network();
    Node proxy = town.proxies.get(0).node();
    Catalog decided =
        town.world.await(operator.call(proxy, Administration.PROPOSE, next, 5000)).catalog();
    town.world.runFor(1000);
    return decided;
  }

  private static void assertCounts(Town town, long time) {
    Feed feed = town.feed("feed-" + time);
    List<Sent> sent = town.sendCrowd(feed, 10, time);
    town.finish(feed);
    assertThat(sent).allMatch(each -> each.verdict == Verdict.COUNTED);
  }

  /** Three of five give the tip, so that every majority includes it. */
  private static void assertSealsDespite(Town town, Tip tip) {
    town.storage.stream().limit(3).forEach(server -> town.archive.claim(server.name(), tip));
    town.proxies.forEach(Machine::restart);
    town.awaitReady();
    assertCounts(town, town.world.nowMillis());
  }
}
