package throng.net.tls;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.model.Revocations;
import throng.model.Role;

class RenewalTest {
  @Test
  void aRenewedCertificatesOldCopyCanBeRevokedAlone(@TempDir Path home) throws IOException {
    CertificateAuthority authority = CertificateAuthority.create(home);
    Path feed = Files.createDirectory(home.resolve("feed"));
    authority.issue(feed, "feed", Role.FEED, "");
    X509Certificate old = new Pem(feed.resolve(Credentials.IDENTITY_FILE)).certificates().get(0);

    authority.renew(feed);

    X509Certificate renewed =
        new Pem(feed.resolve(Credentials.IDENTITY_FILE)).certificates().get(0);
    Credentials judge = Credentials.load(feed);
    assertThat(judge.identify(old)).isPresent();

    judge.setRevoked(
        new Revocations(Set.of(), Set.of(), Map.of("feed", judge.expiry().getEpochSecond())));

    assertThat(judge.identify(old)).isEmpty();
    assertThat(judge.identify(renewed)).isPresent();
  }
}
