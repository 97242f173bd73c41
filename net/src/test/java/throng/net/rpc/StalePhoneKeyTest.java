package throng.net.rpc;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static throng.net.NetFixture.echo;
import static throng.net.NetFixture.eventually;
import static throng.net.NetFixture.failureOf;
import static throng.net.NetFixture.succeeds;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.model.Catalog;
import throng.model.Node;
import throng.model.Role;
import throng.net.AbstractNetTest;
import throng.net.NetFixture;
import throng.net.Settings;
import throng.net.node.ClientEndpoint;
import throng.net.tls.CertificateAuthority;

class StalePhoneKeyTest extends AbstractNetTest {
  @Test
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

  @Test
  void aProxyStopsOnceMostProxiesHaveAnotherPhoneKey(@TempDir Path other) throws Exception {
    Node one = fixture.start("p1", Role.PROXY).node();
    Node two = fixture.start("p2", Role.PROXY).node();
    Node stale = fixture.node("p3", Role.PROXY);
    Path folder = fixture.folder("p3");
    Catalog catalog = NetFixture.catalog(1, List.of(one, two, stale));
    new Settings("p3", NetFixture.PARAMETERS, catalog, "", Map.of(), 0).write(folder);
    fixture.start(stale, (context, http) -> {}).server().close();
    CertificateAuthority.create(other);
    Files.copy(other.resolve("phone.pem"), folder.resolve("phone.pem"), REPLACE_EXISTING);
    Network network = fixture.start(stale, (context, http) -> {}).context().network();
    Network operator = fixture.endpoint("operator", Role.OPERATOR).network();

    assertThat(failureOf(echo(network, one, 1))).hasMessageContaining("phone.pem");
    assertThat(succeeds(echo(operator, stale, 1))).isTrue();

    echo(network, two, 1).exceptionally(refused -> new byte[0]).join();
    eventually(() -> !succeeds(echo(operator, stale, 1)));
  }
}
