package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.time;
import static throng.gateway.StationCrowds.assertHolds;
import static throng.gateway.StationCrowds.assertNear;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableSortedMap;
import java.util.List;
import org.junit.jupiter.api.Test;
import throng.model.Box;
import throng.model.CloakedObjects;
import throng.model.ClockSource;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Parameters;
import throng.model.PositionDoubt;
import throng.model.PositionDoubt.Crowd;
import throng.model.PositionDoubt.Square;
import throng.model.Rest;
import throng.model.VaguePhones;

/** Answers about epochs whose positions were old or coarse. One 400 m region has 4,000. */
class DoubtedAnswersTest {
  private static final int CROWD = 4000;

  private final GatewayCluster cluster = new GatewayCluster(1, ClockSource.FEED);
  private final Parameters parameters = cluster.world.parameters();
  private final Grid grid = parameters.grid(parameters.initialRules());
  private final int tile = grid.nearestTile(grid.x(10.1), grid.y(45.07));
  private final long region = grid.region(tile, 2, 6);
  private long epoch = START;

  DoubtedAnswersTest() {
    cluster.publisher.follow(parameters.initialRules());
  }

  @Test
  void theRangeWidensWithTheBlurAndAnEarlierAnswerStaysAsItWas() {
    cluster.publisher.state(VaguePhones.NONE);
    JsonNode fine = ask(publish(0), region, 400);
    cluster.publisher.state(doubt(0));
    JsonNode coarse = ask(publish(0), region, 400);

    assertThat(fine.has("blur")).isFalse();
    assertThat(fine.at("/people/estimate/high").asInt()).isLessThan(5000);
    assertThat(coarse.get("blur").asInt()).isEqualTo(400);
    // Of coarse positions, the tile's leftover is not taken to be the crowd's.
    assertThat(fine.at("/people/estimate/value").asInt()).isEqualTo(CROWD + 80);
    assertThat(coarse.at("/people/estimate/value").asInt()).isEqualTo(CROWD + 16);
    assertHolds(coarse.get("people"), 3300);
    assertHolds(coarse.get("people"), 8000);
    assertThat(ask(START, region, 400)).isEqualTo(fine);
  }

  @Test
  void theRangeHoldsThatACrowdWithFewRecentFixesHasLeft() {
    cluster.publisher.state(doubt(0, new Crowd(region, CROWD, 400, -1500)));
    long leaving = publish(0);

    assertHolds(ask(leaving, region, 400).get("people"), 1200);
    assertThat(ask(leaving, region, 3000).at("/people/estimate/low").asInt()).isGreaterThan(3500);
  }

  @Test
  void withheldPositionsCountInTheirSquareAndNeverReadAsTooFew() {
    cluster.publisher.state(doubt(20_000));
    long stored = publish(20_000);
    Box square = grid.patchBox(grid.quarterPatch(tile));
    String outline =
        "{'type':'Polygon','coordinates':[[[%1$s,%2$s],[%3$s,%2$s],[%3$s,%4$s],[%1$s,%4$s],[%1$s,%2$s]]]}"
            .formatted(
                grid.longitude(square.west()),
                grid.latitude(square.south()),
                grid.longitude(square.east()),
                grid.latitude(square.north()));

    JsonNode answer = ask(stored, outline);

    assertNear(answer.get("people"), 24_090, 0.01);
    assertThat(answer.at("/people/count").asInt()).isEqualTo(CROWD + 90);
    assertThat(answer.get("withheld_at_most").asInt()).isGreaterThanOrEqualTo(20_000);
    assertNear(ask(stored, region, 300).get("people"), CROWD, 0.03);
  }

  @Test
  void theRangeHoldsThatASquaresWithheldPositionsAreAllAroundOneTown() {
    cluster.publisher.state(doubt(20_000));

    assertHolds(ask(publish(20_000), region, 2000).get("people"), CROWD + 20_000);
  }

  @Test
  void aPlaceThatIsSmallerThanTheBlurHasNoEstimateOrForecast() {
    StationCrowds station = stationWithBlur(6000);

    for (JsonNode answer : List.of(station.ask(0, 40), station.ask(45, 50))) {
      assertThat(answer.get("blur").asInt()).isEqualTo(6000);
      assertThat(List.of("people", "peak", "mean"))
          .allMatch(field -> answer.get(field).get("estimate").isNull());
    }
  }

  @Test
  void aLargerPlaceMayHaveHadVisitorsWhoWereNeverHeardThere() {
    JsonNode answer = stationWithBlur(50).ask(0, 40);

    assertNear(answer.get("mean"), 3000, 0.03);
    assertHolds(answer.get("people"), 5000);
  }

  @Test
  void oneCoarseEpochWidensAWindowsVisitorsOnlyByItsShare() {
    StationCrowds station = stationWithBlur(50);
    station.cluster.publisher.state(VaguePhones.NONE);
    station.publish(40, 400);

    assertThat(station.ask(39, 400).at("/people/estimate/high").asInt()).isBetween(3000, 5000);
  }

  /** As in a GPS feed's first epoch, before any phone has a finer fix to keep. */
  @Test
  void aFewCoarseFixesAreNotTheBlurOfAllPositionsNorOfALongerWindow() {
    StationCrowds station = new StationCrowds(1, 0).stay("all", 3000, 0, StationCrowds.ALWAYS);
    station.cluster.publisher.state(
        new PositionDoubt(ImmutableSortedMap.of(), new Square(3000, 3, 1400, 0), List.of(), 0, 0));
    station.publish(0, 1);
    station.cluster.publisher.state(VaguePhones.NONE);
    station.publish(1, 40);

    assertThat(station.ask(0, 1).get("blur").asInt()).isEqualTo(42);
    assertThat(station.ask(0, 4).has("blur")).isFalse();
  }

  @Test
  void theRangeHoldsACrowdAnywhereWithinItsAccuracy() {
    cluster.publisher.state(doubt(0, new Crowd(region, CROWD, 2100, 0)));

    assertHolds(ask(publish(0), grid.region(tile + 1, 2, 6), 1100).get("people"), CROWD);
  }

  @Test
  void soItDoesIfTheCellIsNoFullerThanTheOthers() {
    cluster.publisher.state(
        new PositionDoubt(
            ImmutableSortedMap.of(grid.quarterPatch(tile), new Square(CROWD, 100, 2100, 0)),
            PositionDoubt.NONE.elsewhere(),
            List.of(),
            0,
            0));

    JsonNode people = ask(publish(0), grid.region(tile, 2, 8), 200).get("people");

    assertHolds(people, CROWD);
    assertThat(people.at("/estimate/high").asInt()).isLessThan(CROWD + 200);
  }

  @Test
  void anAnswerSaysWhenABlankMayHideACrowd() {
    cluster.publisher.state(VaguePhones.NONE);
    assertThat(ask(publish(0), grid.region(tile + 1, 2, 6), 200).has("uncounted")).isFalse();
    cluster.publisher.state(doubt(20_000));

    JsonNode answer = ask(publish(20_000), grid.region(tile + 1, 2, 6), 200);

    assertThat(answer.at("/people/estimate").isNull()).isTrue();
    assertThat(answer.path("uncounted").asBoolean()).isTrue();
  }

  private static StationCrowds stationWithBlur(int metres) {
    StationCrowds station = new StationCrowds(1, 0).stay("all", 3000, 0, StationCrowds.ALWAYS);
    station.cluster.publisher.state(
        new PositionDoubt(
            ImmutableSortedMap.of(), new Square(100_000, 100, metres, 0), List.of(), 0, 0));
    station.publish(0, 40);
    return station;
  }

  private PositionDoubt doubt(int withheld, Crowd... crowds) {
    return new PositionDoubt(
        ImmutableSortedMap.of(grid.quarterPatch(tile), new Square(30_000, 100, 400, withheld)),
        PositionDoubt.NONE.elsewhere(),
        List.of(crowds),
        0,
        withheld / 4);
  }

  private long publish(int withheld) {
    CloakedObjects.Builder objects = new CloakedObjects.Builder();
    objects.add(CloakedObjects.key(region, Motions.STILL), CROWD);
    cluster.publisher.publish(epoch, objects.build(), () -> new Rest(grid.extent(), 90 + withheld));
    return epoch++;
  }

  private JsonNode ask(long about, long middle, int radius) {
    Box box = grid.box(middle);
    return ask(
        about,
        "{'type':'Circle','center':[%s,%s],'radius':%d}"
            .formatted(
                grid.longitude((box.west() + box.east()) / 2.0),
                grid.latitude((box.south() + box.north()) / 2.0),
                radius));
  }

  private JsonNode ask(long about, String area) {
    return cluster
        .count("{'area':%s,'from':'%s','to':'%s'}".formatted(area, time(about), time(about + 1)))
        .json();
  }
}
