package throng.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import throng.model.Role;
import throng.net.http.Admission;
import throng.net.http.BodySink;
import throng.net.http.HttpServer;
import throng.net.http.Request;
import throng.net.http.Response;
import throng.net.http.Routes;
import throng.net.tls.Credentials;
import throng.net.tls.Tls;

class HttpStreamTest extends AbstractNetTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final CompletableFuture<Response> slow = new CompletableFuture<>();
  private HttpServer server;
  private BodySink sink;

  private void open(String version) throws IOException {
    Routes routes = new Routes();
    Response head = Response.of(200, "text/event-stream", new byte[0]);
    routes.on("GET", "/", request -> completedFuture(head.streamedBy(given -> sink = given)));
    routes.admit(
        "/",
        new Admission() {
          @Override
          public @Nullable String client(Request request) {
            return request.header("Key");
          }
        });
    routes.on(
        "GET",
        "/slow",
        request -> {
          request.early().complete(Response.json(200, List.of()));
          return slow;
        });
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

  @Test
  void aFullServerRefusesAStreamWithAnErrorAndClosesNone() throws IOException {
    open("1.1");
    // It has room for 512 connections.
    List<EmbeddedChannel> greedy =
        Stream.generate(() -> connect("/", "greedy")).limit(600).toList();
    List<String> heads = greedy.stream().map(HttpStreamTest::received).toList();

    assertThat(heads.subList(0, 400)).allMatch(head -> head.startsWith("HTTP/1.1 200"));
    assertThat(heads.get(599)).startsWith("HTTP/1.1 503").contains("Retry-After", "try another");
    assertThat(greedy.subList(0, 400)).allMatch(EmbeddedChannel::isOpen);
    assertThat(channel.isOpen()).isTrue();
    assertThat(received(connect("/", "other"))).as("it leaves room").startsWith("HTTP/1.1 200");

    greedy.subList(0, 10).forEach(EmbeddedChannel::close);
    assertThat(received(connect("/", "greedy"))).startsWith("HTTP/1.1 200");
  }

  @Test
  void aSlowAnswerShowsASignOfLifeEachSecondAndKeepsItsConnection() throws IOException {
    open("1.1");
    EmbeddedChannel client = connect("/slow", "a");
    assertThat(received(client)).startsWith("HTTP/1.1 200").contains("chunked", "keep-alive");

    for (int second = 0; second < 3; second++) {
      client.advanceTimeBy(1, SECONDS);
      assertThat(received(client)).isEqualTo("1\r\n \r\n");
    }
    slow.complete(Response.json(200, List.of(7)));
    client.advanceTimeBy(5, SECONDS);

    assertThat(received(client)).isEqualTo("3\r\n[7]\r\n0\r\n\r\n");
    client.writeInbound(Unpooled.copiedBuffer("GET /none HTTP/1.1\r\n\r\n", UTF_8));
    assertThat(received(client)).startsWith("HTTP/1.1 404");
  }

  @Test
  void oneThatFailsAfterItsHeadBreaksTheConnection() throws IOException {
    open("1.1");
    long reserved = server.reservedBytes();
    EmbeddedChannel client = connect("/slow", "a");
    assertThat(received(client)).startsWith("HTTP/1.1 200");

    slow.complete(Response.problem(500, "a bug"));

    assertThat(received(client)).isEmpty();
    assertThat(client.isOpen()).isFalse();
    assertThat(server.reservedBytes()).isEqualTo(reserved);
  }

  @Test
  void aClientThatDoesNotAskForThatGetsOnePlainAnswer() throws IOException {
    open("1.1");
    EmbeddedChannel client = new EmbeddedChannel();
    server.accept(client);
    client.writeInbound(Unpooled.copiedBuffer("GET /slow HTTP/1.1\r\n\r\n", UTF_8));
    assertThat(received(client)).isEmpty();

    slow.complete(Response.json(200, List.of(7)));

    assertThat(received(client)).contains("content-length: 3").endsWith("\r\n\r\n[7]");
  }

  private EmbeddedChannel connect(String path, String key) {
    EmbeddedChannel client = new EmbeddedChannel();
    client.freezeTime();
    server.accept(client);
    client.writeInbound(
        Unpooled.copiedBuffer(
            "GET %s HTTP/1.1\r\nKey: %s\r\nPrefer: heartbeat\r\n\r\n".formatted(path, key), UTF_8));
    return client;
  }

  private String received() {
    return received(channel);
  }

  private static String received(EmbeddedChannel channel) {
    channel.runPendingTasks();
    StringBuilder text = new StringBuilder();
    for (ByteBuf part = channel.readOutbound(); part != null; part = channel.readOutbound()) {
      text.append(part.toString(UTF_8));
      part.release();
    }
    return text.toString();
  }
}
