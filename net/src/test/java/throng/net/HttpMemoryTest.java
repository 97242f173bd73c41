package throng.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import throng.model.Role;
import throng.net.http.Admission;
import throng.net.http.HttpServer;
import throng.net.http.Request;
import throng.net.http.Response;
import throng.net.http.Routes;
import throng.net.loop.NettyLoop;
import throng.net.tls.Credentials;
import throng.net.tls.Tls;

/** A server with a small budget, on real sockets. The header Key names the client. */
class HttpMemoryTest extends AbstractNetTest {
  private static final int MIB = 1 << 20;
  private static final int BUDGET = 16 * MIB;
  private static final String STRANGER = "";

  private final CompletableFuture<Response> held = new CompletableFuture<>();
  private final Semaphore arrived = new Semaphore(0);
  private NettyLoop loop;
  private HttpServer server;
  private InetSocketAddress address;

  private static Response bytes(int length) {
    return Response.of(200, "application/octet-stream", new byte[length]);
  }

  @BeforeEach
  void start() throws IOException {
    Routes routes = new Routes();
    routes.on("POST", "/small", request -> completedFuture(bytes(1)));
    routes.on("POST", "/large", request -> completedFuture(bytes(2 * MIB)));
    routes.on(
        "POST",
        "/hold",
        request -> {
          arrived.release();
          return held;
        });
    Admission byKey =
        new Admission() {
          @Override
          public @Nullable String client(Request head) {
            return head.header("Key");
          }
        };
    List.of("/small", "/large", "/hold").forEach(path -> routes.admit(path, byKey));
    Credentials credentials = fixture.endpoint("g1", Role.GATEWAY).credentials();
    loop = fixture.keep(new NettyLoop(0, held::completeExceptionally));
    server = new HttpServer(routes, Tls.forHttp(credentials), true, credentials, BUDGET);
    Channel bound =
        loop.bind(InetAddress.getLoopbackAddress(), 0, server::accept)
            .syncUninterruptibly()
            .channel();
    address = (InetSocketAddress) bound.localAddress();
  }

  private long reserved() {
    return CompletableFuture.supplyAsync(server::reservedBytes, loop).join();
  }

  private static String head(String key, String path, int length) {
    return "POST %s HTTP/1.1\r\n%sContent-Length: %d\r\n\r\n"
        .formatted(path, key.equals(STRANGER) ? "" : "Key: " + key + "\r\n", length);
  }

  private Socket send(String text, int zeros) throws IOException {
    Socket socket = fixture.keep(new Socket());
    socket.setReceiveBufferSize(16 << 10);
    socket.setSoTimeout((int) NetFixture.TIMEOUT_MILLIS);
    socket.connect(address);
    socket.getOutputStream().write(text.getBytes(UTF_8));
    socket.getOutputStream().write(new byte[zeros]);
    return socket;
  }

  /** Reads no more than the status. */
  private static int status(Socket socket) throws IOException {
    return Integer.parseInt(new String(socket.getInputStream().readNBytes(12), UTF_8).substring(9));
  }

  private String exchange(String key, String path, int length) throws IOException {
    String head = head(key, path, length).replaceFirst("\r\n", "\r\nConnection: close\r\n");
    return new String(send(head, length).getInputStream().readAllBytes(), UTF_8);
  }

  @Test
  void aClientThatReadsNothingIsRefusedAndOthersAreServed() throws Exception {
    List<Socket> unread = new ArrayList<>();
    List<Integer> statuses = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      unread.add(send(head("slow", "/large", 0), 0));
      statuses.add(status(unread.get(i)));
    }

    assertThat(statuses).startsWith(200).endsWith(429).containsOnly(200, 429);
    assertThat(reserved()).isBetween(BUDGET / 4L, BUDGET / 2L);
    assertThat(exchange("slow", "/small", 0)).contains("has not read", "Retry-After: 1");
    assertThat(exchange("prompt", "/large", 0)).startsWith("HTTP/1.1 200");

    for (Socket socket : unread) {
      socket.close();
    }
    NetFixture.eventually(() -> reserved() == 0);
    assertThat(exchange("slow", "/large", 0)).startsWith("HTTP/1.1 200");
  }

  @Test
  void manySuchClientsLeaveRoomForSmallRequests() throws IOException {
    for (int i = 0; i < 40; i++) {
      status(send(head(i % 10 == 0 ? STRANGER : "slow " + i % 10, "/large", 0), 0));
    }

    assertThat(reserved()).isLessThanOrEqualTo(BUDGET);
    assertThat(exchange("prompt", "/large", 0)).startsWith("HTTP/1.1 503").contains("Retry-After");
    assertThat(exchange("prompt", "/small", 1000)).startsWith("HTTP/1.1 200");
    assertThat(exchange(STRANGER, "/small", 0)).startsWith("HTTP/1.1 200");
  }

  @Test
  void stalledUploadsCannotShutOtherRequestsOut() throws IOException {
    for (int i = 0; i < 32; i++) {
      send(head(STRANGER, "/small", Request.MAX_BODY_BYTES), Request.MAX_BODY_BYTES - 1);
    }
    for (int i = 0; i < 100; i++) {
      assertThat(exchange(STRANGER, "/small", 100)).startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void manyShortChunkedBodiesFitButFewLongOnes() throws Exception {
    String head = "POST /small HTTP/1.1\r\nKey: chunky\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n";
    for (int length : List.of(100, 100_000)) {
      List<Socket> sockets = new ArrayList<>();
      for (int i = 0; i < 30; i++) {
        sockets.add(send(head.formatted(length), length));
      }
      NetFixture.eventually(() -> reserved() > (length == 100 ? 30 * 16_000 : 8 * MIB));
      List<Integer> statuses = new ArrayList<>();
      for (Socket socket : sockets) {
        socket.getOutputStream().write("\r\n0\r\n\r\n".getBytes(UTF_8));
        statuses.add(status(socket));
      }
      assertThat(statuses).contains(200);
      assertThat(statuses.stream().allMatch(status -> status == 200)).isEqualTo(length == 100);
    }
  }

  @Test
  void aBodyCountsUntilItIsAnsweredThoughItsClientHasGone() throws Exception {
    for (int i = 0; i < 4; i++) {
      Socket gone = send(head(STRANGER, "/hold", 2 * MIB), 2 * MIB);
      arrived.acquire();
      gone.close();
    }

    assertThat(exchange(STRANGER, "/small", 1)).startsWith("HTTP/1.1 503");
    loop.execute(() -> held.complete(bytes(0)));
    NetFixture.eventually(() -> reserved() == 0);
    // More than the budget in all, so each must be given back.
    for (int i = 0; i < 10; i++) {
      assertThat(exchange(STRANGER, "/small", 2 * MIB)).startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void pipelinedRequestsAreChargedAndEndTheConnectionWhenThereIsNoRoom() throws Exception {
    String pipeline = head("eager", "/hold", 0) + head("eager", "/small", 0).repeat(100);
    List<Socket> sockets = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      sockets.add(send(pipeline, 0));
      arrived.acquire();
    }
    assertThat(reserved()).isBetween(BUDGET / 4L, BUDGET / 2L);

    loop.execute(() -> held.complete(bytes(0)));
    assertThat(new String(sockets.get(29).getInputStream().readAllBytes(), UTF_8))
        .containsOnlyOnce("HTTP/1.1 200")
        .contains("connection: close");
    NetFixture.eventually(() -> reserved() == 0);
  }
}
