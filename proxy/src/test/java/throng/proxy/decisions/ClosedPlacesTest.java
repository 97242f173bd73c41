package throng.proxy.decisions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static throng.proxy.ProxyCluster.SQUARE;
import static throng.proxy.decisions.ReconcilingTest.EPOCH;
import static throng.proxy.decisions.ReconcilingTest.assertCounts;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.ClockSource;
import throng.model.Node;
import throng.model.Place;
import throng.model.Role;
import throng.model.RuleChange;
import throng.model.Signed;
import throng.net.rpc.Empty;
import throng.net.rpc.Network;
import throng.net.rpc.RpcMethod;
import throng.protocol.AdminProtocol;
import throng.protocol.PublishProtocol;
import throng.protocol.PublishProtocol.Tip;
import throng.proxy.ProxyCluster;
import throng.testkit.SimMachine;

/** Whatever catalogs a restore leaves, closed epochs keep the places that they were made with. */
@ParameterizedClass(name = "manifests name their catalog: {0}")
@ValueSource(booleans = {true, false})
class ClosedPlacesTest {
  private static final long LATER = EPOCH + 60;

  @Parameter boolean stamps;

  private final ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.FEED);
  private final Network operator = cluster.world.client("operator", Role.OPERATOR).network();
  private final Catalog first = cluster.world.catalog();
  private final Place retired = SQUARE.retiredAt(cluster.parameters.epochs().slot(EPOCH + 40));

  @Test
  void aProxysSettingsBringBackOnlyRevocations() {
    assertCounts(cluster, LATER * 10_000);
    cluster.world.setCatalog(catalog(3, retired, "edge"));

    cluster.proxies.get(2).restart();
    cluster.world.runFor(20_000);

    assertEverywhere(catalog(4, SQUARE, "edge"));
  }

  @ParameterizedTest(name = "changed since: {0}, old disks: {1}")
  @CsvSource({"true,0", "true,1", "true,2", "false,0", "false,1", "false,2"})
  void soDoTheSettingsOfEveryProxyOfAnEmptyLedger(boolean changed, int oldDisks) {
    countAndLoseTheLedger(changed);
    Catalog abandoned = catalog(3, retired, "edge");
    cluster.world.setCatalog(abandoned);
    IntStream.range(0, oldDisks).forEach(server -> claim(server, tip(0).manifest(), abandoned));

    cluster.proxies.forEach(SimMachine::start);
    cluster.world.runFor(20_000);

    assertEverywhere(catalog(4, SQUARE, "edge"));
  }

  @ParameterizedTest(name = "changed since: {0}")
  @ValueSource(booleans = {true, false})
  void andThoseOfAProxyThatStartsBeforeReopen(boolean changed) {
    countAndLoseTheLedger(changed);
    cluster.proxies.forEach(SimMachine::start);
    cluster.world.runFor(10_000);
    cluster.world.setCatalog(catalog(3, retired, "edge"));

    cluster.proxies.get(2).restart();
    cluster.world.runFor(20_000);

    assertEverywhere(catalog(4, SQUARE, "edge"));
  }

  @Test
  void settingsWhoseChangesBeginAfterTheStoredEpochsAreTaken() {
    assertCounts(cluster, EPOCH * 10_000);
    loseTheLedger();
    cluster.world.setCatalog(catalog(3, retired));

    cluster.proxies.forEach(SimMachine::start);
    cluster.world.runFor(20_000);

    assertEverywhere(catalog(3, retired));
  }

  @Test
  void epochsThatHaveLostTheirCatalogAreNotTakenForTheFirstOnes() {
    assertCounts(cluster, EPOCH * 10_000);
    Catalog live = propose(catalog(2, retired));
    countAndLoseTheLedger(false);
    Signed newest = tip(0).manifest();
    cluster.storage.forEach(at -> cluster.archive.claim(at.name(), new Tip(newest, null, null)));
    cluster.archive.claim(
        cluster.storage.get(0).name(), new Tip(newest, PublishProtocol.LOST_CATALOG, null));
    cluster.world.setCatalog(live);

    cluster.proxies.forEach(SimMachine::start);
    cluster.world.runFor(20_000);

    assertEverywhere(live);
  }

  @Test
  void oldSettingsOnAStorageServerTooAlterNoEpochOfAClusterThatWasNeverChanged() {
    countAndLoseTheLedger(false);
    cluster.archive.claim(
        cluster.storage.get(0).name(),
        new Tip(tip(0).manifest(), PublishProtocol.LOST_CATALOG, null));
    cluster.world.setCatalog(catalog(3, retired));

    cluster.proxies.forEach(SimMachine::start);
    cluster.world.runFor(20_000);

    assertEverywhere(catalog(4, SQUARE));
  }

  @Test
  void epochsWhoseCatalogIsGoneWithoutATraceKeepTheirPlaces() {
    assertCounts(cluster, EPOCH * 10_000);
    Catalog live = propose(catalog(2, retired));
    countAndLoseTheLedger(false);
    Tip bare = new Tip(tip(0).manifest(), null, null);
    cluster.storage.forEach(server -> cluster.archive.claim(server.name(), bare));
    cluster.world.setCatalog(live);

    cluster.proxies.forEach(SimMachine::start);
    cluster.world.runFor(20_000);

    assertEverywhere(live);
  }

  @Test
  void aCommandThatKnowsNothingOfSettingsCannotDropOne() {
    propose(withLongerCarry());

    assertThatThrownBy(() -> propose(catalog(3, SQUARE, "edge")))
        .hasMessageContaining("can't be dropped");

    assertEverywhere(withLongerCarry());
  }

  @Test
  void norCanOneThatKnowsNothingOfPartsDropThose() {
    Catalog zoned = propose(catalog(2, SQUARE).with(CatalogPart.TIME_ZONE, "Europe/Rome"));
    RpcMethod<Catalog, AdminProtocol.Current> ofEarlierReleases =
        RpcMethod.of(
            21, "propose-catalog", Catalog.class, AdminProtocol.Current.class, Role.OPERATOR);
    Node leader = cluster.world.machine(cluster.ledger.leader()).node();

    assertThatThrownBy(
            () ->
                cluster.world.await(
                    operator.call(leader, ofEarlierReleases, catalog(3, SQUARE, "edge"), 5000)))
        .hasMessageContaining("no method");

    assertEverywhere(zoned);
  }

  @Test
  void serversWhoseManifestsBelieTheirCatalogTakeNoChangeBack() {
    Catalog live = propose(withLongerCarry());
    countAndLoseTheLedger(false);
    Tip withheld = new Tip(tip(0).manifest(), null, null);
    cluster.storage.forEach(server -> cluster.archive.claim(server.name(), withheld));
    cluster.world.setCatalog(live);

    cluster.proxies.forEach(SimMachine::start);
    cluster.world.runFor(20_000);

    assertEverywhere(live);
  }

  @ParameterizedTest(name = "the others start: {0}")
  @ValueSource(booleans = {true, false})
  void anOldDiskAmongFewServersIsToldByTheStampOrElseTheLedgerWaitsAndSaysForWhat(
      boolean othersStart) {
    countAndLoseTheLedger(true);
    claim(0, tip(0).manifest(), catalog(5, retired, "edge"));
    List<? extends SimMachine<?>> down = cluster.storage.subList(3, 5);
    down.forEach(SimMachine::crash);
    cluster.archive.losePlaceBlocks();
    cluster.proxies.forEach(SimMachine::start);
    cluster.world.runFor(30_000);
    if (stamps) {
      assertEverywhere(catalog(6, SQUARE, "edge"));
      return;
    }

    assertThat(cluster.proxies)
        .allSatisfy(
            proxy ->
                assertThat(String.join("; ", proxy.service().status().problems()))
                    .contains("can't tell", cluster.storage.get(0).name(), "data/"));
    assertThat(Catalog.decode(tip(1).catalog().content()).withoutTrail())
        .isEqualTo(catalog(2, SQUARE));
    assertThatThrownBy(() -> propose(catalog(6, retired, "edge"))).hasMessageContaining("tell");

    if (othersStart) {
      down.forEach(SimMachine::start);
    } else {
      cluster.archive.claim(cluster.storage.get(0).name(), new Tip(null, null, null));
    }
    cluster.world.runFor(20_000);

    // A follower that has not asked the emptied server again still goes above its old version.
    long version = Catalog.decode(tip(1).catalog().content()).version();
    assertThat(version).isIn(othersStart ? List.of(6L) : List.of(3L, 6L));
    assertEverywhere(catalog(version, SQUARE, "edge"));
  }

  private Catalog withLongerCarry() {
    RuleChange was = RuleChange.initial(cluster.parameters);
    RuleChange longer =
        new RuleChange(
            EPOCH, was.bounds(), was.k(), was.carryMillis() + 10_000, was.retentionMillis());
    return cluster.ofItsVersion(
        new Catalog(
            2, first.nodes(), first.places(), List.of(), List.of(), List.of(), List.of(longer)));
  }

  private void countAndLoseTheLedger(boolean changed) {
    if (changed) {
      propose(catalog(2, SQUARE));
    }
    assertCounts(cluster, LATER * 10_000);
    loseTheLedger();
  }

  @Test
  void aLedgerThatIsLostAgainTakesNoChangeOfEpochsThatMostServersHold() {
    propose(catalog(2, SQUARE));
    assertAnOldDiskMisleadsNoEmptyLedger();
  }

  @Test
  void norIfTheCatalogHasNeverChanged() {
    assertAnOldDiskMisleadsNoEmptyLedger();
  }

  private void assertAnOldDiskMisleadsNoEmptyLedger() {
    assertCounts(cluster, LATER * 10_000);
    loseTheLedger();
    claim(0, tip(0).manifest(), catalog(5, retired));

    cluster.proxies.forEach(SimMachine::start);
    cluster.world.runFor(20_000);

    assertEverywhere(catalog(6, SQUARE));
  }

  @Test
  void placesCannotBeChangedWhileAServerMayYetBringLaterEpochs() {
    assertCounts(cluster, EPOCH * 10_000);
    loseTheLedger();
    cluster.proxies.forEach(SimMachine::start);
    cluster.world.runFor(10_000);

    assertThatThrownBy(() -> propose(catalog(2, retired))).hasMessageContaining("throng reopen");

    cluster.reopen(EPOCH);
    assertThat(propose(catalog(2, retired)).places()).containsExactly(retired);
  }

  @Test
  void norWhileAnEmptyLedgerHasYetToHearMostOfStorage() {
    assertCounts(cluster, LATER * 10_000);
    loseTheLedger();
    cluster.storage.stream().limit(3).forEach(SimMachine::crash);
    cluster.proxies.forEach(SimMachine::start);
    cluster.world.runFor(10_000);

    assertThatThrownBy(() -> propose(catalog(2, retired))).hasMessageContaining("have closed");
    assertThat(propose(catalog(2, SQUARE, "edge")).revoked()).contains("edge");
  }

  @Test
  void aServerThatBringsLaterEpochsBringsTheirPlaces() {
    assertCounts(cluster, EPOCH * 10_000);
    Signed backedUp = tip(0).manifest();
    propose(catalog(2, retired));
    assertCounts(cluster, LATER * 10_000);
    loseTheLedger();
    Tip kept = tip(0);
    cluster.storage.get(0).crash();
    for (int i = 1; i < ProxyCluster.STORAGE; i++) {
      claim(i, backedUp, catalog(3, SQUARE, "edge"));
    }
    cluster.proxies.forEach(SimMachine::start);
    cluster.world.runFor(10_000);

    cluster.archive.claim(cluster.storage.get(0).name(), kept);
    cluster.storage.get(0).start();
    cluster.world.runFor(20_000);

    assertEverywhere(catalog(4, retired, "edge"));
  }

  @Test
  void aChangeThatReachesTheLedgerAfterItsTimeIsNotTaken() {
    assertCounts(cluster, EPOCH * 10_000);
    SimMachine<?> slow =
        cluster.proxies.stream()
            .filter(proxy -> !proxy.name().equals(cluster.ledger.leader()))
            .findFirst()
            .orElseThrow();
    cluster.world.tap(
        call ->
            call.request(AdminProtocol.PROPOSE)
                .ifPresent(change -> cluster.world.schedule(0, slow::pause)));
    operator.call(slow.node(), AdminProtocol.PROPOSE, catalog(2, retired), 1000);
    cluster.world.runFor(20_000);
    assertCounts(cluster, LATER * 10_000);

    slow.resume();
    cluster.world.runFor(20_000);

    assertEverywhere(first);
  }

  @Test
  void anEpochThatAChangeOvertakesWhileItIsCloakedIsSealedAgain() {
    assertCounts(cluster, EPOCH * 10_000);
    Catalog changed = catalog(9, retired);
    cluster.ledger.overtake(LATER, new LedgerEntry.Change(changed));

    assertCounts(cluster, LATER * 10_000);

    assertEverywhere(changed);
    assertThat(cluster.archive.manifests())
        .anyMatch(manifest -> manifest.epoch() == LATER && !manifest.gap())
        .allMatch(manifest -> manifest.fits(changed, cluster.parameters.epochs()));
  }

  private void loseTheLedger() {
    ReconcilingTest.loseTheLedger(cluster);
    if (!stamps && !cluster.archive.manifests().isEmpty()) {
      cluster.archive.dropStamp(cluster.world.signingKey());
      cluster.proxies.forEach(LostCatalogTest::confirmSettings);
    }
  }

  private Tip tip(int server) {
    return cluster.archive.tip(cluster.storage.get(server).name());
  }

  private void claim(int server, Signed manifest, Catalog catalog) {
    Signed signed = Signed.sign(catalog.encode(), cluster.world.signingKey());
    cluster.archive.claim(cluster.storage.get(server).name(), new Tip(manifest, signed, null));
  }

  private Catalog propose(Catalog next) {
    Node leader = cluster.world.machine(cluster.ledger.leader()).node();
    Catalog decided =
        cluster.world.await(operator.call(leader, AdminProtocol.PROPOSE, next, 5000)).catalog();
    cluster.world.runFor(1000);
    return decided;
  }

  private void assertEverywhere(Catalog expected) {
    for (SimMachine<?> proxy : cluster.proxies) {
      var current = operator.call(proxy.node(), AdminProtocol.READ, Empty.VALUE, 5000);
      assertThat(cluster.world.await(current).catalog().withoutTrail())
          .isEqualTo(expected.withoutTrail());
    }
  }

  private Catalog catalog(long version, Place place, String... revoked) {
    return cluster.ofItsVersion(
        new Catalog(version, first.nodes(), List.of(place), List.of(), List.of(revoked)));
  }
}
