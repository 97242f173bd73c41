package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.StationCrowds.SLOT;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.MoreCollectors;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import throng.protocol.Slice;
import throng.protocol.TileProtocol;

/**
 * Counts the work of a new area's forecast. The benchmark asks for 111 a second, so what one does
 * for each earlier epoch decides whether a gateway keeps up.
 */
class ForecastWorkTest extends StationWithPast {
  private static final int DAYS = 6;

  /** One sample for all earlier days. */
  private static final int SAMPLED = 24;

  private static final int TODAYS_MARKS = 13;

  @Test
  void aNewAreaGetsFewEstimatesAndNoEarlierDayFromStorageYetForeseesItsTrain() {
    publishDaysWithATrain();
    nextTenMinutes(AREA);
    List<Slice> read = new ArrayList<>();
    cluster.world.tap(
        delivery -> {
          delivery
              .request(TileProtocol.WEIGHTS)
              .ifPresent(call -> read.addAll(call.request().slices()));
          CountCalls.of(delivery).ifPresent(call -> read.addAll(call.request().slices()));
        });
    double before = estimates();

    JsonNode answer = nextTenMinutes(AREA.replace("500", "480"));

    assertThat(estimates() - before).isBetween(1.0, (double) SAMPLED + TODAYS_MARKS);
    assertThat(read).noneMatch(slice -> slice.span() < (START + DAYS * DAY) / HOUR - 1);
    assertThat(answer.at("/forecast/earlier_days").asInt()).isEqualTo(DAYS);
    StationCrowds.assertNear(answer.get("peak"), 1200, 0.15);
  }

  /** Each day has two hours of marks, and the last three have every epoch around the train. */
  private void publishDaysWithATrain() {
    for (int day = 0; day <= DAYS; day++) {
      for (int at = -HOUR; at < (day == DAYS ? 1 : HOUR); at++) {
        if (at % SLOT == 0 || (day >= DAYS - 3 && at > SLOT && at < 2 * SLOT)) {
          station.standing = at >= 42 && at < 54 ? 1200 : 300;
          station.publish(day * DAY + at, day * DAY + at + 1);
        }
      }
    }
  }

  private JsonNode nextTenMinutes(String where) {
    return cluster.count("{%s,'to':'+10m','forecast':true}".formatted(where)).json();
  }

  private double estimates() {
    String name = "throng_gateway_forecast_estimates";
    return cluster.gateways.get(0).context().metrics().scrape().stream()
        .filter(metric -> metric.getMetadata().getName().startsWith(name))
        .map(metric -> ((CounterSnapshot) metric).getDataPoints().get(0).getValue())
        .collect(MoreCollectors.onlyElement());
  }
}
