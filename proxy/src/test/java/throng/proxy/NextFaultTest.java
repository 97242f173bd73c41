package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import throng.model.ClockSource;
import throng.proxy.decisions.LedgerRisks;

/** What would let the next fault stop the ledger is a problem now. */
class NextFaultTest {
  @Test
  void theLedgersVotersAreNotThoseOfTheCatalog() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.FEED);
    cluster.ledger.voters().addAll(List.of("proxy-0", "proxy-1", "proxy-2"));
    cluster.world.runUntil(cluster::healthy, 20_000);

    cluster.ledger.voters().remove("proxy-2");

    assertThat(cluster.healthy()).isFalse();
  }

  @Test
  void aProxysDiskIsNearlyFull() throws IOException {
    try (FileSystem disk =
        Jimfs.newFileSystem(Configuration.unix().toBuilder().setMaxSize(20 << 20).build())) {
      assertThat(LedgerRisks.ofDisk(disk.getPath("/"))).isEmpty();

      Files.write(disk.getPath("/junk"), new byte[18 << 20]);

      assertThat(LedgerRisks.ofDisk(disk.getPath("/"))).get().asString().contains("2 MB");
    }
  }
}
