package throng.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.STATION;
import static throng.gateway.GatewayCluster.polygon;
import static throng.gateway.GatewayCluster.time;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import throng.gateway.GatewayCluster.Reply;
import throng.model.Bounds;
import throng.model.CatalogPart;
import throng.model.ClockSource;
import throng.model.FlowChange;
import throng.model.Json;
import throng.model.KeyScope;
import throng.model.PartnerKey;
import throng.model.Place;
import throng.model.Zone;
import throng.model.Zoning;
import throng.net.http.Request;

/** Walks the gateway's own list of routes, so a new one fails here until it is held to a scope. */
class ScopeTest {
  private static final Bounds OWN = new Bounds(10.07, 45.05, 10.1, 45.07);
  private static final Bounds INSIDE = new Bounds(10.08, 45.055, 10.084, 45.058);
  private static final Bounds ACROSS = new Bounds(10.098, 45.055, 10.102, 45.058);
  private static final Bounds TEMPLE = new Bounds(10.15, 45.1, 10.154, 45.103);
  private static final List<Bounds> ZONES = List.of(INSIDE, ACROSS, TEMPLE, STATION);
  private static final int STEP = 6;

  /** The newest epoch is in the middle of a step. */
  private static final long NOW = START + 3 * STEP + 2;

  private record Ask(Bounds box, long first, long end) {
    String times(String from, String to) {
      return "'%s':'%s','%s':'%s'".formatted(from, time(first), to, time(end));
    }

    String camaraArea() {
      return ("'area':{'areaType':'POLYGON','boundary':[{'longitude':%1$s,'latitude':%2$s},"
              + "{'longitude':%3$s,'latitude':%2$s},{'longitude':%3$s,'latitude':%4$s}]}")
          .formatted(box.west(), box.south(), box.east(), box.north());
    }

    /** Null for a route that gives no count of ground and time that it is given. */
    String body(String path, long now) {
      return switch (path) {
        case "/v1/info", "/v1/places", "/v1/zones", "/v1/metrics", "/oauth2/token" -> null;
        case "/v1/flows" ->
            "{'origins':'z%d','destinations':'elsewhere',%s}"
                .formatted(ZONES.indexOf(box), times("from", "to"));
        case "/v1/dwell" ->
            "{'places':'%s',%s}"
                .formatted(
                    box.equals(INSIDE) || box.equals(STATION) ? "Quay Station" : "Pier",
                    times("from", "to"));
        case "/v1/count" -> GatewayCluster.question(box, first, end, "");
        case "/v1/counts" ->
            "{'areas':{'type':'FeatureCollection','features':[{'type':'Feature','geometry':%s}]},%s}"
                .formatted(polygon(box), times("from", "to"));
        case "/v1/watch" ->
            "{'area':%s,'from':'%+ds','to':'%+ds'}"
                .formatted(polygon(box), 10 * (first - now), 10 * (end - now));
        case "/v1/grid" ->
            "{'bbox':[%s,%s,%s,%s],%s}"
                .formatted(box.west(), box.south(), box.east(), box.north(), times("from", "to"));
        case "/region-device-count/v0.2/count" ->
            "{%s,%s}".formatted(camaraArea(), times("starttime", "endtime"));
        case "/population-density-data/v0.3/retrieve", "/population-density-data/v1/retrieve" ->
            "{%s,%s}".formatted(camaraArea(), times("startTime", "endTime"));
        default ->
            throw new AssertionError("say here how " + path + " is asked about ground and time");
      };
    }
  }

  private final GatewayCluster cluster = new GatewayCluster(1, ClockSource.FEED);
  private final List<Place> places = new ArrayList<>(cluster.world.catalog().places());
  private final List<PartnerKey> keys = new ArrayList<>();
  private final Ask allowed = new Ask(INSIDE, START + STEP, START + 2 * STEP);
  private String key;
  private long keysNow = NOW;

  @BeforeEach
  void publish() {
    places.add(new Place(2, "Temple", GatewayCluster.wkt(TEMPLE), START, Place.FOREVER, 0, "T1"));
    places.add(new Place(5, "Pier", GatewayCluster.wkt(ACROSS), Place.ALWAYS, Place.FOREVER));
    List<Zone> zones =
        ZONES.stream()
            .map(box -> FlowCity.zone("z" + ZONES.indexOf(box), "z" + ZONES.indexOf(box), box))
            .toList();
    FlowChange on = new FlowChange(Place.ALWAYS, true, Zoning.of(zones), List.of(1, 5));
    cluster.publisher.change(places, keys);
    cluster.publisher.edit(catalog -> catalog.with(CatalogPart.FLOWS, List.of(on)));
    cluster.publisher.publish(START, NOW);
    cluster.world.runFor(100);
  }

  @Test
  void anAreaHoldsOnEveryRoute() {
    use(area());

    assertCounts(200, allowed);
    assertCounts(403, new Ask(ACROSS, allowed.first, allowed.end));
    assertCounts(403, new Ask(TEMPLE, allowed.first, allowed.end));
    assertCounts(403, new Ask(TEMPLE, NOW + STEP, NOW + 2 * STEP));
    assertThat(post("/v1/count", "{'area':" + polygon(OWN) + "}").status()).isEqualTo(200);
    assertSeesOnly("Quay Station", "T1");
  }

  @Test
  void aKeyForPlacesMayDrawNothingNotEvenTheirOutlines() {
    use(new KeyScope("", List.of("T1"), 0, 0, 0, List.of()));

    assertCounts(403, new Ask(TEMPLE, allowed.first, allowed.end));
    assertCounts(403, new Ask(STATION, allowed.first, allowed.end));
    assertSeesOnly("T1", "Quay Station");
    assertThat(post("/v1/count", "{'place':'Temple'}").status()).isEqualTo(200);
  }

  @Test
  void aHeatMapHasNoCellOrRegionThatJutsOutOfTheArea() {
    use(area());
    String view = "{'bbox':[10.07,45.05,10.1,45.07]";

    JsonNode grid = post("/v1/grid", view + ",'cell':400}").json();

    assertThat(grid.get("longitudes"))
        .hasSizeGreaterThan(3)
        .allMatch(edge -> edge.asDouble() >= OWN.west() && edge.asDouble() <= OWN.east());
    assertThat(grid.get("latitudes"))
        .allMatch(edge -> edge.asDouble() >= OWN.south() && edge.asDouble() <= OWN.north());
    assertThat(post("/v1/grid", view + ",'cell':6400}").status()).isEqualTo(403);
    assertThat(post("/v1/grid", view + ",'regions':true}").status()).isEqualTo(403);
    assertThat(post("/v1/grid", "{}").status()).isEqualTo(403);
  }

  @Test
  void anAreaThatIsNoRectangleHasAHeatMapOfItsOwnCells() {
    String triangle = "POLYGON ((10.07 45.05, 10.1 45.05, 10.07 45.07, 10.07 45.05))";
    use(new KeyScope(triangle, List.of(), 0, 0, 0, List.of()));

    for (String when : List.of("", ",'time':'+1m'", ",'from':'-1m','to':'now'")) {
      String view = "{'bbox':[10.07,45.05,10.1,45.07],'cell':400" + when + "}";
      Reply reply = post("/v1/grid", view);
      assertThat(reply.status()).as(reply.text()).isEqualTo(200);
      JsonNode grid = reply.json();
      int own = 0;
      for (int row = 0; row + 1 < grid.get("latitudes").size(); row++) {
        for (int column = 0; column + 1 < grid.get("longitudes").size(); column++) {
          double east = (grid.get("longitudes").get(column + 1).asDouble() - 10.07) / 0.03;
          double north = (grid.get("latitudes").get(row + 1).asDouble() - 45.05) / 0.02;
          own += east + north < 1 ? 1 : 0;
          for (String number : List.of("count", "min", "max", "withheld_at_most")) {
            assertThat(grid.at("/cells/" + number).get(row).get(column).isNumber())
                .isEqualTo(east + north < 1);
          }
        }
      }
      assertThat(own).isPositive();
      assertThat(post("/v1/grid?format=csv", view).text()).hasLineCount(1 + own);
      assertThat(post("/v1/grid?format=geojson", view).json().get("features")).hasSize(own);
    }
    assertThat(post("/v1/grid", "{'bbox':[10.09,45.065,10.1,45.07]}").status()).isEqualTo(403);
  }

  @Test
  void anothersPlaceIsRefusedJustAsOneThatDoesNotExist() {
    use(new KeyScope("", List.of("Quay Station"), 60_000, 0, 0, List.of()));

    for (String more : List.of("", ",'step':'7s'", ",'from':'-3m'")) {
      assertThat(post("/v1/count", "{'place':'Temple'" + more + "}").text())
          .isEqualTo(post("/v1/count", "{'place':'Nowhere'" + more + "}").text());
    }
  }

  @Test
  void everyPlaceLeavesOutOneThatWasOutsideTheAreaDuringTheWindow() {
    long slot = cluster.world.parameters().epochs().slot(START);
    places.add(new Place(3, "Fair", GatewayCluster.wkt(TEMPLE), Place.ALWAYS, slot, 0, "F1"));
    places.add(new Place(4, "Fair", GatewayCluster.wkt(INSIDE), slot, Place.FOREVER, 0, "F1"));
    use(area());

    assertThat(post("/v1/counts", "{'places':'*'}").json().findValuesAsText("id"))
        .containsExactly("Quay Station", "F1");
    assertThat(
            post("/v1/counts", "{'places':'*','from':'-1h','to':'now'}")
                .json()
                .findValuesAsText("id"))
        .containsExactly("Quay Station");
    assertThat(post("/v1/count", "{'place':'F1','from':'-1h','to':'now'}").status()).isEqualTo(403);
  }

  @Test
  void aComingEventDoesNotReplayTheHoursBeforeTheHistory() {
    use(new KeyScope("", List.of(), 2 * 3_600_000, 0, 0, List.of()));
    String events = "'events':[{'start':'-110m','end':'-100m'},{'start':'+90m','end':'+100m'}]";

    assertThat(station("'to':'+5m'," + events).status()).isEqualTo(403);
    assertThat(post("/v1/grid", "{'time':'+5m'," + events + "}").status()).isEqualTo(403);
    use(new KeyScope("", List.of(), 4 * 3_600_000, 0, 0, List.of()));
    assertThat(station("'to':'+5m'," + events).status()).isEqualTo(200);
  }

  @Test
  void aMomentStandsForItsStepHoweverItIsGiven() {
    use(steps());

    assertThat(station("'from':'-70s','to':'-70s'").text())
        .isEqualTo(station("'from':'-2m','to':'-1m'").text());
  }

  @Test
  void historyHoldsOnEveryRouteAndForEvents() {
    use(new KeyScope("", List.of(), 3_600_000, 0, 0, List.of()));

    assertCounts(200, allowed);
    assertCounts(403, new Ask(INSIDE, NOW - 362, NOW - 350));
    assertThat(station("'from':'-1h','to':'now'").status()).isEqualTo(200);
    assertThat(station("'from':'-999d','to':'-998d'").status()).isEqualTo(403);
    assertThat(station("'to':'+5m','events':[{'start':'-1d','end':'-23h'}]").status())
        .isEqualTo(403);
  }

  @Test
  void anAnswerThatWasRememberedIsRefusedOnceItIsTooOld() {
    use(new KeyScope("", List.of(), 300_000, 0, 0, List.of()));
    String question = allowed.body("/v1/count", NOW);
    for (int i = 0; i < 3; i++) {
      assertThat(post("/v1/count", question).status()).isEqualTo(200);
    }

    cluster.publisher.publish(NOW, NOW + 30);
    cluster.world.runFor(100);

    assertThat(post("/v1/count", question).status()).isEqualTo(403);
  }

  @Test
  void noRouteTellsTwoWindowsOfTheSameStepsApart() {
    use(steps());
    keysNow = START + 3 * STEP;

    for (String path : counting()) {
      String whole = text(path, new Ask(INSIDE, START, START + 2 * STEP));
      assertThat(text(path, new Ask(INSIDE, START + 1, START + 2 * STEP - 1)))
          .as(path)
          .isEqualTo(whole);
      if (!path.startsWith("/population-density-data/")) {
        assertThat(post(path, new Ask(INSIDE, START, START + 2).body(path, keysNow)).status())
            .as(path)
            .isEqualTo(403);
      }
    }
    assertThat(station("'from':'-2m','to':'now','step':'30s'").status()).isEqualTo(403);
    assertThat(station("'from':'-3m','to':'now'").json().at("/peak/time").asText())
        .endsWith(":00Z");
  }

  @Test
  void thePresentAndTheForecastMoveOnceAStep() {
    use(steps());
    WatchClient watch = new WatchClient(cluster, 0, key, "{'place':'Quay Station'}", "");
    List<String> present = new ArrayList<>();
    List<String> future = new ArrayList<>();

    for (long epoch = NOW; epoch < NOW + 2 * STEP; epoch++) {
      present.add(post("/v1/count", "{'place':'Quay Station'}").text());
      future.add(station("'to':'+1m'").text());
      cluster.publisher.publish(epoch);
      cluster.world.runFor(2000);
    }

    assertThat(Set.copyOf(present)).hasSize(3);
    assertThat(Set.copyOf(future)).hasSize(3);
    assertThat(watch.events).hasSize(3);
  }

  @Test
  void expiryHoldsOnEveryRouteForATokenAndOnAnOpenStream() {
    use(new KeyScope("", List.of(), 0, 0, cluster.world.nowMillis() + 60_000, List.of()));
    keyed().forEach(route -> assertThat(ask(route, null).status()).as(route).isEqualTo(200));
    String token = ask("POST /oauth2/token", null).json().get("access_token").asText();
    WatchClient watch = new WatchClient(cluster, 0, key, "{'place':'Quay Station'}", "");

    cluster.world.runFor(62_000);

    keyed().forEach(route -> assertThat(ask(route, null).status()).as(route).isEqualTo(403));
    assertThat(watch.closed()).isDone();
    key = token;
    assertThat(ask("POST /region-device-count/v0.2/count", null).status()).isEqualTo(403);
  }

  @Test
  void originsHoldOnEveryRoute() {
    String own = "https://board.example.org";
    use(new KeyScope("", List.of(), 0, 0, 0, List.of(own)));

    for (String route : keyed()) {
      assertThat(ask(route, null).status()).as(route).isEqualTo(200);
      assertThat(ask(route, own).status()).as(route).isEqualTo(200);
      assertThat(ask(route, own).response().headers())
          .containsEntry("Access-Control-Allow-Origin", own);
      assertThat(ask(route, own + ".example.net").status()).as(route).isEqualTo(403);
    }
    assertThat(ask("OPTIONS /v1/count", own).response().headers())
        .containsEntry("Access-Control-Allow-Origin", own);
    assertThat(ask("OPTIONS /v1/count", "null").status()).isEqualTo(403);
    use(KeyScope.UNLIMITED);
    assertThat(ask("POST /v1/count", own).response().headers())
        .doesNotContainKey("Access-Control-Allow-Origin");
  }

  @Test
  void theAuditLogHasTheWindowAndBoundsOfALongQuestionThatWasRefused() throws IOException {
    use(area());
    String edge =
        IntStream.range(0, 500)
            .mapToObj(i -> "[%s,45.1]".formatted(10.15 + i / 1e5))
            .collect(joining(","));

    post(
        "/v1/count",
        "{'area':{'type':'Polygon','coordinates':[[%s,[10.16,45.11]]]},%s}"
            .formatted(edge, allowed.times("from", "to")));

    JsonNode line = audit().get(0);
    assertThat(line.get("status").asInt()).isEqualTo(403);
    assertThat(line.get("from").asText()).isEqualTo(time(allowed.first));
    assertThat(line.get("to").asText()).isEqualTo(time(allowed.end));
    assertThat(Json.MAPPER.treeToValue(line.get("bounds"), double[].class))
        .containsExactly(new double[] {10.15, 45.1, 10.16, 45.11}, within(1e-5));
  }

  @Test
  void refusalsAreLoggedAtABoundedRateAndTheRestAreCounted() throws IOException {
    use(new KeyScope("", List.of(), 0, 0, 1, List.of()));
    for (int i = 0; i < 300; i++) {
      cluster.call(GatewayCluster.request("guess-" + i, "POST", "/v1/count", "guess"));
    }
    post("/v1/count", "{}");
    cluster.world.runFor(2000);
    cluster.call(GatewayCluster.request("guess", "POST", "/v1/count", "{}"));

    List<JsonNode> lines = audit();

    assertThat(lines)
        .hasSizeLessThan(20)
        .noneMatch(line -> line.toString().contains("guess"))
        .anyMatch(line -> line.path("key").asText().equals(key));
    assertThat(lines.stream().mapToInt(line -> 1 + line.path("unlogged").asInt()).sum())
        .isEqualTo(302);
  }

  private static KeyScope area() {
    return new KeyScope(GatewayCluster.wkt(OWN), List.of(), 0, 0, 0, List.of());
  }

  private static KeyScope steps() {
    return new KeyScope("", List.of(), 0, STEP * 10_000, 0, List.of());
  }

  private void use(KeyScope scope) {
    key = "key-" + keys.size();
    keys.add(new PartnerKey(key, PartnerKey.hashOf(key), 1e6, 1e9, false, scope.withFlows()));
    cluster.publisher.change(places, keys);
  }

  /**
   * All routes but those that give a stranger just what they give a key: files and fixed errors.
   */
  private List<String> keyed() {
    List<String> keyed = new ArrayList<>();
    for (String route : cluster.routes().list()) {
      if (!route.matches("(HEAD|OPTIONS|\\*) .*|GET /(map/.*|openapi.json)?")) {
        keyed.add(route);
      }
    }
    assertThat(keyed).hasSizeGreaterThan(9);
    return keyed;
  }

  private List<String> counting() {
    return keyed().stream()
        .map(route -> route.substring(route.indexOf('/')))
        .filter(path -> allowed.body(path, NOW) != null)
        .toList();
  }

  private void assertCounts(int status, Ask ask) {
    for (String path : counting()) {
      Reply reply = post(path, ask.body(path, keysNow));
      assertThat(reply.status()).as("%s %s: %s", path, ask, reply.text()).isEqualTo(status);
      if (keyed().contains("GET " + path)) {
        Request get =
            GatewayCluster.request(key, "GET", address(path, ask.body(path, keysNow)), "");
        assertThat(cluster.call(get).status()).as("GET %s %s", path, ask).isEqualTo(status);
      }
    }
  }

  /** A body's fields as parameters. */
  private static String address(String path, String body) {
    QueryStringEncoder address = new QueryStringEncoder(path);
    Json.read(body.replace('\'', '"').getBytes(UTF_8), JsonNode.class)
        .properties()
        .forEach(
            field ->
                address.addParam(
                    field.getKey(),
                    field.getValue().toString().replaceAll("^[\"\\[]|[\"\\]]$", "")));
    return address.toString();
  }

  private void assertSeesOnly(String own, String other) {
    assertThat(ask("GET /v1/places", null).json().findValuesAsText("id")).containsExactly(own);
    assertThat(post("/v1/counts", "{'places':'*'}").json().findValuesAsText("id"))
        .containsExactly(own);
    assertThat(ask("GET /v1/metrics", null).text()).doesNotContain(other);
    for (String name : List.of(other, "Nowhere")) {
      assertThat(post("/v1/count", "{'place':'" + name + "'}").status()).isEqualTo(403);
      for (String path : List.of("/v1/counts", "/v1/watch")) {
        assertThat(post(path, "{'places':['%s','%s']}".formatted(own, name)).status())
            .isEqualTo(403);
      }
    }
  }

  private String text(String path, Ask ask) {
    if (path.equals("/v1/watch")) {
      WatchClient watch = new WatchClient(cluster, 0, key, ask.body(path, keysNow), "");
      cluster.world.runFor(2000);
      return watch.events.get(0).data().toString();
    }
    Reply reply = post(path, ask.body(path, keysNow));
    assertThat(reply.status()).as("%s: %s", path, reply.text()).isEqualTo(200);
    return reply.text();
  }

  private Reply ask(String route, String origin) {
    String[] parts = route.split(" ", 2);
    String body = allowed.body(parts[1], NOW);
    if (body != null && parts[0].equals("GET")) {
      parts[1] = address(parts[1], body);
      body = null;
    }
    Request request =
        parts[1].equals("/oauth2/token")
            ? Request.of(
                "POST",
                parts[1],
                Map.of(),
                "grant_type=client_credentials&client_id=%1$s&client_secret=%1$s"
                    .formatted(key)
                    .getBytes(UTF_8))
            : GatewayCluster.request(key, parts[0], parts[1], body == null ? "" : body);
    if (origin != null) {
      request.headers().add("Origin", origin);
    }
    return cluster.call(request);
  }

  private Reply station(String more) {
    return post("/v1/count", "{'place':'Quay Station'," + more + "}");
  }

  private Reply post(String path, String body) {
    return cluster.call(GatewayCluster.request(key, "POST", path, body));
  }

  private List<JsonNode> audit() throws IOException {
    cluster.world.runFor(2000);
    return Files.readAllLines(
            cluster.gateways.get(0).context().data().resolve("audit/questions.jsonl"))
        .stream()
        .map(line -> Json.read(line.getBytes(UTF_8), JsonNode.class))
        .toList();
  }
}
