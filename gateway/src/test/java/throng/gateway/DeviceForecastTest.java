package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.time;
import static throng.gateway.StationCrowds.SLOT;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Test;
import throng.model.VaguePhones;

/** CAMARA's count of a station's next half hour. It has 300 phones, and fills on some days. */
class DeviceForecastTest extends StationWithPast {
  private static final long NOW = 6L * DAY + 1;

  @Test
  void aRushOfMostDaysIsGivenThoughItMayNotCome() {
    publishDays(4, 1500);

    JsonNode own = ownEstimate();

    int value = own.get("value").asInt();
    assertThat(own.get("high").asInt() - own.get("low").asInt()).isGreaterThan(2 * value);
    assertThat(devices().path("count").asInt()).isEqualTo(value);
  }

  @Test
  void noneIsGivenWhenSeveralTimesAsManyMayCome() {
    publishDays(2, 5980);

    JsonNode own = ownEstimate();

    assertThat(own.get("high").asInt()).isGreaterThan(3 * own.get("value").asInt());
    assertThat(devices().get("status").asText()).isEqualTo("TIME_INTERVAL_NO_DATA_FOUND");
  }

  /** Of six days, the first so many had a rush. */
  private void publishDays(int withRush, int atPeak) {
    cluster.publisher.state(VaguePhones.NONE);
    for (int day = 0; day <= 6; day++) {
      for (int slot = -3; slot <= (day == 6 ? 0 : 7); slot++) {
        int quarters = day < withRush ? Math.max(0, Math.min(4, slot)) : 0;
        station.standing = 300 + (atPeak - 300) * quarters / 4;
        station.publish(day * DAY + slot * SLOT, day * DAY + slot * SLOT + 1);
      }
    }
  }

  private JsonNode ownEstimate() {
    String question = "{%s,'from':'%s','to':'+30m'}";
    return cluster
        .count(question.formatted(AREA.replace("500", "2000"), time(START + NOW)))
        .json()
        .at("/people/estimate");
  }

  private JsonNode devices() {
    String question =
        "{'area':{'areaType':'CIRCLE','center':{'longitude':10.082,'latitude':45.057},'radius':2000},"
            + "'starttime':'%s','endtime':'%s'}";
    return cluster
        .post(
            "/region-device-count/v0.2/count",
            question.formatted(time(START + NOW), time(START + NOW + 6 * SLOT)))
        .json();
  }
}
