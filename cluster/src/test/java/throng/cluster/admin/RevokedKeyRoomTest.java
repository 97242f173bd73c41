package throng.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import throng.model.Build;
import throng.model.CatalogPart;
import throng.model.KeyScope;
import throng.model.Revocations;

class RevokedKeyRoomTest extends StubbedCluster {
  private static final KeyScope TOWN =
      new KeyScope("x".repeat(100_000), List.of(), 0, 0, 0, List.of());

  @BeforeEach
  void start() throws IOException {
    run("proxy-1", "proxy-2", "proxy-3", "gateway-1", "gateway-2");
  }

  @Test
  void aRevokedKeyGivesUpItsAreaAndStaysRevoked() throws IOException {
    int before = catalog.encode().length;
    KeyAdmin keys = new KeyAdmin(cluster.admin());
    keys.create("town", 1, 1, TOWN);
    keys.revoke("town");

    assertThat(catalog.encode().length).isLessThan(before + 200);
    assertThat(Revocations.of(catalog).keys()).hasSize(1);
  }

  @Test
  void whatTheLastReleaseRevokedKeepsItsAreaUntilTheUpgrade() throws IOException {
    new KeyAdmin(cluster.admin()).create("town", 1, 1, TOWN);
    CatalogDraft revoking =
        CatalogDraft.after(catalog.with(CatalogPart.CLUSTER_VERSION, Build.VERSION_7));
    revoking.revokeKeys(key -> key.name().equals("town"));
    assertThat(revoking.build().encode().length).isGreaterThan(100_000);

    CatalogDraft upgrade = CatalogDraft.after(revoking.build());
    upgrade.set(CatalogPart.CLUSTER_VERSION, Build.VERSION_8);
    assertThat(upgrade.build().encode().length).isLessThan(10_000);
  }
}
