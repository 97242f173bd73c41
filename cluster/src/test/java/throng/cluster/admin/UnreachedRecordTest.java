package throng.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.model.Catalog;
import throng.model.KeyScope;
import throng.model.Revocations;

class UnreachedRecordTest extends StubbedCluster {
  @TempDir Path elsewhere;

  @Test
  @ExpectedToFail("leak-46: a restore undoes a revocation that only a folder elsewhere knows of")
  void aKeyThatAnotherFolderRevokedStaysRevokedAfterARestore() throws IOException {
    run("proxy-1", "proxy-2", "proxy-3", "gateway-1", "gateway-2");
    new KeyAdmin(cluster.admin()).create("leaked", 1, 1, KeyScope.UNLIMITED);
    Catalog backup = catalog;
    for (Path file : MoreFiles.listFiles(dir.resolve("operator"))) {
      Files.copy(file, elsewhere.resolve(file.getFileName()));
    }
    try (AdminClient onCall = AdminClient.open(elsewhere)) {
      new KeyAdmin(onCall).revoke("leaked");
    }

    catalog = backup;
    assertThat(Revocations.of(cluster.admin().catalog()).keys()).hasSize(1);
  }
}
