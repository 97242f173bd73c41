package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.StationCrowds.assertHolds;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.ImmutableIntArray;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Bounds;
import throng.model.Box;
import throng.model.CloakedObjects;
import throng.model.ClockSource;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Place;
import throng.model.PlaceBlock;
import throng.model.Rest;

/** A stadium in one square of 400 m, in a cluster that is a quarter of an hour old. */
class LeavingCrowdTest {
  private static final int FANS = 15_000;

  private final GatewayCluster cluster = new GatewayCluster(1, ClockSource.FEED);
  private final Grid grid = cluster.publisher.grid();
  private final long stadium = grid.regionAt(2, 72, 72);
  private final long gates = grid.regionAt(2, 72, 68);

  /** Those who walk south outside the gates, by epoch. */
  private IntUnaryOperator outside = epoch -> 0;

  /** Those who stand there. */
  private IntUnaryOperator queue = epoch -> 0;

  /** They head west and east, and will then turn into a street. Their station is to the north. */
  @Test
  void theRangeOfAStationNearbyHoldsThoseWhoHaveSetOutAndThoseWhoWillFollow() {
    publish(epoch -> FANS, epoch -> 40 * Math.max(0, epoch + 50));

    JsonNode near = nextQuarter(grid.regionAt(1, 72, 82));

    assertHolds(near.get("peak"), 8400);
    assertThat(near.at("/peak/estimate/value").asInt()).isLessThan(200);
    assertThat(nextQuarter(grid.regionAt(1, 72, 96)).at("/peak/estimate/high").asInt())
        .as("too far to walk")
        .isLessThan(500);
  }

  /** Nobody has left the ground yet, so it has no trend. */
  @Test
  void theFirstToGetUpMayBeFollowedByMany() {
    publish(epoch -> FANS, epoch -> 40 * Math.max(0, epoch + 25));

    JsonNode later = nextQuarter(stadium).at("/series/14");

    assertHolds(later, FANS / 2);
    assertThat(later.at("/estimate/high").asInt()).as("no more come").isLessThan(FANS + 2000);
  }

  /** The square outside the gates fills, but only with those whom the stadium loses. */
  @Test
  void aCrowdThatIsPassingDoesNotGoOnGathering() {
    IntUnaryOperator out = epoch -> 40 * Math.max(0, epoch + 50);
    outside = out;
    publish(epoch -> FANS - out.applyAsInt(epoch), out);

    JsonNode later = nextQuarter(gates).at("/series/14");

    assertThat(later.at("/estimate/value").asInt()).isLessThan(2200);
    assertHolds(later, 5000);
  }

  /** Among the thousands who have come, a few more happen to keep a vector. */
  @Test
  void aFewMoreWalkersDoNotEndAGathering() {
    outside = epoch -> epoch < -10 ? 0 : 80;
    queue = epoch -> 200 - outside.applyAsInt(epoch);
    publish(epoch -> FANS + 100 * epoch, epoch -> 0);

    assertThat(nextQuarter(stadium).at("/series/4/estimate/value").asInt())
        .isGreaterThan(FANS + 2000);
  }

  /** Their number has not changed for ten minutes, and they have no vector. */
  @Test
  void aQueueAtTheGatesMayGoWithTheCrowd() {
    queue = epoch -> 700;
    publish(epoch -> FANS, epoch -> 40 * Math.max(0, epoch + 50));

    assertHolds(nextQuarter(gates).at("/series/14"), 100);
  }

  @Test
  void thoseWhoHaveLongBeenWalkingAreNoCrowd() {
    publish(epoch -> FANS, epoch -> 2000);

    assertThat(nextQuarter(grid.regionAt(1, 72, 82)).at("/peak/estimate/high").asInt())
        .isLessThan(500);
    assertThat(nextQuarter(stadium).at("/series/14/estimate/low").asInt()).isGreaterThan(13_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 20, 60})
  void aHeatMapsCellEmptiesAsAQuestionAboutItDoes(int epochsAgo) {
    publish(
        epoch -> FANS - 100 * Math.max(0, epoch + epochsAgo),
        epoch -> 40 * Math.max(0, epoch + epochsAgo));

    JsonNode cells =
        cluster.post("/v1/grid", "{'cell':400,'time':'+10m'}").json().at("/cells/estimate");
    JsonNode area =
        cluster
            .count("{'area':%s,'from':'+10m'}".formatted(polygon(stadium)))
            .json()
            .at("/mean/estimate");

    assertThat(area.get("value").asInt()).isLessThan(FANS - 100 * epochsAgo - 5000);
    for (String part : List.of("low", "value", "high")) {
      assertThat(cells.get(part).at("/18/18").asDouble())
          .as(part)
          .isCloseTo(area.get(part).asDouble(), within(1.0));
    }
  }

  @Test
  void noCellKeepsItsPeopleInAStadiumThatIsForecastToEmpty() {
    publish(epoch -> 6000 - 40 * Math.max(0, epoch + 60), epoch -> 40 * Math.max(0, epoch + 20));

    assertThat(nextQuarter(stadium).at("/series/14/estimate/value").asInt()).isLessThan(400);
    assertThat(cellInAQuarter()).as("a sixteenth").isBetween(0.0, 400 / 16.0);
  }

  /** Three minutes after the whistle, half of those who have got up are still in the square. */
  @Test
  void aCellEmptiesAtThePaceAtWhichItsSquareGetsUp() {
    IntUnaryOperator out = epoch -> 40 * (Math.max(0, epoch + 18) * 2 / 3);
    publish(epoch -> 6000 - out.applyAsInt(epoch), out);

    assertThat(cellInAQuarter()).as("of 345 now").isLessThan(60);
  }

  /** Their number no longer doubles, since as many walk out as get up. */
  @Test
  void aCellGoesOnEmptyingOnceTheWalkersAreSteady() {
    publish(epoch -> 3000 - 40 * epoch, epoch -> 600);

    assertThat(cellInAQuarter()).as("of 187 now").isLessThan(20);
  }

  /** No walker keeps a vector yet, so only the place's own count tells. */
  @Test
  void aCellEmptiesWithTheNamedPlaceAroundIt() {
    IntUnaryOperator inside = epoch -> 6000 - 60 * Math.max(0, epoch + 9);
    cluster.publisher.change(
        List.of(
            new Place(
                1, "Stadium", GatewayCluster.wkt(bounds(stadium)), Place.ALWAYS, Place.FOREVER)),
        cluster.world.catalog().keys());
    cluster.publisher.placeBlocks =
        epoch ->
            List.of(
                new PlaceBlock(
                    epoch,
                    PlaceBlock.FIRST_PARTITION,
                    START - 90,
                    List.of(
                        new PlaceBlock.Entry(
                            1,
                            1,
                            inside.applyAsInt((int) (epoch - START)),
                            6000,
                            ImmutableIntArray.of()))));
    publish(inside, epoch -> 0);

    double whole =
        cluster
            .count("{'place':'Stadium','from':'+15m'}")
            .json()
            .at("/mean/estimate/value")
            .asDouble(-1);

    assertThat(whole).isBetween(0.0, 1000.0);
    assertThat(cellInAQuarter()).as("a sixteenth").isCloseTo(whole / 16, within(10.0));
  }

  private double cellInAQuarter() {
    JsonNode cell =
        cluster
            .post("/v1/grid", "{'cell':100,'time':'+15m'}")
            .json()
            .at("/cells/estimate/value/73/73");
    assertThat(cell.isNumber()).isTrue();
    return cell.asDouble();
  }

  private JsonNode nextQuarter(long region) {
    return cluster
        .count("{'area':%s,'from':'now','to':'+15m','step':'1m'}".formatted(polygon(region)))
        .json();
  }

  private String polygon(long region) {
    return GatewayCluster.polygon(bounds(region));
  }

  private Bounds bounds(long region) {
    Box box = grid.box(region);
    return new Bounds(
        grid.longitude(box.west()),
        grid.latitude(box.south()),
        grid.longitude(box.east()),
        grid.latitude(box.north()));
  }

  /** Takes all who are in the stadium by epoch, and those of them who walk. */
  private void publish(IntUnaryOperator inside, IntUnaryOperator walking) {
    Motions motions = cluster.world.parameters().motions();
    for (int epoch = -90; epoch <= 0; epoch++) {
      int eachWay = walking.applyAsInt(epoch) / 2;
      Map<Long, Integer> weights = new TreeMap<>();
      weights.put(CloakedObjects.key(grid.regionAt(0, 1, 1), Motions.STILL), 100_000);
      weights.put(
          CloakedObjects.key(stadium, Motions.STILL), inside.applyAsInt(epoch) - 2 * eachWay);
      if (eachWay > 0) {
        weights.put(CloakedObjects.key(stadium, motions.classify(140, 9000)), eachWay);
        weights.put(CloakedObjects.key(stadium, motions.classify(140, 27_000)), eachWay);
      }
      if (queue.applyAsInt(epoch) > 0) {
        weights.put(CloakedObjects.key(gates, Motions.STILL), queue.applyAsInt(epoch));
      }
      if (outside.applyAsInt(epoch) > 0) {
        weights.put(
            CloakedObjects.key(gates, motions.classify(140, 18_000)), outside.applyAsInt(epoch));
      }
      CloakedObjects.Builder objects = new CloakedObjects.Builder();
      weights.forEach(objects::add);
      cluster.publisher.publish(START + epoch, objects.build(), () -> new Rest(grid.extent(), 180));
    }
  }
}
