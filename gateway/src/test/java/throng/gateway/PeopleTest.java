package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;
import static throng.gateway.GatewayCluster.BOUNDS;
import static throng.gateway.GatewayCluster.KEY;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.STATION;
import static throng.gateway.GatewayCluster.question;
import static throng.gateway.GatewayCluster.time;
import static throng.gateway.GatewayCluster.wkt;
import static throng.gateway.StationCrowds.ALWAYS;
import static throng.gateway.StationCrowds.SLOT;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.collect.Streams;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.gateway.GatewayCluster.Reply;
import throng.model.Bounds;
import throng.model.Completeness;
import throng.model.ScaleChange;

/** A station has 1,000 phones, and a far corner of the service area has 99,000. */
class PeopleTest {
  private static final String PEOPLE = ",'unit':'people'";
  private static final long FIRST_SLOT = START / SLOT;
  private static final Bounds WEST = new Bounds(10.0, 45.0, 10.02, 45.14);
  private static final Bounds EAST = new Bounds(10.02, 45.0, 10.2, 45.14);

  private final StationCrowds station = new StationCrowds(1, 0).stay("all", 1000, -ALWAYS, ALWAYS);
  private final GatewayCluster cluster = station.cluster;

  @BeforeEach
  void publishTwoSlots() {
    station.phones = 100_000;
    station.standing = 1000;
    cluster.publisher.completeness = Completeness.COMPLETE;
    station.publish(0, 2 * SLOT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "count?place=Quay+Station",
        "counts?places=*",
        "grid?cell=3200",
        "metrics?places=*"
      })
  void peopleNeedAScaleAndAUnitIsOneOfTwo(String route) {
    assertThat(cluster.get("/v1/" + route + "&unit=people").text())
        .contains("400", "unit: the operator has set no scale");
    assertThat(cluster.get("/v1/" + route + "&unit=heads").text())
        .contains("400", "unit: must be phones or people");
    assertThat(cluster.get("/v1/" + route + "&unit=phones").text()).contains("\"phones\"");
  }

  @Test
  void everyEstimateIsScaledAndNoExactNumber() {
    scale(2, 2.6);
    String asked =
        "{'place':'Quay Station','from':'-10m','to':'+10m','step':'5m','people':true,'arrivals':true,'unit':'%s'}";

    JsonNode phones = cluster.count(asked.formatted("phones")).json();
    JsonNode people = cluster.count(asked.formatted("people")).json();

    assertThat(people.get("unit").asText()).isEqualTo("people");
    assertThat(people.findValuesAsText("scale")).hasSize(5).containsOnly("2.6");
    for (String estimated : List.of("value", "low", "high")) {
      assertThat(people.findValues(estimated))
          .hasSizeGreaterThan(10)
          .map(JsonNode::asDouble)
          .zipSatisfy(
              phones.findValues(estimated),
              (scaled, plain) -> assertThat(scaled).isCloseTo(2.6 * plain.asDouble(), within(0.5)));
    }
    for (String forecast : List.of("/forecast/peak", "/forecast/mean", "/series/3/forecast")) {
      assertThat(people.at(forecast).asDouble())
          .isGreaterThan(2000)
          .isCloseTo(2.6 * phones.at(forecast).asDouble(), within(0.001));
    }
    JsonNode columns =
        cluster
            .count(asked.formatted("people','columns':true,'time_zone':'UTC"))
            .json()
            .get("columns");
    assertThat(columns.get("scale")).hasToString("[2.6,2.6,2.6,2.6]");
    assertThat(columns.at("/arrivals_high/1"))
        .isEqualTo(people.at("/series/1/arrivals/estimate/high"));
    assertThat(cluster.count("{'place':'Quay Station','estimate':false,'unit':'people'}").text())
        .contains("unit: only");
    for (String exact : List.of("count", "min", "max", "withheld_at_most")) {
      assertThat(people.findValues(exact)).isEqualTo(phones.findValues(exact));
    }
  }

  @Test
  void noLaterScaleChangesAClosedAnswerAndTheFirstServesEarlierTimes() {
    String inPhones = place(0, 2, "").text();
    scale(2, 2);
    String inPeople = place(0, 2, PEOPLE).text();
    scale(2, 5);
    scale(3, 3);
    station.publish(2 * SLOT, 4 * SLOT);

    assertThat(place(0, 2, "").text()).isEqualTo(inPhones).doesNotContain("unit");
    assertThat(place(0, 2, PEOPLE).text()).isEqualTo(inPeople).contains("\"scale\":2,");
    JsonNode across = place(0, 4, PEOPLE + ",'step':'5m'").json();
    assertThat(across.get("series").findValuesAsText("scale")).containsExactly("2", "2", "5", "3");
    StationCrowds.assertNear(across.get("mean"), 3000, 0.03);
    StationCrowds.assertHolds(across.get("peak"), 5000);
  }

  /** In the third slot a scale of 6 meets 1,000 phones, and in the fourth one of 2 meets 2,000. */
  private void crowdGrowsAsTheScaleFalls() {
    scale(2, 6);
    scale(3, 2);
    station.publish(2 * SLOT, 3 * SLOT);
    station.stay("more", 1000, 3 * SLOT, ALWAYS).standing = 2000;
    station.publish(3 * SLOT, 4 * SLOT);
  }

  @Test
  void acrossAChangeOfScaleEachPartIsScaledBeforeThePeakAndTheMean() {
    crowdGrowsAsTheScaleFalls();

    String asked = PEOPLE + ",'step':'10m','people':true,'arrivals':true";
    JsonNode across = place(2, 4, asked).json();
    JsonNode later = place(3, 4, asked).json();

    StationCrowds.assertNear(across.get("peak"), 6000, 0.06);
    for (String mean : List.of("/mean", "/series/0")) {
      StationCrowds.assertNear(across.at(mean), 5000, 0.03);
    }
    assertThat(across.at("/people/estimate/value").asInt())
        .isGreaterThanOrEqualTo(across.at("/peak/estimate/value").asInt());
    int arrivals = later.at("/arrivals/estimate/value").asInt();
    assertThat(across.at("/arrivals/estimate/value").asInt())
        .isGreaterThan(1800)
        .isCloseTo(arrivals, withinPercentage(15));
    String batch = "{'places':'*','from':'-10m','to':'now','unit':'people'}";
    assertThat(cluster.post("/v1/counts", batch).json().findValue("peak"))
        .isEqualTo(across.get("peak"));
  }

  @Test
  void aPointInSeveralZonesHasNoFewerVisitorsThanItsPeak() {
    cluster.publisher.nameEstimator(4);
    zones(2, 6, WEST, EAST);
    station.standing = 90_000;
    station.publish(2 * SLOT, 3 * SLOT);
    String stepped = PEOPLE + ",'step':'15m','people':true";

    JsonNode all = cluster.count(question(BOUNDS, START, START + 3 * SLOT, stepped)).json();

    assertThat(all.at("/series/0/people")).isEqualTo(all.get("people"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ",'step':'10m'"})
  void aHeatMapAcrossAChangeOfScaleHasTheMeanOfItsParts(String step) {
    crowdGrowsAsTheScaleFalls();

    String asked = "{'bbox':[10.07,45.05,10.09,45.06],'cell':3200,'from':'-10m','to':'now'%s%s}";
    JsonNode map = cluster.post("/v1/grid", asked.formatted(step, PEOPLE)).json();

    double sum = 0;
    for (JsonNode row : map.at("/cells/estimate/value")) {
      sum += Streams.stream(row).mapToDouble(JsonNode::asDouble).sum();
    }
    assertThat(sum).isCloseTo(5000, withinPercentage(4));
  }

  @Test
  void aForecastPeaksWhereTheScaleIsHighest() {
    scale(2, 2);
    scale(3, 4);

    JsonNode ahead =
        cluster
            .count(
                "{'place':'Quay Station','to':'+10m','from':'now','forecast':true,'unit':'people'}")
            .json();

    assertThat(ahead.at("/forecast/peak").asDouble()).isCloseTo(4000, withinPercentage(5));
    assertThat(ahead.at("/forecast/mean").asDouble()).isCloseTo(3000, withinPercentage(5));
    assertThat(Instant.parse(ahead.at("/forecast/peak_time").asText()))
        .isAfterOrEqualTo(Instant.parse(time(START + 3 * SLOT).toString()));
  }

  @Test
  void anAreaInSeveralZonesPeaksWhenItsCrowdIsInTheHigher() {
    zones(2, 6, WEST, EAST);
    station.standing = 90_000;
    station.publish(2 * SLOT, 2 * SLOT + 3);

    JsonNode all = cluster.count(question(BOUNDS, START, START + 2 * SLOT + 3, PEOPLE)).json();

    StationCrowds.assertNear(all.get("peak"), 6 * 90_000 + 2 * 10_000, 0.03);
  }

  @Test
  void anAnswerThatIsRememberedLearnsOfAComingScale() {
    scale(2, 2);
    String ahead = "{'place':'Quay Station','from':'+5m','to':'+10m','unit':'people'}";
    for (int i = 0; i < 3; i++) {
      assertThat(cluster.count(ahead).json().get("scale").asInt()).isEqualTo(2);
    }
    scale(3, 4);

    assertThat(cluster.count(ahead).json().get("scale").asInt()).isEqualTo(4);
  }

  @Test
  void newEpochsNameTheirUnitUnaskedButATableKeepsItsColumns() {
    cluster.publisher.nameEstimator(3);
    station.publish(2 * SLOT, 3 * SLOT);
    String old = "'from':'%s','cell':6400".formatted(time(START));

    assertThat(place(2, 3, "").text()).contains("\"unit\":\"phones\",\"complete_share\":1}");
    assertThat(cluster.post("/v1/grid", "{%s}".formatted(old)).text()).doesNotContain("unit");
    for (String when : List.of("", ",'from':'-5m','to':'now'")) {
      for (String format : List.of("json", "geojson", "csv")) {
        for (String route :
            List.of("grid?format=%s {'cell':6400%s}", "counts?format=%s {'places':'*'%s}")) {
          List<String> parts = Splitter.on(' ').splitToList(route.formatted(format, when));
          assertThat(cluster.post("/v1/" + parts.get(0), parts.get(1)).text().contains("unit"))
              .as("%s", parts)
              .isEqualTo(!format.equals("csv"));
        }
      }
    }
  }

  @Test
  void anAreaInSeveralZonesGoesByWhereItsPhonesAre() {
    zones(4, 2, WEST, EAST);

    JsonNode all =
        cluster.count(question(BOUNDS, START, START + 2 * SLOT, PEOPLE + ",'step':'5m'")).json();

    // By ground it would be 2.2.
    assertThat(all.findValues("scale"))
        .hasSize(3)
        .allSatisfy(scale -> assertThat(scale.asDouble()).isBetween(3.95, 3.99));
    StationCrowds.assertNear(all.get("mean"), 4 * 99_000 + 2 * 1000, 0.01);
    assertThat(place(0, 2, PEOPLE).json().get("scale").asDouble()).isEqualTo(2);
  }

  @Test
  void aPlaceOnABorderHasARangeThatHoldsBothFactors() {
    double middle = (STATION.west() + STATION.east()) / 2;
    zones(2, 3, new Bounds(10, 45, middle, 45.14), new Bounds(middle, 45, 10.2, 45.14));

    JsonNode mean = place(0, 2, PEOPLE).json().get("mean");

    StationCrowds.assertNear(mean, 2500, 0.02);
    StationCrowds.assertHolds(mean, 2000);
    StationCrowds.assertHolds(mean, 3000);
  }

  @Test
  void groundInNoZoneGoesByTheNearestAndZonesAreKeptForNewFactors() {
    zones(2, 3, WEST, new Bounds(10.1, 45, 10.2, 45.14));
    cluster.publisher.addScale(new ScaleChange(FIRST_SLOT + 3, List.of(6.0, 7.0), List.of()));
    station.publish(2 * SLOT, 4 * SLOT);

    assertThat(place(2, 4, PEOPLE + ",'step':'5m'").json().get("series").findValuesAsText("scale"))
        .containsExactly("3", "7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ",'from':'-10m','to':'now'", ",'time':'+5m'"})
  void eachCellOfAHeatMapHasItsZonesFactor(String when) {
    zones(4, 2, WEST, EAST);
    String asked = "{'cell':1600%s,'unit':'%s'}";

    JsonNode phones = cluster.post("/v1/grid", asked.formatted(when, "phones")).json();
    JsonNode people = cluster.post("/v1/grid", asked.formatted(when, "people")).json();

    assertThat(people.at("/scales/0").toString()).startsWith("[4,").endsWith(",2]");
    assertThat(people.at("/cells/count")).isEqualTo(phones.at("/cells/count"));
    assertThat(phones.at("/cells/estimate/value/0/0").asInt()).isGreaterThan(50_000);
    assertThat(people.at("/cells/estimate/value/0/0").asInt())
        .isEqualTo(4 * phones.at("/cells/estimate/value/0/0").asInt());
    assertThat(
            cluster
                .post("/v1/grid?format=csv", asked.formatted(when, "people"))
                .text()
                .lines()
                .limit(2))
        .satisfiesExactly(
            header -> assertThat(header).endsWith(",excluded,complete_share,unit,scale"),
            row -> assertThat(row).endsWith(",1,people,4"));
  }

  @Test
  void aWatchsLimitIsInItsUnit() {
    scale(2, 3);
    String watch = "{'place':'Quay Station','above':2000%s}";

    assertThat(new WatchClient(cluster, 0, KEY, watch.formatted(""), "").events).isEmpty();
    JsonNode alert =
        new WatchClient(cluster, 0, KEY, watch.formatted(PEOPLE), "").events.get(0).data();
    assertThat(alert.at("/alert/present/state").asText()).isEqualTo("above");
    StationCrowds.assertNear(alert.at("/alert/present"), 3000, 0.05);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ",'for':'20s'"})
  void aPlaceWithTooFewIsCalmOnlyIfItsBoundInPeopleIsUnderTheLimit(String debounce) {
    StationCrowds quiet = new StationCrowds(1, 0).stay("few", 10, -ALWAYS, ALWAYS);
    quiet.cluster.publisher.completeness = Completeness.COMPLETE;
    quiet.cluster.publisher.addScale(ScaleChange.everywhere(FIRST_SLOT, 3));
    quiet.publish(0, 6);
    int max = quiet.ask(5, 6).at("/peak/max").asInt();
    String watch = "{'place':'Quay Station','unit':'people','above':%d" + debounce + "}";

    assertThat(new WatchClient(quiet.cluster, 0, KEY, watch.formatted(3 * max), "").events)
        .isEmpty();
    assertThat(new WatchClient(quiet.cluster, 0, KEY, watch.formatted(2 * max), "").events)
        .map(event -> event.data().at("/alert/present/state").asText())
        .containsExactly("withheld");
  }

  private void scale(int slot, double factor) {
    cluster.publisher.addScale(ScaleChange.everywhere(FIRST_SLOT + slot, factor));
  }

  private void zones(double first, double second, Bounds one, Bounds other) {
    cluster.publisher.addScale(
        new ScaleChange(FIRST_SLOT + 2, List.of(first, second), List.of(wkt(one), wkt(other))));
  }

  private Reply place(int fromSlot, int toSlot, String more) {
    return cluster.count(
        "{'place':'Quay Station','from':'%s','to':'%s'%s}"
            .formatted(
                time(START + (long) fromSlot * SLOT), time(START + (long) toSlot * SLOT), more));
  }
}
