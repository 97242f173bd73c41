package throng.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import throng.model.Role;
import throng.net.http.HttpServer;
import throng.net.http.Response;
import throng.net.http.Routes;
import throng.net.tls.Credentials;
import throng.net.tls.Tls;

class HttpIdleTest extends AbstractNetTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();

  @Test
  void aConnectionIsNotIdleWhileItsRequestIsServed() throws IOException {
    CompletableFuture<Response> response = new CompletableFuture<>();
    Routes routes = new Routes();
    routes.on("GET", "/long", request -> response);
    Credentials credentials = fixture.endpoint("g1", Role.GATEWAY).credentials();
    channel.freezeTime();
    new HttpServer(routes, Tls.forHttp(credentials), true, credentials, 1 << 24).accept(channel);
    channel.writeInbound(Unpooled.copiedBuffer("GET /long HTTP/1.1\r\n\r\n", UTF_8));

    pass(6);
    assertThat(channel.isOpen()).isTrue();

    response.complete(Response.of(200, "text/plain", new byte[0]));
    pass(1);
    assertThat(channel.releaseOutbound()).as("the response was sent").isTrue();
    assertThat(channel.isOpen()).as("the client has time to read it").isTrue();

    pass(2);
    assertThat(channel.isOpen()).isFalse();
  }

  private void pass(int minutes) {
    for (int minute = 0; minute < minutes; minute++) {
      channel.advanceTimeBy(1, MINUTES);
      channel.runPendingTasks();
    }
  }
}
