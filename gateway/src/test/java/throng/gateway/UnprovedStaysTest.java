package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.time;
import static throng.gateway.StationCrowds.ALWAYS;
import static throng.gateway.StationCrowds.assertHolds;
import static throng.gateway.StationCrowds.assertNear;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.ClockSource;
import throng.model.Grid;
import throng.model.Parameters;
import throng.model.RuleChange;
import throng.model.legacy.EpochCoverage;
import throng.model.legacy.EpochCoverage.District;

/** 2,500 join 500 during a fault, in a place with a {@code min_stay} of 30 epochs. */
class UnprovedStaysTest {
  private static final int MIN_STAY = 30;
  private static final int HOUR = 360;

  /** Their stays are counted from the fault's end. */
  private static StationCrowds faultUntil(int end, GatewayCluster cluster) {
    return new StationCrowds(1, MIN_STAY * 10_000L, cluster)
        .stay("staff", 500, -ALWAYS, ALWAYS)
        .stay("crowd", 2500, end + MIN_STAY, ALWAYS);
  }

  private static StationCrowds faultUntil(int end) {
    return faultUntil(end, new GatewayCluster(1, ClockSource.FEED));
  }

  /** Only a sixth of the reports arrive. */
  private static StationCrowds outage(int first, int end, StationCrowds station) {
    station.publish(first - 60, first);
    station.cluster.publisher.wholeShards = FakePublisher.SHARDS / 6;
    station.publish(first, end);
    station.cluster.publisher.wholeShards = FakePublisher.SHARDS;
    station.publish(end, end + 60);
    return station;
  }

  @ParameterizedTest
  @ValueSource(ints = {200, HOUR})
  void afterAGapTheRangeHoldsThoseWhoMayHaveComeInIt(int end) {
    StationCrowds station = faultUntil(end);
    station.publish(end - 120, end - 60);
    station.publish(end, end + 60);

    for (int epoch = end; epoch < end + MIN_STAY; epoch++) {
      assertReachesUpTo(mean(station, epoch), 3000);
    }
    assertNear(mean(station, end - 61), 500, 0.1);
    assertSure(mean(station, end + MIN_STAY + 7), 3000);
  }

  @Test
  void thoseWhoCameInAShortGapAreInRangeOnceTheyAreDue() {
    StationCrowds station = faultUntil(110);
    station.publish(0, 100);
    station.publish(110, 170);

    for (int epoch = 100 + MIN_STAY; epoch < 110 + MIN_STAY; epoch++) {
      assertReachesUpTo(mean(station, epoch), 3000);
    }
    assertSure(mean(station, 110 + MIN_STAY + 7), 3000);
  }

  @Test
  void thoseWhoCameInAShortGapAreInNeitherValueNorRangeBeforeTheyAreDue() {
    StationCrowds station = faultUntil(110);
    station.publish(0, 100);
    station.publish(110, 170);

    for (int epoch = 110; epoch < 100 + MIN_STAY; epoch++) {
      assertNear(mean(station, epoch), 500, 0.1);
      assertSure(mean(station, epoch), 500);
    }
  }

  @Test
  void withNoNotesThereIsNoEstimateUntilThePlaceHasSettled() {
    StationCrowds gap = faultUntil(200);
    gap.noted = false;
    gap.publish(80, 140);
    gap.publish(200, 260);
    StationCrowds outage = faultUntil(200);
    outage.noted = false;
    outage(170, 200, outage);

    for (int epoch = 200; epoch < 200 + MIN_STAY; epoch++) {
      assertThat(mean(gap, epoch).get("estimate").isNull()).as("at %d", epoch).isTrue();
      assertHolds(mean(outage, epoch), 3000);
    }
    assertSure(mean(gap, 200 + MIN_STAY + 7), 3000);
    assertSure(mean(outage, 200 + MIN_STAY + 7), 3000);
  }

  @Test
  void aGapOfOneCarryWidensNothing() {
    int first = HOUR;
    StationCrowds station = faultUntil(ALWAYS);
    station.publish(first - 60, first);
    station.publish(first + 3, first + 60);

    for (int epoch = first + 3; epoch < first + 60; epoch++) {
      assertThat(mean(station, epoch).at("/estimate/high").asInt()).isBetween(480, 620);
    }
  }

  @ParameterizedTest
  @CsvSource({"320, 350", "345, 355"})
  void anOutageMayHaveBeenInTheHourBefore(int first, int end) {
    StationCrowds station = outage(first, end, faultUntil(end));

    for (int epoch = Math.max(end, first + MIN_STAY); epoch < end + MIN_STAY; epoch++) {
      assertHolds(mean(station, epoch), 3000);
    }
    assertSure(mean(station, end + MIN_STAY + 7), 3000);
  }

  /** They were missed at the edge of the service area, so the place's coverage stays 1. */
  @Test
  void thoseWhoWereMissingElsewhereMayHaveComeMeanwhile() {
    StationCrowds station = faultUntil(120);
    Parameters parameters = station.cluster.world.parameters();
    Grid grid = parameters.grid(parameters.initialRules());
    int away = grid.district(0);
    station.publish(40, 100);
    station.cluster.publisher.districts = List.of(new District(away, 0, 2500));
    station.publish(100, 120);
    station.cluster.publisher.districts = List.of();
    station.publish(120, 180);

    assertThat(station.ask(110, 111).get("coverage").asDouble()).isOne();
    for (String field : List.of("people", "peak", "mean")) {
      assertHolds(station.ask(130, 150).get(field), 3000);
    }
    assertHolds(station.ask(100, 150).get("mean"), 500 + 2500 * 20 / 50);
    assertSure(mean(station, 120 + MIN_STAY + 7), 3000);
  }

  @Test
  void aFullPlaceIsNotSaidToHaveTooFewAfterARestart() {
    StationCrowds station =
        new StationCrowds(1, MIN_STAY * 10_000L).stay("all", 3000, MIN_STAY, ALWAYS);
    station.since = 0;
    station.publish(0, 20);

    JsonNode answer = station.ask(19, 20);

    assertThat(answer.at("/people/estimate").isNull()).isTrue();
    assertThat(answer.at("/people/max").asInt()).isBetween(3000, 3300);
    assertThat(answer.get("withheld_at_most").asInt()).isBetween(3000, 3300);
  }

  /** The proxies lose their memory in epoch 100, and a crowd is gone before it is proved again. */
  private static StationCrowds restartedAround(int comes, int leaves) {
    StationCrowds station =
        new StationCrowds(1, MIN_STAY * 10_000L)
            .stay("staff", 500, 0, 100)
            .stay("staff", 500, 100 + MIN_STAY, ALWAYS);
    if (comes + MIN_STAY < 100) {
      station.stay("crowd", 2500, comes + MIN_STAY, 100);
    }
    station.waits(2500, 100, leaves).publish(0, 100);
    station.since = 100;
    station.publish(100, 200);
    return station;
  }

  @Test
  void aWindowThatStartsAfterARestartCannotRuleOutACrowdThatLeft() {
    StationCrowds station = restartedAround(0, 108);

    assertReachesUpTo(station.ask(106, 200).get("peak"), 3000);
    assertReachesUpTo(station.ask(106, 200).get("people"), 3000);
    assertReachesUpTo(station.ask(106, 200).get("mean"), 500 + 2500 * 2 / 94);
    assertNear(station.ask(0, 200).get("peak"), 3000, 0.03);
  }

  @Test
  void aCrowdThatLeavesAsTheProxiesRestartIsOnlyInWindowsThatStartBefore() {
    StationCrowds station = restartedAround(0, 100);

    JsonNode after = station.ask(106, 200);

    assertReachesUpTo(after.get("mean"), 500);
    assertHolds(after.get("peak"), 500);
    assertThat(after.at("/peak/estimate/high").asInt()).isLessThan(700);
    // The 500 who have yet to prove their stay may be others than the 500 who prove it later.
    assertHolds(after.get("people"), 500);
    assertSure(after.get("people"), 500 + 500);
    assertNear(station.ask(0, 200).get("peak"), 3000, 0.03);
    assertHolds(station.ask(0, 200).get("people"), 3000);
  }

  /** The crowd comes in epoch 80, is due in 110, and leaves in 120. */
  @Test
  void aCrowdThatIsDueAndLeavesWhileTheProxiesAreDownIsInAGap() {
    StationCrowds station =
        new StationCrowds(1, MIN_STAY * 10_000L)
            .stay("staff", 500, 0, 100)
            .stay("staff", 500, 130 + MIN_STAY, ALWAYS);
    station.waits(2500, 80, 100).publish(0, 100);
    station.since = 130;
    station.publish(130, 200);

    JsonNode answer = station.ask(60, 200);

    assertThat(answer.get("gaps")).hasSize(1);
    assertThat(answer.at("/gaps/0/from").asText()).isEqualTo(time(START + 100));
    assertThat(answer.at("/gaps/0/to").asText()).isEqualTo(time(START + 130));
    assertHolds(answer.get("peak"), 500);
  }

  @Test
  void aCrowdMayComeBeforeARestartAndLeaveSoonAfter() {
    JsonNode answer = restartedAround(80, 108).ask(60, 200);

    assertHolds(answer.get("peak"), 3000);
    assertHolds(answer.get("people"), 3000);
  }

  @Test
  void anEpochHasOneEstimateWhereverItsWindowStarts() {
    StationCrowds station = faultUntil(HOUR);
    station.publish(240, 300);
    station.cluster.publisher.admitted = EpochCoverage.WHOLE / 2;
    station.publish(300, 320);
    station.cluster.publisher.admitted = EpochCoverage.WHOLE;
    station.cluster.publisher.wholeShards = FakePublisher.SHARDS / 2;
    station.publish(320, 340);
    station.cluster.publisher.wholeShards = FakePublisher.SHARDS;
    station.publish(340, 355);
    station.publish(362, 420);

    JsonNode series = reply(station, 240, 420, ",'step':'10s'").json().get("series");

    for (int epoch = 240; epoch < 420; epoch++) {
      assertThat(series.get(epoch - 240).get("estimate"))
          .isEqualTo(mean(station, epoch).get("estimate"));
    }
  }

  @Test
  void aLongerWindowThatEndsTooSoonDoesNotRuleThemOut() {
    StationCrowds gap = faultUntil(200);
    gap.publish(80, 140);
    gap.publish(200, 260);
    StationCrowds outage = outage(170, 200, faultUntil(200));

    for (String field : List.of("people", "peak")) {
      assertReachesUpTo(gap.ask(120, 220).get(field), 3000);
      assertNear(gap.ask(120, 260).get(field), 3000, 0.05);
      assertHolds(outage.ask(150, 220).get(field), 3000);
    }
    assertReachesUpTo(gap.ask(120, 220).get("mean"), (500 + 3000) / 2);
  }

  @Test
  void anAnswerNeedsNothingFromTheHourBefore() {
    StationCrowds station = outage(330, HOUR, faultUntil(HOUR));
    JsonNode early = mean(station, HOUR + 5);

    expire(station, HOUR, HOUR + 60);

    // The step makes it a question that the gateway has not cached.
    assertThat(reply(station, HOUR + 5, HOUR + 6, ",'step':'10s'").json().get("mean"))
        .isEqualTo(early);
    assertHolds(early, 3000);
  }

  /** The retention is ten minutes, and so is the window. */
  @Test
  void allThatIsKeptCanBeAskedAbout() {
    Parameters usual = Parameters.defaults(GatewayCluster.BOUNDS, ClockSource.FEED);
    Parameters brief =
        usual.after(new RuleChange(0, usual.bounds(), usual.k(), usual.carryMillis(), 600_000));
    StationCrowds station = outage(330, HOUR, faultUntil(HOUR, new GatewayCluster(1, brief)));
    JsonNode before = reply(station, HOUR, HOUR + 60, ",'step':'1m'").json();

    expire(station, HOUR, HOUR + 60);

    assertThat(reply(station, HOUR, HOUR + 60, ",'step':'60s'").json()).isEqualTo(before);
    assertReachesUpTo(before.at("/series/0"), 3000);
    assertSure(before.at("/series/9"), 3000);
  }

  private static void expire(StationCrowds station, int before, int next) {
    station.cluster.publisher.expiredBefore = START + before;
    station.publish(next, next + 1);
    station.cluster.world.runFor(60_000);
  }

  /** That a range holds the truth, ends little above it, and starts with most of the staff. */
  private static void assertReachesUpTo(JsonNode numbers, int truth) {
    assertHolds(numbers, truth);
    assertSure(numbers, truth);
    assertThat(numbers.at("/estimate/low").asInt()).isGreaterThan(300);
  }

  private static void assertSure(JsonNode numbers, int truth) {
    assertThat(numbers.at("/estimate/high").asDouble()).isBetween(0.96 * truth, 1.24 * truth);
  }

  private static JsonNode mean(StationCrowds station, int epoch) {
    return station.ask(epoch, epoch + 1).get("mean");
  }

  private static GatewayCluster.Reply reply(
      StationCrowds station, int first, int end, String more) {
    return station.cluster.count(
        "{'place':'Quay Station','from':'%s','to':'%s'%s}"
            .formatted(time(START + first), time(START + end), more));
  }
}
