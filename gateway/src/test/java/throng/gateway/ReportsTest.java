package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.STATION;
import static throng.gateway.GatewayCluster.time;
import static throng.gateway.StationCrowds.ALWAYS;
import static throng.gateway.StationCrowds.SLOT;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import java.time.ZoneId;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.gateway.GatewayCluster.Reply;
import throng.model.Completeness;
import throng.model.ZoneChange;

/** The world begins at 16:00 UTC on Tuesday, 5 January 2027. */
class ReportsTest {
  private static final int HOUR = 360;
  private static final int DAY = 24 * HOUR;
  private static final String PLACE = "'place':'Quay Station'";

  private final StationCrowds station = new StationCrowds(1, 0).stay("staff", 400, -ALWAYS, ALWAYS);
  private final GatewayCluster cluster = station.cluster;

  @BeforeEach
  void inRome() {
    cluster.publisher.setTimeZone(ZoneId.of("Europe/Rome"));
    cluster.publisher.completeness = Completeness.COMPLETE;
  }

  @ParameterizedTest
  @CsvSource({
    "1mo, 2027-01-05, 2027-04-02, 01-05+01 02-01+01 03-01+01 04-01+02",
    "3mo, 2027-01-01, 2027-04-02, 01-01+01 04-01+02",
    "1w, 2027-03-18, 2027-04-02, 03-18+01 03-22+01 03-29+02",
    "2W, 2027-03-01, 2027-04-02, 03-01+01 03-15+01 03-29+02",
    "7d, 2027-03-21, 2027-04-02, 03-21+01 03-28+01",
    "1w, 2027-03-21T23:00:00Z, 2027-04-02T00:00:00Z, 03-22+01 03-29+02"
  })
  void stepsFollowTheClustersCalendar(String step, String from, String to, String starts) {
    station.publish(0, 1);
    station.publish(90 * DAY, 90 * DAY + 1);

    JsonNode answer =
        cluster
            .count("{%s,'from':'%s','to':'%s','step':'%s'}".formatted(PLACE, from, to, step))
            .json();

    assertThat(answer.get("series").findValuesAsText("time"))
        .map(time -> time.replaceAll("2027-|T00:00:00|:00$", ""))
        .isEqualTo(Splitter.on(' ').splitToList(starts));
  }

  @Test
  void aDateKeepsTheZoneThatTheClusterHadThenUnlessOneIsGiven() {
    station.publish(0, 2);
    station.publish(DAY, DAY + 1);
    String asked = "{%s,'from':'2027-01-05','to':'2027-01-06'%s}";
    String before = cluster.count(asked.formatted(PLACE, "")).text();

    cluster.publisher.changeTimeZone(new ZoneChange((START + DAY) / SLOT + 1, "Asia/Tokyo"));
    station.publish(3 * DAY, 3 * DAY + 1);

    assertThat(cluster.count(asked.formatted(PLACE, "")).text())
        .isEqualTo(before)
        .contains("2027-01-05T00:00:00+01:00");
    assertThat(cluster.count(asked.formatted(PLACE, ",'time_zone':'UTC'")).text())
        .contains("2027-01-05T00:00:00Z");
    assertThat(cluster.count("{%s,'from':'2027-01-08 09:00'}".formatted(PLACE)).text())
        .contains("2027-01-08T09:00:00+09:00");
  }

  @Test
  void aWindowSaysWhatShareOfItIsComplete() {
    for (int hour = 0; hour <= 5; hour++) {
      cluster.publisher.completeness = Completeness.COMPLETE;
      station.publish(hour * HOUR, hour * HOUR + 9);
      if (hour == 2) {
        cluster.publisher.completeness = Completeness.everywhere(Completeness.State.SHORT);
      }
      station.publish(hour * HOUR + 9, hour * HOUR + 18);
    }
    cluster.world.runFor(2000);

    for (String ground : List.of(PLACE, "'area':" + GatewayCluster.polygon(STATION))) {
      JsonNode answer = ask(ground, 0, 5 * HOUR, "'step':'1h','unit':'phones'");
      assertThat(answer.get("complete").asBoolean()).isFalse();
      assertThat(answer.get("complete_share").asDouble()).isEqualTo(0.045);
      assertThat(answer.get("series").findValuesAsText("complete_share"))
          .containsExactly("0.05", "0.05", "0.025", "0.05", "0.05");
    }
    assertThat(
            cluster
                .get(
                    "/v1/grid?cell=6400&unit=phones&from="
                        + time(START)
                        + "&to="
                        + time(START + 5 * HOUR))
                .json()
                .get("complete_share")
                .asDouble())
        .isEqualTo(0.045);
  }

  /** The hours are read from finished segments, and 8 * HOUR is midnight in UTC. */
  @Test
  void arrivalsCountEachReturnAndNobodyWhoWasThereAlready() {
    station
        .stay("commuters", 900, 5 * HOUR, 5 * HOUR + 20)
        .stay("commuters", 900, 7 * HOUR + 40, 7 * HOUR + 60)
        .stay("late", 600, 8 * HOUR + 100, 9 * HOUR + 50);
    for (int hour = 5; hour <= 10; hour++) {
      station.publish(hour * HOUR - 2, hour * HOUR + 2);
    }
    cluster.world.runFor(2000);
    // Its visitors are then remembered.
    ask(PLACE, 5 * HOUR, 10 * HOUR, "'step':'1h','people':true");

    JsonNode answer = ask(PLACE, 5 * HOUR, 10 * HOUR, "'step':'1h','arrivals':true");

    StationCrowds.assertNear(answer.get("arrivals"), 2400, 0.03);
    assertThat(answer.at("/people/estimate/value").asInt()).isLessThan(2200);
    List<Integer> truth = List.of(900, 0, 900, 600, 0);
    for (int hour = 0; hour < truth.size(); hour++) {
      JsonNode point = answer.get("series").get(hour);
      assertThat(point.at("/arrivals/estimate/value").asInt(-999))
          .isCloseTo(truth.get(hour), within(60));
      assertThat(point.get("arrivals"))
          .isEqualTo(
              ask(PLACE, (5 + hour) * HOUR, (6 + hour) * HOUR, "'arrivals':true").get("arrivals"));
      assertThat(point.has("people")).isFalse();
    }
    assertThat(cluster.get("/v1/counts?places=*&from=-20s&to=now&arrivals=true&format=csv").text())
        .contains(
            ",people_method,arrivals,arrivals_low,arrivals_high,complete_share,unit,scale\r\n")
        .endsWith(",1,phones,\r\n");
  }

  @Test
  void arrivalsAreNotGivenForTheFutureOrAGap() {
    station.publish(0, 12);

    JsonNode answer = ask(PLACE, -6, 18, "'step':'1m','arrivals':true");

    assertThat(answer.at("/arrivals/estimate").isNull()).isTrue();
    assertThat(answer.get("series"))
        .map(point -> point.at("/arrivals/estimate").isObject())
        .containsExactly(false, true, true, false);
  }

  @ParameterizedTest
  @CsvSource({
    "step, place=Quay+Station&from=-1h&to=now&step=0w",
    "step, place=Quay+Station&from=-1h&to=now&step=1M",
    "step, place=Quay+Station&from=-1h&to=now&step=1w2d",
    "from, place=Quay+Station&from=2027-02-30&to=now&step=1mo",
    "from, place=Quay+Station&from=2026-03-29+02:30&to=now",
    "arrivals, place=Quay+Station&arrivals=yes",
    "arrivals, 'circle=10.1,45.1,500&arrivals=true'"
  })
  void aBadValueIsRefusedByItsField(String field, String query) {
    station.publish(0, 1);

    Reply reply = cluster.get("/v1/count?" + query);

    assertThat(reply.status()).isEqualTo(400);
    assertThat(reply.json().get("field").asText()).isEqualTo(field);
  }

  private JsonNode ask(String ground, long first, long end, String more) {
    return cluster
        .count(
            "{%s,'from':'%s','to':'%s',%s}"
                .formatted(ground, time(START + first), time(START + end), more))
        .json();
  }
}
