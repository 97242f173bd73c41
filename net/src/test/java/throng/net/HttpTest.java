package throng.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import throng.model.Node;
import throng.model.Role;
import throng.net.NetFixture.Running;
import throng.net.http.Admission;
import throng.net.http.Request;
import throng.net.http.Response;
import throng.net.http.Routes;
import throng.net.node.NodeContext;
import throng.net.tls.Credentials;

class HttpTest extends AbstractNetTest {
  private static final String CLOSE = " HTTP/1.1\r\nConnection: close\r\n\r\n";

  private Node node;

  @BeforeEach
  void makeNode() throws IOException {
    node = fixture.node("g1", Role.GATEWAY);
  }

  private static Response text(Object value) {
    return Response.of(200, "text/plain", ("<" + value + ">").getBytes(UTF_8));
  }

  private static void addRoutes(NodeContext context, Routes http) {
    http.on("POST", "/size", request -> completedFuture(text(request.body().length)));
    http.admit(
        "/own",
        new Admission() {
          @Override
          public Response refuse(Request head, int status, String detail) {
            return Response.problem(status, detail).withHeader("X", "own " + head.header("X"));
          }
        });
    http.on("GET", "/who", request -> completedFuture(text(request.caller())));
    http.on("GET", "/files/*", r -> completedFuture(text(r.path() + " " + r.parameter("q"))));
    http.on("GET", "/bug", request -> completedFuture(text(1 / request.body().length)));
    http.on("GET", "/header", r -> completedFuture(text("").withHeader("X", r.parameter("q"))));
    http.on(
        "GET",
        "/slow",
        request -> {
          CompletableFuture<Response> later = new CompletableFuture<>();
          context.loop().schedule(50, () -> later.complete(text("slow")));
          return later;
        });
  }

  private Running start() throws IOException {
    return fixture.start(node, HttpTest::addRoutes);
  }

  /** Sends bytes, and reads until the server closes. */
  private String exchange(String request) throws IOException {
    try (Socket socket = new Socket(node.host(), node.httpPort())) {
      socket.getOutputStream().write(request.getBytes(UTF_8));
      socket.setSoTimeout((int) NetFixture.TIMEOUT_MILLIS);
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private HttpRequest.Builder to(String scheme, String path) {
    return HttpRequest.newBuilder(URI.create(scheme + "://127.0.0.1:" + node.httpPort() + path));
  }

  private HttpResponse<String> get(HttpClient client, String path) throws Exception {
    return client.send(to("https", path).build(), BodyHandlers.ofString());
  }

  private static HttpClient client(SSLContext tls) {
    return HttpClient.newBuilder().sslContext(tls).build();
  }

  private static HttpClient anonymous(Credentials trusted) throws Exception {
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, new TrustManager[] {trusted.trustManager(Set.of(Role.GATEWAY))}, null);
    return client(tls);
  }

  @Test
  void pipelinedRepliesKeepTheirOrder() throws IOException {
    start();
    String replies =
        exchange(
            "GET /slow HTTP/1.1\r\n\r\n"
                + "HEAD /files/head HTTP/1.1\r\n\r\n"
                + "POST /size HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n0\r\n\r\n"
                + "GET /files/a%20b?q=%C3%A9"
                + CLOSE);
    assertThat(replies)
        .containsSubsequence("<slow>", "<2>", "</files/a b é>")
        .doesNotContain("</files/head");
  }

  @Test
  void errorsAreProblemDetails() throws IOException {
    start();
    Map<String, Integer> statuses =
        Map.of(
            "GET /missing" + CLOSE,
            404,
            "PUT /size" + CLOSE,
            405,
            "GET /bug" + CLOSE,
            500,
            "GET /header?q=a%0D%0AInjected:1" + CLOSE,
            500,
            "GET /%zz" + CLOSE,
            400,
            "nonsense\r\n\r\n",
            400,
            "POST /size HTTP/1.1\r\nContent-Length: -1\r\n\r\n",
            400,
            "GET /" + "a".repeat(9000) + CLOSE,
            414,
            "GET / HTTP/1.1\r\nX: " + "a".repeat(17_000) + "\r\n\r\n",
            431,
            "POST /size HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 9999999999\r\n\r\n",
            413);
    for (Map.Entry<String, Integer> each : statuses.entrySet()) {
      assertThat(exchange(each.getKey()))
          .startsWith("HTTP/1.1 " + each.getValue())
          .contains("application/problem+json", "\"status\":" + each.getValue())
          .doesNotContain("Injected");
    }
  }

  @Test
  void bodiesAreBoundedHoweverTheyAreSent() throws Exception {
    start();
    HttpClient client = HttpClient.newHttpClient();
    for (int i = 0; i < 2; i++) {
      var largest = BodyPublishers.ofByteArray(new byte[Request.MAX_BODY_BYTES]);
      HttpRequest request = to("http", "/size").expectContinue(i == 0).POST(largest).build();
      assertThat(client.send(request, BodyHandlers.ofString()).body())
          .isEqualTo("<" + Request.MAX_BODY_BYTES + ">");
    }
    var sized = BodyPublishers.ofByteArray(new byte[Request.MAX_BODY_BYTES + 1]);
    for (var body : List.of(sized, BodyPublishers.fromPublisher(sized))) {
      HttpRequest request = to("http", "/size").POST(body).build();
      assertThat(client.send(request, BodyHandlers.ofString()).statusCode()).isEqualTo(413);
    }
  }

  @Test
  void routeSeesACertificateOnlyOverTlsAndUntilItIsRevoked() throws Exception {
    Running running = start();
    Credentials feed = fixture.endpoint("f1", Role.FEED).credentials();
    SSLContext tls = feed.sslContext();
    HttpClient client = client(tls);
    assertThat(get(client, "/who").body()).isEqualTo("<feed f1>");
    // A second connection from one context offers to resume the first one's session.
    assertThat(get(client(tls), "/who").body()).isEqualTo("<feed f1>");
    assertThat(get(anonymous(feed), "/who").body()).isEqualTo("<null>");
    assertThat(exchange("GET /who" + CLOSE)).endsWith("<null>");

    running.context().onCatalog().accept(NetFixture.catalog(2, List.of(), "f1"));
    running.onLoop(() -> "the catalog is applied");
    assertThat(get(client, "/who").body()).isEqualTo("<null>");
  }

  @Test
  void aClientWithACertificateOfItsOwnIsServedAsAStranger() throws Exception {
    start();
    NetFixture elsewhere = fixture.keep(new NetFixture(fixture.folder("elsewhere")));
    Credentials own = elsewhere.endpoint("f1", Role.FEED).credentials();
    Credentials ours = fixture.endpoint("f1", Role.FEED).credentials();
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(
        new KeyManager[] {own.keyManager()},
        new TrustManager[] {ours.trustManager(Set.of(Role.GATEWAY))},
        null);

    for (int resumed = 0; resumed < 2; resumed++) {
      HttpResponse<String> response = get(client(tls), "/who");
      assertThat(response.sslSession().orElseThrow().getLocalCertificates()).isNotEmpty();
      assertThat(response.body()).isEqualTo("<null>");
    }
  }

  @Test
  void aTargetMayBeAbsolute() throws IOException {
    start();
    assertThat(exchange("GET HTTP://g1.example:80/files/a?q=b" + CLOSE)).endsWith("</files/a b>");
  }

  @Test
  void aCompressedBodyAndTooManyHeadersAreRefused() throws IOException {
    start();
    String post = "POST /size HTTP/1.1\r\nConnection: close\r\nContent-Length: 1\r\n%s\r\nx";
    assertThat(exchange(post.formatted("Content-Encoding: GZIP\r\n")))
        .startsWith("HTTP/1.1 415")
        .contains("Accept-Encoding: identity");
    assertThat(exchange(post.formatted("Content-Encoding: UTF-8\r\n"))).endsWith("<1>");
    assertThat(exchange(post.formatted("a:b\r\n".repeat(90)))).endsWith("<1>");
    assertThat(exchange(post.formatted("a:b\r\n".repeat(101)))).startsWith("HTTP/1.1 431");
  }

  @Test
  void aBodyIsRefusedInItsRoutesOwnForm() throws IOException {
    start();
    String post = "POST /own HTTP/1.1\r\nX: 7\r\n%s\r\n\r\n";
    assertThat(exchange(post.formatted("Content-Encoding: gzip")))
        .startsWith("HTTP/1.1 415")
        .contains("X: own 7");
    assertThat(exchange(post.formatted("Content-Length: 9999999")))
        .startsWith("HTTP/1.1 413")
        .contains("X: own 7");
  }

  @Test
  void everyNodeReportsItsHealthAndMetrics() throws IOException {
    start();
    assertThat(exchange("GET /healthz" + CLOSE)).startsWith("HTTP/1.1 200");
    assertThat(exchange("GET /readyz" + CLOSE)).startsWith("HTTP/1.1 200").contains("a detail");
    assertThat(exchange("GET /metrics" + CLOSE))
        .contains(
            "throng_ready 1",
            "process_cpu_seconds_total",
            "jvm_memory_used_bytes",
            "throng_certificate_expiry_timestamp_seconds");
  }

  @Test
  void beyondLoopbackThereIsOnlyTlsAndDetailIsForOperators() throws Exception {
    new Settings(
            "g1",
            NetFixture.PARAMETERS,
            NetFixture.catalog(1, List.of(node)),
            "0.0.0.0",
            Map.of(),
            0)
        .write(fixture.folder("g1"));
    start();
    Credentials operator = fixture.endpoint("op", Role.OPERATOR).credentials();
    HttpClient storage = client(fixture.endpoint("s1", Role.STORAGE).credentials().sslContext());
    assertThatIOException()
        .isThrownBy(
            () ->
                HttpClient.newHttpClient()
                    .send(to("http", "/healthz").build(), BodyHandlers.ofString()));
    assertThat(get(anonymous(operator), "/readyz").body()).isEqualTo("{\"ready\":true}");
    assertThat(get(storage, "/metrics").statusCode()).isEqualTo(403);
    assertThat(get(client(operator.sslContext()), "/metrics").statusCode()).isEqualTo(200);
    Credentials monitor = fixture.endpoint("m", Role.MONITOR).credentials();
    assertThat(get(client(monitor.sslContext()), "/metrics").statusCode()).isEqualTo(200);
  }

  @Test
  void publicCertificateIsShownOnlyToHttpClients() throws Exception {
    NetFixture world = fixture.keep(new NetFixture(fixture.folder("world")));
    world.node("example", Role.GATEWAY);
    Files.copy(world.folder("example/identity.pem"), fixture.folder("g1/public.pem"));
    start();
    assertThat(get(anonymous(Credentials.load(world.folder("example"))), "/healthz").statusCode())
        .isEqualTo(200);
    assertThat(NetFixture.echo(fixture.endpoint("op", Role.OPERATOR).network(), node, 1).join())
        .hasSize(1);
  }
}
