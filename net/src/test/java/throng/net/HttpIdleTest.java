package throng.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.model.Role;
import throng.net.http.Admission;
import throng.net.http.HttpServer;
import throng.net.http.Request;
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

  @Test
  @ExpectedToFail("api-29: a download that takes over two minutes is cut off")
  void norWhileItsClientReadsALargeAnswerSlowly() throws IOException {
    Routes routes = new Routes();
    routes.on(
        "GET", "/", request -> completedFuture(Response.of(200, "text/plain", new byte[1 << 20])));
    Credentials credentials = fixture.endpoint("g1", Role.GATEWAY).credentials();
    SlowLink link = new SlowLink();
    channel.freezeTime();
    new HttpServer(routes, Tls.forHttp(credentials), true, credentials, 1 << 26).accept(channel);
    channel.pipeline().addFirst(link);
    channel.writeInbound(Unpooled.copiedBuffer("GET / HTTP/1.1\r\n\r\n", UTF_8));

    for (int minute = 0; minute < 4; minute++) {
      link.take(200_000);
      pass(1);
    }

    assertThat(channel.isOpen()).isTrue();
  }

  /** A write ends only once all its bytes are taken. */
  private static final class SlowLink extends ChannelOutboundHandlerAdapter {
    private final NavigableMap<Long, ChannelPromise> byEnd = new TreeMap<>();
    private long written;
    private long taken;

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      written += ((ByteBuf) message).readableBytes();
      ((ByteBuf) message).release();
      byEnd.put(written, promise);
    }

    void take(int bytes) {
      taken += bytes;
      while (!byEnd.isEmpty() && byEnd.firstKey() <= taken) {
        byEnd.pollFirstEntry().getValue().trySuccess();
      }
    }
  }

  @Test
  void aRouteCanGiveUpOnABodyOnlyUntilItHasCome() throws IOException {
    List<CompletableFuture<String>> overdue = new ArrayList<>();
    Routes routes = new Routes();
    routes.on("POST", "/", request -> completedFuture(Response.of(200, "text/plain", new byte[0])));
    routes.admit(
        "/",
        new Admission() {
          @Override
          public CompletableFuture<String> whenOverdue(Request head) {
            overdue.add(new CompletableFuture<>());
            return overdue.get(overdue.size() - 1);
          }
        });
    Credentials credentials = fixture.endpoint("g1", Role.GATEWAY).credentials();
    new HttpServer(routes, Tls.forHttp(credentials), true, credentials, 1 << 24).accept(channel);
    String head = "POST / HTTP/1.1\r\nContent-Length: 2\r\n\r\n";

    channel.writeInbound(Unpooled.copiedBuffer(head + "{}", UTF_8));
    assertThat(overdue.get(0)).isCancelled();
    channel.releaseOutbound();

    channel.writeInbound(Unpooled.copiedBuffer(head + "{", UTF_8));
    overdue.get(1).complete("too slow");
    assertThat(channel.<ByteBuf>readOutbound().toString(UTF_8)).startsWith("HTTP/1.1 503");
  }

  @Test
  void aClientPastItsShareIsToldSoThoughItsBodyIsOverdue() throws IOException {
    List<CompletableFuture<String>> overdue = new ArrayList<>();
    Routes routes = new Routes();
    routes.on("POST", "/", request -> new CompletableFuture<>());
    routes.admit(
        "/",
        new Admission() {
          @Override
          public String client(Request head) {
            return "greedy";
          }

          @Override
          public long bytesFor(int bodyBytes) {
            return 1 << 20;
          }

          @Override
          public CompletableFuture<String> whenOverdue(Request head) {
            overdue.add(new CompletableFuture<>());
            return overdue.get(overdue.size() - 1);
          }
        });
    Credentials credentials = fixture.endpoint("g1", Role.GATEWAY).credentials();
    HttpServer server =
        new HttpServer(routes, Tls.forHttp(credentials), true, credentials, 1 << 24);
    List<EmbeddedChannel> flood = Stream.generate(EmbeddedChannel::new).limit(20).toList();
    for (EmbeddedChannel each : flood) {
      server.accept(each);
      each.writeInbound(
          Unpooled.copiedBuffer("POST / HTTP/1.1\r\nContent-Length: 2\r\n\r\n{", UTF_8));
    }

    overdue.get(19).complete("too slow");

    assertThat(flood.get(19).<ByteBuf>readOutbound().toString(UTF_8)).startsWith("HTTP/1.1 429");
  }

  @ParameterizedTest
  @CsvSource({"1, 503", "40, 200"})
  void anOverdueBodyIsAwaitedIfTheLinkHasCarriedOthersQuickly(int largeBodies, int status)
      throws IOException {
    CompletableFuture<String> overdue = new CompletableFuture<>();
    Routes routes = new Routes();
    for (String path : List.of("/slow", "/large")) {
      routes.on(
          "POST", path, request -> completedFuture(Response.of(200, "text/plain", new byte[0])));
    }
    routes.admit(
        "/slow",
        new Admission() {
          @Override
          public CompletableFuture<String> whenOverdue(Request head) {
            return overdue;
          }
        });
    Credentials credentials = fixture.endpoint("g1", Role.GATEWAY).credentials();
    HttpServer server =
        new HttpServer(routes, Tls.forHttp(credentials), true, credentials, 1 << 24);
    server.accept(channel);
    channel.writeInbound(
        Unpooled.copiedBuffer("POST /slow HTTP/1.1\r\nContent-Length: 2\r\n\r\n{", UTF_8));
    EmbeddedChannel other = new EmbeddedChannel();
    server.accept(other);
    int length = Request.MAX_BODY_BYTES - 100;
    for (int i = 0; i < largeBodies; i++) {
      String head = "POST /large HTTP/1.1\r\nContent-Length: " + length + "\r\n\r\n";
      other.writeInbound(
          Unpooled.copiedBuffer(head, UTF_8), Unpooled.wrappedBuffer(new byte[length]));
    }

    overdue.complete("too slow");
    channel.writeInbound(Unpooled.copiedBuffer("}", UTF_8));

    assertThat(channel.<ByteBuf>readOutbound().toString(UTF_8)).startsWith("HTTP/1.1 " + status);
  }

  @Test
  void aClientPastItsShareIsToldSoThoughItHoldsNothingOnceItsBodyHasCome() throws IOException {
    CompletableFuture<Response> answer = new CompletableFuture<>();
    Routes routes = new Routes();
    routes.on("POST", "/", request -> answer);
    routes.admit(
        "/",
        new Admission() {
          @Override
          public String client(Request head) {
            return "greedy";
          }

          @Override
          public long bytesFor(int bodyBytes) {
            return 1 << 20;
          }
        });
    Credentials credentials = fixture.endpoint("g1", Role.GATEWAY).credentials();
    HttpServer server =
        new HttpServer(routes, Tls.forHttp(credentials), true, credentials, 1 << 24);
    List<EmbeddedChannel> flood = Stream.generate(EmbeddedChannel::new).limit(20).toList();
    for (EmbeddedChannel each : flood) {
      server.accept(each);
      each.writeInbound(
          Unpooled.copiedBuffer("POST / HTTP/1.1\r\nContent-Length: 2\r\n\r\n{", UTF_8));
    }
    answer.complete(Response.of(200, "text/plain", new byte[0]));

    flood.forEach(each -> each.writeInbound(Unpooled.copiedBuffer("}", UTF_8)));

    assertThat(flood)
        .extracting(each -> each.<ByteBuf>readOutbound().toString(0, 12, UTF_8))
        .containsOnly("HTTP/1.1 200", "HTTP/1.1 429");
  }

  @Test
  void aFloodOfConnectionsClosesItsOwnAndNotAnotherClients() throws IOException {
    Routes routes = new Routes();
    routes.on("GET", "/", request -> completedFuture(Response.of(200, "text/plain", new byte[0])));
    routes.admit(
        "/",
        new Admission() {
          @Override
          public @Nullable String client(Request head) {
            return head.header("Key");
          }
        });
    Credentials credentials = fixture.endpoint("g1", Role.GATEWAY).credentials();
    // It has room for 32 connections.
    HttpServer server =
        new HttpServer(routes, Tls.forHttp(credentials), true, credentials, 1 << 20);
    EmbeddedChannel partner = ask(server, "Key: partner\r\n");

    for (String flooder : List.of("", "Key: greedy\r\n")) {
      List<EmbeddedChannel> flood = Stream.generate(() -> ask(server, flooder)).limit(100).toList();

      assertThat(partner.isOpen()).isTrue();
      assertThat(flood.get(0).isOpen()).isFalse();
      assertThat(flood.get(99).isOpen()).isTrue();
    }
  }

  private static EmbeddedChannel ask(HttpServer server, String header) {
    EmbeddedChannel client = new EmbeddedChannel();
    server.accept(client);
    client.writeInbound(Unpooled.copiedBuffer("GET / HTTP/1.1\r\n" + header + "\r\n", UTF_8));
    assertThat(client.releaseOutbound()).as("it was answered").isTrue();
    return client;
  }

  private void pass(int minutes) {
    for (int minute = 0; minute < minutes; minute++) {
      channel.advanceTimeBy(1, MINUTES);
      channel.runPendingTasks();
    }
  }
}
