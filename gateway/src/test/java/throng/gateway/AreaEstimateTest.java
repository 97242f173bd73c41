package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.time;
import static throng.gateway.StationCrowds.assertHolds;
import static throng.gateway.StationCrowds.assertNear;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Bounds;
import throng.model.Box;
import throng.model.CloakedObjects;
import throng.model.ClockSource;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.NoVelocityPatches;
import throng.model.Parameters;
import throng.model.Rest;
import throng.model.VaguePhones;

/** Areas whose objects leave something unsaid. Cells are about 100 m, and tiles 16 cells. */
class AreaEstimateTest {
  private static final int LEFT_OVER = 90;

  private final GatewayCluster cluster = new GatewayCluster(1, ClockSource.FEED);
  private final Parameters parameters = cluster.world.parameters();
  private final Grid grid = parameters.grid(parameters.initialRules());
  private final int tile = grid.nearestTile(grid.x(10.1), grid.y(45.07));
  private final Map<Long, Integer> weights = new TreeMap<>();

  /** The phones with no position. */
  private int nowhere;

  AreaEstimateTest() {
    cluster.publisher.follow(parameters.initialRules());
  }

  /** The walkers' region is 400 m wide, and 900 to 1,300 m west of the middle of the area. */
  @ParameterizedTest
  @ValueSource(ints = {600, 0})
  void aCrowdThatWalksInIsForecast(int standing) {
    long middle = grid.region(tile, 0, 0);
    Box from = grid.box(middle);
    long west = grid.nearestCell(from.west() - 10 * grid.cellWidth(tile), from.south());
    if (standing > 0) {
      weights.put(CloakedObjects.key(middle, Motions.STILL), standing);
    }
    int east = parameters.motions().classify(140, 9000);
    weights.put(CloakedObjects.key(grid.regionOfCell(west, 1), east), 8000);
    publish(-31, 1);

    String area = standing > 0 ? circle(middle, 500) : circle(grid.region(tile, 2, 0), 210);
    JsonNode answer =
        cluster.count("{'area':%s,'from':'now','to':'+15m','step':'1m'}".formatted(area)).json();

    assertThat(answer.at("/peak/count").asDouble()).isGreaterThan(5000);
    assertNear(answer.get("peak"), answer.at("/peak/count").asInt(), 0.05);
    for (JsonNode point : answer.get("series")) {
      if (point.get("count").asInt() > 200) {
        assertHolds(point, point.get("count").asInt() + (standing > 0 ? 2 * LEFT_OVER / 3 : 0));
        assertThat(point.at("/estimate/low").asInt()).isLessThanOrEqualTo(standing + LEFT_OVER);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2600, 1_000_000})
  void aCrowdThatHasWalkedInDoesNotComeAgainAndAgain(int elsewhere) {
    long cell = grid.region(tile, 0, 0);
    weights.put(CloakedObjects.key(grid.region(0, 0, 255), Motions.STILL), elsewhere);
    for (int epoch = -31; epoch <= 0; epoch++) {
      int walked = Math.min(25, epoch + 31);
      weights.put(CloakedObjects.key(cell, Motions.STILL), 600 + 160 * walked);
      weights.put(walkingInto(cell), 2000);
      if (walked == 25) {
        weights.remove(walkingInto(cell));
      }
      publish(epoch, epoch + 1);
    }

    JsonNode answer = nextHour(cell);

    assertHolds(answer.get("people"), 4600 + LEFT_OVER);
    assertThat(answer.at("/people/estimate/value").asDouble())
        .isLessThanOrEqualTo(1.1 * answer.at("/peak/estimate/value").asInt())
        .isLessThanOrEqualTo(4600 + elsewhere + 2 * LEFT_OVER);
  }

  @ParameterizedTest
  @ValueSource(ints = {2600, 1_000_000})
  void aSteadyStreamGoesOnWhileThereArePhonesAndMayStop(int elsewhere) {
    long cell = grid.region(tile, 0, 0);
    weights.put(CloakedObjects.key(grid.region(0, 0, 255), Motions.STILL), elsewhere);
    weights.put(CloakedObjects.key(cell, Motions.STILL), 4600);
    weights.put(walkingInto(cell), 2000);
    publish(-31, 1);

    JsonNode people = nextHour(cell).get("people");

    int all = 6600 + elsewhere + 3 * LEFT_OVER;
    assertHolds(people, ask(circle(cell, 500), 0, 1).at("/people/estimate/low").asInt());
    assertThat(people.at("/estimate/value").asInt()).isBetween(Math.min(20_000, all - 300), all);
  }

  /** It takes so many epochs to walk in, and has gone by the newest. */
  @ParameterizedTest
  @CsvSource({"-28, 6", "-18, 12", "-9, 6"})
  void aCrowdThatHasPassedOnceIsNoStream(int first, int epochs) {
    long cell = grid.region(tile, 0, 0);
    weights.put(CloakedObjects.key(grid.region(0, 0, 255), Motions.STILL), 1_000_000);
    weights.put(CloakedObjects.key(cell, Motions.STILL), 600);
    publish(-31, first);
    weights.put(walkingInto(cell), 8000);
    publish(first, first + epochs);
    weights.remove(walkingInto(cell));
    publish(first + epochs, 1);

    JsonNode people = nextHour(cell).get("people");

    assertNear(people, 600 + LEFT_OVER, 0.1);
    // It may be the first of many.
    assertHolds(people, 10 * ask(circle(cell, 500), -30, 1).at("/people/count").asInt() / 2);
  }

  /** The key of walkers who are crossing the western edge of 500 m around a cell. */
  private long walkingInto(long cell) {
    Box box = grid.box(cell);
    long edge = grid.nearestCell(box.west() - 5 * grid.cellWidth(tile), box.south());
    return CloakedObjects.key(grid.regionOfCell(edge, 1), parameters.motions().classify(140, 9000));
  }

  private JsonNode nextHour(long cell) {
    return cluster.count("{'area':%s,'from':'now','to':'+1h'}".formatted(circle(cell, 500))).json();
  }

  /** It grew by 160 an epoch for over five minutes. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 6})
  void aCrowdThatStoppedGrowingSoManyEpochsAgoStays(int ago) {
    long cell = grid.region(tile, 0, 0);
    weights.put(CloakedObjects.key(grid.region(0, 0, 255), Motions.STILL), 100_000);
    for (int epoch = -31; epoch <= 0; epoch++) {
      weights.put(CloakedObjects.key(cell, Motions.STILL), 6000 + 160 * Math.min(0, epoch + ago));
      publish(epoch, epoch + 1);
    }

    JsonNode peak = nextHour(cell).get("peak");

    assertNear(peak, 6000 + LEFT_OVER, 0.1);
    // It may only have paused.
    assertHolds(peak, 15_000);
  }

  /** Nothing has moved for an hour. Whoever was there hours before is taken to belong there. */
  @ParameterizedTest
  @CsvSource({"600, 600, 1200", "8000, 7500, 8100"})
  void aCrowdThatHasGatheredMayLeave(int before, int leastLow, int mostLow) {
    long cell = grid.region(tile, 0, 0);
    weights.put(CloakedObjects.key(cell, Motions.STILL), before);
    publish(0, 3);
    weights.put(CloakedObjects.key(cell, Motions.STILL), 8000);
    publish(4 * 360 + 50, 4 * 360 + 90);

    JsonNode later =
        cluster.count("{'area':%s,'from':'+15m'}".formatted(circle(cell, 500))).json().get("mean");

    assertNear(later, 8000 + LEFT_OVER, 0.01);
    assertThat(later.at("/estimate/low").asInt()).isBetween(leastLow, mostLow);
  }

  @Test
  void aFeedThatStartsIsNoTrend() {
    long cell = grid.region(tile, 0, 0);
    weights.put(CloakedObjects.key(grid.region(0, 0, 255), Motions.STILL), 100_000);
    weights.put(CloakedObjects.key(cell, Motions.STILL), 2000);
    publish(-40, -15);
    weights.put(CloakedObjects.key(cell, Motions.STILL), 4000);
    publish(-15, 1);

    JsonNode answer =
        cluster.count("{'area':%s,'from':'now','to':'+15m'}".formatted(circle(cell, 500))).json();

    assertNear(answer.get("peak"), 4000 + LEFT_OVER, 0.02);
  }

  /** A tile has 256 of the smallest cells, so each has under half a phone. */
  @ParameterizedTest
  @ValueSource(strings = {"-10s", "+15m"})
  void aSuburbsSmallestCellsAddUpToItsPeople(String when) {
    cluster.publisher.state(VaguePhones.NONE);
    weights.put(CloakedObjects.key(grid.region(tile, grid.topLevel(), 0), Motions.STILL), 20);
    publish(0, 1);

    JsonNode rows =
        cluster
            .post("/v1/grid", "{'cell':100,'time':'%s'}".formatted(when))
            .json()
            .at("/cells/estimate/value");

    assertThat(Streams.stream(rows).flatMap(Streams::stream).mapToDouble(JsonNode::asDouble).sum())
        .isCloseTo(20 + LEFT_OVER, within(1.0));
  }

  @Test
  void groundThatReleasedNothingMayHoldACrowdThatIsHeldBack() {
    weights.put(CloakedObjects.key(grid.region(tile, 0, 0), Motions.STILL), 320);
    publish(0, 1);

    assertHolds(ask(circle(grid.region(tile, 0, 200), 75), 0, 1).get("people"), 80);
  }

  @Test
  void manyStopsInOneQuestionAreAsTheyAreOneByOne() {
    List<String> stops = new ArrayList<>();
    for (int row = 1; row < 8; row++) {
      for (int column = 1; column < 8; column++) {
        long cell = grid.regionAt(0, 16 * column + 3, 16 * row + 5);
        weights.put(CloakedObjects.key(cell, Motions.STILL), 160);
        Box box = grid.box(cell);
        int side = grid.cellHeight();
        stops.add(
            GatewayCluster.polygon(
                new Bounds(
                    grid.longitude(box.west() - side),
                    grid.latitude(box.south() - side),
                    grid.longitude(box.east() + side),
                    grid.latitude(box.north() + side))));
      }
    }
    publish(0, 1);

    int oneByOne =
        stops.stream().mapToInt(stop -> ask(stop, 0, 1).at("/people/estimate/value").asInt()).sum();
    JsonNode together =
        ask("{'type':'GeometryCollection','geometries':%s}".formatted(stops), 0, 1).get("people");

    assertNear(together, oneByOne, 0.01);
    assertHolds(together, stops.size() * (160 + LEFT_OVER));
  }

  @Test
  void aCrowdMayEndAtTheOutlineOrStraddleIt() {
    cluster.publisher.state(new VaguePhones(5080 + LEFT_OVER, 0, 0));

    JsonNode people = ask(circle(roundCrowd(), 110), 0, 1).get("people");

    assertNear(people, 5080 + LEFT_OVER, 0.07);
    assertHolds(people, people.get("count").asInt());
  }

  @Test
  void theGroundAroundACrowdMayBeEmpty() {
    cluster.publisher.state(new VaguePhones(5080 + LEFT_OVER, 0, 0));
    Box middle = grid.box(roundCrowd());

    String around =
        "{'type':'Polygon','coordinates':[%s,%s]}".formatted(ring(middle, 4), ring(middle, 0.6));

    assertHolds(ask(around, 0, 1).get("people"), 0);
  }

  @Test
  void epochsOfTheFirstEstimatorKeepTheirRange() {
    assertThat(ask(circle(roundCrowd(), 110), 0, 1).at("/people/estimate/high").asInt())
        .isEqualTo(3756);
  }

  /** A GeoJSON ring that is so many cells outside a box. */
  private List<List<Double>> ring(Box box, double cells) {
    double west = grid.longitude(box.west() - cells * grid.cellWidth(tile));
    double east = grid.longitude(box.east() + cells * grid.cellWidth(tile));
    double south = grid.latitude(box.south() - cells * grid.cellHeight());
    double north = grid.latitude(box.north() + cells * grid.cellHeight());
    return List.of(
        List.of(west, south),
        List.of(east, south),
        List.of(east, north),
        List.of(west, north),
        List.of(west, south));
  }

  /** Gives the middle of a crowd that fills a circle of 110 m evenly. Nobody is outside it. */
  private long roundCrowd() {
    int[] byDistance = {1480, 780, 120};
    for (int column = -1; column <= 1; column++) {
      for (int row = -1; row <= 1; row++) {
        long cell = grid.regionAt(0, 86 + column, 86 + row);
        weights.put(
            CloakedObjects.key(cell, Motions.STILL), byDistance[Math.abs(column) + Math.abs(row)]);
      }
    }
    publish(0, 1);
    return grid.regionAt(0, 86, 86);
  }

  /** A stream of walkers at 1.4 m/s renews a 300 m circle three times in 20 minutes. */
  @Test
  void peopleWithoutVectorsMayBeWalkingThrough() {
    long cell = grid.region(tile, 0, 51);
    weights.put(CloakedObjects.key(cell, Motions.STILL), 3000);
    publish(0, 120);

    JsonNode people = ask(circle(cell, 300), 0, 120).get("people");

    assertNear(people, 3000 + LEFT_OVER, 0.02);
    assertHolds(people, 12_000);
  }

  /** Those who seem to stand come from a feed without velocities. */
  @Test
  void peopleWithoutVectorsMayBeWalkingBesideSomeWhoHaveThem() {
    long cell = grid.region(tile, 0, 0);
    weights.put(CloakedObjects.key(cell, Motions.STILL), 20_000);
    weights.put(walkingInto(cell), 2000);
    publish(0, 120);

    JsonNode people = ask(circle(cell, 500), 0, 120).get("people");

    // In 20 minutes, walkers at 1.4 m/s renew a circle of 500 m twice.
    assertHolds(people, 3 * 20_000);
  }

  @Test
  void peopleWithoutVectorsMayBeDriving() {
    cluster.publisher.state(new VaguePhones(3000, 0, 3000));

    assertHolds(visitorsOfAStillCrowd(), 90_000);
  }

  @Test
  void soMayThoseOfASmallFeedThatHasATownToItself() {
    stateSmallFeedIn(tile);

    assertHolds(visitorsOfAStillCrowd(), 90_000);
  }

  @Test
  void thatFeedWidensNoOtherTown() {
    stateSmallFeedIn(tile + 2);

    assertThat(visitorsOfAStillCrowd().at("/estimate/high").asInt()).isLessThan(17_000);
  }

  private void stateSmallFeedIn(int town) {
    cluster.publisher.state(
        new VaguePhones(300_000, 0, 3000),
        new NoVelocityPatches(ImmutableSortedMap.of(Grid.tilePatch(town), 2940), 0));
  }

  /** If 3,000 only seem to stand, at 12 m/s they renew the circle 30 times. */
  private JsonNode visitorsOfAStillCrowd() {
    long cell = grid.region(tile, 0, 51);
    weights.put(CloakedObjects.key(cell, Motions.STILL), 3000);
    publish(0, 120);

    return ask(circle(cell, 300), 0, 120).get("people");
  }

  @Test
  void phonesWithNoPositionMayBeInTheCityAndNotAroundAVillage() {
    long city = cityWithCoarseFixes();

    assertHolds(ask(circle(city, 5000), 0, 1).get("people"), 19_900);
    assertHolds(ask(circle(grid.regionAt(0, 24, 24), 4000), 0, 1).get("people"), 500 + LEFT_OVER);
  }

  @Test
  void phonesWithNoPositionMayBeInTheCitysCentre() {
    assertHolds(ask(circle(cityWithCoarseFixes(), 300), 0, 1).get("people"), 12_000 * 4 / 3);
  }

  @Test
  void whereTheyAreStatedTheValueHasThemToo() {
    cluster.publisher.state(new VaguePhones(20_600, 5000, 0));
    long city = cityWithCoarseFixes();

    assertNear(ask(circle(city, 300), 0, 1).get("people"), 12_000 * 4 / 3, 0.03);
    assertNear(ask(circle(grid.regionAt(0, 24, 24), 4000), 0, 1).get("people"), 590 * 4 / 3, 0.03);
    assertNear(ask(circle(city, 90_000), 0, 1).get("people"), 20_600, 0.01);
  }

  /** Gives the centre of a city of 20,000, of which 5,000 have no position. */
  private long cityWithCoarseFixes() {
    long centre = grid.regionAt(0, 88, 88);
    weights.put(CloakedObjects.key(grid.regionAt(0, 24, 24), Motions.STILL), 500);
    for (int column = 72; column <= 104; column += 16) {
      for (int row = 72; row <= 104; row += 16) {
        weights.put(CloakedObjects.key(grid.regionAt(0, column, row), Motions.STILL), 280);
      }
    }
    weights.put(CloakedObjects.key(centre, Motions.STILL), 11_960);
    nowhere = 5000;
    publish(0, 1);
    return centre;
  }

  @Test
  void theRangeAllowsForLostReports() {
    long cell = grid.region(tile, 0, 51);
    weights.put(CloakedObjects.key(cell, Motions.STILL), 3000);
    cluster.publisher.wholeShards = FakePublisher.SHARDS / 2;
    publish(0, 2);

    JsonNode answer = ask(circle(cell, 300), 0, 2);

    for (String field : List.of("people", "peak", "mean")) {
      assertHolds(answer.get(field), 6000);
    }
  }

  private JsonNode ask(String area, long first, long end) {
    return cluster
        .count(
            "{'area':%s,'from':'%s','to':'%s'}"
                .formatted(area, time(START + first), time(START + end)))
        .json();
  }

  private String circle(long region, int radius) {
    Box box = grid.box(region);
    return "{'type':'Circle','center':[%s,%s],'radius':%d}"
        .formatted(
            grid.longitude((box.west() + box.east()) / 2.0),
            grid.latitude((box.south() + box.north()) / 2.0),
            radius);
  }

  private void publish(long first, long end) {
    CloakedObjects.Builder objects = new CloakedObjects.Builder();
    weights.forEach(objects::add);
    long tiles =
        weights.keySet().stream().map(key -> grid.tile(key >> Motions.BITS)).distinct().count();
    Rest rest = new Rest(grid.extent(), (int) (LEFT_OVER * tiles) + nowhere);
    for (long epoch = first; epoch < end; epoch++) {
      cluster.publisher.publish(START + epoch, objects.build(), () -> rest);
    }
  }
}
