package throng.net.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.model.IdKind;
import throng.model.Revocations;
import throng.model.Role;

class RenewalTest {
  @Test
  void aRotationReplacesTheSigningKey(@TempDir Path home) throws IOException {
    CertificateAuthority authority = CertificateAuthority.create(home);
    byte[] before = Files.readAllBytes(home.resolve(Credentials.SIGNING_FILE));

    authority.rotate(List.of(), 0, 1, 6, IdKind.UNSTATED);

    assertThat(Files.readAllBytes(home.resolve(Credentials.SIGNING_FILE))).isNotEqualTo(before);
  }

  @Test
  void aRotationCutsOffTheOldAuthorityAndPhoneKeyEvenIfItWasInterrupted(@TempDir Path home)
      throws IOException {
    CertificateAuthority old = CertificateAuthority.create(home);
    Path feed = Files.createDirectory(home.resolve("feed"));
    Path proxy = Files.createDirectory(home.resolve("proxy"));
    Path stolen = Files.createDirectory(home.resolve("stolen"));
    Path added = Files.createDirectory(home.resolve("added"));
    old.issue(feed, "feed", Role.FEED, "");
    old.issue(proxy, "proxy-1", Role.PROXY, "127.0.0.1");
    old.issue(stolen, "feed", Role.FEED, "");

    assertThatIOException()
        .isThrownBy(() -> old.rotate(List.of(feed, added, proxy), 0, 1, 6, IdKind.UNSTATED));
    CertificateAuthority.open(home).rotate(List.of(feed, proxy), 0, 1, 6, IdKind.UNSTATED);
    CertificateAuthority.open(home).issue(added, "added", Role.FEED, "");

    Credentials judge = Credentials.load(proxy);
    for (Path folder : List.of(feed, added, stolen)) {
      boolean good = !folder.equals(stolen);
      X509Certificate shown =
          new Pem(folder.resolve(Credentials.IDENTITY_FILE)).certificates().get(0);
      assertThat(judge.identify(shown).isPresent()).isEqualTo(good);
      assertThat(Arrays.equals(Credentials.load(folder).phoneKey(), judge.phoneKey()))
          .isEqualTo(good);
      assertThat(Credentials.load(folder).publisherKeys().equals(judge.publisherKeys()))
          .isEqualTo(good);
      assertThat(Credentials.load(folder).publisherKeys().first())
          .isEqualTo(judge.publisherKeys().first());
    }
  }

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
