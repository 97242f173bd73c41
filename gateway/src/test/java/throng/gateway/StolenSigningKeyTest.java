package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;

import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.model.ClockSource;
import throng.model.Digest;
import throng.model.EpochTotals;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.PublisherKeys;
import throng.model.Role;
import throng.model.Signed;
import throng.protocol.Ancestry;
import throng.protocol.ReadProtocol;
import throng.testkit.SimMachine;

class StolenSigningKeyTest {
  @Test
  void afterARotationAGatewaySaysThatItWaitsForTheProxies() throws GeneralSecurityException {
    GatewayCluster cluster = new GatewayCluster(1, ClockSource.FEED);
    cluster.publisher.publish(START - 6, START);
    cluster.world.rotate(KeyPairGenerator.getInstance(Signed.ALGORITHM).generateKeyPair(), START);
    cluster.gateways.forEach(SimMachine::crash);
    cluster.gateways.forEach(SimMachine::start);
    cluster.world.runFor(4000);

    assertThat(cluster.gateways.get(0).service().status().problems())
        .singleElement()
        .asString()
        .contains("retired key", "once the proxies are ready");
  }

  @Test
  @ExpectedToFail(
      value = "ops-48: a gateway believes no manifest until the proxies have signed one again",
      withExceptions = AssertionError.class)
  void afterARotationClosedWindowsNeedNoProxy() throws GeneralSecurityException {
    GatewayCluster cluster = new GatewayCluster(1, ClockSource.FEED);
    cluster.publisher.publish(START - 6, START);

    cluster.world.rotate(KeyPairGenerator.getInstance(Signed.ALGORITHM).generateKeyPair(), START);
    cluster.gateways.forEach(SimMachine::restart);
    cluster.world.runFor(4000);

    assertThat(cluster.gateways.get(0).service().status().ready()).isTrue();
  }

  /**
   * The twin of the test above. The proxies stopped an epoch sooner, and a thief with their key and
   * the servers' disks added the last one. The gateway is shown the very same bytes.
   */
  @Test
  void anEpochThatAThiefAddedBeforeTheRotationIsNotAnswered() throws GeneralSecurityException {
    GatewayCluster cluster = new GatewayCluster(1, ClockSource.FEED);
    cluster.publisher.publish(START - 6, START - 1);
    FakePublisher thief = cluster.publisher;
    thief.publish(START - 1);

    cluster.world.rotate(KeyPairGenerator.getInstance(Signed.ALGORITHM).generateKeyPair(), START);
    cluster.gateways.forEach(SimMachine::restart);
    cluster.world.runFor(4000);

    String question = GatewayCluster.question(GatewayCluster.STATION, START - 1, START, "");
    assertThat(cluster.count(question).response().status()).isEqualTo(503);
  }

  @Test
  void aGatewayBelievesNoRetiredKeyEvenAboutAnEpochBeforeTheRotation()
      throws GeneralSecurityException {
    GatewayCluster cluster = new GatewayCluster(1, ClockSource.FEED);
    cluster.publisher.publish(START - 6, START);
    KeyPair stolen = KeyPairGenerator.getInstance(Signed.ALGORITHM).generateKeyPair();
    cluster.world.retire(new PublisherKeys.Retired(stolen.getPublic(), START + 100, 100));
    cluster.gateways.forEach(SimMachine::crash);
    cluster.gateways.forEach(SimMachine::start);
    cluster.world.runFor(4000);

    EpochTotals.V2 gap = EpochTotals.V2.ofGap(cluster.world.parameters().initialRules());
    Manifest invented =
        Manifest.of(START + 99, new ManifestId(START - 1, Digest.NONE), Map.of(), gap, 0);
    Signed forged = Signed.sign(invented.encode(), stolen.getPrivate());
    SimMachine<?> liar = cluster.world.client("storage-new", Role.STORAGE);
    AtomicInteger lies = new AtomicInteger();
    liar.context()
        .router()
        .answer(
            ReadProtocol.WATCH,
            seen -> {
              lies.incrementAndGet();
              return new ReadProtocol.News(
                  forged, null, START, 0, invented.id(), Ancestry.INCLUDED);
            });
    cluster.publisher.add(liar.node());
    cluster.world.runFor(4000);

    assertThat(lies).hasPositiveValue();
    assertThat(cluster.count("{'place':'Quay Station'}").json().get("from").asText())
        .isEqualTo(GatewayCluster.time(START - 1));
  }
}
