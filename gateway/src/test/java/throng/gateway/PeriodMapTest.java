package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.time;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.model.Bounds;
import throng.model.ClockSource;

/** The heat map of a stored period, which is summed by tile. */
class PeriodMapTest {
  private static final int HOUR = 360;

  private final GatewayCluster cluster = new GatewayCluster(1, ClockSource.FEED);

  /** Its period has epochs of version 1, gaps, a compacted hour and the newest. */
  @ParameterizedTest
  @CsvSource({
    "200, 10.078, 45.054, 10.092, 45.062",
    "800, 10.15, 45.1, 10.3, 45.2",
    "1600, 10.0, 45.0, 10.2, 45.14",
    "6400, 10.0, 45.0, 10.2, 45.14"
  })
  void eachCellIsItsOwnCountThoughStorageCountsNone(
      int cell, double west, double south, double east, double north) {
    var current = cluster.world.parameters().initialRules();
    cluster.publisher.followVersionOne();
    cluster.publisher.publish(START - 3, START - 1);
    cluster.publisher.follow(current);
    cluster.publisher.publish(START + 5, START + 9);
    cluster.publisher.publish(START + 2 * HOUR, START + 2 * HOUR + 4);
    cluster.world.runFor(120_000);
    long first = START - 4;
    long end = START + 2 * HOUR + 3;
    AtomicInteger counted = new AtomicInteger();
    cluster.world.tap(call -> CountCalls.of(call).ifPresent(any -> counted.incrementAndGet()));

    JsonNode map =
        cluster
            .post(
                "/v1/grid",
                "{'cell':%d,'bbox':%s,'from':'%s','to':'%s'}"
                    .formatted(cell, List.of(west, south, east, north), time(first), time(end)))
            .json();

    assertThat(counted).hasValue(0);
    JsonNode xs = map.get("longitudes");
    JsonNode ys = map.get("latitudes");
    double people = 0;
    for (int row = 0; row + 1 < ys.size(); row++) {
      for (int column = 0; column + 1 < xs.size(); column++) {
        Bounds box =
            new Bounds(
                xs.get(column).asDouble(),
                ys.get(row).asDouble(),
                xs.get(column + 1).asDouble(),
                ys.get(row + 1).asDouble());
        JsonNode own = cluster.count(GatewayCluster.question(box, first, end, "")).json();
        for (String field :
            List.of("count", "min", "max", "estimate/value", "estimate/low", "estimate/high")) {
          assertThat(map.at("/cells/%s/%d/%d".formatted(field, row, column)).asText(""))
              .as("%s of %s", field, box)
              .isEqualTo(own.at("/mean/" + field).asText(""));
        }
        assertThat(map.at("/cells/withheld_at_most/%d/%d".formatted(row, column)))
            .isEqualTo(own.get("withheld_at_most"));
        assertThat(map.get("data_share")).isEqualTo(own.get("data_share"));
        people += own.at("/mean/count").asDouble();
      }
    }
    assertThat(people).isPositive();
  }
}
