package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Preconditions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.gateway.service.GatewayService;
import throng.protocol.Slice;
import throng.protocol.TileProtocol;
import throng.testkit.SimMachine;

/** A small town on thin links stands for a city on ordinary ones. */
class FirstForecastTest {
  private static final int DAY = 8640;
  private static final int HOUR = 360;
  private static final int DAYS = 4;
  private static final int SLOT = 30;

  private final StationCrowds station = new StationCrowds(1, 0);
  private final GatewayCluster cluster = station.cluster;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGatewayThatIsReadyHasThePastOfItsFirstArea(boolean startsInAGap) {
    publishDays(-12, 0);
    long next = (long) DAYS * DAY + 3;
    if (startsInAGap) {
      cluster.publisher.publishGap(cluster.publisher.newest() + 1);
    }
    restartUntilReady();
    if (startsInAGap) {
      station.publish(next, next + 1);
      cluster.world.runFor(2000);
    }

    assertFirstAreaIsQuick();
  }

  /** As when a whole cluster starts, and storage is up before the proxies. */
  @Test
  void soHasOneThatStartsBeforeTheFirstEpochAfterAnOutageOfHours() {
    publishDays(-84, -72);
    restartUntilReady();
    station.publish((long) DAYS * DAY + 3, (long) DAYS * DAY + 4);
    cluster.world.runFor(2000);
    cluster.world.runUntil(() -> cluster.gateways.get(0).service().status().ready(), 120_000);

    assertFirstAreaIsQuick();
  }

  private void publishDays(int firstSlot, int lastSlotToday) {
    for (int day = DAYS; day >= 0; day--) {
      for (int slot = firstSlot; slot <= (day == 0 ? lastSlotToday : 13); slot++) {
        long mark = (long) (DAYS - day) * DAY + (long) slot * SLOT;
        station.standing = 3000 + 100 * Math.max(-12, slot);
        station.publish(mark, mark + 1);
      }
    }
  }

  private void restartUntilReady() {
    SimMachine<GatewayService> gateway = cluster.gateways.get(0);
    cluster.world.throttle(gateway.name(), 5000);
    gateway.restart();
    cluster.world.runUntil(() -> gateway.service().status().ready(), 120_000);
  }

  /** Fetching its earlier days would take 1.5 s. */
  private void assertFirstAreaIsQuick() {
    List<Slice> fetched = new ArrayList<>();
    cluster.world.tap(
        delivery ->
            delivery
                .request(TileProtocol.WEIGHTS)
                .ifPresent(call -> fetched.addAll(call.request().slices())));

    assertThat(millisToForecast(500)).isLessThan(600);

    assertThat(fetched)
        .noneMatch(slice -> slice.span() < (cluster.publisher.newest() - DAY / 2) / HOUR);
  }

  private long millisToForecast(int radius) {
    long askedAt = cluster.world.nowMillis();
    GatewayCluster.Reply reply =
        cluster.count(
            "{'area':{'type':'Circle','center':[10.082,45.057],'radius':%d},'from':'+50m','forecast':true}"
                .formatted(radius));
    Preconditions.checkState(reply.status() == 200, "%s", reply.text());
    return cluster.world.nowMillis() - askedAt;
  }
}
