package throng.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.cluster.folder.FolderResolver;
import throng.model.PartnerKey;
import throng.model.Role;

/** Commands that meet a dead node, or were stopped half way. */
class InterruptedCommandsTest extends StubbedCluster {
  @Test
  void everyServerInReachIsToldThatARestoreHasEnded() throws IOException {
    run("proxy-1", "proxy-2", "storage-2", "storage-4");

    assertThatIOException()
        .isThrownBy(() -> new GapAdmin(cluster.admin()).endRestore())
        .withMessageContainingAll("storage-1", "storage-3");
    assertThat(restoresEnded).containsExactly("storage-2", "storage-4");
  }

  @ParameterizedTest
  @CsvSource({"OPERATOR, false", "OPERATOR, true", "FEED, true"})
  void aClientWhoseFolderWasNeverFinishedCanBeAddedAgain(Role role, boolean begun)
      throws IOException {
    run("proxy-1", "proxy-2", "gateway-1", "gateway-2");
    CertificateAdmin certificates = new CertificateAdmin(cluster.folder());
    Path folder = cluster.folder().client("anna");
    // The run stops where it would make the folder.
    Files.createSymbolicLink(folder, folder.resolveSibling("nowhere"));
    assertThatIOException().isThrownBy(() -> certificates.addClient(cluster.admin(), "anna", role));
    Files.delete(folder);
    if (begun) {
      Files.createDirectory(folder);
    }

    certificates.addClient(cluster.admin(), "anna", role);

    assertThat(certificates.inUse("anna").role()).isEqualTo(role);
    if (role == Role.OPERATOR) {
      assertThat(catalog.keys())
          .filteredOn(key -> key.name().contains("anna"))
          .extracting(PartnerKey::hash)
          .containsExactly(PartnerKey.hashOf(FolderResolver.partnerKey(folder)));
    }
    assertThatIllegalArgumentException()
        .isThrownBy(() -> certificates.addClient(cluster.admin(), "anna", role));
  }
}
