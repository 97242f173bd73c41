package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import throng.model.ClockSource;
import throng.model.PartnerKey;

/** Small bodies that are a great deal of work to read. */
class CostlyShapesTest {
  private static final int STRIPS = 49;
  private static final double PITCH = 0.004 / STRIPS;

  private final GatewayCluster cluster = new GatewayCluster(1, ClockSource.FEED);

  @BeforeEach
  void publish() {
    cluster.publisher.publish(GatewayCluster.START - 2, GatewayCluster.START);
    PartnerKey usual = new PartnerKey("usual", PartnerKey.hashOf("usual"), 100, 2000, false);
    cluster.publisher.change(cluster.world.catalog().places(), List.of(usual));
    cluster.world.runFor(100);
  }

  @Test
  void anAreaIsChargedForTheVerticesThatItsCrossingsMake() {
    assertThat(IntStream.range(0, 12).map(i -> count(streets(i, 0.01)))).containsOnly(200);
    assertThat(IntStream.range(0, 12).map(i -> count(streets(i, 0)))).startsWith(200).endsWith(429);
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aLongNameOfAReferenceSystemIsRefusedAtOnce() {
    String crs = "'crs':{'properties':{'name':'" + "EPSG:".repeat(100_000) + "'}}";

    assertThat(count("{'area':{'type':'Circle','center':[10.1,45.1],'radius':9," + crs + "}}"))
        .isEqualTo(400);
  }

  private int count(String body) {
    return cluster.call(GatewayCluster.request("usual", "POST", "/v1/count", body)).status();
  }

  /** Strips that run north, and as many that run east, which cross them unless they lie apart. */
  private static String streets(int variant, double apart) {
    double west = 10.1 + variant * 1e-5;
    double side = STRIPS * PITCH;
    return IntStream.range(0, STRIPS)
        .mapToObj(
            i ->
                box(west + i * PITCH, 45.1 - PITCH, PITCH / 2, side + PITCH)
                    + ","
                    + box(west + apart - PITCH, 45.1 + i * PITCH, side + PITCH, PITCH / 2))
        .collect(Collectors.joining(",", "{'area':{'type':'MultiPolygon','coordinates':[", "]}}"));
  }

  private static String box(double west, double south, double width, double height) {
    return String.format(
        Locale.ROOT,
        "[[[%1$.5f,%2$.5f],[%3$.5f,%2$.5f],[%3$.5f,%4$.5f],[%1$.5f,%4$.5f]]]",
        west,
        south,
        west + width,
        south + height);
  }
}
