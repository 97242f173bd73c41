package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static throng.gateway.StationCrowds.ALWAYS;
import static throng.gateway.StationCrowds.SLOT;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.KeyScope;

class EventForecastTest extends StationWithPast {
  /** The earlier match began five hours and two minutes earlier in the day, and 100 days ago. */
  @ParameterizedTest
  @ValueSource(strings = {PLACE, AREA})
  void aDeclaredEventFollowsTheEarlierOnesAtAnyTimeOfDay(String where) {
    long today = 100 * DAY + 5 * HOUR + 12;
    rush(0, 8000);
    now(today);
    String events = ",'events':[%s,%s]".formatted(event(today + HOUR), event(HOUR));

    assertThat(in50Minutes(0, where, "").at("/mean/estimate/value").asInt()).isLessThan(500);
    assertAbout(in50Minutes(0, where, events), 8000);
    assertThat(
            cellOfTheHall(
                cluster.post("/v1/grid", "{'cell':1600,'time':'+50m'" + events + "}").json()))
        .isCloseTo(8000, withinPercentage(5));
  }

  /** The earlier match was at a quiet time of day, and brought nobody here. */
  @ParameterizedTest
  @ValueSource(strings = {PLACE, AREA})
  void aDeclaredEventDoesNotHideTheDailyRush(String where) {
    rush(0, 0);
    for (int day = 1; day < 4; day++) {
      rush(day * DAY + 10 * HOUR, 3000);
    }
    long today = 4 * DAY + 10 * HOUR;
    now(today);
    String events = ",'events':[%s,%s]".formatted(event(HOUR), event(today + HOUR));

    assertAbout(in50Minutes(0, where, events), 3000);
    assertThat(
            cellOfTheHall(
                cluster.post("/v1/grid", "{'cell':1600,'time':'+50m'" + events + "}").json()))
        .isCloseTo(3000, withinPercentage(5));
  }

  /** Its 5,000 fans came at a quiet time or in the rush of 3,000, and today they do the other. */
  @ParameterizedTest
  @CsvSource({"0, 5000, 10, 8000", "10, 8000, 0, 5000", "10, 8000, 10, 8000"})
  void anEventComesOnTopOfTheDailyPattern(int thenHour, int then, int todayHour, int expected) {
    rush(thenHour * HOUR, then);
    for (int day = 1; day < 4; day++) {
      rush(day * DAY, 0);
      rush(day * DAY + 10 * HOUR, 3000);
    }
    long today = 4 * DAY + todayHour * HOUR;
    now(today);
    String events =
        ",'events':[%s,%s]".formatted(event((thenHour + 1) * HOUR), event(today + HOUR));

    assertAbout(in50Minutes(0, PLACE, events), expected);
  }

  /** Both matches' platforms fill for four minutes, and a train empties them before each mark. */
  @Test
  void anEventsPeakBetweenTheFiveMinuteMarksIsForecast() {
    long today = 3 * DAY + 2 * HOUR;
    station.stay("staff", 200, -ALWAYS, ALWAYS);
    for (int train = 0; train < 3; train++) {
      station.stay("train " + train, 500 * (train + 1), train * SLOT + 5, (train + 1) * SLOT - 1);
    }
    station.publish(0, 3 * SLOT);
    station.publish(today, today + 2);

    JsonNode answer =
        cluster
            .count("{%s,'to':'+14m','events':[%s,%s]}".formatted(PLACE, event(0), event(today)))
            .json();

    assertThat(answer.at("/peak/estimate/value").asInt()).isCloseTo(1700, withinPercentage(10));
  }

  /** Otherwise moving an earlier event by an epoch at a time would read it epoch by epoch. */
  @Test
  void aKeyWithAFinestStepFollowsEventsOnlyInWholeSteps() {
    long today = 3 * DAY + 2 * HOUR;
    station.stay("staff", 200, -ALWAYS, ALWAYS);
    station.stay("train", 1500, SLOT + 11, 2 * SLOT + 9);
    station.publish(0, 4 * SLOT);
    station.publish(today, today + SLOT);
    createKey(new KeyScope("", List.of(), 0, 300_000, 0, List.of()));

    List<JsonNode> answers =
        Stream.of(event(0), event(3))
            .map(
                then ->
                    "{%s,'to':'+10m','step':'5m','events':[%s,%s]}"
                        .formatted(PLACE, then, event(today)))
            .map(body -> askWithKey("/v1/count", body))
            .toList();

    assertThat(answers.get(0).at("/forecast/peak").asInt()).isGreaterThan(1000);
    assertThat(answers.get(1)).isEqualTo(answers.get(0));
    assertThat(answers.get(0).at("/forecast/peak_time").asText()).matches(".*[05]:00Z");
  }

  @Test
  void eventsWithNoDataLeaveTheEarlierDays() {
    rush(0, 3000);
    now(3 * DAY);

    String events = ",'events':[{'start':'+1h','end':'+3h'},%s]".formatted(event(DAY + 9 * HOUR));

    assertThat(in50Minutes(0, PLACE, events)).isEqualTo(in50Minutes(0, PLACE, ""));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {'start':'+1h','end':'+3h'}                 | events          | must be a list
          ['+1h']                                     | events[0]       | must be an object
          [{'start':'+1h'}]                           | events[0].end   | is needed
          [{'start':'+1h','end':'+3h','fans':9}]      | events[0].fans  | no such field
          [{'start':'2027-01-05T25:00','end':'+3h'}]  | events[0].start | 25:00
          [{'start':'+3h','end':'+1h'}]               | events[0].end   | is before
          """)
  void aBadEventIsRefusedByItsName(String events, String field, String cause) {
    now(0);

    for (GatewayCluster.Reply reply :
        List.of(
            cluster.count("{%s,'to':'+5m','events':%s}".formatted(PLACE, events)),
            cluster.post("/v1/grid", "{'time':'+5m','events':%s}".formatted(events)))) {
      assertThat(reply.status()).isEqualTo(400);
      assertThat(reply.json().get("field").asText()).isEqualTo(field);
      assertThat(reply.json().get("detail").asText()).contains(cause);
    }
  }

  /** The gateway has the last hour, but has yet to read the earlier event. */
  @ParameterizedTest
  @ValueSource(strings = {PLACE, AREA})
  void aSlowReadOfThePastChangesNothingInTheAnswer(String where) {
    rush(0, 8000);
    long today = 2 * DAY + 7 * HOUR;
    station.stay("staff", 400, today - HOUR, ALWAYS).standing = 400;
    station.publish(today - SLOT, today + 1);
    String events = ",'events':[%s,%s]".formatted(event(today + HOUR), event(HOUR));
    String question = "{%s,'from':'+50m'%s}".formatted(where, events);
    in50Minutes(0, where, "");
    cluster.servers.forEach(server -> server.pause());

    var slow =
        cluster.send(0, GatewayCluster.request(GatewayCluster.KEY, "POST", "/v1/count", question));
    cluster.world.runFor(3000);
    assertThat(slow).isNotDone();
    cluster.servers.forEach(server -> server.resume());

    GatewayCluster.Reply reply = cluster.world.await(slow);
    assertThat(reply.json().at("/mean/estimate/value").isNumber()).isTrue();
    assertThat(reply.text()).isEqualTo(cluster.count(1, question).text());
  }
}
