package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.StationCrowds.ALWAYS;
import static throng.gateway.StationCrowds.assertHolds;
import static throng.gateway.StationCrowds.assertNear;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What is no trend at a named place. The city is large, so its total hides no mistake. */
class PlaceForecastAnswerTest {
  private static final int DAY = 8640;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 8})
  void aTrainThatUnloadsInSoManyEpochs(int unloading) {
    StationCrowds station = new StationCrowds(1, 0).stay("staff", 300, 0, ALWAYS);
    for (int door = 0; door < unloading; door++) {
      station.stay("door " + door, 1200 / unloading, 100 + door, 118 + door);
    }
    station.publish(0, 100);
    for (int epoch = 100; epoch < 135; epoch++) {
      station.publish(epoch, epoch + 1);

      JsonNode answer = station.nextQuarter();

      assertThat(answer.at("/peak/estimate/value").asInt()).as("at %d", epoch).isLessThan(1800);
      assertThat(answer.at("/people/estimate/value").asInt())
          .as("at %d", epoch)
          .isLessThan(2 * 1500);
      assertThat(answer.at("/series/14/estimate/value").asInt()).isGreaterThan(240);
      assertThat(answer.at("/series/14/estimate/low").asInt()).isLessThan(330);
    }
    assertHolds(station.nextQuarter().get("peak"), 1400);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "30, 1", "0, 200", "30, 200"})
  void aBlankPlaceHasNoForecast(int phones, int epochs) {
    StationCrowds station = new StationCrowds(1, 0).stay("staff", phones, 0, ALWAYS);
    station.publish(0, epochs);

    JsonNode answer = station.nextQuarter();

    assertThat(answer.at("/forecast/peak").isNull()).isTrue();
    assertThat(answer.get("series").findValues("estimate")).hasSize(15).allMatch(JsonNode::isNull);
    for (String field : new String[] {"people", "peak", "mean"}) {
      assertThat(answer.get(field).get("estimate").isNull()).as(field).isTrue();
    }
  }

  @Test
  void anOutageOrItsEnd() {
    StationCrowds station =
        new StationCrowds(1, 0).stay("heard", 2000, 0, ALWAYS).stay("lost", 2000, 0, 60);
    station.stay("lost", 2000, 96, ALWAYS).publish(0, 60);
    station.cluster.publisher.wholeShards = FakePublisher.SHARDS / 2;
    station.publish(60, 64);

    assertHolds(station.nextQuarter().at("/series/14"), 4000);

    station.publish(64, 96);
    station.cluster.publisher.wholeShards = FakePublisher.SHARDS;
    station.publish(96, 99);

    assertNear(station.nextQuarter().at("/series/14"), 4000, 0.02);
    assertNear(station.nextQuarter().get("people"), 4000, 0.02);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, FakePublisher.SHARDS})
  void aFeedThatDiedOrWasClosedYesterday(int wholeShards) {
    StationCrowds station =
        new StationCrowds(1, 0).stay("all", 3000, 0, 72).stay("all", 3000, DAY, ALWAYS);
    station.publish(0, 72);
    station.cluster.publisher.wholeShards = wholeShards;
    station.publish(72, 160);
    station.cluster.publisher.wholeShards = FakePublisher.SHARDS;
    station.publish(DAY, DAY + 60);

    JsonNode answer = station.nextQuarter();

    assertThat(answer.at("/forecast/earlier_days").asInt()).isOne();
    // With full coverage the place did empty, as far as anybody can tell, and may do so again.
    assertNear(answer.at("/series/14"), 3000, wholeShards == 0 ? 0.02 : 1);
  }

  @ParameterizedTest
  @CsvSource({"30, 500, 1200", "0, 7000, 8000"})
  void aCrowdThatHasGatheredMayLeave(int comes, int leastLow, int mostLow) {
    StationCrowds station =
        new StationCrowds(1, 0).stay("staff", 600, 0, ALWAYS).stay("fans", 7400, comes, ALWAYS);
    station.publish(0, 3);
    station.publish(4 * 360 + 50, 4 * 360 + 90);

    JsonNode later = station.nextQuarter().at("/series/14");

    assertNear(later, 8000, 0.01);
    assertThat(later.at("/estimate/low").asInt()).isBetween(leastLow, mostLow);
  }

  @Test
  void theEndOfTheFirstMinStay() {
    StationCrowds station = new StationCrowds(1, 300_000).stay("all", 2000, 30, ALWAYS);
    station.since = 0;
    station.publish(0, 33);
    for (int epoch = 33; epoch < 80; epoch += 4) {
      station.publish(epoch, epoch + 4);

      assertNear(station.nextQuarter().get("peak"), 2000, 0.03);
      assertNear(station.nextQuarter().get("people"), 2000, 0.05);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void theHoldbacksNoiseAfterAGap(long seed) {
    StationCrowds station = new StationCrowds(seed, 0).stay("all", 600, 0, ALWAYS);
    station.publish(0, 12);
    station.publish(48, 50);

    assertNear(station.nextQuarter().get("people"), 600, 0.1);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 300_000})
  void passersByArePresentOnlyWithoutAMinStay(long minStayMillis) {
    StationCrowds station = new StationCrowds(1, minStayMillis).stay("staff", 600, 0, ALWAYS);
    station.driving = 2000;
    station.publish(0, 100);

    JsonNode answer = station.nextQuarter();

    for (String field : new String[] {"peak", "people"}) {
      assertNear(answer.get(field), minStayMillis == 0 ? 2600 : 600, 0.2);
      // They may yet stop there.
      assertHolds(answer.get(field), 2600);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 600})
  void aCrowdThatHasYetToProveItsStayMayDoSo(int staff) {
    StationCrowds station = new StationCrowds(1, 300_000).stay("staff", staff, 0, ALWAYS);
    station.standing = staff;
    station.publish(0, 40);
    assertThat(station.nextQuarter().at("/peak/estimate/high").asInt()).isLessThan(900);

    station.standing = staff + 3000;
    station.publish(40, 46);
    JsonNode answer = station.nextQuarter();

    for (String field : new String[] {"/peak", "/people", "/series/5", "/series/14"}) {
      assertHolds(answer.at(field), staff + 3000);
    }
  }

  /** The cells spread them beyond the station, and so don't show that it has more. */
  @Test
  void soMayAFewWhoJoinACrowd() {
    StationCrowds station = new StationCrowds(1, 300_000).stay("staff", 1000, 0, ALWAYS);
    station.standing = 1300;
    station.standingLevel = 4;
    station.publish(0, 40);

    assertHolds(station.nextQuarter().at("/series/5"), 1300);
  }

  @Test
  void soMayASmallCrowdInAnEmptyPlace() {
    StationCrowds station = new StationCrowds(1, 300_000);
    station.standing = 200;
    station.standingLevel = 4;
    station.publish(0, 40);

    assertHolds(station.nextQuarter().at("/series/5"), 290);
  }

  /** Its forecast may fill, so the window has an estimate although its past is blank. */
  @ParameterizedTest
  @CsvSource({"300000, 0", "300000, 400", "0, 400"})
  void anEmptyPlaceMayHaveNoVisitorsThoughACrowdMayCome(long minStayMillis, int driving) {
    StationCrowds station = new StationCrowds(1, minStayMillis);
    station.standing = driving == 0 ? 200 : 0;
    station.standingLevel = 4;
    station.driving = driving;
    station.publish(0, 40);

    JsonNode answer = station.ask(10, 130);

    assertHolds(answer.get("people"), 0);
    assertHolds(answer.get("peak"), 0);
  }

  @Test
  void anEmptyPlaceWithNobodyAroundItHasTooFew() {
    StationCrowds station = new StationCrowds(1, 300_000);
    station.publish(0, 40);

    assertThat(station.nextQuarter().at("/peak/estimate").isNull()).isTrue();
  }

  @Test
  void arrivalsMayStopAndEndWithThePhonesThereAre() {
    StationCrowds station = new StationCrowds(1, 0);
    for (int epoch = 0; epoch < 120; epoch++) {
      station.stay("at " + epoch, 100, epoch, epoch + 10);
    }
    station.phones = 4000;
    station.publish(0, 120);

    JsonNode people = station.nextQuarter().get("people");

    assertHolds(people, 1000);
    assertNear(people, 4000, 0);
  }

  @Test
  void aRealTrendStopsAtAllThePhonesThereAre() {
    StationCrowds station = new StationCrowds(1, 0);
    for (int epoch = 0; epoch < 60; epoch++) {
      station.stay("at " + epoch, 50, epoch, ALWAYS);
    }
    station.phones = 4000;
    station.publish(0, 60);

    JsonNode answer = station.nextQuarter();

    assertNear(answer.at("/series/1"), 3500, 0.05);
    assertThat(answer.at("/peak/estimate/value").asInt()).isEqualTo(4000);
  }
}
