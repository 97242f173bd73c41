package throng.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.cluster.backup.Backup;
import throng.cluster.backup.Restore;
import throng.cluster.folder.FolderResolver;
import throng.model.Catalog;
import throng.model.EpochTotals;
import throng.model.Epochs;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.Role;
import throng.net.Settings;

/** The first operator was revoked from a folder elsewhere, so the cluster's does not know. */
class RevokedOperatorTest extends StubbedCluster {
  private static final String[] STORAGE = {"storage-1", "storage-2", "storage-3", "storage-4"};

  @TempDir Path backup;
  private Catalog revoking;

  @BeforeEach
  void addAnOperator() throws IOException {
    cluster
        .folder()
        .writeClient(
            cluster.folder().authority(), "on-call", Role.OPERATOR, cluster.parameters(), catalog);
    CatalogDraft draft = CatalogDraft.after(catalog);
    draft.revoked().add("operator");
    revoking = draft.build();
  }

  @Test
  void theClustersFolderActsAsAnotherOperatorAndLearnsOfIt() throws IOException {
    catalog = revoking;
    for (String proxy : List.of("proxy-1", "proxy-2")) {
      FolderResolver.remember(cluster.folder().node(proxy), revoking);
      run(proxy);
    }

    try (AdminClient admin = AdminClient.open(dir)) {
      assertThat(admin.name()).isEqualTo("on-call");
      assertThat(admin.catalog()).isEqualTo(revoking);
    }
    assertThat(FolderResolver.revoked(Settings.read(dir.resolve("operator")))).isTrue();
  }

  @Test
  void oneNodeThatDisagreesWithTheOthersDecidesNothing() throws IOException {
    // A refusal is quicker than an answer, so the node that is alone tends to be the first.
    FolderResolver.remember(cluster.folder().node("proxy-1"), revoking);
    run("proxy-1", "proxy-2", "proxy-3");

    try (AdminClient admin = AdminClient.open(dir)) {
      assertThat(admin.name()).isEqualTo("operator");
    }
  }

  @Test
  void butAsTheFirstWhileNoNodeRefusesThat() throws IOException {
    try (AdminClient whileDown = AdminClient.open(dir)) {
      assertThat(whileDown.name()).isEqualTo("operator");
    }
    run("proxy-1");
    try (AdminClient admin = AdminClient.open(dir)) {
      assertThat(admin.name()).isEqualTo("operator");
    }
  }

  @Test
  void aRestoreThatWouldCutItsOwnOperatorOffChangesNothing() throws IOException {
    EpochTotals.V2 totals = EpochTotals.V2.ofGap(cluster.parameters().initialRules());
    onlyManifest = Manifest.of(180_000_000, ManifestId.NONE, Map.of(), totals, Epochs.NONE);
    Catalog first = catalog;
    catalog = revoking;
    run(STORAGE);
    run("proxy-1", "proxy-2");
    try (AdminClient onCall = AdminClient.open(dir.resolve("on-call"))) {
      Backup.run(onCall, backup, Duration.ofDays(7), line -> {});
    }
    stop();
    catalog = first;
    run(STORAGE);

    assertThatIOException()
        .isThrownBy(() -> restoreFrom(dir.resolve("operator")))
        .withMessageContaining("revokes operator");
    assertThat(catalog).isEqualTo(first);

    restoreFrom(dir.resolve("on-call"));
    assertThat(catalog).isEqualTo(revoking);
  }

  private void restoreFrom(Path folder) throws IOException {
    try (AdminClient admin = AdminClient.open(folder);
        Restore restore = new Restore(admin, backup, line -> {})) {
      assertThat(restore.check()).isEmpty();
      restore.run();
    }
  }
}
