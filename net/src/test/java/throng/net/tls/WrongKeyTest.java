package throng.net.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.cert.X509Certificate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.model.Role;

/** A renewed chain is saved with the key of the certificate before it. */
class WrongKeyTest {
  @Test
  void theOldCertificateStaysInUseAndAStartNamesTheCause(@TempDir Path home) throws IOException {
    CertificateAuthority authority = CertificateAuthority.create(home);
    Path gateway = Files.createDirectory(home.resolve("gateway"));
    Path identity = gateway.resolve(Credentials.IDENTITY_FILE);
    authority.issue(gateway, "gateway", Role.GATEWAY, "127.0.0.1");
    Path file = Files.copy(identity, gateway.resolve(Credentials.PUBLIC_FILE));
    PemKeyManager keys = Credentials.load(gateway).httpsKeyManager();
    X509Certificate old = keys.certificate();
    authority.renew(gateway);

    Files.write(file, Bytes.concat(block(file, Pem.PRIVATE_KEY), block(identity, Pem.CERTIFICATE)));
    Files.setLastModifiedTime(file, FileTime.fromMillis(0));

    assertThat(keys.certificate()).isEqualTo(old);
    assertThatIOException()
        .isThrownBy(() -> Credentials.load(gateway))
        .withMessageContainingAll("public.pem", "does not match");

    Files.write(file, Files.readAllBytes(identity));
    assertThat(keys.certificate()).isNotEqualTo(old);
  }

  private static byte[] block(Path file, String label) throws IOException {
    return Pem.encode(label, new Pem(file).blocks(label).get(0));
  }
}
