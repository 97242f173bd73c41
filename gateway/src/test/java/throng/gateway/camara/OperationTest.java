package throng.gateway.camara;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import throng.gateway.FakePublisher;
import throng.gateway.GatewayCluster;
import throng.gateway.GatewayCluster.Reply;
import throng.model.Bounds;
import throng.model.CloakedObjects;
import throng.model.ClockSource;
import throng.model.Exclusion;
import throng.model.Grid;
import throng.model.PartnerKey;
import throng.model.Place;
import throng.net.http.Request;

/**
 * The scenarios that both APIs share, and the world that they are asked about. A number in a test's
 * name is its scenario's in the API's own test definitions; journal/camara-hours.md lists them all.
 */
abstract class OperationTest {
  static final String CORRELATOR = "trip-7:{leg/2}";

  /** Epochs are published from here up to {@link #NOW}, on both sides of 16:00. */
  static final long FIRST = START - 3;

  static final long NOW = START + 3;

  /** Holds a crowd, and some empty ground beside it. */
  static final Bounds SQUARE = new Bounds(10.096, 45.067, 10.104, 45.073);

  static final Bounds FIELD = new Bounds(10.02, 45.11, 10.023, 45.112);
  static final Bounds ABROAD = new Bounds(2.3, 48.8, 2.31, 48.81);

  static final String SINK = "'sink':'https://partner.example/answers?code=sesame'";

  final GatewayCluster cluster = new GatewayCluster(1, ClockSource.FEED);
  private String token;

  abstract String path();

  abstract String scope();

  /** A request that is answered, with any {@code more} fields. */
  abstract String valid(String more);

  /** The status and code that a well-formed callback gets. */
  abstract String unsupported();

  @BeforeEach
  void publishAndLogIn() {
    for (long epoch = FIRST; epoch < NOW; epoch++) {
      cluster.publisher.publish(epoch, crowds(epoch));
    }
    cluster.world.runFor(100);
    token = token("harborline", GatewayCluster.KEY, scope());
  }

  /** Crowds that grow, some on the move: in the square, and at the western edge. */
  CloakedObjects crowds(long epoch) {
    Grid grid = cluster.publisher.grid();
    Collection<Long> keys = new TreeSet<>();
    for (double longitude : new double[] {10.0001, 10.0995, 10.101}) {
      long cell = grid.nearestCell((int) grid.x(longitude), (int) grid.y(45.07));
      keys.add(CloakedObjects.key(grid.regionOfCell(cell, 0), 0));
      keys.add(CloakedObjects.key(grid.regionOfCell(cell, 1), 1));
    }
    CloakedObjects.Builder objects = new CloakedObjects.Builder();
    keys.forEach(key -> objects.add(key, 20 * (10 + (int) (epoch - FIRST))));
    return objects.build();
  }

  /** Publishes the epoch {@link #NOW} with the usual crowds, though one shard lost reports. */
  void publishWithReportsLost() {
    cluster.publisher.wholeShards = FakePublisher.SHARDS - 1;
    cluster.publisher.publish(NOW, crowds(NOW));
    cluster.world.runFor(100);
  }

  /** Excludes ground from the next slot, and gives that slot's first epoch, which it publishes. */
  long exclude(Bounds ground) {
    long slot = START / 30 + 1;
    cluster.publisher.exclude(
        List.of(new Exclusion(1, "a", GatewayCluster.wkt(ground), slot, Place.FOREVER)));
    cluster.publisher.publish(30 * slot, crowds(NOW));
    cluster.world.runFor(100);
    return 30 * slot;
  }

  String token(String name, String secret, String scope) {
    String form =
        "grant_type=client_credentials&client_id=%s&client_secret=%s&scope=%s"
            .formatted(name, secret, scope);
    Reply reply = cluster.call(Request.of("POST", "/oauth2/token", Map.of(), form.getBytes(UTF_8)));
    return reply.json().get("access_token").asText();
  }

  /** Takes a longitude and a latitude for each point. */
  static String polygon(double... lonLat) {
    return IntStream.range(0, lonLat.length / 2)
        .mapToObj(i -> "{'longitude':%s,'latitude':%s}".formatted(lonLat[2 * i], lonLat[2 * i + 1]))
        .collect(Collectors.joining(",", "{'areaType':'POLYGON','boundary':[", "]}"));
  }

  static String polygon(Bounds b) {
    return polygon(
        b.west(), b.south(), b.east(), b.south(), b.east(), b.north(), b.west(), b.north());
  }

  static String regularPolygon(int sides) {
    double[] lonLat = new double[2 * sides];
    for (int i = 0; i < sides; i++) {
      lonLat[2 * i] = 10.1 + 0.002 * Math.cos(2 * Math.PI * i / sides);
      lonLat[2 * i + 1] = 45.07 + 0.002 * Math.sin(2 * Math.PI * i / sides);
    }
    return polygon(lonLat);
  }

  /** A line, a point, too few points, and a bow tie. */
  static List<String> notPolygons() {
    return List.of(
        polygon(10.1, 45.0, 10.1, 45.01, 10.1, 45.02),
        polygon(10.1, 45.07, 10.1, 45.07, 10.1, 45.07),
        polygon(10.1, 45.07, 10.11, 45.07),
        polygon(),
        polygon(10.1, 45.07, 10.11, 45.08, 10.11, 45.07, 10.1, 45.08));
  }

  /** Tokens come from the first gateway, and are used on the second. */
  Reply send(String bearer, String body) {
    Map<String, String> headers = new HashMap<>(Map.of("x-correlator", CORRELATOR));
    if (bearer != null) {
      headers.put("Authorization", "Bearer " + bearer);
    }
    Request request = Request.of("POST", path(), headers, body.replace('\'', '"').getBytes(UTF_8));
    Reply reply = cluster.world.await(cluster.send(1, request));
    assertThat(reply.response().headers())
        .containsEntry("x-correlator", CORRELATOR)
        .containsEntry("Content-Type", "application/json");
    return reply;
  }

  JsonNode answer(String body) {
    Reply reply = send(token, body);
    assertThat(reply.status()).as(reply.text()).isEqualTo(200);
    return reply.json();
  }

  /** The status and code of the error that a body gets. */
  String refusal(String body) {
    return error(send(token, body));
  }

  static String error(Reply reply) {
    JsonNode error = reply.json();
    assertThat(error.fieldNames()).toIterable().containsExactly("status", "code", "message");
    assertThat(error.get("status").intValue()).isEqualTo(reply.status());
    assertThat(error.get("message").textValue()).isNotBlank();
    return reply.status() + " " + error.get("code").textValue();
  }

  private static String credential(String type, String tokenType) {
    return ",%s,'sinkCredential':{'credentialType':'%s','accessTokenType':'%s','accessToken':'sesame'}"
        .formatted(SINK, type, tokenType);
  }

  private void addKey(double requestsPerSecond, double costPerSecond, boolean revoked) {
    PartnerKey key =
        new PartnerKey("new", PartnerKey.hashOf("s"), requestsPerSecond, costPerSecond, revoked);
    cluster.publisher.change(List.of(), List.of(key));
  }

  @Test
  void nothingThatIsSentIsIgnored() {
    for (String member : List.of("'areaType'", "'latitude'")) {
      for (String extra : List.of("'buffer':50,", member + ":1,")) {
        assertThat(refusal(valid("").replace(member, extra + member)))
            .isEqualTo("400 INVALID_ARGUMENT");
      }
    }
    Reply reply =
        cluster.call(GatewayCluster.request(token, "POST", path() + "?precision=5", valid("")));
    assertThat(error(reply)).isEqualTo("400 INVALID_ARGUMENT");
  }

  @Test
  void aPolygonAcross180DegreesIsRefused() {
    String fence = polygon(new Bounds(179.9, 45.067, -179.9, 45.073));
    assertThat(send(token, valid("").replace(polygon(SQUARE), fence)).text())
        .contains("crosses 180");
  }

  @Test
  void aCallbackIsRefused() {
    assertThat(refusal(valid("," + SINK))).isEqualTo(unsupported());
    assertThat(refusal(valid(credential("ACCESSTOKEN", "bearer")))).isEqualTo(unsupported());
  }

  @Test
  void aCallbacksCredentialMustBeABearerToken() {
    for (String type : List.of("PLAIN", "REFRESHTOKEN")) {
      assertThat(refusal(valid(credential(type, "bearer")))).isEqualTo("400 INVALID_CREDENTIAL");
    }
    assertThat(refusal(valid(credential("ACCESSTOKEN", "mac")))).isEqualTo("400 INVALID_TOKEN");
  }

  @Test
  void aTokenExpires() {
    cluster.world.runFor((Tokens.LIFETIME_SECONDS - 5) * 1000);
    assertThat(send(token, valid("")).status()).isEqualTo(200);

    cluster.world.runFor(5000);
    assertThat(refusal(valid(""))).isEqualTo("401 UNAUTHENTICATED");
  }

  @Test
  void aMissingOrInvalidTokenIsRefused() {
    assertThat(error(send(null, valid("")))).isEqualTo("401 UNAUTHENTICATED");
    for (String bad :
        List.of("guess", "a.b.c.d.e", "bnVsbA....", "e30....", token + "AA", "x".repeat(5000))) {
      assertThat(error(send(bad, valid("")))).as(bad).isEqualTo("401 UNAUTHENTICATED");
    }
  }

  @Test
  void aTokenNeedsTheScope() {
    String other = scope().equals(DensityRoute.SCOPE) ? DeviceCountRoute.SCOPE : DensityRoute.SCOPE;

    assertThat(error(send(token("harborline", GatewayCluster.KEY, other), valid(""))))
        .isEqualTo("403 PERMISSION_DENIED");
  }

  @Test
  void anApiKeyIsATokenAndItsTokensDieWithIt() {
    addKey(100, 1e6, false);
    List<String> bearers = List.of("s", token("new", "s", scope()));
    assertThat(bearers).allMatch(bearer -> send(bearer, valid("")).status() == 200);

    addKey(100, 1e6, true);
    assertThat(bearers).map(b -> error(send(b, valid("")))).containsOnly("401 UNAUTHENTICATED");
  }

  @Test
  void theKeysRateAndCostLimitsApply() {
    for (double[] limits : new double[][] {{1, 1e6}, {1e6, 1}}) {
      addKey(limits[0], limits[1], false);
      cluster.world.runFor(2000);
      String limited = token("new", "s", scope());

      List<Reply> replies = IntStream.range(0, 6).mapToObj(i -> send(limited, valid(""))).toList();

      assertThat(replies.get(0).status()).isEqualTo(200);
      assertThat(error(replies.get(5))).isEqualTo("429 TOO_MANY_REQUESTS");
      assertThat(replies.get(5).response().headers()).containsKey("Retry-After");
    }
  }

  @Test
  void theAuditLogHasTheQuestionsAndNoSecret() throws IOException {
    answer(valid(""));
    refusal(valid(credential("ACCESSTOKEN", "bearer")));
    cluster.world.runFor(2000);

    assertThat(audit(0)).singleElement().asString().contains("/oauth2/token");
    assertThat(audit(1))
        .hasSize(2)
        .allMatch(line -> line.contains(path()) && line.contains("area"));
    assertThat(audit(0) + " " + audit(1)).doesNotContain(GatewayCluster.KEY, token, "sesame");
  }

  @Test
  void theAuditLogHasNoSecretHoweverItsFieldIsWritten() throws IOException {
    String body = "{%s,'area':{}}".formatted(SINK).replace('\'', '"');
    for (byte[] bytes :
        List.of(
            body.replace("sink", "s\\u0069nk").getBytes(UTF_8),
            body.replace("sink", "Sink").getBytes(UTF_8),
            body.getBytes(UTF_16LE),
            body.getBytes(UTF_16))) {
      cluster.call(Request.of("POST", path(), Map.of("Authorization", "Bearer " + token), bytes));
    }
    cluster.world.runFor(2000);

    assertThat(audit(0))
        .hasSize(5)
        .noneMatch(line -> line.replace("\\u0000", "").contains("sesame"));
  }

  @Test
  void everyOtherMethodGetsCamarasOwnRefusal() {
    for (String method : List.of("OPTIONS", "TRACE", "HEAD", "GET")) {
      Reply reply =
          cluster.call(Request.of(method, path(), Map.of("x-correlator", "c-1"), new byte[0]));

      assertThat(reply.json().path("code").asText()).isEqualTo("METHOD_NOT_ALLOWED");
      assertThat(reply.response().headers())
          .containsEntry("Allow", "POST")
          .containsEntry("x-correlator", "c-1");
    }
  }

  private List<String> audit(int gateway) throws IOException {
    return Files.readAllLines(
        cluster.gateways.get(gateway).context().data().resolve("audit/questions.jsonl"));
  }

  @Test
  void withoutStorageThereIsAnErrorAndNoNumber() {
    cluster.servers.forEach(server -> server.crash());

    assertThat(refusal(valid(""))).isEqualTo("503 UNAVAILABLE");
  }

  @Test
  void malformedRequestsGetTheSameFormOfError() {
    for (String body :
        List.of("", "[]", "{", valid(",'colour':1"), valid("").replace("45.", "95."))) {
      assertThat(refusal(body)).as(body).isEqualTo("400 INVALID_ARGUMENT");
    }
    assertThat(error(cluster.get(path()))).isEqualTo("405 METHOD_NOT_ALLOWED");
    assertThat(error(cluster.post(path().replaceFirst("/v\\d", "/v9"), "")))
        .isEqualTo("404 NOT_FOUND");
  }

  @Test
  void aCorrelatorIsOptionalAndAMalformedOneIsNotSentBack() {
    Request request = GatewayCluster.request(token, "POST", path(), valid(""));
    assertThat(cluster.call(request).status()).isEqualTo(200);

    request.headers().set("x-correlator", "two words");
    Reply reply = cluster.call(request);

    assertThat(error(reply)).isEqualTo("400 INVALID_ARGUMENT");
    assertThat(reply.response().headers()).doesNotContainKey("x-correlator");
  }
}
