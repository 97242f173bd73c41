package throng.net.tls;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.model.Role;

class RenewalTest {
  @Test
  @ExpectedToFail(
      value = "leak-10: only a name can be revoked, not one of its certificates",
      withExceptions = AssertionError.class)
  void renewalWithdrawsTheOldCertificate(@TempDir Path home) throws IOException {
    CertificateAuthority authority = CertificateAuthority.create(home);
    Path feed = Files.createDirectory(home.resolve("feed"));
    authority.issue(feed, "feed", Role.FEED, "");
    X509Certificate old = new Pem(feed.resolve(Credentials.IDENTITY_FILE)).certificates().get(0);

    authority.renew(feed);

    assertThat(Credentials.load(feed).identify(old)).isEmpty();
  }
}
