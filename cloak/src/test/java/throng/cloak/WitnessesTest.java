package throng.cloak;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.Iterables;
import com.google.common.math.Stats;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.Completeness;
import throng.model.EpochTotals;
import throng.model.Grid;
import throng.model.ManifestPart;
import throng.model.Motions;
import throng.model.Parameters;
import throng.model.PositionDoubt;
import throng.model.Rules;
import throng.model.VaguePhones;

/** Where the cloak puts old and coarse positions, and what it states of them. */
class WitnessesTest {
  private static final int OLD = 1_000_000;
  private static final Parameters PARAMETERS =
      Parameters.defaults(new Bounds(10, 45, 10.3, 45.2), ClockSource.FEED);
  private static final Rules RULES = PARAMETERS.initialRules();
  static final Grid GRID = PARAMETERS.grid(RULES);

  /** The first cell of a tile. Four cells on is the next 200 m, and 256 the next tile. */
  private static final long HERE = (long) GRID.nearestTile(GRID.x(10.1), GRID.y(45.1)) << 8;

  private final LongArrayList keys = new LongArrayList();

  @ParameterizedTest
  @CsvSource({
    "200, 0, 1",
    "201, 0, 2",
    "800, 0, 3",
    "1600, 0, 4",
    "0, 120000, 1",
    "0, 120001, 2",
    "200, 480001, 3"
  })
  void aCrowdIsReleasedInTheFirstRegionThatIsLargeEnoughForItsDoubt(
      int accuracy, int age, int level) {
    add(1000, HERE, HERE, accuracy, age);

    assertThat(weights().keySet()).allMatch(region -> GRID.level(region) >= level);
    assertThat(weights().get(GRID.regionOfCell(HERE, level))).isBetween(840, 960);
  }

  @Test
  void noDrawLetsFewerThanKWitnessesVouch() {
    Witnesses few = new Witnesses(GRID, RULES.k(), new Holdback(new byte[] {1}, 1), 0);
    few.add(0, Doubt.NO_WITNESS, 500);
    few.add(0, Doubt.FIRST_CLASS, RULES.k() - 1);

    for (long tile = 0; tile < 5000; tile++) {
      assertThat(few.admitted(tile, GRID.node(1, 0), false)).isZero();
    }
  }

  @Test
  void aCrowdsSpreadPhonesDoNotFillTheEmptyGroundBesideIt() {
    add(5000, HERE, HERE, 200, 0);
    add(1000, HERE, HERE + 4, 200, 0);
    add(1000, HERE, HERE + 256, 200, 0);

    assertThat(weights()).containsOnlyKeys(GRID.regionOfCell(HERE, 1), GRID.regionOfCell(HERE, 2));
    assertThat(stated().withheld()).isCloseTo(1000, within(100));
    assertThat(stated().mostWithheld()).isEqualTo(stated().withheld());
  }

  @Test
  void anyPositionCountsWhereOthersAreReleased() {
    add(1000, HERE, HERE, 3000, OLD);
    assertThat(weights()).isEmpty();

    keys.addAll(Collections.nCopies(200, CellTally.key(HERE, Motions.STILL)));
    assertThat(weights().get(GRID.regionOfCell(HERE, 1))).isCloseTo(1000, within(80));
  }

  /** A fixed number would show the one phone that reaches it. */
  @Test
  void theNumberOfWitnessesThatItTakesIsSecret() {
    add(100, HERE, HERE, 200, 0);
    add(1000, HERE, HERE, 3000, 0);

    assertThat(
            IntStream.range(0, 100)
                .filter(secret -> weights(secret).containsKey(GRID.regionOfCell(HERE, 1)))
                .count())
        .isBetween(30L, 70L);
  }

  @Test
  void theBlurIsStatedAndSoIsACrowdWhoseRecentFixesAreElsewhere() {
    add(20_000, HERE + 256, HERE + 256, 400, 0);
    add(20_000, HERE + 256, HERE + 256, 400, OLD);
    add(1000, HERE, HERE, 400, OLD);

    assertThat(stated().squares().get(GRID.quarterPatch(GRID.tileOfCell(HERE + 256))).blurMetres())
        .isCloseTo(400, within(30));
    assertThat(stated().crowds())
        .filteredOn(crowd -> crowd.region() == GRID.regionOfCell(HERE, 4))
        .singleElement()
        .satisfies(crowd -> assertThat(crowd.change()).isCloseTo(-1000, within(200)));
  }

  @Test
  void theFewThatAGpsFeedHasAreNotStated() {
    keys.addAll(Collections.nCopies(100_000, CellTally.key(HERE, Motions.STILL)));
    add(1000, HERE, HERE, 400, 0);

    assertThat(stated()).isEqualTo(PositionDoubt.NONE);
  }

  @ParameterizedTest
  @ValueSource(longs = {300_000, 3_600_000})
  void aKeyChangesOnlyAtTheStepsOfAge(long carry) {
    List<Integer> changes =
        IntStream.range(Doubt.FRESH_MILLIS + 1, 3_600_000)
            .filter(
                age ->
                    Doubt.key(GRID, 1, HERE, HERE, 0, age, carry)
                        != Doubt.key(GRID, 1, HERE, HERE, 0, age + 1, carry))
            .boxed()
            .toList();

    assertThat(changes).hasSize(2).allMatch(age -> Doubt.nextStepMillis(age) == age + 1);
  }

  @Test
  void tilesThatShowNothingAloneAreStatedTogetherAndHeldBack() {
    addToEachTileOfASquare(40, 2500, 0);

    List<PositionDoubt.Square> squares =
        IntStream.range(0, 50)
            .mapToObj(secret -> Iterables.getOnlyElement(stated(secret).squares().values()))
            .toList();

    Stats phones = Stats.of(squares.stream().mapToInt(PositionDoubt.Square::phones));
    assertThat(phones.mean()).isBetween(625.0, 655.0);
    assertThat(phones.sampleStandardDeviation()).isBetween(22.0, 38.0);
    assertThat(squares).allMatch(square -> Math.abs(square.blurMetres() - 2500) < 1500);
  }

  @ParameterizedTest
  @CsvSource({"4, 6400, 0", "40, 0, 1000000"})
  void butNotIfTheyAreFewOrOnlyOld(int phones, int accuracy, int age) {
    addToEachTileOfASquare(phones, accuracy, age);

    assertThat(IntStream.range(0, 50).mapToObj(this::stated)).containsOnly(PositionDoubt.NONE);
  }

  @Test
  void norIfTheyAreTheFallbacksThatAGpsFeedHasEverywhere() {
    addToEachTileOfASquare(26, 1000, 0);
    tilesOfTheSquare().forEach(tile -> addFine(300, tile));

    assertThat(IntStream.range(0, 50).mapToObj(this::stated))
        .filteredOn(PositionDoubt.NONE::equals)
        .hasSizeGreaterThan(47);
  }

  /** One cell's crowd would give the same positions, so nothing shows that they are fallbacks. */
  @Test
  void unlessTheirCellsReachOverAllOfItsGround() {
    addToEachTileOfASquare(26, 4000, 0);
    tilesOfTheSquare().forEach(tile -> addFine(300, tile));

    assertThat(IntStream.range(0, 50).mapToObj(this::stated))
        .filteredOn(each -> each.squares().size() == 1)
        .hasSizeGreaterThan(47);
  }

  @Test
  void aSmallShareIsStatedIfOtherGroundHasNone() {
    addToEachTileOfASquare(40, 2500, 0);
    tilesOfTheSquare().forEach(tile -> addFine(1000, tile));
    addFine(30_000, 0);

    assertThat(stated().squares()).hasSize(1);
  }

  /** A town's weight counted beside its thin square only if it had a position in doubt. */
  @Test
  void oneCoarsePhoneInATownOfFineOnesDoesNotShow() {
    int town = tilesOfTheSquare().findFirst().orElseThrow();
    tilesOfTheSquare()
        .skip(1)
        .forEach(tile -> add(40, (long) tile << 8, (long) tile << 8, 2500, 0));
    addFine(5000, town);
    addFine(30_000, 0);
    double without = meanPercent();
    add(1, (long) town << 8, (long) town << 8, 400, 0);

    assertThat(without).isPositive();
    assertThat(meanPercent()).isCloseTo(without, within(0.2));
  }

  private double meanPercent() {
    return IntStream.range(0, 20)
        .mapToObj(this::stated)
        .flatMap(each -> each.squares().values().stream())
        .mapToInt(PositionDoubt.Square::percent)
        .average()
        .orElse(0);
  }

  private void addFine(int phones, int tile) {
    keys.addAll(Collections.nCopies(phones, CellTally.key((long) tile << 8, Motions.STILL)));
  }

  private static IntStream tilesOfTheSquare() {
    return IntStream.range(0, GRID.tiles())
        .filter(tile -> GRID.quarterPatch(tile) == GRID.quarterPatch((int) (HERE >> 8)));
  }

  private void addToEachTileOfASquare(int phones, int accuracy, int age) {
    tilesOfTheSquare()
        .forEach(tile -> add(phones, (long) tile << 8, (long) tile << 8, accuracy, age));
  }

  private void add(int phones, long stated, long cell, int accuracy, int age) {
    for (int i = 0; i < phones; i++) {
      keys.add(
          Doubt.key(
              GRID, keys.size(), stated, cell, accuracy, age, Parameters.DEFAULT_CARRY_MILLIS));
    }
  }

  private List<CloakedPartition> cloak(int secret) {
    Holdback holdback = new Holdback(new byte[] {(byte) secret}, 1);
    return CellTally.byPartition(GRID, keys.elements(), keys.size()).entrySet().stream()
        .map(
            its ->
                PartitionCloak.apply(
                    PARAMETERS, RULES, GRID, holdback, 1, its.getKey(), List.of(its.getValue())))
        .toList();
  }

  private Map<Long, Integer> weights() {
    return weights(0);
  }

  private Map<Long, Integer> weights(int secret) {
    Map<Long, Integer> byRegion = new HashMap<>();
    for (CloakedPartition partition : cloak(secret)) {
      for (int i = 0; i < partition.objects().size(); i++) {
        byRegion.put(partition.objects().region(i), partition.objects().weight(i));
      }
    }
    return byRegion;
  }

  private PositionDoubt stated() {
    return stated(0);
  }

  private PositionDoubt stated(int secret) {
    List<CloakedPartition> cloaked = cloak(secret);
    EpochTotals.V2 totals =
        EpochTotals.V2
            .of(
                RULES,
                1,
                0,
                cloaked.stream().mapToInt(CloakedPartition::releasedTiles).sum(),
                Completeness.COMPLETE)
            .with(ManifestPart.ESTIMATOR, EpochTotals.CURRENT_ESTIMATOR)
            .with(ManifestPart.VAGUE_PHONES, new VaguePhones(keys.size(), 0, keys.size()));
    return PositionDoubt.of(
        DoubtSummary.state(
            totals,
            GRID,
            cloaked.stream().flatMap(each -> each.doubted().stream()).toList(),
            ThinTiles.heldBack(
                cloaked.stream().flatMap(each -> each.thin().stream()).toList(),
                totals,
                GRID,
                new Holdback(new byte[] {(byte) secret}, 1),
                1)));
  }
}
