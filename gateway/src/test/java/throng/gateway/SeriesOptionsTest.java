package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.time;
import static throng.gateway.StationCrowds.ALWAYS;
import static throng.gateway.StationCrowds.SLOT;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.OffsetDateTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.PlaceCount;
import throng.model.Rules;

/** A question's {@code people}, {@code usual} and {@code time_zone}. */
class SeriesOptionsTest {
  private static final int WEEK = 7 * 8640;
  private static final String PLACE = "'place':'Quay Station'";
  private static final String AREA =
      "'area':{'type':'Circle','center':[10.082,45.057],'radius':900}";

  private final StationCrowds station = new StationCrowds(1, 0);
  private final GatewayCluster cluster = station.cluster;

  /** Its steps are of version 1, all gap, part gap, stored, half predicted and predicted. */
  @ParameterizedTest
  @ValueSource(strings = {PLACE, AREA})
  void eachPointHasTheVisitorsOfItsStepAlone(String where) {
    Rules current = cluster.world.parameters().initialRules();
    cluster.publisher.followVersionOne();
    cluster.publisher.places = List.of(new PlaceCount(1, List.of(240)));
    cluster.publisher.publish(START - SLOT - 1);
    cluster.publisher.follow(current);
    station.stay("early", 900, 5, 40).stay("late", 700, 35, ALWAYS);
    cluster.publisher.publish(START, START + 20);
    cluster.publisher.publish(START + 22, START + 70);

    for (int step : new int[] {SLOT, 17}) {
      long first = START - 2 * SLOT;
      long end = START + 4 * SLOT + 1;
      JsonNode answer = ask(where, first, end, ",'people':true,'step':" + 10 * step);
      assertThat(answer.get("people")).isEqualTo(ask(where, first, end, "").get("people"));
      for (JsonNode point : answer.get("series")) {
        assertThat(point.get("people"))
            .as(time(first))
            .isEqualTo(ask(where, first, Math.min(end, first + step), "").get("people"));
        first += step;
      }
      assertThat(first).isGreaterThanOrEqualTo(end);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {PLACE, AREA})
  void theUsualLevelIsThatOfEarlierWeeksAndNullWithoutThem(String where) {
    station.stay("last week", 2000, -SLOT, 3 * SLOT).standing = 2000;
    for (int slot = 0; slot <= 2; slot++) {
      station.publish(slot * SLOT, slot * SLOT + 1);
    }
    station.standing = 0;
    station.publish(WEEK + SLOT - 1, WEEK + SLOT);

    JsonNode series =
        ask(where, START + WEEK, START + WEEK + 12 * SLOT, ",'usual':true,'step':'5m'")
            .get("series");

    assertThat(series.at("/0/usual").asInt()).isBetween(1900, 2100);
    assertThat(series.at("/1/usual").asInt()).isBetween(1900, 2100);
    assertThat(series.at("/11/usual").isNull()).isTrue();
    assertThat(ask(where, START + WEEK, START + WEEK + SLOT, ",'usual':true").get("usual"))
        .isEqualTo(series.at("/0/usual"));
  }

  @ParameterizedTest
  @ValueSource(strings = {PLACE, "'area':{'type':'Circle','center':[10.199,45.139],'radius':50}"})
  void weeksThatWereWithheldGiveNoUsualLevel(String where) {
    for (int slot = 0; slot <= 2; slot++) {
      station.publish(slot * SLOT, slot * SLOT + 1);
    }
    station.publish(WEEK + SLOT - 1, WEEK + SLOT);
    assertThat(ask(where, START, START + 1, "").at("/mean/estimate").isNull()).isTrue();

    JsonNode alone = ask(where, START + WEEK, START + WEEK + SLOT, ",'usual':true");
    String steps =
        "{%s,'from':'%s','to':'+55m','step':'5m','usual':true}"
            .formatted(where, time(START + WEEK));
    JsonNode series = cluster.count(steps).json().get("series");

    for (JsonNode withheld : List.of(alone, series.get(0))) {
      assertThat(withheld.get("usual").toString()).isEqualTo("null");
      assertThat(withheld.path("usual_withheld").asBoolean()).isTrue();
    }
    assertThat(series.get(11).has("usual_withheld")).as("with no data").isFalse();
    assertThat(cluster.post("/v1/count?format=csv", steps).text().lines().skip(1))
        .hasSize(12)
        .allMatch(row -> row.endsWith(","));
  }

  @Test
  void norDoesATimeThatWasMostlyWithheld() {
    station.stay("early", 2000, -SLOT, 2);
    for (int slot = 0; slot <= 4; slot++) {
      station.publish(slot * SLOT, slot * SLOT + 1);
    }
    station.publish(WEEK + 4 * SLOT - 1, WEEK + 4 * SLOT);

    JsonNode first = ask(PLACE, START + WEEK, START + WEEK + 10, ",'usual':true");
    JsonNode all = ask(PLACE, START + WEEK, START + WEEK + 4 * SLOT, ",'usual':true");

    assertThat(first.get("usual").asInt()).isBetween(500, 2000);
    assertThat(all.path("usual_withheld").asBoolean()).isTrue();
  }

  /** Rome's 25 October 2026 had 25 hours. Santiago's 6 September began at 01:00. */
  @ParameterizedTest
  @CsvSource({
    "Europe/Rome, 2026-10-25, 1d, 2026-10-25T00:00:00+02:00, 2026-10-26T00:00:00+01:00",
    "europe/rome, 2026-10-24 04:00, 1d, 2026-10-24T04:00:00+02:00, 2026-10-25T04:00:00+01:00",
    "Europe/Rome, 2026-10-25, 24h, 2026-10-25T00:00:00+02:00, 2026-10-25T23:00:00+01:00",
    "America/Santiago, 2026-09-06, 1d, 2026-09-06T01:00:00-03:00, 2026-09-07T00:00:00-03:00"
  })
  void aDayIsLocal(String zone, String from, String step, String first, String second) {
    long turn = OffsetDateTime.parse(second).toEpochSecond() / 10 - START;
    cluster.publisher.expiredBefore = 0;
    station.since = turn - 1;
    station.publish(turn - 1, turn + 2);

    JsonNode answer =
        cluster
            .count(
                "{%s,'from':'%s','to':'now','step':'%s','time_zone':'%s'}"
                    .formatted(AREA, from, step, zone))
            .json();

    assertThat(answer.get("from").asText()).isEqualTo(first);
    assertThat(answer.get("series"))
        .map(point -> point.get("time").asText())
        .containsExactly(first, second);
    assertThat(answer.at("/series/0/data_share").asDouble()).isBetween(1 / 9001.0, 1 / 8279.0);
    assertThat(answer.at("/series/1/data_share").asInt()).isOne();
  }

  private JsonNode ask(String where, long first, long end, String more) {
    GatewayCluster.Reply reply =
        cluster.count(
            "{%s,'from':'%s','to':'%s'%s}".formatted(where, time(first), time(end), more));
    assertThat(reply.status()).as(reply.text()).isEqualTo(200);
    return reply.json();
  }
}
