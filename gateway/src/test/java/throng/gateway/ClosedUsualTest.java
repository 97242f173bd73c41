package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.time;
import static throng.gateway.StationCrowds.ALWAYS;
import static throng.gateway.StationCrowds.SLOT;

import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import throng.model.Completeness;
import throng.model.ZoneChange;

/** Rome's clocks went forward two days before, so last week's rush is an hour later by UTC. */
class ClosedUsualTest {
  private static final int HOUR = 360;
  private static final long TODAY =
      Instant.parse("2027-03-30T06:00:00Z").getEpochSecond() / 10 - START;
  private static final long LAST_WEEK = TODAY - 7 * 24 * HOUR;

  private final StationCrowds station =
      new StationCrowds(1, 0)
          .stay("staff", 300, -ALWAYS, ALWAYS)
          .stay("rush", 900, LAST_WEEK + HOUR, LAST_WEEK + 2 * HOUR);
  private final GatewayCluster cluster = station.cluster;
  private String first;

  @BeforeEach
  void oneGatewayRemembersTheAnswer() {
    cluster.publisher.completeness = Completeness.COMPLETE;
    publish(LAST_WEEK, 4);
    publish(LAST_WEEK + HOUR, 4);
    publish(TODAY, 1);
    assertThat(ask(0, TODAY).json().get("usual").asInt()).isBetween(200, 400);
    first = ask(0, TODAY).text();
  }

  @Test
  void aNewTimeZoneIsOnlyForLaterEpochs() {
    cluster.publisher.changeTimeZone(new ZoneChange((START + TODAY) / SLOT + 1, "Europe/Rome"));
    publish(TODAY + SLOT, 1);

    assertThat(ask(1, TODAY).text()).isEqualTo(ask(0, TODAY).text()).isEqualTo(first);
    assertThat(ask(0, TODAY + SLOT).json().get("usual").asInt()).isBetween(1100, 1300);
  }

  @Test
  void gatewaysAgreeOnceTheEarlierWeekHasExpired() {
    cluster.publisher.expiredBefore = START + TODAY - HOUR;
    publish(TODAY + SLOT, 1);

    assertThat(ask(1, TODAY).text()).isEqualTo(ask(0, TODAY).text()).isNotEqualTo(first);
  }

  private void publish(long from, int slots) {
    station.publish(from, from + (long) slots * SLOT);
    cluster.world.runFor(2000);
  }

  private GatewayCluster.Reply ask(int gateway, long from) {
    return cluster.count(
        gateway,
        "{'place':'Quay Station','from':'%s','to':'%s','usual':true}"
            .formatted(time(START + from), time(START + from + SLOT)));
  }
}
