package throng.cluster.admin;

import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.cluster.backup.Backup;
import throng.model.Catalog;
import throng.model.EpochTotals;
import throng.model.Epochs;
import throng.model.Manifest;
import throng.model.ManifestId;

class BackupCatalogTest extends StubbedCluster {
  private static final long EPOCH = 180_000_000;

  @TempDir Path backup;

  @Test
  void aBackupWithChangesThatARestoreGaveUpIsNotContinued() throws IOException {
    EpochTotals.V2 totals = EpochTotals.V2.ofGap(cluster.parameters().initialRules());
    onlyManifest = Manifest.of(EPOCH, ManifestId.NONE, Map.of(), totals, Epochs.NONE);
    Catalog restored = CatalogDraft.after(catalog).build();
    catalog = restored;
    run("storage-1", "storage-2", "storage-3", "storage-4");
    backUp();
    catalog = CatalogDraft.after(restored).build();
    backUp();
    assertThatNoException().isThrownBy(this::backUp);

    catalog = restored;

    assertThatIOException().isThrownBy(this::backUp).withMessageContaining("another folder");
  }

  private void backUp() throws IOException {
    Backup.run(cluster.admin(), backup, Duration.ofDays(7), line -> {});
  }
}
