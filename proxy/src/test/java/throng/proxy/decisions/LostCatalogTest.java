package throng.proxy.decisions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static throng.proxy.ProxyCluster.SQUARE;
import static throng.proxy.decisions.ReconcilingTest.EPOCH;
import static throng.proxy.decisions.ReconcilingTest.assertCounts;
import static throng.proxy.decisions.ReconcilingTest.loseTheLedger;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.Node;
import throng.model.Place;
import throng.model.Role;
import throng.model.Signed;
import throng.net.rpc.Empty;
import throng.net.rpc.Network;
import throng.protocol.AdminProtocol;
import throng.protocol.PublishProtocol;
import throng.protocol.PublishProtocol.Tip;
import throng.proxy.ProxyCluster;
import throng.proxy.publishing.SettingsConfirmation;
import throng.testkit.SimMachine;

/** An empty ledger, and servers that have epochs but no catalog: never changed, or all lost? */
@ParameterizedClass(name = "manifests name their catalog: {0}")
@ValueSource(booleans = {true, false})
class LostCatalogTest {
  private static final long LATER = EPOCH + 120;

  @Parameter boolean stamps;

  private final ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.FEED);
  private final Network operator = cluster.world.client("operator", Role.OPERATOR).network();
  private final Catalog first = cluster.world.catalog();
  private final long slot = cluster.parameters.epochs().slot(EPOCH + 40);
  private final Place added = new Place(2, "Added", SQUARE.shape(), slot, Place.FOREVER);
  private final Catalog redrawn = catalog(2, SQUARE.retiredAt(slot), added);

  @ParameterizedTest(name = "redrawn: {0}, servers with later settings: {1}")
  @CsvSource({"true,0", "true,1", "true,5", "false,0", "false,1", "false,5"})
  void theNewestEpochsPlacesTell(boolean changed, int later) {
    count(changed ? List.of(redrawn) : List.of());
    showNoCatalog(later);

    startProxiesWith(redrawn);

    assertEverywhere(changed ? redrawn : catalog(3, SQUARE));
  }

  @Test
  void proxiesWithTheFirstSettingsWaitForThoseThatTheEpochsNeed() {
    count(List.of(redrawn));
    showNoCatalog(0);

    startProxiesWith(first);
    assertAllWait();

    cluster.world.setCatalog(redrawn);
    cluster.proxies.get(2).restart();
    cluster.world.runFor(20_000);
    assertEverywhere(redrawn);
  }

  @Test
  void aStampAlsoKeepsTheFirstSettingsFromUndoingARevocation() {
    Catalog revoking =
        cluster.ofItsVersion(
            new Catalog(2, first.nodes(), first.places(), List.of(), List.of("edge")));
    count(List.of(revoking));
    showNoCatalog(0);

    startProxiesWith(first);
    if (stamps) {
      assertAllWait();
    }

    startProxiesWith(revoking);
    assertEverywhere(revoking);
  }

  @Test
  void oneServerThatStillHasTheCatalogIsBelieved() {
    count(List.of(redrawn));
    Tip kept = cluster.archive.tip(server(0));
    showNoCatalog(0);
    cluster.archive.claim(server(0), kept);

    startProxiesWith(first);

    assertEverywhere(redrawn);
  }

  @ParameterizedTest(name = "there was such a place: {0}")
  @ValueSource(booleans = {true, false})
  void aPlaceThatCameAndWentIsToldByTheStampOrElseWaitsUntilAllSettingsAgree(boolean changed) {
    Catalog cameAndWent = catalog(3, SQUARE, added.retiredAt(slot + 1));
    count(changed ? List.of(catalog(2, SQUARE, added), cameAndWent) : List.of());
    showNoCatalog(1);

    startProxiesWith(cameAndWent);
    if (stamps) {
      assertEverywhere(changed ? cameAndWent : catalog(4, SQUARE));
      return;
    }
    assertAllWait();

    showNoCatalog(changed ? ProxyCluster.STORAGE : 0);
    startProxiesWith(changed ? cameAndWent : first);
    assertEverywhere(changed ? cameAndWent : first);
  }

  @ParameterizedTest(name = "redrawn: {0}")
  @ValueSource(booleans = {true, false})
  void settingsThatAllAgreeAreTakenIfTheBlocksAreLost(boolean changed) {
    count(changed ? List.of(redrawn) : List.of());
    showNoCatalog(changed ? ProxyCluster.STORAGE : 0);
    cluster.archive.losePlaceBlocks();

    startProxiesWith(changed ? redrawn : first);

    assertEverywhere(changed ? redrawn : first);
    cluster.reopen(LATER);
    assertCounts(cluster, (LATER + 10) * 10_000);
  }

  /** Without a stamp this is the same input as the test above, with another truth. */
  @Test
  void onlyAStampTellsOldSettingsOnEveryNodeIfTheBlocksAreLost() {
    count(List.of());
    showNoCatalog(ProxyCluster.STORAGE);
    cluster.archive.losePlaceBlocks();

    startProxiesWith(redrawn);

    assertEverywhere(stamps ? catalog(3, SQUARE) : redrawn);
  }

  @Test
  void withNoStampTheyAreNotTakenEither() {
    assumeFalse(stamps);
    countUnconfirmed(List.of());
    showNoCatalog(ProxyCluster.STORAGE);
    cluster.archive.losePlaceBlocks();

    startProxiesWith(redrawn);

    assertAllWait();
  }

  @Test
  void norTheFirstSettingsUntilTheOperatorConfirmsThemAtAnyProxy() {
    assumeFalse(stamps);
    countUnconfirmed(List.of());
    startProxiesWith(first);
    assertAllWait();

    cluster.proxies.stream()
        .filter(proxy -> !proxy.name().equals(cluster.ledger.leader()))
        .limit(1)
        .forEach(LostCatalogTest::confirmSettings);
    cluster.world.runFor(20_000);

    assertEverywhere(first);
  }

  static void confirmSettings(SimMachine<?> proxy) {
    assertThatNoException().isThrownBy(() -> SettingsConfirmation.write(proxy.disk().folder()));
  }

  /** The operator confirms whatever settings the proxies have, so only the epochs can object. */
  private void count(List<Catalog> changes) {
    countUnconfirmed(changes);
    cluster.proxies.forEach(LostCatalogTest::confirmSettings);
  }

  private void countUnconfirmed(List<Catalog> changes) {
    assertCounts(cluster, EPOCH * 10_000);
    for (Catalog next : changes) {
      Node leader = cluster.world.machine(cluster.ledger.leader()).node();
      cluster.world.await(operator.call(leader, AdminProtocol.PROPOSE, next, 5000));
      cluster.world.runFor(1000);
    }
    assertCounts(cluster, LATER * 10_000);
    loseTheLedger(cluster);
    if (!stamps) {
      cluster.archive.dropStamp(cluster.world.signingKey());
    }
  }

  /** The first so many servers have later settings than the first, and say so. */
  private void showNoCatalog(int later) {
    for (int i = 0; i < ProxyCluster.STORAGE; i++) {
      Signed newest = cluster.archive.tip(server(i)).manifest();
      cluster.archive.claim(
          server(i), new Tip(newest, i < later ? PublishProtocol.LOST_CATALOG : null, null));
    }
  }

  private void startProxiesWith(Catalog settings) {
    cluster.proxies.forEach(SimMachine::crash);
    cluster.world.setCatalog(settings);
    cluster.proxies.forEach(SimMachine::start);
    cluster.world.runFor(30_000);
  }

  private void assertAllWait() {
    assertThat(cluster.proxies)
        .allSatisfy(
            proxy -> {
              assertThat(String.join("; ", proxy.service().status().problems()))
                  .contains("can't tell", "settings.json");
              assertThat(proxy.service().status().ready()).isFalse();
            });
  }

  private void assertEverywhere(Catalog expected) {
    for (SimMachine<?> proxy : cluster.proxies) {
      var current = operator.call(proxy.node(), AdminProtocol.READ, Empty.VALUE, 5000);
      assertThat(cluster.world.await(current).catalog().withoutTrail())
          .isEqualTo(expected.withoutTrail());
      assertThat(String.join("; ", proxy.service().status().problems()))
          .doesNotContain("can't tell");
    }
  }

  private String server(int index) {
    return cluster.storage.get(index).name();
  }

  private Catalog catalog(long version, Place... places) {
    return cluster.ofItsVersion(
        new Catalog(version, first.nodes(), List.of(places), List.of(), List.of()));
  }
}
