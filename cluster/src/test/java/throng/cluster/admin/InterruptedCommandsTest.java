package throng.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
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

  @Test
  @ExpectedToFail("ops-69: an operator's name is lost if `cert add` is killed after making its key")
  void anOperatorWhoseFolderWasNeverWrittenCanBeAddedAgain() throws IOException {
    run("proxy-1", "proxy-2", "gateway-1", "gateway-2");
    CertificateAdmin certificates = new CertificateAdmin(cluster.folder());
    Path folder = certificates.addClient(cluster.admin(), "anna", Role.OPERATOR);
    MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);

    assertThat(certificates.addClient(cluster.admin(), "anna", Role.OPERATOR)).isDirectory();
  }
}
