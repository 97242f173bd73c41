package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.Parameters;
import throng.model.RuleChange;
import throng.protocol.PackedSummaries;

class ServiceAreaSumsTest {
  private static final int HOUR = 360;
  private static final long LONG_AGO = START - 360L * 24 * HOUR;

  @Test
  void aYearOfTheServiceAreaIsSummedBeforeItIsAsked() {
    Parameters usual = Parameters.defaults(GatewayCluster.BOUNDS, ClockSource.FEED);
    long year = Duration.ofDays(366).toMillis();
    GatewayCluster cluster =
        new GatewayCluster(
            1,
            usual.after(
                new RuleChange(Epochs.NONE, usual.bounds(), usual.k(), usual.carryMillis(), year)));
    cluster.publisher.expiredBefore = LONG_AGO - 3 * HOUR;
    for (long epoch : List.of(LONG_AGO - 2 * HOUR, LONG_AGO + HOUR, START)) {
      cluster.publisher.publish(epoch, epoch + 2);
    }
    cluster.gateways.get(0).restart();
    cluster.world.runFor(10 * WarmUp.MAX_MILLIS);
    List<Object> reads = new ArrayList<>();
    cluster.world.tap(
        delivery -> {
          CountCalls.of(delivery).ifPresent(reads::add);
          delivery.request(PackedSummaries.READ).ifPresent(reads::add);
        });

    Bounds all = new Bounds(9.9, 44.9, 10.3, 45.2);
    JsonNode answer =
        cluster.count(GatewayCluster.question(all, LONG_AGO, START - HOUR, ",'step':'1d'")).json();

    assertThat(answer.at("/mean/count").asInt()).as("%s", answer).isPositive();
    assertThat(reads).isEmpty();
  }
}
