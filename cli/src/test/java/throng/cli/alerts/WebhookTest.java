package throng.cli.alerts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.cluster.ErrorMessages;
import throng.model.Json;

class WebhookTest {
  private static final Signer SIGNER = new Signer("whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw");
  private static final Notice CROWD =
      Notice.firing("a1", Notice.Kind.CROWD, "e", "q", null, "<!channel> & Co");

  private record Post(Headers headers, String body) {
    JsonNode json() {
      return Json.read(body.getBytes(UTF_8), JsonNode.class);
    }
  }

  private final List<Post> posts = new CopyOnWriteArrayList<>();
  private final Queue<Integer> statuses = new ConcurrentLinkedQueue<>();
  private final List<String> log = new ArrayList<>();
  private HttpServer server;

  @BeforeEach
  void listen() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
          posts.add(new Post(exchange.getRequestHeaders(), body));
          exchange.sendResponseHeaders(statuses.isEmpty() ? 200 : statuses.remove(), -1);
          exchange.close();
        });
    server.start();
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  /** The example of the specification's own libraries. */
  @Test
  void signsAsStandardWebhooksDoes() {
    byte[] body = "{\"test\": 2432232314}".getBytes(UTF_8);

    assertThat(SIGNER.sign("msg_p5jXN8AQM9LWM0D4loKWxJek", 1_614_265_330, body))
        .isEqualTo("v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Signer("a pass phrase that is long, but is not base64"))
        .withMessageContaining(Signer.VARIABLE);
  }

  @Test
  void triesAgainUnderOneIdAndKeepsItsAddressOutOfTheLog() throws InterruptedException {
    statuses.addAll(List.of(503, 429));

    webhook("/services/SECRET").send(CROWD);

    assertThat(posts).hasSize(3);
    for (Post post : posts) {
      long time = Long.parseLong(post.headers.getFirst("webhook-timestamp"));
      assertThat(post.headers.getFirst("webhook-id")).isEqualTo("a1-firing");
      assertThat(post.headers.getFirst("webhook-signature"))
          .isEqualTo(SIGNER.sign("a1-firing", time, post.body.getBytes(UTF_8)));
      assertThat(post.headers.getFirst("Authorization")).isEqualTo("Basic bWU6U0VDUkVU");
      assertThat(post.json().get("text").asText()).isEqualTo("&lt;!channel&gt; &amp; Co");
    }
    assertThat(log).hasSize(2).noneMatch(line -> line.contains("SECRET"));
  }

  @Test
  void aRefusalEndsIt() {
    statuses.add(404);

    assertThatThrownBy(() -> webhook("/gone").send(CROWD))
        .hasMessageEndingWith("HTTP 404")
        .extracting(ErrorMessages::exitCode)
        .isEqualTo(1);
  }

  @Test
  void anUnderscoreInTheHostIsNamed() {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                new Webhook(
                    URI.create("http://mon_am:9093/"), "w", null, log::add, InstantSource.system()))
        .withMessageContaining("underscore");
  }

  @ParameterizedTest
  @ValueSource(ints = {-200_000, -60, 2, 60, 200_000})
  void alertmanagerGetsTimesByItsOwnClock(int secondsFast) throws InterruptedException {
    InstantSource clock =
        InstantSource.offset(InstantSource.system(), Duration.ofSeconds(secondsFast));
    for (Notice notice : List.of(CROWD, CROWD.resolved("f", null, "All clear"))) {
      new Webhook(url("/api/v2/alerts"), "w", null, log::add, clock).send(notice);

      Instant end = Instant.parse(posts.get(posts.size() - 1).json().at("/0/endsAt").asText());
      assertThat(end.isAfter(Instant.now())).isEqualTo(notice == CROWD);
    }
  }

  @Test
  void onlyAlertmanagerIsRemindedAndItsAlertEndsByTheSameLabels() throws InterruptedException {
    webhook("/slack").remind(List.of(CROWD));
    Webhook webhook = webhook("/api/v2/alerts");
    webhook.remind(List.of(CROWD));
    webhook.send(CROWD.resolved("f", null, "All clear"));

    assertThat(posts)
        .map(post -> post.json().at("/0/labels").toString())
        .hasSize(2)
        .containsOnly("{\"alertname\":\"throng_crowd\",\"place\":\"q\",\"watch\":\"w\"}");
    assertThat(posts)
        .map(post -> Instant.parse(post.json().at("/0/endsAt").asText()).isAfter(Instant.now()))
        .containsExactly(true, false);
  }

  private Webhook webhook(String path) {
    return new Webhook(url(path), "w", SIGNER, log::add, InstantSource.system());
  }

  private URI url(String path) {
    return URI.create("http://me:SECRET@127.0.0.1:" + server.getAddress().getPort() + path);
  }
}
