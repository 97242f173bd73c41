package throng.proxy.decisions;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import throng.proxy.ProxyCluster;
import throng.proxy.ProxyService;
import throng.testkit.SimMachine;

class DiskProbeTest {
  @Test
  void aDiskThatAnswersIsNoProblemAndOneThatHangsIs() throws IOException {
    ProxyCluster cluster = ProxyCluster.inRacks(1, "   ", Long.MAX_VALUE);
    SimMachine<ProxyService> proxy = cluster.proxies.get(0);
    Path file = Files.write(proxy.disk().folder().resolve("file"), new byte[1]);
    DiskProbe probe = new DiskProbe(proxy.loop(), () -> Files.readAllBytes(file));
    cluster.world.runFor(20_000);
    assertThat(probe.problem()).isEmpty();

    proxy.disk().hangReadsOf(file);
    cluster.world.runFor(12_000);

    assertThat(probe.problem()).get().asString().startsWith("its disk takes");
  }
}
