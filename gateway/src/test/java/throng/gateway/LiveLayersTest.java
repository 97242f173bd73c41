package throng.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.KEY;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.time;
import static throng.gateway.GatewayCluster.wkt;
import static throng.gateway.StationCrowds.ALWAYS;
import static throng.gateway.StationCrowds.SLOT;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.gateway.GatewayCluster.Reply;
import throng.model.Bounds;
import throng.model.Completeness;
import throng.model.KeyScope;
import throng.model.PartnerKey;
import throng.model.Place;
import throng.model.ScaleChange;
import throng.net.http.Request;

/** What maps, spreadsheets and Prometheus fetch by GET. */
class LiveLayersTest {
  private final StationCrowds station = new StationCrowds(1, 0).stay("all", 1000, -ALWAYS, ALWAYS);
  private final GatewayCluster cluster = station.cluster;

  @BeforeEach
  void publishTenMinutes() {
    cluster.publisher.completeness = Completeness.COMPLETE;
    station.standing = 1000;
    station.publish(0, SLOT);
    station.standing = 3000;
    station.publish(SLOT, 2 * SLOT);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "count?format=csv | place=Quay+Station&from=-5m&to=+5m&step=1m&people=TRUE&_=17&unit= | 'place':'Quay Station','from':'-5m','to':'+5m','step':'1m','people':true",
        "count?format=json | circle=10.08,45.06,900&from=2027-01-05T17:00:00+01:00&to=now+1m | 'area':{'type':'Circle','center':[10.08,45.06],'radius':900},'from':'2027-01-05T17:00:00+01:00','to':'+1m'",
        "count?format=json | place=Quay+Station&from=2027-01-05+16:01&to=now | 'place':'Quay Station','from':'2027-01-05 16:01','to':'now'",
        "counts?format=geojson | places=* | 'places':'*'",
        "counts?format=json | places=Quay+Station,%22Quay+Station%22 | 'places':['Quay Station','Quay Station']",
        "counts?format=json | places=Quay+Station&places=Quay+Station | 'places':['Quay Station','Quay Station']",
        "grid?format=geojson | bbox=10.07,45.05,10.09,45.07&cell=800&time=-1m | 'bbox':[10.07,45.05,10.09,45.07],'cell':800,'time':'-1m'"
      })
  void anAddressGetsTheBytesOfItsBody(String route, String query, String body) {
    Reply reply = cluster.get("/v1/" + route + "&" + query);

    assertThat(reply.status()).as(reply.text()).isEqualTo(200);
    assertThat(reply.text()).isEqualTo(cluster.post("/v1/" + route, "{" + body + "}").text());
    assertThat(reply.response().headers()).containsEntry("Cache-Control", "no-store");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "plaec | count?plaec=a",
        "place | count?place=a&place=b",
        "circle | count?circle=10,45",
        "area | count?area=%7B",
        "format | count?place=Quay+Station&format=geojson",
        "cell | count?place=Quay+Station&cell=100",
        "flat | counts?places=*&flat=true",
        "bbox | grid?bbox=10,45,NaN,46",
        "cell | grid?cell=wide",
        "step | grid?step=1m",
        "step | grid?from=-3h&to=now&step=10s",
        "cell | grid?from=-10m&to=now&step=10s&cell=200",
        "regions | grid?from=-10s&to=now&step=10s&regions=true",
        "from | metrics?from=-1h",
        "places[0] | metrics?places=Nowhere"
      })
  void aBadParameterIsRefusedByName(String field, String address) {
    Reply reply = cluster.get("/v1/" + address);

    assertThat(reply.status()).as(reply.text()).isEqualTo(400);
    assertThat(reply.json().get("field").asText()).isEqualTo(field);
  }

  @Test
  void theKeyMayBeAPasswordAndIsInNoAddressAndNoLog() throws IOException {
    String secret = "0123456789secret";
    PartnerKey key = new PartnerKey("maps", PartnerKey.hashOf(secret), 1e6, 1e9, false);
    cluster.publisher.change(List.of(station.named), List.of(key));
    String layer = "/v1/counts?places=*";
    String basic = "Basic " + Base64.getEncoder().encodeToString(("any:" + secret).getBytes(UTF_8));

    assertThat(get(layer, basic).status()).isEqualTo(200);
    assertThat(get(layer + "&key=" + secret, basic).status()).isEqualTo(400);
    Reply bare = get(layer + "&key=" + secret, "");
    assertThat(bare.status()).isEqualTo(401);
    assertThat(bare.response().headers().get("WWW-Authenticate")).startsWith("Basic realm=");
    assertThat(get(layer, "Basic %%%").status()).isEqualTo(401);
    assertThat(get(layer, "Bearer wrong").response().headers())
        .containsEntry("WWW-Authenticate", "Bearer");

    List<JsonNode> audit = KeysTest.audit(cluster);
    assertThat(audit.toString()).doesNotContain(secret);
    assertThat(audit.get(0).get("key").asText()).isEqualTo("maps");
    assertThat(audit.get(0).get("question").asText()).isEqualTo("{\"places\":[\"*\"]}");
  }

  @Test
  void eachStepOfAHeatMapIsTheMapOfItsOwnPeriod() {
    String map = "/v1/grid?cell=3200&unit=phones&from=%s&to=%s";

    JsonNode steps = cluster.get(map.formatted("-10m", "+5m&step=5m")).json();

    assertThat(steps.get("series"))
        .containsExactly(
            cluster.get(map.formatted("-10m", "-5m")).json(),
            cluster.get(map.formatted("-5m", "now")).json(),
            cluster.get(map.formatted("now", "+5m")).json());
    assertThat(steps.at("/series/0/cells")).isNotEqualTo(steps.at("/series/1/cells"));
    assertThat(steps.get("cells"))
        .isEqualTo(cluster.get(map.formatted("-10m", "+5m")).json().get("cells"));
    ObjectNode closed = (ObjectNode) cluster.get(map.formatted("-10m", "now&step=5m")).json();
    assertThat(closed.remove("series"))
        .containsExactly(steps.at("/series/0"), steps.at("/series/1"));
    assertThat((JsonNode) closed).isEqualTo(cluster.get(map.formatted("-10m", "now")).json());
    int cells = (steps.get("longitudes").size() - 1) * (steps.get("latitudes").size() - 1);
    assertThat(cluster.get(map.formatted("-10m", "now&step=5m&format=csv")).text().lines())
        .hasSize(1 + 2 * cells);
    JsonNode features = cluster.get(map.formatted("-10m", "now&step=5m&format=geojson")).json();
    assertThat(features.at("/features/" + cells + "/properties/time").asText())
        .isEqualTo(features.at("/features/0/properties/to").asText())
        .isEqualTo(time(START + SLOT));
  }

  @Test
  void aKeysScopeHoldsForStepsAndMetrics() {
    Place other =
        new Place(
            2, "Other", wkt(new Bounds(10.15, 45.1, 10.16, 45.11)), Place.ALWAYS, Place.FOREVER);
    KeyScope coarse =
        new KeyScope(
            wkt(new Bounds(10.05, 45.03, 10.12, 45.09)), List.of(), 0, 300_000, 0, List.of());
    cluster.publisher.change(
        List.of(station.named, other),
        List.of(new PartnerKey("coarse", PartnerKey.hashOf(KEY), 1e6, 1e9, false, coarse)));
    String map = "/v1/grid?bbox=10.06,45.04,10.11,45.08&cell=800&from=-10m&to=now&step=";

    assertThat(cluster.get(map + "5m").status()).isEqualTo(200);
    assertThat(cluster.get(map + "1m").text()).contains("403", "step: this key");
    assertThat(cluster.get("/v1/metrics").text()).contains("Quay Station").doesNotContain("Other");
    assertThat(cluster.get("/v1/metrics?places=Other").status()).isEqualTo(403);
  }

  @Test
  void aFlatLayerHasAFeatureForEachRow() {
    JsonNode features =
        cluster
            .get("/v1/counts?places=*&from=-10m&to=now&step=4m&format=geojson&flat=true")
            .json()
            .get("features");

    assertThat(features.findValuesAsText("to"))
        .containsExactly(time(START + 24), time(START + 48), time(START + 60));
    assertThat(features.findValues("properties"))
        .allSatisfy(
            row -> {
              assertThat(row).allMatch(JsonNode::isValueNode);
              assertThat(row.get("name").asText()).isEqualTo("Quay Station");
              assertThat(row.get("estimate").asInt()).isBetween(950, 1050);
            });
  }

  @Test
  void metricsAreTheNewestEstimatesAndANameStaysText() {
    cluster.publisher.change(
        List.of(new Place(1, "a\"b\\c", station.named.shape(), Place.ALWAYS, Place.FOREVER)),
        cluster.world.catalog().keys());
    cluster.publisher.addScale(ScaleChange.everywhere(START / SLOT + 2, 3));
    JsonNode mean = cluster.get("/v1/counts?places=*&unit=people").json().at("/answers/0/mean");
    String labels = "{name=\"a\\\"b\\\\c\",place=\"a\\\"b\\\\c\",unit=\"people\"} ";

    assertThat(cluster.get("/v1/metrics?unit=people").text().lines())
        .contains(
            "throng_place_present" + labels + mean.at("/estimate/value").asDouble(),
            "throng_place_present_high" + labels + mean.at("/estimate/high").asDouble(),
            "throng_place_present_max" + labels + 3 * mean.get("max").asDouble(),
            "throng_place_complete" + labels + "1.0");

    cluster.publisher.publishGap(START + 2 * SLOT);
    assertThat(cluster.get("/v1/metrics").text())
        .doesNotContain("throng_place_present")
        .containsPattern("throng_place_complete\\{.*} 0.0");
  }

  private Reply get(String address, String authorization) {
    return cluster.call(
        Request.of("GET", address, Map.of("Authorization", authorization), new byte[0]));
  }
}
