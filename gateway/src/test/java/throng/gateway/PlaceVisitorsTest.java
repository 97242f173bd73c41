package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.StationCrowds.ALWAYS;
import static throng.gateway.StationCrowds.SLOT;
import static throng.gateway.StationCrowds.assertHolds;
import static throng.gateway.StationCrowds.assertNear;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Bounds;
import throng.model.Place;
import throng.model.VaguePhones;

/** A named place's different visitors, where its numbers leave something unsaid. */
class PlaceVisitorsTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void trainsAfterTheLastLadderCountInFull(long seed) {
    StationCrowds station = new StationCrowds(seed, 0).stay("staff", 300, 0, ALWAYS);
    for (int comes : new int[] {121, 128, 135}) {
      station.stay("train " + comes, 1000, comes, comes + 6);
    }
    station.publish(0, 147);

    assertNear(station.ask(27, 147).get("people"), 3300, 0.03);
  }

  @Test
  void aCrowdThatComesAfterTheLastLadderMayBeOneThatLeft() {
    StationCrowds station =
        new StationCrowds(1, 0).stay("fans", 5000, 0, 40).stay("fans", 5000, 155, ALWAYS);
    station.publish(0, 170);

    assertNear(station.ask(0, 170).get("people"), 5000, 0.03);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 114, 120})
  void aCrowdThatStepsOutAfterTheLastLadderMayBeBack(int from) {
    StationCrowds station = new StationCrowds(1, 0).stay("seated", 1500, 0, ALWAYS);
    station.stay("out", 1500, 0, 122).stay("out", 1500, 140, ALWAYS).publish(0, 147);

    JsonNode people = station.ask(from, 147).get("people");

    assertNear(people, 3000, 0.03);
    assertThat(people.get("count").asInt()).isBetween(2800, 3000);
  }

  @Test
  void withNoNotesTheRangeHoldsThatTheyAreBack() {
    StationCrowds station = new StationCrowds(1, 0).stay("seated", 1500, 0, ALWAYS);
    station.noted = false;
    station.stay("out", 1500, 0, 122).stay("out", 1500, 140, ALWAYS).publish(0, 147);

    assertHolds(station.ask(0, 147).get("people"), 3000);
  }

  /** Some step out in each slot, and trains bring others. */
  @ParameterizedTest
  @ValueSource(ints = {0, 7})
  void visitorsNeverFallAsAWindowGrows(int from) {
    StationCrowds station = new StationCrowds(1, 0).stay("seated", 4000, 0, ALWAYS);
    for (int slot = 0; slot < 6; slot++) {
      station.stay("smokers", 200, SLOT * slot - 10, SLOT * slot + 12);
      station.stay("train " + slot, 40, SLOT * slot + 3, SLOT * slot + 9);
    }
    station.publish(0, 6 * SLOT);

    List<JsonNode> people =
        IntStream.range(from + 1, 6 * SLOT)
            .mapToObj(to -> station.ask(from, to).get("people"))
            .toList();

    for (String field : List.of("/count", "/min", "/estimate/value")) {
      assertThat(people.stream().map(each -> each.at(field).asInt())).as(field).isSorted();
    }
    assertNear(people.get(people.size() - 1), 4440, 0.02);
  }

  /** One crowd leaves for good and one steps out, on either side of the window's start. */
  @ParameterizedTest
  @CsvSource({"18, 54, 3000", "54, 18, 6000"})
  void thoseWhoCameBackMayAllBeOnOneSideOfTheStart(int leaves, int stepsOut, int truth) {
    StationCrowds station = new StationCrowds(1, 0).stay("first", 3000, 0, leaves);
    station.stay("second", 3000, 0, stepsOut).stay("second", 3000, 72, ALWAYS).publish(0, 240);

    assertHolds(station.ask(42, 240).get("people"), truth);
  }

  @Test
  void aCrowdInAPlaceThatWasEmptyIsNotTooFew() {
    StationCrowds station = new StationCrowds(1, 0).stay("fans", 5000, 125, ALWAYS);
    station.publish(0, 147);

    JsonNode answer = station.ask(27, 147);

    assertNear(answer.get("people"), 5000, 0.03);
    assertNear(answer.get("mean"), 5000 * 22 / 120, 0.06);
    assertThat(station.ask(27, 120).at("/people/estimate").isNull()).isTrue();
  }

  /** Midnight is at epoch 2,880. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2520})
  void aPlaceThatACrowdHasLeftHasTooFew(int start) {
    StationCrowds station = new StationCrowds(1, 0).stay("crowd", 400, start + 100, start + 132);
    station.publish(start + 60, start + 540);

    for (int from = start + 144; from < start + 180; from += 6) {
      assertThat(station.ask(from, from + 360).at("/people/estimate").isNull()).isTrue();
    }
  }

  /** The crowd has no visit left, and is awake in epochs 20 to 39. */
  @ParameterizedTest
  @CsvSource({"10, 25", "10, 35", "10, 50", "10, 65", "25, 50"})
  void aCrowdThatWakesWithNoVisitIsWithinTheBounds(int from, int to) {
    StationCrowds station = new StationCrowds(1, 0).stay("staff", 300, 0, ALWAYS);
    station.wake("dozers", 1000, 20, 40).publish(0, 65);

    JsonNode people = station.ask(from, to).get("people");

    assertNear(people, 1300, 0.05);
    assertThat(1300).isBetween(people.get("min").asInt(), people.get("max").asInt());
  }

  /** The ladder's stored number is within what the visits allow, but not with its holdback. */
  @Test
  void aLadderShowsCrowdsThatWokeInTurn() {
    StationCrowds station = new StationCrowds(1, 0).stay("staff", 300, 0, ALWAYS);
    station.wake("some", 340, 0, 15).wake("others", 340, 15, 30).publish(0, 35);

    JsonNode people = station.ask(0, 35).get("people");

    assertNear(people, 980, 0.05);
    assertThat(people.get("max").asInt()).isGreaterThanOrEqualTo(980);
  }

  @Test
  void crowdsThatWakeInTurnWithNoVisitAreAllVisitors() {
    StationCrowds station = new StationCrowds(1, 0).stay("staff", 300, 0, ALWAYS);
    station.wake("some", 1000, 0, 15).wake("others", 1000, 15, 30).publish(0, 25);

    assertHolds(station.ask(5, 25).get("people"), 2300);
  }

  @Test
  void thoseWhoCameInAnOutageMayHaveYetToProveTheirStay() {
    StationCrowds station =
        new StationCrowds(1, 120_000).stay("heard", 1500, 0, ALWAYS).stay("lost", 1500, 42, ALWAYS);
    station.cluster.publisher.wholeShards = FakePublisher.SHARDS / 2;
    station.publish(0, 30);
    station.cluster.publisher.wholeShards = FakePublisher.SHARDS;
    station.publish(30, 60);

    for (String field : List.of("people", "peak", "mean")) {
      assertHolds(station.ask(35, 36).get(field), 3000);
      assertHolds(station.ask(32, 41).get(field), 3000);
      assertThat(station.ask(50, 60).at("/" + field + "/estimate/high").asInt()).isLessThan(3500);
    }
  }

  @Test
  void afterLostMemoryTheRangeHoldsThoseWhoHaveYetToProveTheirStay() {
    StationCrowds station =
        new StationCrowds(1, 120_000).stay("kept", 2000, 0, ALWAYS).stay("lost", 1000, 0, 30);
    station.stay("lost", 1000, 42, ALWAYS).publish(0, 30);
    station.since = 30;
    station.publish(30, 60);

    for (String field : List.of("people", "peak", "mean")) {
      assertHolds(station.ask(35, 36).get(field), 3000);
      assertHolds(station.ask(32, 41).get(field), 3000);
      assertHolds(station.ask(25, 55).get(field), 3000);
      assertNear(station.ask(50, 60).get(field), 3000, 0.03);
    }
  }

  @Test
  void aPlaceHasItsShareOfThePhonesWithNoPosition() {
    StationCrowds station = new StationCrowds(1, 0).stay("placed", 3000, 0, ALWAYS);
    // The rest object has 100 of them.
    station.cluster.publisher.state(new VaguePhones(400, 100, 0));
    station.publish(0, 40);

    for (String field : List.of("people", "peak", "mean")) {
      assertNear(station.ask(0, 40).get(field), 4000, 0.02);
      assertHolds(station.ask(0, 40).get(field), 3000);
      assertHolds(station.ask(0, 40).get(field), 5000);
    }
  }

  @Test
  void aFewPhonesWithNoVisitLeftAreWithinTheBounds() {
    StationCrowds station = new StationCrowds(1, 0).stay("staff", 300, 0, ALWAYS);
    station.refused = 60;
    station.publish(0, 40);

    JsonNode mean = station.ask(20, 30).get("mean");

    assertHolds(mean, 360);
    assertThat(mean.get("max").asInt()).isGreaterThanOrEqualTo(360);
  }

  @Test
  void thoseWhoLeftJustBeforeAWindowAreNewToItWhenTheyComeBack() {
    StationCrowds station = new StationCrowds(1, 0).stay("staff", 500, 0, ALWAYS);
    for (int i = 0; i < 10; i++) {
      station.stay("cars" + i, 100, 10 + i, 11 + i).stay("cars" + i, 100, 40 + i, 41 + i);
    }
    station.publish(0, 55);

    JsonNode people = station.ask(35, 55).get("people");

    assertNear(people, 1500, 0.05);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theRangeIsWideOnlyWhereTrafficIsStatedAtTheEdge(boolean atEdge) {
    StationCrowds station = new StationCrowds(1, 0).stay("staff", 200, 0, ALWAYS);
    for (int epoch = 1; epoch < 30; epoch++) {
      station.stay((atEdge ? StationCrowds.AT_EDGE : "cars") + epoch, 100, epoch, epoch + 1);
    }
    station.publish(0, 30);

    int low = station.ask(0, 30).at("/people/estimate/low").asInt();

    assertThat(low).isBetween(atEdge ? 0 : 2700, atEdge ? 250 : 3100);
  }

  /** The cars are on a road just outside. */
  @ParameterizedTest
  @ValueSource(ints = {15, 40, 60, 85})
  void theRangeOfThosePresentAllowsForLightTraffic(int cars) {
    StationCrowds station = new StationCrowds(1, 0).stay("staff", 200, 0, ALWAYS);
    for (int epoch = 0; epoch < 30; epoch++) {
      station.stay(StationCrowds.AT_EDGE + epoch, cars, epoch, epoch + 1);
    }
    station.publish(0, 30);

    assertHolds(station.ask(0, 30).get("mean"), 200);
    assertHolds(station.ask(0, 30).get("peak"), 200);
  }

  /** They are so few that their second visits are not stated. */
  @Test
  void carsThatStrayedInEarlierMayBeStraysAgain() {
    StationCrowds station = new StationCrowds(1, 0).stay("staff", 200, 0, ALWAYS);
    station.stay(StationCrowds.AT_EDGE, 110, 5, 6).stay(StationCrowds.AT_EDGE, 110, 70, 71);
    station.publish(0, 90);

    assertHolds(station.ask(60, 90).get("people"), 200);
  }

  /** None of the crowd has a visit left, so it is in no count. */
  @Test
  void aCrowdThatWalksInASeventhTimeIsWithinTheBounds() {
    StationCrowds station = new StationCrowds(1, 0).stay("staff", 300, 0, ALWAYS);
    station.refused = 1000;
    station.publish(0, 40);

    for (String field : List.of("people", "peak", "mean")) {
      JsonNode numbers = station.ask(0, 40).get(field);
      assertHolds(numbers, 1300);
      assertThat(numbers.get("max").asInt()).isGreaterThanOrEqualTo(1300);
    }
  }

  @Test
  void theEndOfABlankIsNoArrival() {
    StationCrowds station = new StationCrowds(1, 0).stay("staff", 110, 0, ALWAYS);
    for (int outing = 0; outing < 5; outing++) {
      station.stay("staff", 110, -10 - outing, -9 - outing);
    }
    station.gateOpen = false;
    station.publish(0, 10);
    station.gateOpen = true;
    station.publish(10, 20);

    assertNear(station.ask(2, 20).get("people"), 110, 0.3);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 12})
  void thoseWhoStayThroughARestartAreOneVisitor(int minStay) {
    StationCrowds station =
        new StationCrowds(1, minStay * 10_000L)
            .stay("staff", 1000, minStay, 60)
            .stay("staff", 1000, 60 + minStay, ALWAYS);
    station.publish(0, 60);
    station.since = 60;
    station.publish(60, 120);

    JsonNode people = station.ask(0, 120).get("people");

    assertNear(people, 1000, 0.08);
    assertThat(people.get("count").asInt()).isBetween(800, 1000);
  }

  /** The feeds stop, and start again, one after the other and within an epoch. */
  @ParameterizedTest
  @ValueSource(ints = {2, 40})
  void soAreThoseWhoseFeedsStopAndStartInTheirOwnTime(int apart) {
    StationCrowds station = new StationCrowds(1, 0);
    station.stay("first feed", 1700, 0, 60).stay("second feed", 4250, 0, 60 - apart);
    station.stay("first feed", 1700, 60, ALWAYS).stay("second feed", 4250, 60 + apart, ALWAYS);
    station.publish(0, 60);
    station.since = 60;
    station.publish(60, 110);

    JsonNode people = station.ask(3, 110).get("people");

    assertNear(people, 5950, 0.02);
    assertThat(people.get("count").asInt()).isBetween(5700, 6000);
  }

  @Test
  void aPlaceThatWasMovedHasTheVisitorsOfBothGrounds() {
    StationCrowds station =
        new StationCrowds(1, 0).stay("old", 1000, 0, SLOT).stay("new", 600, SLOT, ALWAYS);

    JsonNode people = visitorsIfRedrawnAs(station, new Bounds(10.01, 45.01, 10.03, 45.03));

    assertNear(people, 1600, 0.05);
    assertThat(people.get("count").asInt()).isBetween(1350, 1600);
  }

  @Test
  void aMarginAroundAPlaceDoesNotCountItsCrowdAgain() {
    StationCrowds station =
        new StationCrowds(1, 0).stay("staff", 1000, 0, SLOT).stay("staff", 1000, SLOT, ALWAYS);

    JsonNode people = visitorsIfRedrawnAs(station, new Bounds(10.065, 45.045, 10.1, 45.07));

    assertNear(people, 1000, 0.05);
    assertThat(people.get("count").asInt()).isBetween(800, 1000);
  }

  @Test
  void thoseInTheMarginAreNewVisitors() {
    StationCrowds station =
        new StationCrowds(1, 0)
            .stay("train", 4000, 5, 10)
            .stay("staff", 1000, 0, SLOT)
            .stay("staff", 1000, SLOT, ALWAYS)
            .stay("neighbours", 3000, SLOT, ALWAYS);

    JsonNode people = visitorsIfRedrawnAs(station, new Bounds(10.065, 45.045, 10.1, 45.07));

    assertNear(people, 8000, 0.02);
    assertThat(people.get("count").asInt()).isBetween(7700, 8000);
  }

  /** Midnight is at epoch 2,880, and the day's first ladder 30 epochs later. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aCrowdThatReplacesAnotherAtMidnightMayBeAllNew(long seed) {
    StationCrowds station =
        new StationCrowds(seed, 0).stay("late", 400, 0, 2880).stay("early", 400, 2880, ALWAYS);
    station.publish(2850, 2910);

    for (int from = 2850; from < 2880; from += 7) {
      assertHolds(station.ask(from, 2884).get("people"), 800);
      assertThat(station.ask(from, 2910).at("/people/estimate/value").asInt()).isBetween(720, 880);
    }
  }

  /** The holdback is so uncertain that one range in ten may miss. */
  @Test
  void theMeanOfAPlaceThatIsEmptyBetweenTrainsIsInRange() {
    StationCrowds station = new StationCrowds(1, 0);
    for (int train = 0; train < 100; train++) {
      station.stay("train " + train, 240, 2 * train, 2 * train + 1);
    }
    station.publish(0, 200);

    assertThat(IntStream.range(0, 100).mapToObj(i -> station.ask(2 * i, 2 * i + 2).get("mean")))
        .filteredOn(mean -> mean.at("/estimate/low").asInt() > 120)
        .hasSizeLessThanOrEqualTo(10);
  }

  @Test
  void aCrowdThatProvesItsStayAgainInANewShapeCountsOnce() {
    StationCrowds station =
        new StationCrowds(1, 60_000).stay("all", 1000, 0, SLOT).stay("all", 1000, SLOT + 6, ALWAYS);

    JsonNode people = visitorsIfRedrawnAs(station, new Bounds(10.065, 45.045, 10.1, 45.07));

    assertNear(people, 1000, 0.08);
    assertThat(people.get("count").asInt()).isBetween(800, 1000);
  }

  /** Proxies keep no phone through a restart, so the two runs store the same. */
  @Test
  void oneCrowdOrTwoOnEitherSideOfARestartAreBothInRange() {
    JsonNode people = acrossRestart("first");

    assertThat(acrossRestart("second")).isEqualTo(people);
    assertThat(people.get("method").asText()).isEqualTo("visits");
    assertHolds(people, 1000);
    assertHolds(people, 2000);
    assertThat(people.get("max").asInt()).isGreaterThanOrEqualTo(2000);
  }

  private static JsonNode acrossRestart(String later) {
    StationCrowds station =
        new StationCrowds(1, 0).stay("first", 1000, 0, 60).stay(later, 1000, 60, ALWAYS);
    station.publish(0, 60);
    station.since = 60;
    station.publish(60, 120);
    return station.ask(0, 120).get("people");
  }

  private static JsonNode visitorsIfRedrawnAs(StationCrowds station, Bounds bounds) {
    long moved = START / SLOT + 1;
    String ground = GatewayCluster.wkt(bounds);
    Place old = station.named;
    station.cluster.publisher.change(
        List.of(
            old.retiredAt(moved),
            new Place(2, "Quay Station", ground, moved, Place.FOREVER, old.minStayMillis())),
        station.cluster.world.catalog().keys());
    station.publish(0, SLOT);
    station.place = 2;
    station.since = SLOT;
    station.publish(SLOT, 2 * SLOT);
    return station.ask(0, 2 * SLOT).get("people");
  }
}
