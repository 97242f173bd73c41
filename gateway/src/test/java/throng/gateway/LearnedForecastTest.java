package throng.gateway;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.time;
import static throng.gateway.StationCrowds.ALWAYS;
import static throng.gateway.StationCrowds.SLOT;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Streams;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Completeness;
import throng.model.KeyScope;
import throng.model.PartnerKey;
import throng.protocol.PlaceProtocol;
import throng.protocol.Slice;
import throng.protocol.TileProtocol;

/**
 * A station with earlier days. Epochs count from {@code START}, and only those that a forecast
 * learns from are published.
 */
class LearnedForecastTest {
  private static final int HOUR = 360;
  private static final int DAY = 8640;
  private static final String PLACE = "'place':'Quay Station'";
  private static final String AREA =
      "'area':{'type':'Circle','center':[10.082,45.057],'radius':500}";

  private final StationCrowds station = new StationCrowds(1, 0);
  private final GatewayCluster cluster = station.cluster;

  @ParameterizedTest
  @ValueSource(strings = {PLACE, AREA})
  void whatIsBlankNowAndFillsEveryDayHasAForecastThatEveryGatewayGives(String where) {
    for (int day = 0; day < 4; day++) {
      rush(day * DAY, 3000);
    }
    now(4 * DAY);

    JsonNode answer = in50Minutes(0, where, "");

    assertAbout(answer, 3000);
    assertThat(answer.at("/mean/estimate/low").asInt()).isGreaterThan(2000);
    assertThat(answer.at("/forecast/earlier_days").asInt()).isEqualTo(4);
    assertThat(in50Minutes(1, where, "")).isEqualTo(answer).isEqualTo(in50Minutes(0, where, ""));
  }

  @Test
  void aForecastDoesNotDependOnWhatElseWasAsked() {
    for (int day = 0; day < 4; day++) {
      rush(day * DAY, 3000 + 500 * day);
    }
    now(4 * DAY);
    String features =
        IntStream.range(0, 400)
            .mapToObj(size -> hall(size).replace("'area'", "'geometry'"))
            .map("{'type':'Feature',%s}"::formatted)
            .collect(joining(","));

    GatewayCluster.Reply batch =
        cluster.post(
            "/v1/counts",
            "{'areas':{'type':'FeatureCollection','features':[%s]},'from':'+50m','forecast':true}"
                .formatted(features));

    assertThat(batch.status()).as(batch.text()).isEqualTo(200);
    JsonNode answers = batch.json().get("answers");
    assertThat(answers)
        .hasSize(400)
        .allMatch(answer -> answer.at("/forecast/earlier_days").asInt() == 4);
    for (int at : List.of(399, 200, 0)) {
      JsonNode inBatch = ((ObjectNode) answers.get(at)).without(List.of("id", "name"));
      assertThat(inBatch)
          .isEqualTo(in50Minutes(1, hall(at), ""))
          .isEqualTo(in50Minutes(0, hall(at), ""));
    }
  }

  @Test
  void aNewAreaWhereAnotherWasLearnedNeedsOnlyTwoHoursOfThreeDaysFromStorage() {
    for (int day = 0; day < 6; day++) {
      rush(day * DAY, 3000);
    }
    now(6 * DAY);
    in50Minutes(0, hall(99), "");
    List<Slice> read = new ArrayList<>();
    cluster.world.tap(
        delivery -> {
          delivery
              .request(TileProtocol.WEIGHTS)
              .ifPresent(call -> read.addAll(call.request().slices()));
          CountCalls.of(delivery).ifPresent(call -> read.addAll(call.request().slices()));
        });

    JsonNode answer = in50Minutes(0, hall(0), "");

    assertThat(read.stream().map(slice -> slice.span() - START / HOUR))
        .filteredOn(hour -> hour < 6 * 24 - 1)
        .containsOnly(72L, 73L, 96L, 97L, 120L, 121L);
    assertAbout(answer, 3000);
    assertThat(answer.at("/forecast/earlier_days").asInt()).isEqualTo(6);
    assertThat(answer).isEqualTo(in50Minutes(1, hall(0), ""));
  }

  /** Each is a little wider than the last. */
  private static String hall(int size) {
    return "'area':{'type':'Polygon','coordinates':[[[10.076,45.052],[E,45.052],[E,45.062],[10.076,45.062],[10.076,45.052]]]}"
        .replace("E", Double.toString(10.088 + size / 1e5));
  }

  @Test
  void aPlaceThatIsWatchedHasItsNextHourLearnedBeforehand() {
    for (int hour = 0; hour < 4; hour++) {
      station.publish(hour * HOUR, hour * HOUR + 1);
    }
    station.publish(DAY + HOUR - 3, DAY + HOUR - 1);
    in50Minutes(0, PLACE, "");
    List<Long> hoursRead = new ArrayList<>();
    cluster.world.tap(
        delivery ->
            delivery.request(PlaceProtocol.COLUMNS).stream()
                .flatMap(read -> read.request().slices().stream())
                .forEach(slice -> hoursRead.add(slice.span() - START / HOUR)));

    station.publish(DAY + HOUR - 1, DAY + HOUR);
    in50Minutes(0, PLACE, "");
    cluster.world.runFor(1000);

    assertThat(hoursRead).as("only the next hour needs yesterday's fourth").contains(3L);

    hoursRead.clear();
    station.publish(DAY + HOUR, DAY + HOUR + 1);

    assertThat(in50Minutes(0, PLACE, "").at("/forecast/earlier_days").asInt()).isOne();
    assertThat(hoursRead).doesNotContain(3L);
    assertThat(in50Minutes(0, PLACE, "")).isEqualTo(in50Minutes(1, PLACE, ""));
  }

  @Test
  void aHeatMapLearnsFromEarlierDaysToo() {
    rush(0, 3000);
    now(DAY);

    JsonNode map = cluster.post("/v1/grid", "{'cell':1600,'time':'+50m'}").json();

    assertThat(map.at("/forecast/earlier_days").asInt()).isOne();
    assertThat(cellOfTheHall(map)).isCloseTo(3000, withinPercentage(5));
  }

  /** Only yesterday is among the few days that a whole map reads. */
  @Test
  void itsBusiestCellsLearnFromAllDays() {
    for (int day = 0; day < 4; day++) {
      rush(day * DAY, day == 3 ? 9000 : 3000);
    }
    now(4 * DAY);

    JsonNode map = cluster.post("/v1/grid", "{'cell':1600,'time':'+50m'}").json();

    assertThat(cellOfTheHall(map))
        .isLessThan(6000)
        .isCloseTo(
            in50Minutes(0, AREA, "").at("/mean/estimate/value").asDouble(), withinPercentage(5));
  }

  @ParameterizedTest
  @ValueSource(strings = {PLACE, AREA})
  void anOutageTeachesNothing(String where) {
    rush(0, 3000);
    cluster.publisher.wholeShards = 2;
    for (int day = 1; day < 4; day++) {
      rush(day * DAY, 800);
    }
    cluster.publisher.wholeShards = FakePublisher.SHARDS;
    now(4 * DAY);

    JsonNode answer = in50Minutes(0, where, "");

    assertAbout(answer, 3000);
    assertThat(answer.at("/forecast/earlier_days").asInt()).isOne();
  }

  /** Each of those days lacks only a twentieth of its phones, by its own account. */
  @ParameterizedTest
  @ValueSource(strings = {PLACE, AREA})
  void norDoesAnEpochThatIsNotComplete(String where) {
    cluster.publisher.completeness =
        new Completeness(
            Completeness.WHOLE,
            Completeness.WHOLE,
            new Completeness.Patch(0, 950_000, 50_000, Completeness.State.SHORT),
            List.of(),
            List.of(),
            List.of());
    rush(0, 3000);
    cluster.publisher.completeness = Completeness.COMPLETE;
    now(DAY);

    assertThat(in50Minutes(0, where, "").at("/forecast/earlier_days").asInt(-1)).isZero();
    assertThat(
            cluster
                .post("/v1/grid", "{'time':'+50m'}")
                .json()
                .at("/forecast/earlier_days")
                .asInt(-1))
        .isZero();
  }

  /** Rome's clocks go forward on 28 March, so the rush then comes an hour earlier by UTC. */
  @Test
  void daysAreLocal() {
    long sunday = cluster.world.parameters().epochs().at(millis("2027-03-28T15:00:00Z")) - START;
    for (int ago = 3; ago > 0; ago--) {
      rush(sunday - ago * DAY + HOUR, 3000);
    }
    now(sunday);
    assertThat(in50Minutes(0, PLACE, "").at("/mean/estimate/value").asInt()).isLessThan(500);

    cluster.publisher.setTimeZone(ZoneId.of("Europe/Rome"));

    assertAbout(in50Minutes(0, PLACE, ""), 3000);
    assertThat(cluster.get("/v1/info").json().get("time_zone").asText()).isEqualTo("Europe/Rome");
  }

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

  /** The rush was a week ago, and a forecast that learned from it would show it. */
  @ParameterizedTest
  @CsvSource({"6, false", "7, true"})
  void aForecastLearnsOnlyFromTheKeysHistory(int days, boolean seen) {
    rush(0, 3000);
    now(7 * DAY);
    createKey(new KeyScope("", List.of(), days * 86_400_000L, 0, 0, List.of()));

    JsonNode count = askWithKey("/v1/count", "{%s,'from':'+50m'}".formatted(PLACE));
    JsonNode grid = askWithKey("/v1/grid", "{'cell':1600,'time':'+50m'}");

    assertThat(count.at("/mean/estimate/value").asInt() > 1000).isEqualTo(seen);
    assertThat(cellOfTheHall(grid) > 1000).isEqualTo(seen);
  }

  private void createKey(KeyScope scope) {
    cluster.publisher.change(
        cluster.world.catalog().places(),
        List.of(new PartnerKey("own", PartnerKey.hashOf("own"), 1e6, 1e9, false, scope)));
  }

  private JsonNode askWithKey(String path, String body) {
    GatewayCluster.Reply reply = cluster.call(GatewayCluster.request("own", "POST", path, body));
    assertThat(reply.status()).as(reply.text()).isEqualTo(200);
    return reply.json();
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
          [{'start':'2027-01-05T17:00','end':'+3h'}]  | events[0].start | offset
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

  /** Nobody is there until five minutes after the start, and all are after half an hour. */
  private void rush(long start, int phones) {
    for (int part = 0; part < 5; part++) {
      station.stay(start + " " + part, phones / 5, start + (2 + part) * SLOT, start + 2 * HOUR);
    }
    for (int slot = -12; slot <= 13; slot++) {
      station.standing = phones / 5 * Math.max(0, Math.min(5, slot - 1));
      station.publish(start + slot * SLOT, start + slot * SLOT + 1);
      if (slot == 10) {
        // A heat map reads the very epoch that matches its own.
        station.publish(start + slot * SLOT + 1, start + slot * SLOT + 2);
      }
    }
    station.standing = 0;
  }

  private void now(long epoch) {
    station.publish(epoch - 1, epoch + 1);
  }

  private JsonNode in50Minutes(int gateway, String where, String more) {
    return cluster
        .count(gateway, "{%s,'from':'+50m','forecast':true%s}".formatted(where, more))
        .json();
  }

  /** A drawn area also gets its share of the rest object. */
  private static void assertAbout(JsonNode answer, int phones) {
    assertThat(answer.at("/mean/estimate/value").asInt()).isCloseTo(phones, withinPercentage(5));
  }

  /** The fullest but for the far corner's. */
  private static double cellOfTheHall(JsonNode map) {
    return Streams.stream(map.at("/cells/estimate/value"))
        .skip(1)
        .flatMap(Streams::stream)
        .mapToDouble(JsonNode::asDouble)
        .max()
        .orElseThrow();
  }

  private static String event(long start) {
    return "{'start':'%s','end':'%s'}"
        .formatted(time(START + start), time(START + start + 2 * HOUR));
  }

  private static long millis(String time) {
    return Instant.parse(time).toEpochMilli();
  }
}
