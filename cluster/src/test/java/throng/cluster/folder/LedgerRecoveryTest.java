package throng.cluster.folder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.Parameters;
import throng.net.Settings;

class LedgerRecoveryTest {
  @TempDir Path dir;
  private Path proxy;

  @BeforeEach
  void create() throws IOException {
    ClusterSpec spec = ClusterSpec.of(Parameters.defaults(ClusterSpec.HALVERN, ClockSource.WALL));
    proxy =
        ClusterFolder.create(dir, ClusterDefinition.local(spec, spec.nodes(7400))).node("proxy-1");
  }

  @Test
  void aNameThatIsNoProxysIsRefusedAndNoRecoveryBegins() {
    for (String typed : List.of("proxy3", "proxy-9", "storage-1", "")) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> LedgerRecovery.request(dir, "proxy-1", "proxy-2", typed))
          .withMessageContainingAll("'" + typed + "'", "proxy-1, proxy-2, proxy-3");
    }

    assertThat(proxy.resolve("data/ledger/recover")).doesNotExist();
  }

  @Test
  void aProxyThatIsListedOrRevokedIsGivenUp() throws IOException {
    Catalog first = Settings.read(proxy).catalog();
    Settings.replaceCatalog(
        proxy, new Catalog(2, first.nodes(), List.of(), List.of(), List.of("proxy-0")));

    LedgerRecovery.request(proxy, "proxy-1", "proxy-0", "proxy-3");

    assertThat(proxy.resolve("data/ledger/recover")).hasContent("proxy-0\nproxy-3");
  }
}
