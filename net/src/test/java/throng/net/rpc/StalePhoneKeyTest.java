package throng.net.rpc;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static throng.net.NetFixture.echo;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.model.Node;
import throng.model.Role;
import throng.net.AbstractNetTest;
import throng.net.node.ClientEndpoint;
import throng.net.tls.CertificateAuthority;

class StalePhoneKeyTest extends AbstractNetTest {
  @Test
  @ExpectedToFail("leak-36: a feed whose phone key is not the proxies' is accepted")
  void aFeedWithAnotherPhoneKeyIsRefused(@TempDir Path other) throws IOException {
    Node proxy = fixture.start("p1", Role.PROXY).node();
    fixture.endpoint("feed", Role.FEED);
    Path feed = fixture.folder("feed");
    CertificateAuthority.create(other);
    Files.copy(other.resolve("phone.pem"), feed.resolve("phone.pem"), REPLACE_EXISTING);

    assertThatThrownBy(
            () -> echo(fixture.keep(ClientEndpoint.open(feed)).network(), proxy, 1).get())
        .hasMessageContaining("phone.pem");
  }
}
