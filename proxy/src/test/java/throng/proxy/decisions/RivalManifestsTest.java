package throng.proxy.decisions;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.proxy.decisions.ReconcilingTest.loseTheLedgerAt;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.model.ClockSource;
import throng.model.EpochTotals;
import throng.model.Manifest;
import throng.model.Signed;
import throng.protocol.Prepared;
import throng.protocol.PublishProtocol;
import throng.protocol.PublishProtocol.Tip;
import throng.proxy.ProxyCluster;
import throng.testkit.SimMachine;

class RivalManifestsTest {
  @Test
  @ExpectedToFail(
      value = "ops-13: the dead server may have either of two prepared manifests",
      withExceptions = AssertionError.class)
  void sealingGoesOnAfterTwoLostLedgersThoughOneServerIsDead() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);
    loseTheLedgerAt(PublishProtocol.MANIFEST, cluster, cluster.world.nowMillis());
    cluster.storage.forEach(server -> cluster.archive.forgetManifests(server.name()));
    Manifest lost = cluster.archive.manifests().get(0);
    EpochTotals.V2 gap = EpochTotals.V2.ofGap(cluster.parameters.initialRules());
    Prepared rival = new Prepared(Manifest.of(lost.epoch(), lost.parent(), Map.of(), gap, 0));
    String server = cluster.storage.get(1).name();
    Signed signed = Signed.sign(rival.encode(), cluster.world.signingKey());
    cluster.archive.claim(
        server, new Tip(null, null, cluster.archive.tip(server).notice(), false, signed));
    cluster.storage.get(0).crash();

    cluster.proxies.forEach(SimMachine::start);
    cluster.world.runFor(30_000);

    assertThat(cluster.archive.manifests()).hasSizeGreaterThan(1);
  }
}
