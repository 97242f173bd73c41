package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Preconditions;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.testkit.SimMachine;

/** A small town on thin links stands for a city on ordinary ones. */
class FirstForecastTest {
  private static final int DAY = 8640;
  private static final int DAYS = 4;
  private static final int SLOT = 30;

  private final StationCrowds station = new StationCrowds(1, 0);
  private final GatewayCluster cluster = station.cluster;

  @Test
  @ExpectedToFail(
      value = "core-53: a gateway is ready before it has read the past",
      withExceptions = AssertionError.class)
  void aGatewayThatIsReadyAnswersItsFirstAreaAboutAsSoonAsItsSecond() {
    for (int day = DAYS; day >= 0; day--) {
      for (int slot = -12; slot <= (day == 0 ? 0 : 13); slot++) {
        long mark = (long) (DAYS - day) * DAY + (long) slot * SLOT;
        station.standing = 3000 + 100 * slot;
        station.publish(mark, mark + 1);
      }
    }
    SimMachine<GatewayService> gateway = cluster.gateways.get(0);
    cluster.world.throttle(gateway.name(), 5000);
    gateway.restart();
    cluster.world.runUntil(() -> gateway.service().status().ready(), 120_000);

    long first = millisToForecast(500);
    long second = millisToForecast(490);

    assertThat(first).as("the second took %d ms", second).isLessThan(2 * second);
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
