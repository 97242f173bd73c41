package throng.cluster.admin;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.cluster.backup.Backup;
import throng.cluster.backup.Restore;
import throng.cluster.folder.OwnKeys;
import throng.model.Catalog;
import throng.model.EpochTotals;
import throng.model.Epochs;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.PartnerKey;

class RestoreAfterRotationTest extends StubbedCluster {
  private static final long EPOCH = 180_000_000;
  private static final String[] STORAGE = {"storage-1", "storage-2", "storage-3", "storage-4"};

  @TempDir Path backup;
  @TempDir Path desk;

  @Test
  void theLastChangeIsKeptByAnOperatorWhoDoesAsTheRefusalSays() throws IOException {
    EpochTotals.V2 totals = EpochTotals.V2.ofGap(cluster.parameters().initialRules());
    onlyManifest = Manifest.of(EPOCH, ManifestId.NONE, Map.of(), totals, Epochs.NONE);
    Catalog backedUp = CatalogDraft.after(catalog).build();
    catalog = backedUp;
    run(STORAGE);
    run("proxy-1", "proxy-2");
    Backup.run(cluster.admin(), backup, Duration.ofDays(7), line -> {});
    copyToDesk("*");
    try (AdminClient admin = AdminClient.open(desk)) {
      admin.change(
          current -> {
            CatalogDraft draft = CatalogDraft.after(current.catalog());
            draft.keys().add(OwnKeys.own("tram", OwnKeys.newSecret()));
            return draft;
          });
      admin.signedCatalog().refresh(admin);
    }
    stop();
    catalog = backedUp;
    new CertificateAdmin(cluster.folder()).rotate(cluster.parameters().epochs().start(EPOCH));
    copyToDesk("*.pem");
    run(STORAGE);

    try {
      restore(desk, "");
    } catch (IOException refusal) {
      assertThat(refusal).hasMessageContaining("from the cluster's folder, with --trust ");
      restore(dir, refusal.toString().replaceFirst("(?s).*--trust ", ""));
    }

    assertThat(catalog.keys()).extracting(PartnerKey::name).contains("tram");
  }

  private void restore(Path from, String trusted) throws IOException {
    try (AdminClient admin = AdminClient.open(from);
        Restore restore = new Restore(admin, backup, line -> {})) {
      assertThat(restore.check()).isEmpty();
      restore.run(trusted);
    }
  }

  private void copyToDesk(String glob) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(dir.resolve("operator"), glob)) {
      for (Path file : files) {
        Files.copy(file, desk.resolve(file.getFileName()), REPLACE_EXISTING);
      }
    }
  }
}
