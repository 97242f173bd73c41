package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.polygon;
import static throng.gateway.GatewayCluster.time;
import static throng.gateway.StationCrowds.ALWAYS;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.PartnerKey;
import throng.model.Place;

/** {@code /v1/counts} and the heat map of a period, each held to the single question. */
class BatchTest {
  private static final String OPEN =
      "'from':'-10m','to':'+15m','step':'5m','people':true,'usual':true,'time_zone':'Europe/Rome'";
  private static final Bounds WEST = new Bounds(10.01, 45.01, 10.03, 45.03);
  private static final String TRIANGLE =
      "{'type':'Polygon','coordinates':[[[10.07,45.05],[10.1,45.05],[10.08,45.07]]]}";

  private static GatewayCluster cluster;

  @BeforeAll
  static void publish() {
    StationCrowds station =
        new StationCrowds(1, 0).stay("early", 900, 30, 50).stay("late", 700, 45, ALWAYS);
    cluster = station.cluster;
    String shape = GatewayCluster.wkt(WEST);
    cluster.publisher.change(
        List.of(
            station.named,
            new Place(2000, "=West, \"old\" yard", shape, Place.ALWAYS, Place.FOREVER),
            new Place(2001, "Retired", shape, Place.ALWAYS, 0)),
        cluster.world.catalog().keys());
    cluster.publisher.publish(START, START + 40);
    cluster.publisher.publish(START + 42, START + 70);
  }

  @Test
  void eachPlacesAnswerIsThatOfTheSingleQuestion() {
    JsonNode answers = ask("/v1/counts", "{'places':'*',%s}".formatted(OPEN)).json().get("answers");

    assertThat(answers)
        .map(answer -> answer.get("id").asText())
        .containsExactly("Quay Station", "=West, \"old\" yard");
    for (JsonNode answer : answers) {
      String single = "{'place':%s,%s}".formatted(answer.get("id"), OPEN);
      assertThat(withoutLabels(answer)).isEqualTo(cluster.count(1, single).json());
    }
  }

  @Test
  void areasComeInOrderWithTheirOwnIds() {
    List<String> shapes =
        List.of(polygon(WEST), TRIANGLE, polygon(GatewayCluster.STATION), TRIANGLE);
    String areas =
        areas(
            feature(shapes.get(0), "'id':7,'properties':{'name':'West'}"),
            feature(shapes.get(1), "'properties':{'ID':'b'}"),
            feature(shapes.get(2), "'properties':{'NAME':'Hall'}"),
            feature(shapes.get(3), "'properties':null"));

    JsonNode answers = ask("/v1/counts", "{%s,%s}".formatted(areas, OPEN)).json().get("answers");

    assertThat(answers)
        .map(answer -> answer.get("id").asText())
        .containsExactly("7", "b", "Hall", "3");
    for (int i = 0; i < shapes.size(); i++) {
      assertThat(withoutLabels(answers.get(i)))
          .isEqualTo(cluster.count("{'area':%s,%s}".formatted(shapes.get(i), OPEN)).json());
    }
  }

  @Test
  void allAreAsOfOneEpochThoughAnotherComesMeanwhile() {
    GatewayCluster own = new GatewayCluster(2, ClockSource.FEED);
    own.publisher.publish(START, START + 2);
    String[] many =
        Collections.nCopies(1000, feature(polygon(WEST), "'id':1")).toArray(String[]::new);
    var reply =
        own.send(
            0,
            GatewayCluster.request(
                GatewayCluster.KEY, "POST", "/v1/counts", "{" + areas(many) + "}"));
    int[] counted = {0};
    own.world.tap(delivery -> CountCalls.of(delivery).ifPresent(call -> counted[0]++));
    own.world.runUntil(() -> counted[0] > 0, 10_000);

    own.publisher.publish(START + 2);

    assertThat(own.get("/v1/info").json().get("newest").asText()).isEqualTo(time(START + 2));
    assertThat(reply).isNotDone();
    assertThat(own.world.await(reply).json().get("answers"))
        .hasSize(1000)
        .map(answer -> answer.get("from").asText())
        .containsOnly(time(START + 1));
  }

  @Test
  void aRepeatIsCheapAndFollowsNewEpochsAndPlaces() {
    GatewayCluster own = new GatewayCluster(3, ClockSource.FEED);
    List<Place> places = new ArrayList<>(own.world.catalog().places());
    List<PartnerKey> keys =
        List.of(new PartnerKey("thrifty", PartnerKey.hashOf(GatewayCluster.KEY), 100, 50, false));
    own.publisher.change(places, keys);
    own.publisher.publish(START);
    String board = "{'places':'*','to':'+15m'}";

    for (int screen = 0; screen < 40; screen++) {
      assertThat(own.post("/v1/counts", board).status()).isEqualTo(200);
    }
    own.publisher.publish(START + 1);
    own.world.runFor(1000);
    assertThat(own.post("/v1/counts", board).json().at("/answers/0/as_of").asText())
        .isEqualTo(time(START + 1));
    places.add(new Place(2, "West", GatewayCluster.wkt(WEST), START / 30 + 1, Place.FOREVER));
    own.publisher.change(places, keys);
    assertThat(own.post("/v1/counts", board).json().get("answers")).hasSize(2);
  }

  @Test
  void theLongCsvHasEachSeriesBehindItsNameAsText() {
    List<String> single =
        ask("/v1/count?format=csv", "{'place':'Quay Station',%s}".formatted(OPEN))
            .text()
            .lines()
            .toList();

    List<String> rows =
        ask("/v1/counts?format=csv", "{'places':['*'],%s}".formatted(OPEN)).text().lines().toList();

    assertThat(rows.get(0))
        .isEqualTo("id,name," + single.get(0))
        .endsWith(",usual,people,people_low,people_high,people_method");
    assertThat(rows).hasSize(11);
    assertThat(rows.get(2)).isEqualTo("Quay Station,Quay Station," + single.get(2));
    assertThat(rows.get(6)).startsWith("\"'=West, \"\"old\"\" yard\",");
  }

  @Test
  void aWithheldNumberIsNeverZeroInCsv() {
    String quiet = "'from':'%s','to':'%s','step':'1m'".formatted(time(START), time(START + 6));
    JsonNode point =
        cluster.count("{'place':'Quay Station',%s}".formatted(quiet)).json().at("/series/0");
    assertThat(point.get("count").asDouble(-1)).isZero();

    assertThat(ask("/v1/count?format=csv", "{'place':'Quay Station',%s}".formatted(quiet)).text())
        .contains("\n%s,,,%s,,false,".formatted(time(START), point.get("max")));
  }

  @Test
  void aFeaturesPlainNumbersMeanWhatTheyDoInCsv() {
    String question = "{'places':['Quay Station'],'from':'-6m','to':'now'}";
    JsonNode feature =
        ask("/v1/counts?format=geojson", question).json().at("/features/0/properties");
    List<List<String>> table =
        ask("/v1/counts?format=csv", question)
            .text()
            .lines()
            .map(Splitter.on(',')::splitToList)
            .toList();

    assertThat(feature.get("estimate")).isNotEqualTo(feature.get("people_estimate"));
    for (String name : List.of("estimate", "low", "high", "people", "people_low", "people_high")) {
      assertThat(feature.get(name.equals("people") ? "people_estimate" : name).asText())
          .as(name)
          .isEqualTo(table.get(1).get(table.get(0).indexOf(name)));
    }
  }

  @Test
  void aFeatureHasItsOutlineItsAnswerAndOneNumberToColourBy() {
    JsonNode single = cluster.count("{'place':'Quay Station'}").json();

    JsonNode feature =
        ask("/v1/counts?format=geojson", "{'places':['Quay Station']}").json().at("/features/0");

    assertThat(feature.get("id").asText()).isEqualTo("Quay Station");
    assertThat(feature.get("geometry"))
        .isEqualTo(cluster.get("/v1/places").json().at("/features/0/geometry"));
    assertThat(feature.at("/properties/estimate").asInt())
        .isPositive()
        .isEqualTo(single.at("/people/estimate/value").asInt());
    assertThat(feature.at("/properties/people")).isEqualTo(single.get("people"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"'from':'-10m','to':'now'", "'from':'-1m','to':'+5m'"})
  void eachCellOfAPeriodHasTheMeanOfItsOwnCount(String period) {
    String question = "{'cell':6400,%s}".formatted(period);
    JsonNode grid = ask("/v1/grid", question).json();
    JsonNode features = ask("/v1/grid?format=geojson", question).json().get("features");
    List<String> rows = ask("/v1/grid?format=csv", question).text().lines().skip(1).toList();

    assertThat(features).hasSize(9).hasSameSizeAs(rows);
    for (int i = 0; i < features.size(); i++) {
      JsonNode mean =
          cluster
              .count("{'area':%s,%s}".formatted(features.get(i).get("geometry"), period))
              .json()
              .get("mean");
      String at = "/" + i / 3 + "/" + i % 3;
      for (String number : List.of("count", "min", "max")) {
        assertThat(grid.at("/cells/" + number + at)).isEqualTo(mean.get(number));
      }
      JsonNode estimate = grid.at("/cells/estimate/value" + at);
      assertThat(estimate.asDouble()).isPositive().isEqualTo(mean.at("/estimate/value").asDouble());
      assertThat(features.get(i).at("/properties/estimate")).isEqualTo(estimate);
      assertThat(rows.get(i)).contains("Z," + estimate + ",");
    }
  }

  @Test
  void aGapsCellsAreRowsWithNoNumbers() {
    String csv =
        ask("/v1/grid?format=csv", "{'cell':6400,'time':'%s'}".formatted(time(START + 40))).text();

    assertThat(csv.lines().skip(1)).hasSize(9).allMatch(row -> row.contains("Z,,,,,,,,false,,,0"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          counts | {}                                                       | places    | give 'places'
          counts | {'place':'Quay Station'}                                 | place     | no such field
          counts | {'places':'Quay Station'}                                | places    | must be a list
          counts | {'places':['Quay Station','Nowhere']}                    | places[1] | 'Nowhere'
          counts | {'places':'*','areas':{}}                                | areas     | not both
          counts | {'areas':{'type':'Polygon'}}                             | areas     | FeatureCollection
          counts | {'areas':{'type':'FeatureCollection','features':[3]}}    | areas.features[0] | GeoJSON
          counts | {'places':'*','time_zone':'Rome'}                        | time_zone | IANA
          grid   | {'time':'now','to':'+5m'}                                | time      | not both
          grid   | {'from':'-5m','to':'now','regions':true}                 | regions   | one epoch
          grid   | {'from':'-30d','to':'now','cell':100}                    | cell      | this period
          """)
  void aMistakeIsNamed(String route, String body, String field, String cause) {
    JsonNode problem = cluster.post("/v1/" + route, body).json();

    assertThat(problem.path("status").asInt()).isEqualTo(400);
    assertThat(problem.get("field").asText()).isEqualTo(field);
    assertThat(problem.get("detail").asText()).startsWith(field).contains(cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          10001 | 'to':'+1m'                        | the limit is 10000
          1000 | 'from':'-7d','to':'now','step':'1h' | 168000 points
          1000 | 'from':'-30d','to':'now'           | at most 385 places
          """)
  void tooLargeABatchIsRefused(int places, String terms, String cause) {
    String names = String.join(",", Collections.nCopies(places, "'Quay Station'"));

    assertThat(cluster.post("/v1/counts", "{'places':[%s],%s}".formatted(names, terms)).text())
        .contains(cause);
  }

  private static GatewayCluster.Reply ask(String uri, String body) {
    GatewayCluster.Reply reply = cluster.post(uri, body);
    assertThat(reply.status()).as(reply.text()).isEqualTo(200);
    return reply;
  }

  private static JsonNode withoutLabels(JsonNode answer) {
    return answer.<ObjectNode>deepCopy().without(List.of("id", "name"));
  }

  private static String feature(String geometry, String more) {
    return "{'type':'Feature','geometry':%s,%s}".formatted(geometry, more);
  }

  private static String areas(String... features) {
    return "'areas':{'type':'FeatureCollection','features':[%s]}"
        .formatted(String.join(",", features));
  }
}
