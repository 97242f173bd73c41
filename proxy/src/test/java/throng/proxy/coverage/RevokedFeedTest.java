package throng.proxy.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.model.Catalog;
import throng.model.Node;
import throng.model.Revocations;
import throng.model.Role;
import throng.net.rpc.Empty;
import throng.net.rpc.Network;
import throng.protocol.AdminProtocol;

/** Revoking a feed's certificate says that its phones are gone for good. */
class RevokedFeedTest extends TwoTowns {
  @ParameterizedTest
  @CsvSource({"0, 60000", "0, 3720000", "3, 60000", "3, 3720000"})
  void itsPhonesAreNoLongerMissed(int proxiesRestarted, long deadMillis) {
    start(cluster.feed("east"));
    killEast();
    restart(proxiesRestarted, false);
    run(deadMillis);
    revoke("another");
    run(70_000);
    assertThat(east.coverage(newest())).matches(coverage -> !(coverage > DOUBT));
    revoke("east");
    run(70_000);

    assertThat(newest().coverage()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"60000", "3720000"})
  void afterALostLedgerAnyRevocationSaysSo(long deadMillis) {
    start(cluster.feed("east"));
    revoke("earlier");
    killEast();
    restart(3, true);
    run(deadMillis);
    assertThat(east.coverage(newest())).matches(coverage -> !(coverage > DOUBT));
    revoke("east");
    run(70_000);

    assertThat(newest().coverage()).isOne();
  }

  private void revoke(String name) {
    Network operator = cluster.world.client("operator-" + name, Role.OPERATOR).network();
    Node proxy = cluster.proxies.get(0).node();
    Catalog old =
        cluster.world.await(operator.call(proxy, AdminProtocol.READ, Empty.VALUE, 5000)).catalog();
    Catalog next =
        new Revocations(Set.of(name), Set.of()).applyTo(old).withVersion(old.version() + 1);
    cluster.world.await(operator.call(proxy, AdminProtocol.PROPOSE, next, 5000));
  }
}
