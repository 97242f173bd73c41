package throng.proxy.coverage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.cloak.Holdback;
import throng.model.Bounds;
import throng.model.Box;
import throng.model.ClockSource;
import throng.model.EpochCoverage;
import throng.model.EpochCoverage.Patch;
import throng.model.Grid;
import throng.model.Parameters;

/** Losses of several shapes, under the default k and holdback, held to each area's truth. */
class CoverageCloakTest {
  private static final int K = 20;

  /** About a metre, in the grid's units. */
  private static final int METRE = 110;

  private final Random random = new Random(1);
  private final List<Phone> phones = new ArrayList<>();
  private Grid grid = grid(new Bounds(9.62, 44.73, 10.38, 45.27));
  private final int middle = 30_000 * METRE;

  private byte secret = 1;

  private record Phone(int x, int y) {
    boolean in(Box box) {
      return x >= box.west() && x < box.east() && y >= box.south() && y < box.north();
    }
  }

  @Test
  void anAreaAtTheEdgeOfALossIsRightOrHasNoCoverage() {
    assertThat(errorsAtAnEdge(300)).hasSizeGreaterThan(70).allMatch(error -> error < 0.02);
  }

  @Test
  @ExpectedToFail(
      value = "cover-4: the doubt for noise withholds numbers that are right",
      withExceptions = AssertionError.class)
  void overAQuarterOfSuchAreasGetANumber() {
    assertThat(errorsAtAnEdge(200)).hasSizeGreaterThan(50);
  }

  private List<Double> errorsAtAnEdge(int areas) {
    town(middle, middle, 2000, 200_000);
    Predicate<Phone> lost = phone -> phone.x + phone.y / 3 > middle + middle / 3;
    EpochCoverage coverage = cloak(lost);
    List<Double> errors = new ArrayList<>();
    for (int i = 0; i < areas; i++) {
      Box area = square(near(middle, 1500), near(middle, 1500), 1200 + random.nextInt(3000));
      double said = stated(coverage, area);
      if (!Double.isNaN(said) && phones.stream().filter(each -> each.in(area)).count() >= 8000) {
        errors.add(Math.abs(said - truth(area, lost)));
      }
    }
    return errors;
  }

  @Test
  void anAreaInATownWhoseBlocksLostDifferentSharesIsRightOrHasNoCoverage() {
    Set<Phone> lost = new HashSet<>();
    for (int block = 0; block < 60; block++) {
      town(near(middle, 1400), near(middle, 1400), 60, 400);
      int gone = List.of(0, 0, 80, 200, 400).get(block % 5);
      lost.addAll(phones.subList(phones.size() - gone, phones.size()));
    }

    assertThat(statedErrors(lost)).hasSizeGreaterThan(50).allMatch(error -> error < 0.02);
  }

  @Test
  void soAreNearlyAllInACrowdWhoseLossRisesFromWestToEast() {
    List<Double> errors = statedErrors(slope());

    assertThat(errors).filteredOn(error -> error > 0.02).hasSizeLessThan(errors.size() / 100);
  }

  @Test
  @ExpectedToFail(
      value = "cover-4: thin ground at a crowd's rim is spread over its patch",
      withExceptions = AssertionError.class)
  void soAreThoseThatCutItsThinRim() {
    assertThat(statedErrors(slope())).allMatch(error -> error < 0.02);
  }

  @Test
  void aLossThatIsTheSameEverywhereWithholdsNoAreasCoverage() {
    town(middle, middle, 2000, 200_000);
    town(middle, middle, 30, 20_000);
    Predicate<Phone> lost = phone -> (phone.x + phone.y) % 3 == 0;
    EpochCoverage coverage = cloak(lost);
    for (int i = 0; i < 200; i++) {
      Box area = square(near(middle, 1000), near(middle, 1000), 1500 + random.nextInt(3000));

      assertThat(stated(coverage, area)).isCloseTo(truth(area, lost), within(0.02));
    }
  }

  @Test
  void aPartialLossInHalfOfAThinDistrictShowsInThatHalf() {
    Box district = grid.districtBox(grid.district(grid.nearestTile(middle, middle)));
    for (int i = 0; i < 40_000; i++) {
      phones.add(
          new Phone(
              random.nextInt(district.west(), district.east()),
              random.nextInt(district.south(), district.north())));
    }
    int half = (district.west() + district.east()) / 2;
    Predicate<Phone> lost = phone -> phone.x > half && phone.y % 100 < 15;
    EpochCoverage coverage = cloak(lost);

    assertThat(
            List.of(
                new Box(district.west(), district.south(), half, district.north()),
                new Box(half, district.south(), district.east(), district.north())))
        .allSatisfy(
            area -> assertThat(stated(coverage, area)).isCloseTo(truth(area, lost), within(0.02)));
  }

  @Test
  void aLiveCrowdInATilesCornerOutweighsTheEmptyGroundOfADeadTile() {
    Box tile = grid.tileBox(grid.nearestTile(middle, middle));
    town(tile.east() - 200 * METRE, tile.south() + 200 * METRE, 30, 9000);
    town(tile.east() + 1400 * METRE, tile.north() - 200 * METRE, 30, 9000);
    Box area = square(tile.east() + 100 * METRE, tile.south() + 300 * METRE, 1400);

    assertThat(stated(cloak(phone -> phone.x > tile.east()), area)).isGreaterThan(0.98);
  }

  @Test
  void aThinDeadTownShowsInACountryWithMoreFullTilesThanCanBeListed() {
    grid = grid(new Bounds(5, 44, 9, 47));
    Map<Integer, Integer> present = new HashMap<>();
    for (int tile = grid.tiles() - 5000; tile < grid.tiles(); tile++) {
      present.put(tile, 50_000);
    }
    int first = Grid.tileOfPatch(grid.quarterPatch(grid.nearestTile(middle, middle)));
    present.put(first + 1, 8000);
    CoverageCloak cloak = new CoverageCloak(grid, noise(), present, Map.of(first, 8000.0));
    EpochCoverage coverage = fine(cloak.byTiles());

    assertThat(stated(coverage, grid.tileBox(first))).isLessThan(0.02);
    assertThat(stated(coverage, grid.tileBox(first + 1))).isGreaterThan(0.98);
    assertThat(patches(coverage)).hasSizeLessThanOrEqualTo(EpochCoverage.maxPatches(grid));
  }

  @Test
  void everyPatchHasKPhonesAndThereAreNoMoreThanMayBeListed() {
    town(middle, middle, 2000, 600_000);
    EpochCoverage coverage = cloak(phone -> (phone.x / 50_000 + phone.y / 50_000) % 2 == 0);
    Map<Long, Integer> byPatch = new HashMap<>();
    for (Phone phone : phones) {
      long cell = grid.nearestCell(phone.x, phone.y);
      byPatch.merge((long) grid.quarterPatch(grid.tileOfCell(cell)), 1, Integer::sum);
      byPatch.merge((long) Grid.tilePatch(grid.tileOfCell(cell)), 1, Integer::sum);
      for (int level = 0; level < grid.topLevel(); level++) {
        byPatch.merge(Grid.innerPatch(grid.regionOfCell(cell, level)), 1, Integer::sum);
      }
    }

    assertThat(patches(coverage))
        .hasSizeBetween(EpochCoverage.MAX_BY_SPLITS, EpochCoverage.maxPatches(grid))
        .allMatch(patch -> patch.phones() >= K && byPatch.getOrDefault(patch.patch(), 0) >= K);
  }

  @Test
  void aFewPhonesInASplitTileShowOnlyThroughTheTilesOwnNumber() {
    int tile = grid.nearestTile(middle, middle);
    long first = (long) tile * grid.regionsPerTile(0);
    CoverageCloak cloak =
        new CoverageCloak(grid, noise(), Map.of(tile, 5014), Map.of(tile, 5000.0));
    NavigableMap<Long, Phones> cells =
        new TreeMap<>(Map.of(first, new Phones(5000, 0), first + 64, new Phones(0, 5000)));
    List<EpochCoverage.District> without = cloak.byCells(Set.of(tile), cells);
    cells.put(first + 128, new Phones(14, 0));

    assertThat(cloak.byCells(Set.of(tile), cells)).hasSizeGreaterThan(1).isEqualTo(without);
  }

  /** Two secrets hide different phones behind the same noisy numbers of a dead tile. */
  @Test
  void aSmallerPartShowsNothingButItsPiecesNoisyNumbers() {
    int live = grid.nearestTile(middle, middle);
    int dead = live + 1;
    Set<Integer> exact = new HashSet<>();
    Set<EpochCoverage.District> shown = new HashSet<>();
    for (secret = 1; secret <= 2; secret++) {
      int all = 2 * 3000 - noise().shownTile(dead, 3000);
      double missing = 2 * 2500 - noise().missingOfPatch(Grid.tilePatch(dead), 2500);
      Map<Integer, Integer> present = Map.of(live, 20_000, dead, all - (int) missing);
      exact.add(all);
      new CoverageCloak(grid, noise(), present, Map.of(dead, missing))
          .byTiles().stream().filter(part -> part.missing() > part.present()).forEach(shown::add);
    }

    assertThat(exact).hasSize(2);
    assertThat(shown).hasSize(1);
  }

  /** With each secret, a tile's noisy number falls from 100 to 99, and it is no longer listed. */
  @Test
  @ExpectedToFail(
      value = "cover-24: its square's number steps by its exact phones",
      withExceptions = AssertionError.class)
  void aTileThatIsListedOnlyAtTimesShowsOnlyThroughItsOwnNumber() {
    int square = grid.quarterPatch(grid.nearestTile(middle, middle));
    int tile = Grid.tileOfPatch(square);
    Set<Integer> steps = new HashSet<>();
    for (secret = 1; secret <= 2; secret++) {
      int justListed = 3000 - noise().shownTile(tile, 3000) + 100;
      List<Integer> ofSquare = new ArrayList<>();
      for (int own : List.of(justListed, justListed - 1)) {
        Map<Integer, Integer> present = Map.of(tile, own, tile + 1, 50, tile + 2, 50, tile + 3, 50);
        patches(fine(new CoverageCloak(grid, noise(), present, Map.of()).byTiles())).stream()
            .filter(patch -> patch.patch() == square)
            .forEach(patch -> ofSquare.add(patch.phones()));
      }
      steps.add(ofSquare.get(1) - ofSquare.get(0));
    }

    assertThat(steps).hasSize(1);
  }

  private Set<Phone> slope() {
    town(middle, middle, 500, 24_000);
    Set<Phone> lost = new HashSet<>(phones);
    lost.removeIf(phone -> random.nextDouble() > 0.3 + (phone.x - middle) / (2000.0 * METRE));
    return lost;
  }

  /** Each secret errs in its own way. An area that holds the whole town must get a number. */
  private List<Double> statedErrors(Set<Phone> lost) {
    Map<Box, Double> truths = new HashMap<>();
    while (truths.size() < 200) {
      Phone centre = phones.get(random.nextInt(phones.size()));
      Box area = square(centre.x, centre.y, 800 + random.nextInt(5000));
      if (phones.stream().filter(each -> each.in(area)).count() >= 8000) {
        truths.put(area, truth(area, lost::contains));
      }
    }
    Box town = square(middle, middle, 14_000);
    List<Double> errors = new ArrayList<>();
    for (secret = 1; secret <= 12; secret++) {
      EpochCoverage coverage = cloak(lost::contains);
      truths.forEach((area, truth) -> errors.add(Math.abs(stated(coverage, area) - truth)));

      assertThat(stated(coverage, town)).isCloseTo(truth(town, lost::contains), within(0.02));
    }
    errors.removeIf(error -> error.isNaN());
    return errors;
  }

  private void town(int x, int y, int metres, int people) {
    for (int i = 0; i < people; i++) {
      phones.add(new Phone(near(x, metres), near(y, metres)));
    }
  }

  private int near(int units, int metres) {
    return units + (int) (random.nextGaussian() * metres * METRE);
  }

  private EpochCoverage cloak(Predicate<Phone> lost) {
    Map<Integer, Integer> present = new HashMap<>();
    Map<Integer, Double> missing = new HashMap<>();
    NavigableMap<Long, Phones> cells = new TreeMap<>();
    for (Phone phone : phones) {
      long cell = grid.nearestCell(phone.x, phone.y);
      int gone = lost.test(phone) ? 1 : 0;
      present.merge(grid.tileOfCell(cell), 1 - gone, Integer::sum);
      missing.merge(grid.tileOfCell(cell), (double) gone, Double::sum);
      cells.merge(cell, new Phones(1 - gone, gone), Phones::plus);
    }
    CoverageCloak cloak = new CoverageCloak(grid, noise(), present, missing);
    return fine(cloak.byCells(Set.copyOf(cloak.tiles()), cells));
  }

  private double stated(EpochCoverage coverage, Box area) {
    return Town.coverage(coverage, 1, grid, area);
  }

  private double truth(Box area, Predicate<Phone> lost) {
    return phones.stream()
        .filter(phone -> phone.in(area))
        .mapToInt(phone -> lost.test(phone) ? 0 : 1)
        .average()
        .orElseThrow();
  }

  private TileNoise noise() {
    return new TileNoise(new Holdback(new byte[] {secret}, 1), grid, K, 1000);
  }

  private static EpochCoverage fine(List<EpochCoverage.District> districts) {
    return new EpochCoverage(EpochCoverage.WHOLE, EpochCoverage.WHOLE, districts, true);
  }

  private static List<Patch> patches(EpochCoverage coverage) {
    return coverage.districts().stream().flatMap(each -> each.patches().stream()).toList();
  }

  private static Box square(int x, int y, int metres) {
    int half = metres * METRE / 2;
    return new Box(x - half, y - half, x + half, y + half);
  }

  private static Grid grid(Bounds bounds) {
    Parameters parameters = Parameters.defaults(bounds, ClockSource.WALL);
    return parameters.grid(parameters.initialRules());
  }
}
