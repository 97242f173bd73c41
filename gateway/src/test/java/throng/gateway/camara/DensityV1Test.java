package throng.gateway.camara;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static throng.gateway.GatewayCluster.START;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.spatial4j.io.GeohashUtils;
import throng.gateway.GatewayCluster;
import throng.model.Bounds;
import throng.model.ScaleChange;

/** Release 1.0.0 has every scenario of 0.3, under other numbers, and these too. */
class DensityV1Test extends DensityTest {
  private static final String CROWD = GeohashUtils.encodeLatLon(45.07, 10.101, 7);
  private static final String ELSEWHERE = "u09tvw";

  @Override
  String path() {
    return "/population-density-data/v1/retrieve";
  }

  @Override
  String unsupported() {
    return UNSUPPORTED + "ASYNC_RESPONSE";
  }

  @Override
  double unit(Bounds cell) {
    return 1;
  }

  private static String listing(List<String> geohashes, String more) {
    return body(
        geohashes.stream()
            .collect(Collectors.joining("','", "{'areaType':'GEOHASHLIST','geohashes':['", "']}")),
        START,
        NOW,
        more);
  }

  @Test
  void scenario04EachListedGeohashIsOneCellOfItsOwnSize() {
    List<String> cells = List.of(CROWD, CROWD.substring(0, 5));

    JsonNode answer = answer(listing(cells, ""));

    assertThat(answer.get("status").asText()).isEqualTo("SUPPORTED_AREA");
    assertThat(answer.findValuesAsText("geohash")).isEqualTo(cells);
    assertThat(answer.findValuesAsText("dataType")).containsOnly("DENSITY_ESTIMATION");
    assertAgreesWithCounts(answer, START, NOW);
  }

  @Test
  void hoursThatBeginUnderAScaleAreInPeopleAndEarlierOnesKeepTheirBytes() {
    String area = "{'areaType':'GEOHASHLIST','geohashes':['%s']}".formatted(CROWD);
    long hour = START + 360;
    String before = send(GatewayCluster.KEY, body(area, START, NOW, "")).text();
    cluster.publisher.addScale(ScaleChange.everywhere(START / 30 + 1, 3));
    assertThat(send(GatewayCluster.KEY, body(area, START, NOW, "")).text()).isEqualTo(before);
    cluster.publisher.publish(hour, crowds(NOW));
    cluster.world.runFor(100);

    GatewayCluster.Reply scaled = send(GatewayCluster.KEY, body(area, hour, hour + 1, ""));

    assertThat(scaled.response().headers()).containsEntry("Throng-Unit", "people");
    assertThat(scaled.json().findValue("pplDensity").asInt())
        .isPositive()
        .isEqualTo(3 * (int) phonesInTheCrowdsCell(hour, hour + 1));
    assertThat(send(GatewayCluster.KEY, body(area, START, NOW, "")).response().headers())
        .containsEntry("Throng-Unit", "phones");
  }

  @Test
  void acrossAChangeOfScaleAnHourHasTheMeanOfItsPartsInPeople() {
    long hour = START + 360;
    cluster.publisher.addScale(ScaleChange.everywhere(START / 30 + 1, 6));
    cluster.publisher.addScale(ScaleChange.everywhere(hour / 30 + 1, 2));
    for (long epoch = hour; epoch < hour + 60; epoch++) {
      cluster.publisher.publish(epoch, crowds(epoch < hour + 30 ? NOW : NOW + 100));
    }
    cluster.world.runFor(100);
    double few = phonesInTheCrowdsCell(hour, hour + 30);
    double many = phonesInTheCrowdsCell(hour + 30, hour + 60);
    String area = "{'areaType':'GEOHASHLIST','geohashes':['%s']}".formatted(CROWD);

    JsonNode answer = send(GatewayCluster.KEY, body(area, hour, hour + 60, "")).json();

    assertThat(many).isGreaterThan(3 * few);
    assertThat(answer.findValue("pplDensity").asDouble())
        .isCloseTo((6 * few + 2 * many) / 2, withinPercentage(1));
  }

  private double phonesInTheCrowdsCell(long first, long end) {
    Envelope box = Geohashes.box(CROWD).getEnvelopeInternal();
    Bounds cell = new Bounds(box.getMinX(), box.getMinY(), box.getMaxX(), box.getMaxY());
    return cluster
        .count(GatewayCluster.question(cell, first, end, ""))
        .json()
        .at("/mean/estimate/value")
        .asDouble();
  }

  @Test
  void scenarios05And06GeohashesOutsideTheServiceAreaHaveNoData() {
    JsonNode answer = answer(listing(List.of(ELSEWHERE, CROWD), ""));

    assertThat(answer.get("status").asText()).isEqualTo("PART_OF_AREA_NOT_SUPPORTED");
    assertThat(answer.findValuesAsText("dataType"))
        .containsExactly("NO_DATA", "DENSITY_ESTIMATION");
    assertThat(answer(listing(List.of(ELSEWHERE), "")))
        .hasToString("{\"status\":\"AREA_NOT_SUPPORTED\",\"timedPopulationDensityData\":[]}");
  }

  @Test
  void excludedGroundIsNotSupportedAndNeverOfLowDensity() {
    long epoch = exclude(new Bounds(10.02, 45.11, 10.026, 45.115));
    String field = GeohashUtils.encodeLatLon(45.1125, 10.023, 7);
    String area = "{'areaType':'GEOHASHLIST','geohashes':['%s']}";
    String three = String.join("','", field, field.substring(0, 5), CROWD);

    JsonNode answer = answer(body(area.formatted(three), epoch, epoch + 1, ""));

    assertThat(answer.get("status").asText()).isEqualTo("PART_OF_AREA_NOT_SUPPORTED");
    assertThat(answer.findValuesAsText("dataType")).startsWith("NO_DATA", "NO_DATA");
    cluster.publisher.publish(START + 360, crowds(NOW));
    cluster.world.runFor(100);
    assertThat(
            answer(body(area.formatted(field), START + 360, START + 361, ""))
                .get("status")
                .asText())
        .isEqualTo("AREA_NOT_SUPPORTED");
  }

  @Test
  void scenarios400x14And15AMalformedList() {
    assertThat(
            List.of(
                listing(List.of(CROWD), ",'precision':7"),
                listing(List.of("u0a"), ""),
                listing(List.of(""), ""),
                listing(Collections.nCopies(1001, CROWD), ""),
                listing(List.of(CROWD), "").replace("GEOHASHLIST", "CIRCLE")))
        .map(this::refusal)
        .containsOnly("400 INVALID_ARGUMENT");
  }

  @Test
  void scenario422x05AGeohashThatIsTooFine() {
    assertThat(refusal(listing(List.of(CROWD + "0"), ""))).isEqualTo(UNSUPPORTED + "PRECISION");
  }

  @Test
  void scenario422x06ACallbackWithAPrivateKey() {
    assertThat(
            refusal(valid("," + SINK + ",'sinkCredential':{'credentialType':'PRIVATE_KEY_JWT'}")))
        .isEqualTo("422 PRIVATE_KEY_JWT_NOT_CONFIGURED");
  }
}
