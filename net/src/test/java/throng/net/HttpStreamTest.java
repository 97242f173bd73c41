package throng.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import throng.model.Role;
import throng.net.http.BodySink;
import throng.net.http.HttpServer;
import throng.net.http.Response;
import throng.net.http.Routes;
import throng.net.tls.Credentials;
import throng.net.tls.Tls;

class HttpStreamTest extends AbstractNetTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private HttpServer server;
  private BodySink sink;

  private void open(String version) throws IOException {
    Routes routes = new Routes();
    Response head = Response.of(200, "text/event-stream", new byte[0]);
    routes.on("GET", "/", request -> completedFuture(head.streamedBy(given -> sink = given)));
    Credentials credentials = fixture.endpoint("g1", Role.GATEWAY).credentials();
    channel.freezeTime();
    server = new HttpServer(routes, Tls.forHttp(credentials), true, credentials, 1 << 24);
    server.accept(channel);
    channel.writeInbound(Unpooled.copiedBuffer("GET / HTTP/" + version + "\r\n\r\n", UTF_8));
  }

  @Test
  void aStreamIsChunkedAndHoldsItsMemoryUntilItEnds() throws IOException {
    open("1.1");
    assertThat(received()).contains("transfer-encoding: chunked").doesNotContain("content-length");

    assertThat(sink.write("one".getBytes(UTF_8))).isCompleted();
    assertThat(received()).isEqualTo("3\r\none\r\n");
    assertThat(server.reservedBytes()).isPositive();

    sink.end();
    assertThat(received()).isEqualTo("0\r\n\r\n");
    assertThat(sink.closed()).isDone();
    assertThat(server.reservedBytes()).isZero();
  }

  @Test
  void aClientThatKnowsNoChunksGetsTheBytesAsTheyAre() throws IOException {
    open("1.0");
    String event = "0123456789".repeat(5000);

    CompletableFuture<Void> written = sink.write(event.getBytes(UTF_8));

    assertThat(received()).doesNotContain("chunked").endsWith("\r\n\r\n" + event);
    assertThat(written).isCompleted();
  }

  @Test
  void aStreamStaysOpenOnlyWhileItsClientTakesSomething() throws IOException {
    open("1.1");
    for (int minute = 0; minute < 8; minute++) {
      if (minute < 5) {
        assertThat(sink.write(new byte[1])).isCompleted();
      }
      channel.advanceTimeBy(1, MINUTES);
      channel.runPendingTasks();
    }

    assertThat(sink.write(new byte[1])).isCompletedExceptionally();
    assertThat(server.reservedBytes()).isZero();
  }

  private String received() {
    channel.runPendingTasks();
    StringBuilder text = new StringBuilder();
    for (ByteBuf part = channel.readOutbound(); part != null; part = channel.readOutbound()) {
      text.append(part.toString(UTF_8));
      part.release();
    }
    return text.toString();
  }
}
