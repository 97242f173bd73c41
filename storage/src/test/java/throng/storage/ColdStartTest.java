package throng.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import throng.protocol.PublishProtocol;
import throng.testkit.SimMachine;

/** Under the feed clock, all servers but a dead one restart together, as in an upgrade. */
class ColdStartTest {
  @Test
  void aBareMajorityIsReadyOnceAProxyHasSentItTheNewestManifest() {
    StorageCluster cluster = new StorageCluster(1, 4);
    cluster.publish(2);
    cluster.server(3).crash();
    List<SimMachine<StorageService>> left = cluster.servers().subList(0, 3);
    left.forEach(SimMachine::restart);
    cluster.world.runFor(10_000);
    assertThat(left).noneMatch(server -> server.service().status().ready());

    byte[] newest = cluster.releases.all().lastEntry().getValue().manifest().encode();
    left.forEach(
        at -> cluster.asProxy(at, PublishProtocol.MANIFEST, cluster.releases.sign(newest)));
    cluster.world.runFor(5000);

    assertThat(left).allMatch(server -> server.service().status().ready());
  }
}
