package throng.proxy.decisions;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.proxy.decisions.ReconcilingTest.EPOCH;
import static throng.proxy.decisions.ReconcilingTest.assertCounts;

import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.util.Set;
import org.junit.jupiter.api.Test;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.Revocations;
import throng.model.Role;
import throng.model.Signed;
import throng.net.rpc.Empty;
import throng.net.rpc.Network;
import throng.protocol.AdminProtocol;
import throng.protocol.PublishProtocol.Tip;
import throng.proxy.ProxyCluster;
import throng.testkit.SimMachine;

/** The keys are rotated from a folder that lacks a revocation, which only storage still has. */
class RotationTest {
  private final ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.FEED);
  private final Network operator = cluster.world.client("operator", Role.OPERATOR).network();
  private final Catalog first = cluster.world.catalog();
  private final Catalog revoking =
      new Revocations(Set.of("edge"), Set.of()).applyTo(first).withVersion(2);
  private final PrivateKey old = cluster.world.signingKey();

  @Test
  void aLostLedgerWaitsUntilTheNewKeyHasSignedThatCatalog() throws Exception {
    Catalog stored = revokeAndRotate();

    assertAllWait();

    claim(stored, cluster.world.signingKey());
    assertThat(live().revoked()).containsExactly("edge");
  }

  @Test
  void orUntilTheOperatorGivesItUpAndIsThenToldWhatToRevokeAgain() throws Exception {
    revokeAndRotate();

    LostCatalogTest.confirmSettings(leader());
    cluster.world.runFor(20_000);

    assertThat(live().revoked()).isEmpty();
    assertThat(cluster.proxies).noneMatch(proxy -> problems(proxy).contains("can't tell"));
    assertThat(problems(leader())).contains("revokes \"edge\"");
    propose(revoking.withVersion(live().version() + 1));
    assertThat(problems(leader())).doesNotContain("replaced key");
  }

  @Test
  void itBeginsNoOtherHistoryBesideEpochsPastTheOldKeysLast() throws Exception {
    assertCounts(cluster, EPOCH * 10_000);

    rotate(EPOCH - 1);

    assertAllWait();
  }

  @Test
  void aThiefsCatalogNeitherChangesNorStopsAClusterThatHasGoneOn() throws Exception {
    claim(revokeAndRotate(), cluster.world.signingKey());
    cluster.reopen(EPOCH + 10);

    claim(new Revocations(Set.of("feed"), Set.of()).applyTo(first).withVersion(99), old);

    assertThat(live().revoked()).containsExactly("edge");
    assertCounts(cluster, (EPOCH + 20) * 10_000);
  }

  private Catalog revokeAndRotate() throws GeneralSecurityException {
    assertCounts(cluster, EPOCH * 10_000);
    propose(revoking);
    Catalog stored = live();
    rotate(EPOCH + 10);
    return stored;
  }

  private void rotate(long lastEpoch) throws GeneralSecurityException {
    ReconcilingTest.loseTheLedger(cluster);
    cluster.world.rotate(
        KeyPairGenerator.getInstance(Signed.ALGORITHM).generateKeyPair(), lastEpoch);
    cluster.proxies.forEach(SimMachine::start);
    cluster.world.runFor(30_000);
  }

  private void assertAllWait() {
    assertThat(cluster.proxies)
        .allSatisfy(
            proxy -> {
              assertThat(problems(proxy)).contains("a replaced key", "throng restore");
              assertThat(proxy.service().status().ready()).isFalse();
            });
  }

  private static String problems(SimMachine<?> proxy) {
    return String.join("; ", proxy.service().status().problems());
  }

  private void claim(Catalog catalog, PrivateKey key) {
    String server = cluster.storage.get(0).name();
    cluster.archive.claim(
        server,
        new Tip(cluster.archive.tip(server).manifest(), Signed.sign(catalog.encode(), key), null));
    cluster.world.runFor(20_000);
  }

  private void propose(Catalog next) {
    cluster.world.await(operator.call(leader().node(), AdminProtocol.PROPOSE, next, 5000));
    cluster.world.runFor(1000);
  }

  private Catalog live() {
    return cluster
        .world
        .await(operator.call(leader().node(), AdminProtocol.READ, Empty.VALUE, 5000))
        .catalog();
  }

  private SimMachine<?> leader() {
    return cluster.world.machine(cluster.ledger.leader());
  }
}
