package throng.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpResponse.BodySubscribers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.model.Json;
import throng.net.tls.Credentials;

/** Clients that keep to every stated limit, against real nodes with little memory. */
class MemoryIT {
  private static final String DIR = "cluster";
  private static final int CLIENTS = 200;
  private static final String DAY =
      """
      {"area": {"type": "Circle", "center": [10, 45], "radius": 100}, "from": "-1d", "to": "now", "step": "10s"}
      """;

  private static final BodyHandler<String> TEXT_OF_REFUSALS =
      head ->
          head.statusCode() == 200
              ? BodySubscribers.replacing("")
              : BodySubscribers.ofString(UTF_8);

  @TempDir static Path home;
  static Installed throng;

  @BeforeAll
  static void up() throws Exception {
    throng = new Installed(home);
    ProcessBuilder up = throng.command("up", "--dir", DIR);
    up.environment()
        .putAll(
            Map.of(
                "THRONG_PROXY_OPTS", "-Xms256m -Xmx256m",
                "THRONG_GATEWAY_OPTS", "-Xms256m -Xmx256m -XX:MaxDirectMemorySize=96m"));
    Path log = home.resolve("up.log");
    int code = up.redirectErrorStream(true).redirectOutput(log.toFile()).start().waitFor();
    assertThat(code).as(Files.readString(log)).isZero();
    throng.ok("cert", "add", "feed", "modest", "--dir", DIR);
  }

  @AfterAll
  static void down() throws Exception {
    throng.ok("down", "--dir", DIR);
  }

  @AfterEach
  void noNodeHasDied() throws Exception {
    assertThat(throng.nodes(DIR))
        .allSatisfy(node -> assertThat(node.get("state").asText()).isNotEqualTo("down"));
  }

  @Test
  void aFeedWithManyClientsIsPutOffAndAnotherIsCounted() throws Exception {
    URI proxy = proxy();
    HttpClient eager = feed("feed");
    HttpRequest large = reports(proxy, "eager", 15_000);
    List<CompletableFuture<HttpResponse<String>>> responses =
        IntStream.range(0, CLIENTS)
            .mapToObj(i -> eager.sendAsync(large, TEXT_OF_REFUSALS))
            .toList();
    CompletableFuture.anyOf(responses.toArray(CompletableFuture<?>[]::new)).join();

    assertCounted(proxy, "modest");

    assertThat(responses.stream().map(response -> response.join().statusCode()).distinct())
        .as("%s", responses.stream().map(response -> response.join().body()).distinct().toList())
        .contains(200, 429)
        .containsOnly(200, 429);
  }

  @Test
  void aKeyThatReadsNoAnswersIsPutOffAndAnotherIsAnswered() throws Exception {
    URI gateway =
        URI.create(throng.ok("status", "--dir", DIR, "--json").json().get("url").asText());
    String deaf =
        throng
            .ok("key", "create", "deaf", "--dir", DIR, "--cost=1e9", "--rate=1e6", "--json")
            .json()
            .get("key")
            .asText();
    HttpRequest modest =
        HttpRequest.newBuilder(gateway.resolve("/v1/count"))
            .header(
                "Authorization",
                "Bearer " + Files.readString(home.resolve(DIR).resolve("partner.key")).strip())
            .POST(BodyPublishers.ofString(DAY))
            .build();
    HttpClient client = HttpClient.newHttpClient();
    Installed.await(
        "an epoch is known",
        () -> client.send(modest, BodyHandlers.discarding()).statusCode() == 200);

    List<Socket> sockets = new ArrayList<>();
    try {
      List<String> statuses = new ArrayList<>();
      for (int i = 0; i < CLIENTS; i++) {
        sockets.add(ask(gateway, deaf));
        statuses.add(new String(sockets.get(i).getInputStream().readNBytes(12), UTF_8));
      }

      assertThat(statuses).containsOnly("HTTP/1.1 200", "HTTP/1.1 429").endsWith("HTTP/1.1 429");
      JsonNode answer = Json.MAPPER.readTree(client.send(modest, BodyHandlers.ofString()).body());
      assertThat(answer.path("series")).hasSize(8640);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private static Socket ask(URI gateway, String key) throws IOException {
    Socket socket = new Socket();
    socket.setReceiveBufferSize(4096);
    socket.setSoTimeout(60_000);
    socket.connect(new InetSocketAddress(gateway.getHost(), gateway.getPort()));
    String request =
        "POST /v1/count HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s";
    socket.getOutputStream().write(request.formatted(key, DAY.length(), DAY).getBytes(UTF_8));
    return socket;
  }

  private static void assertCounted(URI proxy, String phones) throws Exception {
    String body = feed("modest").send(reports(proxy, phones, 100), BodyHandlers.ofString()).body();
    assertThat(Json.MAPPER.readTree(body).findValuesAsText("verdict"))
        .as(body)
        .hasSize(100)
        .containsOnly("counted");
  }

  private static URI proxy() throws Exception {
    HostAndPort calls = HostAndPort.fromString(throng.node(DIR, "proxy-1").get("address").asText());
    return URI.create("https://%s:%d/v1/reports".formatted(calls.getHost(), calls.getPort() + 1));
  }

  private static HttpClient feed(String name) throws IOException {
    return HttpClient.newBuilder()
        .sslContext(Credentials.load(home.resolve(DIR).resolve(name)).sslContext())
        .build();
  }

  /** Their time is the next epoch's, so that no queue at a busy proxy makes them late. */
  private static HttpRequest reports(URI proxy, String phones, int count) {
    String report = "{\"phone\":\"%s-%d\",\"time\":\"%s\",\"lat\":45.0002,\"lon\":10.0004}";
    Instant time = Instant.now().plusSeconds(9);
    String body =
        IntStream.range(0, count)
            .mapToObj(i -> report.formatted(phones, i, time))
            .collect(Collectors.joining(",", "{\"reports\":[", "]}"));
    return HttpRequest.newBuilder(proxy)
        .POST(BodyPublishers.ofByteArray(body.getBytes(UTF_8)))
        .build();
  }
}
