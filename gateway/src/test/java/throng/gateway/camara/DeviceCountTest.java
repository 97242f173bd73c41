package throng.gateway.camara;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.time;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import throng.gateway.GatewayCluster;
import throng.model.Bounds;
import throng.model.CloakedObjects;
import throng.model.Completeness;
import throng.model.Grid;
import throng.model.Rules;

class DeviceCountTest extends OperationTest {
  private static final String BAD = "400 REGION_DEVICE_COUNT.";
  private static final long YEAR = 366 * 8640;

  @Override
  String path() {
    return "/region-device-count/v0.2/count";
  }

  @Override
  String scope() {
    return "region-device-count:count";
  }

  @Override
  String valid(String more) {
    return "{'area':" + polygon(SQUARE) + more + "}";
  }

  @Override
  String unsupported() {
    return BAD + "UNSUPPPORTED_REQUEST";
  }

  private static String in(String area) {
    return "{'area':" + area + "}";
  }

  private static String circle(double longitude, double metres) {
    return "{'areaType':'CIRCLE','center':{'longitude':%s,'latitude':45.07},'radius':%s}"
        .formatted(longitude, metres);
  }

  private static String times(long first, long end) {
    return ",'starttime':'%s','endtime':'%s'".formatted(time(first), time(end));
  }

  private void assertCounts(String body, String status, String question) {
    JsonNode answer = answer(body);
    JsonNode count = cluster.count(question).json();
    double people =
        count
            .at("/people/estimate/value")
            .asDouble(
                Math.max(count.at("/people/count").asDouble(), count.at("/peak/count").asDouble()));

    assertThat(answer.get("status").asText()).isEqualTo(status);
    assertThat(answer.get("count").isIntegralNumber()).isTrue();
    assertThat(answer.get("count").longValue()).isPositive().isEqualTo(Math.round(people));
  }

  private void assertNoCount(String body, String status) {
    assertThat(answer(body)).hasToString("{\"status\":\"" + status + "\"}");
  }

  @Test
  void aCountThatIsNotCompleteIsNotGivenHoweverFewAreMissing() {
    cluster.publisher.completeness = Completeness.COMPLETE;
    cluster.publisher.publish(cluster.publisher.newest() + 1);
    assertCounts(valid(""), "SUPPORTED_AREA", in(GatewayCluster.polygon(SQUARE)));

    cluster.publisher.completeness = Completeness.everywhere(Completeness.State.SHORT);
    cluster.publisher.publish(cluster.publisher.newest() + 1);
    assertNoCount(valid(""), "TIME_INTERVAL_NO_DATA_FOUND");
  }

  @Test
  void scenario01WithNoTimesItCountsTheNewestEpoch() {
    assertCounts(valid(""), "SUPPORTED_AREA", in(GatewayCluster.polygon(SQUARE)));
    assertCounts(
        valid(",'starttime':null,'endtime':null"),
        "SUPPORTED_AREA",
        in(GatewayCluster.polygon(SQUARE)));
    assertCounts(
        in(circle(10.1, 80)),
        "SUPPORTED_AREA",
        in("{'type':'Circle','center':[10.1,45.07],'radius':80}"));
  }

  @Test
  void scenario02AnAreaThatIsMostlyServedCountsThatPart() {
    Bounds edge = new Bounds(9.996, 45.069, 10.005, 45.071);

    assertCounts(in(polygon(edge)), "PART_OF_AREA_NOT_SUPPORTED", in(GatewayCluster.polygon(edge)));
    assertCounts(
        in(circle(10.0002, 500)),
        "PART_OF_AREA_NOT_SUPPORTED",
        in("{'type':'Circle','center':[10.0002,45.07],'radius':500}"));
  }

  @Test
  void scenario03AnAreaThatIsLessThanHalfServedHasNoCount() {
    assertNoCount(in(polygon(ABROAD)), "AREA_NOT_SUPPORTED");
    assertNoCount(in(polygon(new Bounds(9.995, 45.069, 10.004, 45.071))), "AREA_NOT_SUPPORTED");
    assertNoCount(in(circle(9.9998, 500)), "AREA_NOT_SUPPORTED");
    assertNoCount(in(circle(10.1, 5e6)), "AREA_NOT_SUPPORTED");
  }

  @Test
  void scenario04FewerThanKHaveNoCount() {
    assertNoCount(in(polygon(FIELD)), "DENSITY_BELOW_PRIVACY_THRESHOLD");
  }

  @Test
  void scenario05APeriodCountsThePeopleOfThatWindow() {
    for (long[] window : new long[][] {{FIRST, NOW}, {NOW, NOW + 90}, {FIRST, NOW + 6}}) {
      assertCounts(
          valid(times(window[0], window[1])),
          "SUPPORTED_AREA",
          GatewayCluster.question(SQUARE, window[0], window[1], ""));
    }
  }

  @Test
  void aPeriodHasNoFewerDevicesThanAMomentInIt() {
    String period = "{'area':" + circle(10.1, 80) + times(FIRST, NOW) + "}";

    assertThat(answer(period).get("count").asLong())
        .isGreaterThanOrEqualTo(answer(in(circle(10.1, 80))).get("count").asLong());
  }

  @Test
  void aPeriodThatHasAGapOrHasExpiredHasNoCount() {
    assertCounts(
        valid(times(FIRST, NOW)),
        "SUPPORTED_AREA",
        GatewayCluster.question(SQUARE, FIRST, NOW, ""));
    assertNoCount(valid(times(FIRST - 1, NOW)), "TIME_INTERVAL_NO_DATA_FOUND");
    long expired = cluster.publisher.expiredBefore - 1;
    assertNoCount(valid(times(expired, expired + 1)), "TIME_INTERVAL_NO_DATA_FOUND");

    cluster.publisher.publishGap(NOW);
    cluster.world.runFor(100);
    assertNoCount(valid(""), "TIME_INTERVAL_NO_DATA_FOUND");
  }

  @Test
  void aPeriodThatEndsJustAfterNowCountsACrowdThatHasLeft() {
    Rules rules = cluster.world.parameters().initialRules();
    Grid grid = cluster.world.parameters().grid(rules);
    long region = grid.regionOfCell(grid.cellAt(101_000_000, 450_700_000), 0);
    CloakedObjects.Builder crowd = new CloakedObjects.Builder();
    crowd.add(CloakedObjects.key(region, 0), 3000);
    cluster.publisher.follow(rules);
    cluster.publisher.publish(NOW, crowd.build());
    cluster.publisher.publish(NOW + 1, CloakedObjects.NONE);
    cluster.world.runFor(100);

    assertCounts(
        valid(times(NOW, NOW + 3)),
        "SUPPORTED_AREA",
        GatewayCluster.question(SQUARE, NOW, NOW + 3, ""));
  }

  @Test
  void aCityTooThinToReleaseIsBelowTheThreshold() {
    cluster.publisher.publish(NOW, CloakedObjects.NONE);
    cluster.world.runFor(100);
    Bounds most = new Bounds(10.001, 45.001, 10.19, 45.12);
    JsonNode people = cluster.count(in(GatewayCluster.polygon(most))).json().get("people");
    assertThat(people.get("count").asDouble()).isGreaterThan(20);
    assertThat(people.get("estimate").isNull()).isTrue();

    assertNoCount(in(polygon(most)), "DENSITY_BELOW_PRIVACY_THRESHOLD");
  }

  @Test
  void aCountThatMayBeShortOfLostReportsIsNotGiven() {
    publishWithReportsLost();

    for (String times : List.of("", times(FIRST, NOW + 1), times(NOW + 1, NOW + 6))) {
      assertNoCount(valid(times), "TIME_INTERVAL_NO_DATA_FOUND");
    }
    assertCounts(
        valid(times(FIRST, NOW)),
        "SUPPORTED_AREA",
        GatewayCluster.question(SQUARE, FIRST, NOW, ""));
  }

  @Test
  void aFilterAndATimePastTheHorizonAreRefused() {
    assertThat(refusal(valid(",'filter':{'deviceType':['IoT device']}"))).isEqualTo(unsupported());
    assertThat(refusal(valid(times(NOW, NOW + 361)))).isEqualTo(unsupported());
  }

  @Test
  void scenarios08And09AMissingOrMalformedField() {
    assertThat(
            List.of(
                "{}",
                in("{'boundary':[]}"),
                in("{'areaType':'SQUARE'}"),
                valid(times(FIRST, NOW).replace(time(FIRST), "yesterday")),
                valid(times(FIRST, NOW).replace(time(NOW), "2027-02-30T00:00:00Z"))))
        .map(this::refusal)
        .containsOnly("400 INVALID_ARGUMENT");
  }

  @Test
  void scenario15TheTimesComeTogetherAndInOrder() {
    for (String field : List.of("starttime", "endtime")) {
      assertThat(refusal(valid(",'%s':'%s'".formatted(field, time(FIRST)))))
          .isEqualTo(BAD + "TIME_INVALID_ARGUMENT");
    }
    assertThat(refusal(valid(times(NOW, FIRST)))).isEqualTo(BAD + "INVALID_END_DATE");
  }

  @Test
  void scenario16ACircleNeedsItsCentreAndRadius() {
    assertThat(List.of("{'areaType':'CIRCLE','radius':100}", circle(10.1, 0.5)))
        .map(area -> refusal(in(area)))
        .containsOnly(BAD + "INVALID_CIRCLE_AREA");
  }

  @Test
  void scenario17AnAreaThatIsNoPolygon() {
    assertThat(notPolygons())
        .map(area -> refusal(in(area)))
        .containsOnly(BAD + "INVALID_POLYGON_AREA");
  }

  /** Scenario 18 expects a code that the API's own schema does not allow. */
  @Test
  void anAreaThatIsTooComplexGetsTheSchemasCode() {
    assertThat(refusal(in(regularPolygon(16)))).isEqualTo(BAD + "INVALID_POLYGON_AREA");
  }

  @Test
  void scenarios19And20APeriodThatIsTooLong() {
    String times = times(NOW - YEAR - 1, NOW);

    assertThat(refusal(valid(times))).isEqualTo(BAD + "UNSUPPORTED_SYNC_RESPONSE");
    assertThat(refusal(valid(times + "," + SINK))).isEqualTo(unsupported());
  }

  @Test
  void excludedGroundIsNotSupportedAndNeverBelowTheThreshold() {
    exclude(FIELD);

    assertNoCount(in(polygon(FIELD)), "AREA_NOT_SUPPORTED");
    assertNoCount(in(polygon(new Bounds(10.01, 45.1, 10.03, 45.12))), "PART_OF_AREA_NOT_SUPPORTED");
    Bounds both = new Bounds(10.01, 45.06, 10.11, 45.12);
    assertCounts(in(polygon(both)), "PART_OF_AREA_NOT_SUPPORTED", in(GatewayCluster.polygon(both)));
  }

  @Test
  void aClosedPeriodsStatusStaysAsItWasWhenTheServiceAreaWidens() {
    String third = polygon(new Bounds(9.992, 45.069, 10.004, 45.071));
    String body = "{'area':" + third + times(FIRST, NOW) + "}";
    assertNoCount(body, "AREA_NOT_SUPPORTED");

    cluster.publisher.follow(new Rules(2, new Bounds(9.7, 44.9, 10.3, 45.3), 20, 0.5, 0));
    cluster.publisher.publish(NOW + 360);
    cluster.world.runFor(100);

    assertNoCount(body, "AREA_NOT_SUPPORTED");
  }
}
