package throng.proxy.publishing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.http.EmptyHttpHeaders;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.Verdict;
import throng.client.wire.FeedProtocol;
import throng.client.wire.Origin;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.Node;
import throng.model.PartnerKey;
import throng.model.Role;
import throng.model.RuleChange;
import throng.model.Signed;
import throng.net.http.Request;
import throng.net.http.Response;
import throng.net.rpc.Empty;
import throng.net.rpc.Network;
import throng.net.tls.Identity;
import throng.protocol.AdminProtocol;
import throng.protocol.PublishProtocol.Tip;
import throng.proxy.ProxyCluster;
import throng.proxy.ProxyCluster.Sent;
import throng.proxy.ProxyService;
import throng.proxy.wire.ProxyProtocol;
import throng.testkit.SimMachine;

/** Whatever catalogs a restore, a recovery or an old disk leaves, a revocation is for good. */
class RevocationTest {
  private static final PartnerKey LEAKED = key("leaked");

  private final ProxyCluster cluster = new ProxyCluster(1, 4, 10_000, ClockSource.WALL);
  private final Network operator = cluster.world.client("operator", Role.OPERATOR).network();

  @ParameterizedTest(name = "the proxies restart: {0}")
  @ValueSource(booleans = {true, false})
  void aHigherVersionOnOneOldDiskBringsNothingBack(boolean restart) {
    propose(catalog(2, List.of("edge"), LEAKED.asRevoked()));

    claim(1, catalog(5, List.of("other"), LEAKED, key("abandoned")));
    if (restart) {
      cluster.proxies.forEach(SimMachine::restart);
    }
    cluster.world.runFor(20_000);

    assertEverywhere(catalog(6, List.of("edge", "other"), LEAKED.asRevoked()));
  }

  @Test
  void aHigherVersionOnOneOldDiskDoesNotLowerK() {
    Catalog first = cluster.world.catalog();
    RuleChange was = RuleChange.initial(cluster.world.parameters());
    long nextHour = (cluster.world.nowMillis() / 3_600_000 + 2) * 360;
    RuleChange raised =
        new RuleChange(nextHour, was.bounds(), 40, was.carryMillis(), was.retentionMillis());
    Catalog live =
        propose(
            new Catalog(
                2,
                first.nodes(),
                first.places(),
                List.of(),
                List.of(),
                List.of(),
                List.of(raised)));

    claim(1, catalog(5, List.of(), key("abandoned")));
    cluster.world.runFor(20_000);

    assertEverywhere(live.withVersion(6));
  }

  @Test
  void anOldDisksSettingForAnHourThatHasSinceClosedIsNotTaken() {
    cluster.world.runFor(40_000);
    Catalog first = cluster.world.catalog();
    RuleChange was = RuleChange.initial(cluster.world.parameters());
    long thisHour = cluster.world.nowMillis() / 3_600_000 * 360;
    RuleChange raised =
        new RuleChange(thisHour, was.bounds(), 40, was.carryMillis(), was.retentionMillis());

    claim(
        1,
        new Catalog(
            5,
            first.nodes(),
            first.places(),
            List.of(),
            List.of("edge"),
            List.of(),
            List.of(raised)));
    cluster.world.runFor(20_000);

    assertEverywhere(catalog(6, List.of("edge")));
  }

  @Test
  void whatMostOfStorageHoldsOutlastsAChangeThatARecoveryCommitted() {
    propose(catalog(2, List.of(), LEAKED, key("never confirmed")));

    claim(ProxyCluster.STORAGE, catalog(2, List.of("edge"), LEAKED.asRevoked()));
    cluster.proxies.forEach(SimMachine::restart);
    cluster.world.runFor(10_000);

    assertEverywhere(catalog(3, List.of("edge"), LEAKED.asRevoked()));
  }

  @Test
  void aRevocationThatOnlyOneProxysSettingsHaveIsPublished() {
    Catalog kept = catalog(3, List.of("edge"), LEAKED.asRevoked());
    cluster.world.setCatalog(kept);

    cluster.proxies.get(1).restart();
    cluster.world.runFor(10_000);

    assertEverywhere(kept);
  }

  @Test
  void aNodeThatAnAbandonedCatalogRevokedIsNamedAndNotCutOff() {
    propose(catalog(2, List.of("edge")));

    claim(1, catalog(5, List.of("proxy-1")));
    cluster.world.runFor(20_000);

    assertEverywhere(catalog(6, List.of("edge")));
    assertThat(cluster.proxies.stream().flatMap(at -> at.service().status().problems().stream()))
        .anyMatch(problem -> problem.contains("throng node remove proxy-1"));
  }

  @Test
  void aProxyThatWasRemovedBeforeARestoreIsGivenNoReports() {
    Network edge = cluster.world.client("edge", Role.FEED).network();
    claim(1, catalog(5, List.of("proxy-1")));
    cluster.world.runFor(20_000);

    assertThat(letsIn(cluster.world.machine("proxy-1"), edge)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void theOthersCountWithoutItEvenAfterARestart(int which) {
    String removed = cluster.proxies.get(which).name();
    Feed feed = cluster.feed("feed");
    cluster.sendCrowd(feed, 300, cluster.world.nowMillis());
    claim(1, catalog(5, List.of(removed)));
    cluster.world.runFor(20_000);
    claim(1, catalog(2, List.of()));
    cluster.proxies.forEach(SimMachine::restart);
    cluster.world.runFor(20_000);
    List<String> holders = new ArrayList<>();
    cluster.world.tap(
        call -> {
          if (List.of(FeedProtocol.SUBMIT, ProxyProtocol.HOLD).contains(call.method())) {
            holders.add(call.to());
          }
        });

    List<Sent> sent = cluster.sendCrowd(feed, 300, cluster.world.nowMillis());
    cluster.finish(feed);

    assertThat(sent).map(each -> each.verdict).containsOnly(Verdict.COUNTED);
    assertThat(holders).isNotEmpty().doesNotContain(removed);
  }

  @Test
  void aFeedWithTheNewestSettingsCountsWithoutItToo() {
    settleWithout("proxy-1");
    Feed feed = cluster.feed("feed");
    cluster.world.runFor(5000);
    assertThat(feed.connected()).isCompleted();

    List<Sent> sent = cluster.sendCrowd(feed, 300, cluster.world.nowMillis());
    cluster.finish(feed);

    assertThat(sent).map(each -> each.verdict).containsOnly(Verdict.COUNTED);
  }

  @Test
  void andSoDoesJsonAtAProxyThatHasRestartedWithThem() {
    settleWithout("proxy-1");
    SimMachine<ProxyService> restarted = cluster.proxies.get(3);
    restarted.restart();
    cluster.world.runFor(20_000);

    assertThat(post(restarted, "feed").status()).isEqualTo(200);
  }

  /** Gives every folder the catalog that lists a proxy, and notes that it was removed. */
  private void settleWithout(String removed) {
    claim(1, catalog(5, List.of(removed)));
    cluster.world.runFor(20_000);
    Node leader = cluster.world.machine(cluster.ledger.leader()).node();
    cluster.world.setCatalog(
        cluster
            .world
            .await(operator.call(leader, AdminProtocol.READ, Empty.VALUE, 5000))
            .catalog());
  }

  @Test
  void nobodyTakesReportsIfTooFewOthersAreLeft() {
    Network edge = cluster.world.client("edge", Role.FEED).network();
    claim(1, catalog(5, cluster.proxies.stream().skip(1).map(SimMachine::name).toList()));
    cluster.world.runFor(20_000);

    assertThat(cluster.proxies).noneMatch(proxy -> letsIn(proxy, edge));
  }

  @Test
  void aServerThatCanBeSparedStaysRevoked() {
    String removed = cluster.storage.get(0).name();

    claim(1, catalog(5, List.of(removed)));
    cluster.world.runFor(20_000);

    assertThat(cluster.proxies.stream().flatMap(at -> at.service().status().problems().stream()))
        .noneMatch(problem -> problem.contains("throng node remove " + removed));
  }

  @Test
  void butItIsNotCutOffWhileOthersAreDown() {
    cluster.world.runFor(20_000);
    cluster.storage.subList(3, 5).forEach(SimMachine::crash);
    String removed = cluster.storage.get(1).name();
    claim(1, catalog(5, List.of(removed)));
    cluster.world.runFor(20_000);

    assertThat(
            Catalog.decode(cluster.archive.tip(cluster.storage.get(2).name()).catalog().content())
                .node(removed))
        .isPresent();
  }

  @Test
  void aProxyWithoutALedgerLearnsOfARevocationFromStorage() {
    SimMachine<?> alone = cluster.proxies.get(3);
    Network edge = cluster.world.client("edge", Role.FEED).network();
    cluster.ledger.cutOff().add(alone.name());
    cluster.world.runFor(5000);
    assertThat(letsIn(alone, edge)).isTrue();

    propose(catalog(2, List.of("edge")));
    cluster.world.runFor(3000);

    assertThat(letsIn(alone, edge)).isFalse();
  }

  @Test
  void aProxyThatNobodyCanTellOfARevocationLetsNoFeedIn() {
    SimMachine<?> alone = cluster.proxies.get(3);
    Network edge = cluster.world.client("edge", Role.FEED).network();
    cluster.ledger.cutOff().add(alone.name());
    cluster.storage.forEach(server -> cluster.world.cut(alone.name(), server.name()));
    cluster.world.runFor(15_000);
    assertThat(letsIn(alone, edge)).isFalse();

    cluster.world.heal();
    cluster.world.runFor(10_000);

    assertThat(letsIn(alone, edge)).isTrue();
  }

  @ParameterizedTest(name = "storage answers: {0}")
  @ValueSource(booleans = {true, false})
  void aProxyThatWakesDoesNotAtOnceTakeItsLedgersWord(boolean storageAnswers) {
    SimMachine<?> sleeper = cluster.proxies.get(3);
    Network edge = cluster.world.client("edge", Role.FEED).network();
    if (!storageAnswers) {
      cluster.storage.forEach(server -> cluster.world.cut(sleeper.name(), server.name()));
    }
    sleeper.pause();
    cluster.world.runFor(15_000);
    sleeper.resume();
    cluster.world.runFor(300);
    assertThat(letsIn(sleeper, edge)).isEqualTo(storageAnswers);

    cluster.world.runFor(6000);

    assertThat(letsIn(sleeper, edge)).isTrue();
  }

  @Test
  void aProxyThatHasYetToLearnWhoIsRevokedTakesNoJson() {
    propose(catalog(2, List.of("edge")));
    SimMachine<ProxyService> stale = cluster.proxies.get(3);
    stale.crash();
    cluster.ledger.forgetSnapshot(stale.name());
    cluster.ledger.cutOff().add(stale.name());
    cluster.storage.forEach(server -> cluster.world.cut(stale.name(), server.name()));
    stale.start();
    cluster.world.runFor(2000);
    assertThat(post(stale, "edge").status()).isEqualTo(503);

    cluster.world.heal();
    cluster.ledger.cutOff().clear();
    cluster.awaitReady();
    cluster.world.runFor(1000);

    assertThat(post(stale, "edge").status()).isEqualTo(403);
    assertThat(post(stale, "good").status()).isEqualTo(200);
  }

  @Test
  void aProxyThatHasYetToLearnWhoIsRevokedLetsNoFeedMoveItsClock() {
    ProxyCluster replay = new ProxyCluster(1, 3, 10_000, ClockSource.FEED);
    Network edge = replay.world.client("edge", Role.FEED).network();
    replay.proxies.forEach(SimMachine::restart);
    Origin origin = new Origin("feed", "feed", 0, false, true);
    FeedProtocol.Progress farAhead =
        new FeedProtocol.Progress(
            origin.feed(1), 1, 190_000_000, true, origin, List.of(), List.of());
    for (SimMachine<?> proxy : replay.proxies) {
      replay.ledger.cutOff().add(proxy.name());
    }
    replay.storage.forEach(SimMachine::pause);
    for (SimMachine<?> proxy : replay.proxies) {
      replay.world.await(
          edge.call(proxy.node(), FeedProtocol.PROGRESS, farAhead, 1000)
              .handle((done, no) -> true));
    }
    replay.ledger.cutOff().clear();
    replay.storage.forEach(SimMachine::resume);
    replay.world.runFor(15_000);

    Feed feed = replay.feed("good");
    List<Sent> sent = replay.sendCrowd(feed, 10, 180_000_000L * 10_000);
    replay.finish(feed);

    assertThat(sent).allMatch(each -> each.verdict == Verdict.COUNTED);
  }

  private Response post(SimMachine<ProxyService> proxy, String feed) {
    String body =
        "{\"reports\": [{\"phone\": \"p\", \"time\": %d, \"lat\": 45.0005, \"lon\": 10.0005}]}"
            .formatted(cluster.world.nowMillis());
    Request request =
        new Request(
            "POST",
            "/v1/reports",
            Map.of(),
            EmptyHttpHeaders.INSTANCE,
            body.getBytes(UTF_8),
            new Identity(feed, Role.FEED));
    return cluster.world.await(
        proxy.service().jsonIntake(proxy.context(), new byte[16]).handle(request));
  }

  @Test
  void aProxyIsNotRevokedWhileTheLedgerNeedsItsVote() {
    Catalog old = cluster.world.catalog();
    Node leaver =
        old.nodes(Role.PROXY).stream()
            .filter(node -> !node.name().equals(cluster.ledger.leader()))
            .findFirst()
            .orElseThrow();
    List<Node> rest = old.nodes().stream().filter(node -> !node.equals(leaver)).toList();
    Catalog without =
        cluster.ofItsVersion(new Catalog(2, rest, old.places(), List.of(), List.of(leaver.name())));
    cluster.ledger.voters().add(leaver.name());

    assertThatThrownBy(() -> propose(without)).hasMessageContaining("still needs the vote");

    cluster.ledger.voters().clear();
    assertThat(propose(without).withoutTrail()).isEqualTo(without);
  }

  private boolean letsIn(SimMachine<?> proxy, Network feed) {
    return cluster.world.await(
        feed.call(proxy.node(), FeedProtocol.WATCH, new FeedProtocol.Watch(0, true, "feed"), 5000)
            .handle((answer, failure) -> failure == null));
  }

  private void assertEverywhere(Catalog expected) {
    for (SimMachine<?> proxy : cluster.proxies) {
      assertThat(
              cluster
                  .world
                  .await(operator.call(proxy.node(), AdminProtocol.READ, Empty.VALUE, 5000))
                  .catalog()
                  .withoutTrail())
          .isEqualTo(expected.withoutTrail());
    }
    assertThat(cluster.storage)
        .map(
            server ->
                Catalog.decode(cluster.archive.tip(server.name()).catalog().content())
                    .withoutTrail())
        .containsOnly(expected.withoutTrail());
  }

  private void claim(int servers, Catalog catalog) {
    Tip tip = new Tip(null, Signed.sign(catalog.encode(), cluster.world.signingKey()), null);
    cluster.storage.stream().limit(servers).forEach(at -> cluster.archive.claim(at.name(), tip));
  }

  private Catalog propose(Catalog next) {
    Node leader = cluster.world.machine(cluster.ledger.leader()).node();
    Catalog decided =
        cluster
            .world
            .await(operator.call(leader, AdminProtocol.PROPOSE, cluster.ofItsVersion(next), 5000))
            .catalog();
    cluster.world.runFor(1000);
    return decided;
  }

  private Catalog catalog(long version, List<String> revoked, PartnerKey... keys) {
    Catalog first = cluster.world.catalog();
    return cluster.ofItsVersion(
        new Catalog(version, first.nodes(), first.places(), List.of(keys), revoked));
  }

  private static PartnerKey key(String name) {
    return new PartnerKey(name, PartnerKey.hashOf(name), 1, 1, false);
  }
}
