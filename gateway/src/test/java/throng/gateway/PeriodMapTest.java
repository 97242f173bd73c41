package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.time;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.PartnerKey;
import throng.protocol.TileProtocol;

/** The heat map of a stored period, which is summed by tile. */
class PeriodMapTest {
  private static final int HOUR = 360;
  private static final int SLOT = 30;

  private final GatewayCluster cluster = new GatewayCluster(1, ClockSource.FEED);
  private final Set<Long> hours = new HashSet<>();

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

  @Test
  void aMapThatIsMovedReadsOnlyWhatIsNewToItsKey() {
    cluster.publisher.change(List.of(), List.of(key(GatewayCluster.KEY), key("another")));
    for (int hour = 0; hour < 4; hour++) {
      cluster.publisher.publish(START + hour * HOUR, START + hour * HOUR + 2 * SLOT);
    }
    cluster.world.runFor(120_000);
    cluster.world.tap(
        call ->
            call.request(TileProtocol.WEIGHTS)
                .ifPresent(read -> read.request().slices().forEach(its -> hours.add(its.span()))));

    String first = map(0, GatewayCluster.KEY, 0, "1h");
    assertThat(hours).hasSize(3);
    assertThat(map(0, GatewayCluster.KEY, 0, "1h")).isEqualTo(first);
    assertThat(hours).isEmpty();
    assertThat(map(0, "another", 0, "1h")).isEqualTo(first);
    assertThat(hours).hasSize(3);

    // The other gateway has kept nothing.
    String later = map(1, GatewayCluster.KEY, 1, "1h");
    assertThat(map(0, GatewayCluster.KEY, 1, "1h")).isEqualTo(later).isNotEqualTo(first);
    assertThat(hours).hasSize(1);
    String finer = map(1, "another", 1, "5m");
    map(0, GatewayCluster.KEY, 0, "5m");
    assertThat(map(0, GatewayCluster.KEY, 1, "5m")).isEqualTo(finer);
    assertThat(hours).hasSize(1);
  }

  /** Of three hours. It first forgets which were read. */
  private String map(int gateway, String key, int hour, String step) {
    hours.clear();
    String body =
        "{'cell':400,'bbox':[10.07,45.05,10.09,45.06],'from':'%s','to':'%s','step':'%s'}"
            .formatted(time(START + hour * HOUR), time(START + (hour + 2) * HOUR + 2 * SLOT), step);
    GatewayCluster.Reply reply =
        cluster.world.await(
            cluster.send(gateway, GatewayCluster.request(key, "POST", "/v1/grid", body)));
    assertThat(reply.status()).as(reply.text()).isEqualTo(200);
    return reply.text();
  }

  private static PartnerKey key(String name) {
    return new PartnerKey(name, PartnerKey.hashOf(name), 1e6, 1e9, false);
  }
}
