package throng.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.cluster.LocalCluster;
import throng.cluster.folder.ClusterFolder;
import throng.cluster.folder.ClusterSpec;
import throng.cluster.folder.FolderResolver;
import throng.model.Revocations;
import throng.net.Settings;
import throng.net.tls.Credentials;

/** An operator's folder of another cluster is kept in this cluster's folder. */
class ForeignFolderTest extends StubbedCluster {
  private Path foreign;

  @BeforeEach
  void moveIn(@TempDir Path staging) throws IOException {
    try (LocalCluster other = LocalCluster.create(staging, ClusterSpec.of(cluster.parameters()))) {
      Revocations feed = new Revocations(Set.of("feed"), Set.of());
      ClusterFolder.remember(staging, feed.applyTo(other.admin().knownCatalog()).withVersion(2));
    }
    foreign = Files.move(staging.resolve("operator"), dir.resolve("staging-operator"));
  }

  @Test
  void neitherClusterGetsTheOthersCatalog() throws IOException {
    byte[] theirs = Files.readAllBytes(foreign.resolve(Settings.FILE));
    catalog = catalog.withVersion(9);
    run("proxy-1", "proxy-2", "proxy-3");

    try (LocalCluster later = LocalCluster.open(dir)) {
      later.status();
    }

    assertThat(catalog.revoked()).isEmpty();
    assertThat(foreign.resolve(Settings.FILE)).hasBinaryContent(theirs);
  }

  @Test
  void aRotationGivesItNoCertificate() throws IOException {
    byte[] theirs = Files.readAllBytes(foreign.resolve(Credentials.IDENTITY_FILE));

    new CertificateAdmin(cluster.folder()).rotate(Instant.EPOCH);

    assertThat(foreign.resolve(Credentials.IDENTITY_FILE)).hasBinaryContent(theirs);
  }

  @Test
  void noCommandActsAsIt() throws IOException {
    assertThat(FolderResolver.operator(dir, held -> held.catalog().version() == 2)).isEmpty();
  }
}
