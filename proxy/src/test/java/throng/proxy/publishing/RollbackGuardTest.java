package throng.proxy.publishing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import throng.model.ClockSource;
import throng.model.EpochTotals;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.Role;
import throng.proxy.ProxyCluster;
import throng.testkit.SimMachine;
import throng.testkit.VersionFour;

class RollbackGuardTest {
  @Test
  void disksOfAReleaseThatKeptNoNoteAreDoubtedToo() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.FEED);
    Manifest unstamped =
        VersionFour.manifest(
            7,
            ManifestId.NONE,
            Map.of(),
            EpochTotals.V2.ofGap(cluster.parameters.initialRules()),
            0);
    SimMachine<?> restarted = cluster.world.client("restarted", Role.PROXY);
    RollbackGuard guard =
        new RollbackGuard(restarted.context(), ProxyCluster.notesOf(restarted.disk().folder()));

    assertThat(guard.doubts(unstamped, 7)).isTrue();
  }
}
