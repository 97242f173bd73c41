package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.model.ClockSource;
import throng.model.Json;
import throng.model.PartnerKey;
import throng.net.http.Request;
import throng.protocol.AdminProtocol;

class KeysTest {
  private static final String LIGHT = "{'place':'Quay Station'}";
  private static final String HEAVY =
      GatewayCluster.question(GatewayCluster.BOUNDS, START - 8640, START, "");

  private final GatewayCluster cluster = new GatewayCluster(1, ClockSource.FEED);

  @BeforeEach
  void publish() {
    cluster.publisher.publish(START - 2, START);
    cluster.world.runFor(100);
  }

  private void setKeys(PartnerKey... keys) {
    cluster.publisher.change(cluster.world.catalog().places(), List.of(keys));
  }

  private static PartnerKey key(String name, double requestsPerSecond, double costPerSecond) {
    return new PartnerKey(name, PartnerKey.hashOf(name), requestsPerSecond, costPerSecond, false);
  }

  private CompletableFuture<GatewayCluster.Reply> send(String key, String body) {
    return cluster.send(0, GatewayCluster.request(key, "POST", "/v1/count", body));
  }

  private GatewayCluster.Reply count(String key, String body) {
    return cluster.world.await(send(key, body));
  }

  @Test
  @ExpectedToFail("core-72: a key that is over its limit is refused as fast as it can ask")
  void oneConnectionOverItsLimitCannotKeepTheLoopRefusing() {
    setKeys(key("flood", 10, 1e9));
    long end = cluster.world.nowMillis() + 1000;
    int refused = 0;
    while (refused < 1000 && cluster.world.nowMillis() < end) {
      refused += count("flood", LIGHT).status() == 429 ? 1 : 0;
    }
    assertThat(refused).isLessThan(1000);
  }

  @Test
  void everyRouteNeedsAKnownKey() {
    for (String route :
        List.of("POST /v1/count", "POST /v1/grid", "GET /v1/info", "GET /v1/places")) {
      String[] parts = route.split(" ", 2);
      GatewayCluster.Reply none =
          cluster.call(Request.of(parts[0], parts[1], Map.of(), new byte[0]));
      GatewayCluster.Reply wrong =
          cluster.call(GatewayCluster.request("guess", parts[0], parts[1], "{}"));

      assertThat(none.status()).isEqualTo(401);
      assertThat(none.response().headers()).containsEntry("WWW-Authenticate", "Bearer");
      assertThat(wrong.status()).isEqualTo(401);
    }
  }

  @Test
  void keysComeAndGoWithTheCatalog() {
    setKeys(key("new", 100, 100));
    assertThat(count("new", LIGHT).status()).isEqualTo(200);

    setKeys(new PartnerKey("new", PartnerKey.hashOf("new"), 100, 100, true));
    assertThat(count("new", LIGHT).status()).isEqualTo(403);

    cluster.gateways.get(0).restart();
    assertThat(count("new", LIGHT).status()).isIn(403, 503);
    assertThat(count(GatewayCluster.KEY, LIGHT).status()).isIn(401, 503);
  }

  @Test
  void aGatewayThatIsCutOffStopsAnsweringAKeyThatMayBeRevoked() {
    Request places = GatewayCluster.request("old", "GET", "/v1/places", "");
    setKeys(key("old", 100, 100));
    assertThat(cluster.call(places).status()).isEqualTo(200);

    cluster.world.isolate(List.of(cluster.gateways.get(0).name()));
    setKeys(new PartnerKey("old", PartnerKey.hashOf("old"), 100, 100, true));
    cluster.world.runFor(AdminProtocol.REVOCATION_LEASE_MILLIS / 2);
    assertThat(cluster.call(places).status()).isEqualTo(200);
    cluster.world.runFor(AdminProtocol.REVOCATION_LEASE_MILLIS / 2 + 1);
    assertThat(cluster.call(places).status()).isEqualTo(503);

    cluster.world.heal();
    cluster.world.runFor(5000);
    assertThat(cluster.call(places).status()).isEqualTo(403);
  }

  @Test
  void theLastRefusalsOfABurstAreCountedInTheAudit() throws IOException {
    for (int i = 0; i < 200; i++) {
      count("guess", LIGHT);
    }

    assertThat(audit(cluster).stream().mapToInt(line -> 1 + line.path("unlogged").asInt()).sum())
        .isEqualTo(200);
  }

  @Test
  void aWrongPathOrMethodIsAuditedWithoutWhatTheCallerWrote() throws IOException {
    // The OpenAPI document has neither, so they can't go through the cluster's checked calls.
    for (String path : List.of("/v1/secret", "/v1/count")) {
      cluster.world.await(
          CompletableFuture.completedFuture(
                  GatewayCluster.request(GatewayCluster.KEY, "PUT", path, "secret"))
              .thenComposeAsync(cluster.routes()::handle, cluster.gateways.get(0).loop()));
    }

    List<JsonNode> lines = audit(cluster);
    assertThat(lines).map(line -> line.path("status").asInt()).containsExactly(404, 405);
    assertThat(lines).allMatch(line -> line.hasNonNull("key"));
    assertThat(lines.toString()).doesNotContain("secret");
  }

  /** The first gateway's audit log, once it is written. */
  static List<JsonNode> audit(GatewayCluster cluster) throws IOException {
    cluster.world.runFor(3000);
    return Files.readAllLines(
            cluster.gateways.get(0).context().data().resolve("audit/questions.jsonl"))
        .stream()
        .map(line -> Json.read(line.getBytes(StandardCharsets.UTF_8), JsonNode.class))
        .toList();
  }

  @Test
  void aKeyOverItsRateWaitsAndOthersDoNot() {
    setKeys(key("eager", 5, 1000), key("calm", 5, 1000));

    List<GatewayCluster.Reply> replies =
        IntStream.range(0, 20).mapToObj(i -> count("eager", LIGHT)).toList();

    assertThat(replies.subList(0, 10)).allMatch(reply -> reply.status() == 200);
    assertThat(replies.subList(12, 20)).allMatch(reply -> reply.status() == 429);
    assertThat(count("calm", LIGHT).status()).isEqualTo(200);
    waitAsTold(replies.get(19));
    assertThat(count("eager", LIGHT).status()).isEqualTo(200);
  }

  @Test
  void aHeavyQuestionIsAnsweredAndThenPaidOff() {
    setKeys(key("heavy", 100, 20));

    assertThat(count("heavy", HEAVY).status()).isEqualTo(200);
    GatewayCluster.Reply refused = count("heavy", LIGHT);

    assertThat(refused.status()).isEqualTo(429);
    waitAsTold(refused);
    assertThat(count("heavy", LIGHT).status()).isEqualTo(200);
  }

  @Test
  void oneKeysBacklogDoesNotHoldUpAnother() {
    setKeys(key("greedy", 1e6, 1e9), key("modest", 1e6, 1e9));
    List<CompletableFuture<GatewayCluster.Reply>> backlog = new ArrayList<>();
    for (int i = 0; i < 160; i++) {
      backlog.add(
          send(
              "greedy",
              GatewayCluster.question(GatewayCluster.BOUNDS, START - 8000 - i, START, "")));
    }

    assertThat(count("modest", LIGHT).status()).isEqualTo(200);
    assertThat(count("modest", HEAVY).status()).isEqualTo(200);

    assertThat(backlog).filteredOn(reply -> !reply.isDone()).hasSizeGreaterThan(120);
    assertThat(backlog).map(reply -> cluster.world.await(reply).status()).containsOnly(200, 429);
  }

  @Test
  void theAuditLogHasEachQuestionOnOneLineAndNeverTheKey() throws IOException {
    cluster.count(LIGHT);
    cluster.count("{\n'place':'nowhere'}");
    cluster.world.runFor(2000);

    List<String> lines =
        Files.readAllLines(
            cluster.gateways.get(0).context().data().resolve("audit/questions.jsonl"));

    assertThat(lines).hasSize(2).noneMatch(line -> line.contains(GatewayCluster.KEY));
    JsonNode second = Json.MAPPER.readTree(lines.get(1));
    assertThat(second.get("key").asText()).isEqualTo("harborline");
    assertThat(second.get("status").asInt()).isEqualTo(400);
    assertThat(second.get("question").asText()).isEqualTo("{\n\"place\":\"nowhere\"}");
  }

  private void waitAsTold(GatewayCluster.Reply refused) {
    cluster.world.runFor(1000 * Long.parseLong(refused.response().headers().get("Retry-After")));
  }
}
