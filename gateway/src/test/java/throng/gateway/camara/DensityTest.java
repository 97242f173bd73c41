package throng.gateway.camara;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.time;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;
import net.sf.geographiclib.Geodesic;
import net.sf.geographiclib.PolygonArea;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Envelope;
import throng.gateway.GatewayCluster;
import throng.model.Bounds;
import throng.model.Rules;

class DensityTest extends OperationTest {
  private static final String BAD = "400 POPULATION_DENSITY_DATA.";
  static final String UNSUPPORTED = "422 POPULATION_DENSITY_DATA.UNSUPPORTED_";
  private static final long HOUR = 360;

  @Override
  String path() {
    return "/population-density-data/v0.3/retrieve";
  }

  @Override
  String scope() {
    return "population-density-data:read";
  }

  @Override
  String valid(String more) {
    return body(polygon(SQUARE), NOW, NOW + 6, more);
  }

  @Override
  String unsupported() {
    return UNSUPPORTED + "REQUEST";
  }

  static String body(String area, long first, long end, String more) {
    return "{'area':%s,'startTime':'%s','endTime':'%s'%s}"
        .formatted(area, time(first), time(end), more);
  }

  private static String during(long first, long end) {
    return body(polygon(SQUARE), first, end, "");
  }

  /** What a cell's phones are divided by. */
  double unit(Bounds cell) {
    return squareKilometres(cell);
  }

  private static Bounds bounds(String geohash) {
    Envelope box = Geohashes.box(geohash).getEnvelopeInternal();
    return new Bounds(box.getMinX(), box.getMinY(), box.getMaxX(), box.getMaxY());
  }

  private static double squareKilometres(Bounds box) {
    PolygonArea area = new PolygonArea(Geodesic.WGS84, false);
    area.AddPoint(box.south(), box.west());
    area.AddPoint(box.south(), box.east());
    area.AddPoint(box.north(), box.east());
    area.AddPoint(box.north(), box.west());
    return area.Compute().area / 1e6;
  }

  /** Each hour is counted over as much of it as lies from one epoch up to another. */
  void assertAgreesWithCounts(JsonNode answer, long first, long end) {
    for (JsonNode interval : answer.get("timedPopulationDensityData")) {
      long hour = Instant.parse(interval.get("startTime").asText()).getEpochSecond() / 10;
      assertThat(hour % HOUR).isZero();
      assertThat(interval.get("endTime").asText()).isEqualTo(time(hour + HOUR));
      for (JsonNode cell : interval.get("cellPopulationDensityData")) {
        Bounds box = bounds(cell.get("geohash").asText());
        String question =
            GatewayCluster.question(box, Math.max(first, hour), Math.min(end, hour + HOUR), "");
        assertAgrees(cell, cluster.count(question).json(), unit(box));
      }
    }
  }

  private void assertAgrees(JsonNode cell, JsonNode count, double unit) {
    JsonNode estimate = count.at("/mean/estimate");
    double mean = estimate.path("value").asDouble(count.at("/mean/count").asDouble());
    if (mean < cluster.world.parameters().k()) {
      assertThat(cell.get("dataType").asText()).isEqualTo("LOW_DENSITY");
      assertThat(cell.size()).isEqualTo(2);
      return;
    }
    double min = estimate.path("low").asDouble(count.at("/mean/min").asDouble());
    double max =
        estimate
            .path("high")
            .asDouble(count.at("/mean/max").asDouble() + count.get("withheld_at_most").asDouble());
    assertThat(cell.get("dataType").asText()).isEqualTo("DENSITY_ESTIMATION");
    assertThat(cell.get("pplDensity").doubleValue()).isCloseTo(mean / unit, within(0.51));
    assertThat(cell.get("minPplDensity").doubleValue()).isCloseTo(min / unit - 0.5, within(0.51));
    assertThat(cell.get("maxPplDensity").doubleValue()).isCloseTo(max / unit + 0.5, within(0.51));
  }

  @Test
  void scenario01TheFutureIsTheEstimateOfEachCell() {
    JsonNode answer = answer(valid(""));

    assertThat(answer.get("status").asText()).isEqualTo("SUPPORTED_AREA");
    assertThat(answer.findValuesAsText("startTime")).containsExactly(time(START));
    assertThat(answer.findValuesAsText("dataType"))
        .containsOnly("LOW_DENSITY", "DENSITY_ESTIMATION");
    assertAgreesWithCounts(answer, NOW, NOW + HOUR);
  }

  @Test
  void theCellsAreThoseThatOverlapThePolygon() {
    List<String> cells = answer(valid("")).findValuesAsText("geohash");

    // Cells of 7 characters are 360 / 2^18 degrees each way: columns 7351-7357, rows 32816-32821.
    assertThat(cells).hasSize(7 * 6).doesNotHaveDuplicates().allMatch(cell -> cell.length() == 7);
    assertThat(cells)
        .map(DensityTest::bounds)
        .allMatch(box -> box.east() > SQUARE.west() && box.west() < SQUARE.east())
        .allMatch(box -> box.north() > SQUARE.south() && box.south() < SQUARE.north());
    String oneCell = body(polygon(bounds(cells.get(0))), NOW, NOW, "");
    assertThat(answer(oneCell).findValuesAsText("geohash")).containsExactly(cells.get(0));
  }

  @Test
  void scenario02CellsOutsideTheServiceAreaHaveNoData() {
    Bounds edge = new Bounds(9.996, 45.069, 10.004, 45.071);

    JsonNode answer = answer(body(polygon(edge), NOW, NOW + 6, ""));

    assertThat(answer.get("status").asText()).isEqualTo("PART_OF_AREA_NOT_SUPPORTED");
    assertThat(answer.findValuesAsText("dataType")).contains("NO_DATA", "DENSITY_ESTIMATION");
    for (JsonNode cell : answer.findParents("geohash")) {
      assertThat(cell.get("dataType").asText().equals("NO_DATA"))
          .isEqualTo(bounds(cell.get("geohash").asText()).east() <= GatewayCluster.BOUNDS.west());
    }
  }

  @Test
  void scenario03AnAreaElsewhereHasNoIntervals() {
    assertThat(answer(body(polygon(ABROAD), NOW, NOW + 6, "")))
        .hasToString("{\"status\":\"AREA_NOT_SUPPORTED\",\"timedPopulationDensityData\":[]}");
  }

  @Test
  void scenario06PrecisionIsTheLengthOfEachGeohash() {
    JsonNode answer = answer(valid(",'precision':6"));

    assertThat(answer.findValuesAsText("geohash")).isNotEmpty().allMatch(c -> c.length() == 6);
    assertAgreesWithCounts(answer, NOW, NOW + HOUR);
  }

  @Test
  void aCellThatIsPartlyServedHasTheDensityOfThatPart() {
    JsonNode answer = answer(body(polygon(SQUARE), START, NOW, ",'precision':1"));

    JsonNode everyone =
        cluster.count(GatewayCluster.question(GatewayCluster.BOUNDS, START, NOW, "")).json();
    assertThat(answer.findValuesAsText("geohash")).containsExactly("u");
    assertAgrees(answer.findParent("geohash"), everyone, unit(GatewayCluster.BOUNDS));
  }

  @Test
  void scenario07ThePastIsInWholeHoursWhateverPartOfThemIsAskedFor() {
    cluster.publisher.publish(NOW, crowds(NOW));
    for (long epoch = NOW + 1; epoch < START + HOUR + 2; epoch++) {
      cluster.publisher.publish(epoch, crowds(NOW));
    }
    cluster.world.runFor(100);

    JsonNode answer =
        answer(body(polygon(SQUARE), START + HOUR - 1, START + HOUR + 1, ",'precision':6"));

    assertThat(answer.get("status").asText()).isEqualTo("SUPPORTED_AREA");
    assertThat(answer.findValuesAsText("startTime"))
        .containsExactly(time(START), time(START + HOUR));
    assertThat(answer.findValuesAsText("dataType")).contains("DENSITY_ESTIMATION");
    assertAgreesWithCounts(answer, START, START + HOUR + 2);
  }

  @Test
  void aGapAndWhatIsPredictedFromItHaveNoData() {
    cluster.publisher.publishGap(NOW);
    cluster.world.runFor(100);

    for (String body :
        List.of(
            during(NOW, NOW + 1),
            during(START, NOW + 1),
            during(NOW + 1, NOW + 6),
            during(START - 2 * HOUR, FIRST))) {
      assertThat(answer(body).findValuesAsText("dataType")).containsOnly("NO_DATA");
    }
  }

  @Test
  void anIntervalWithAnyGapHasNoData() {
    assertAgreesWithCounts(answer(during(START, START + 1)), START, NOW);
    assertThat(answer(during(FIRST, START)).findValuesAsText("dataType")).containsOnly("NO_DATA");
  }

  @Test
  void anIntervalWithLostReportsHasNoData() {
    publishWithReportsLost();

    for (String body : List.of(during(START, START + 1), during(NOW + 1, NOW + 6))) {
      assertThat(answer(body).findValuesAsText("dataType")).containsOnly("NO_DATA");
    }
  }

  @Test
  void scenarios400x01To03AMissingOrMalformedField() {
    String start = "'startTime':'" + time(NOW) + "'";
    String end = "'endTime':'" + time(NOW + 6) + "'";
    assertThat(
            List.of(
                "{" + start + "," + end + "}",
                valid("").replace("," + start, ""),
                valid("").replace("," + end, ""),
                valid("").replace(time(NOW), "now"),
                valid("").replace(time(NOW), "+999999999-01-01T00:00:00Z"),
                valid("").replace(time(NOW + 6), "2027-01-05T16:10:00"),
                valid(",'precision':0"),
                valid(",'precision':13"),
                valid(",'precision':6.5"),
                valid(",'precision':'7'")))
        .map(this::refusal)
        .containsOnly("400 INVALID_ARGUMENT");
  }

  @Test
  void scenario400x06ASinkThatIsNoUrl() {
    assertThat(refusal(valid(",'sink':'my server'"))).isEqualTo("400 INVALID_SINK");
  }

  @Test
  void scenarios400x07And08AnAreaThatIsNoPolygonOrIsTooComplex() {
    assertThat(notPolygons())
        .map(area -> refusal(body(area, NOW, NOW, "")))
        .containsOnly(BAD + "INVALID_AREA");
    assertThat(refusal(body(regularPolygon(16), NOW, NOW, ""))).isEqualTo(BAD + "INVALID_AREA");
    assertThat(answer(body(regularPolygon(15), NOW, NOW, "")).findValues("geohash")).isNotEmpty();
  }

  @Test
  void scenarios400x09To13APeriodOutOfReach() {
    long expired = cluster.publisher.expiredBefore - 1;

    assertThat(refusal(during(expired, NOW))).isEqualTo(BAD + "MIN_STARTTIME_EXCEEDED");
    assertThat(refusal(during(NOW + HOUR + 1, NOW + HOUR + 2)))
        .isEqualTo(BAD + "MAX_STARTTIME_EXCEEDED");
    assertThat(refusal(during(NOW, NOW - 1))).isEqualTo(BAD + "INVALID_END_TIME");
    assertThat(List.of(during(NOW, NOW + HOUR + 1), during(NOW - 7 * 24 * HOUR - 1, NOW)))
        .map(this::refusal)
        .containsOnly(BAD + "MAX_TIME_PERIOD_EXCEEDED");
    assertThat(List.of(during(NOW - 6, NOW + 6), during(NOW - HOUR, NOW + 2 * HOUR)))
        .map(this::refusal)
        .containsOnly(BAD + "INVALID_TIME_PERIOD");
  }

  @Test
  void aPeriodMayReachTheHorizonOrEndAtTheCallersPresent() {
    assertThat(answer(during(NOW, NOW + HOUR)).findValues("startTime")).hasSize(2);
    assertAgreesWithCounts(answer(during(START, NOW + 2)), START, NOW + 2);
  }

  @Test
  void scenario422x01APrecisionThatIsTooFine() {
    assertThat(refusal(valid(",'precision':8"))).isEqualTo(UNSUPPORTED + "PRECISION");
  }

  @Test
  void scenarios422x02And03AnAnswerThatIsTooBig() {
    String world = polygon(new Bounds(-89, -89, 89, 89));

    assertThat(List.of(body(world, NOW, NOW, ""), during(NOW - 100 * HOUR, NOW)))
        .map(this::refusal)
        .containsOnly(UNSUPPORTED + "SYNC_RESPONSE");
    assertThat(refusal(body(world, NOW, NOW, "," + SINK))).isEqualTo(unsupported());
  }

  @Test
  void anAnswerNearTheLimitIsWhole() {
    JsonNode answer = answer(during(START - 46 * HOUR, NOW));

    assertThat(answer.findValues("geohash")).hasSize(47 * 42);
  }

  @Test
  void aClosedDensityOnTheEdgeStaysAsItWasWhenTheServiceAreaWidens() {
    for (long epoch = NOW; epoch < START + HOUR; epoch++) {
      cluster.publisher.publish(epoch, crowds(NOW));
    }
    cluster.world.runFor(100);
    String edge = body(polygon(new Bounds(9.996, 45.069, 10.004, 45.071)), NOW - 2, NOW, "");
    JsonNode before = answer(edge);

    cluster.publisher.follow(new Rules(2, new Bounds(9.7, 44.9, 10.3, 45.3), 20, 0.5, 0));
    cluster.publisher.publish(START + HOUR);
    cluster.world.runFor(100);

    assertThat(answer(edge)).isEqualTo(before);
  }
}
