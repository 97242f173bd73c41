package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.client.Report;
import throng.model.Bounds;
import throng.model.Box;
import throng.model.Completeness;
import throng.model.Coverage;
import throng.model.Grid;
import throng.model.Manifest;
import throng.proxy.ProxyCluster;
import throng.testkit.SimMachine;

/**
 * Losses of several shapes, through real proxies with the default k, holdback and grid. Each area
 * of 8,000 phones is held to its truth.
 */
class LossShapesTest {
  /** About a metre, in the grid's units. */
  private static final int METRE = 110;

  private static final int MIDDLE = 30_000 * METRE;
  private static final Bounds CITY = new Bounds(9.62, 44.73, 10.38, 45.27);

  private final List<Phone> phones = new ArrayList<>();
  private Scenario scenario;
  private Grid grid;
  private Random random;
  private Feed live;
  private Feed dying;
  private boolean dead;

  private record Phone(int x, int y, boolean lost) {
    boolean in(Box box) {
      return x >= box.west() && x < box.east() && y >= box.south() && y < box.north();
    }
  }

  @Test
  void anAreaAtTheEdgeOfALossIsRightOrHasNoCoverage() {
    begin(1, CITY);
    town(MIDDLE, MIDDLE, 2000, 100_000, phone -> phone.x + phone.y / 3 > MIDDLE + MIDDLE / 3);
    lose(false);

    assertSquaresAreRight(8000, 20, 0);
    assertWholeTilesAreRight();
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 1", "3, 1"})
  void soIsOneInATownWhoseBlocksLostDifferentShares(int seed, int misses) {
    begin(seed, CITY);
    for (int block = 0; block < 60; block++) {
      double share = List.of(0.0, 0.0, 0.2, 0.5, 1.0).get(block % 5);
      town(near(MIDDLE, 1400), near(MIDDLE, 1400), 60, 400, phone -> random.nextDouble() < share);
    }
    lose(false);

    assertSquaresAreRight(8000, 50, misses);
    assertWholeTilesAreRight();
    assertRight(square(MIDDLE, MIDDLE, 14_000));
  }

  /** Which crowd has the one square that is off by over 0.02 is up to the holdback's draws. */
  @Test
  void andOneInACrowdWhoseLossRisesFromWestToEast() {
    List<Double> errors = new ArrayList<>();
    for (int seed = 1; seed <= 6; seed++) {
      errors.addAll(new LossShapesTest().errorsInARisingLoss(seed));
    }

    assertThat(errors).filteredOn(error -> error >= 0.02).hasSizeLessThanOrEqualTo(1);
  }

  private List<Double> errorsInARisingLoss(int seed) {
    begin(seed, CITY);
    Box tile = middleTile();
    int x = tile.west() + (tile.east() - tile.west()) * seed / 6;
    int metres = seed % 2 == 0 ? 250 : 500;
    town(
        x,
        MIDDLE,
        metres,
        24_000,
        phone -> random.nextDouble() < 0.3 + (phone.x - x) / (4.0 * metres * METRE));
    lose(false);

    List<Double> errors = errors(5000);
    assertThat(errors).hasSizeGreaterThan(45);
    assertWholeTilesAreRight();
    assertRight(square(MIDDLE, MIDDLE, 14_000));
    return errors;
  }

  @Test
  void andOneInATileThatTwoSourcesDivide() {
    Box tile = loseOneOfATilesTwoSources();

    assertSquaresAreRight(5000, 50, 0);
    assertRight(tile);
  }

  @Test
  void afterLostTablesNoneIsWholeOrWrong() {
    loseOneOfATilesTwoSources();
    loseTheTables();

    assertThat(errors(5000)).allMatch(error -> error < 0.02);
  }

  @Test
  @ExpectedToFail(
      value = "cover-133: a dead feed's loss has no coverage once the tables are lost",
      withExceptions = AssertionError.class)
  void andTheyKeepTheirCoverage() {
    Box tile = loseOneOfATilesTwoSources();
    loseTheTables();

    assertSquaresAreRight(5000, 50, 0);
    assertRight(tile);
  }

  private void loseTheTables() {
    scenario.cluster.proxies.forEach(SimMachine::restart);
    run(70);
  }

  private Box loseOneOfATilesTwoSources() {
    begin(1, CITY);
    Box tile = middleTile();
    int y = (tile.south() + tile.north()) / 2;
    town(tile.west() + 300 * METRE, y, 50, 9000, phone -> false);
    town(tile.east() - 300 * METRE, y, 50, 9000, phone -> true);
    lose(true);
    return tile;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLossThatIsTheSameEverywhereWithholdsNoAreasCoverage(boolean ownSource) {
    begin(1, CITY);
    town(MIDDLE, MIDDLE, 1000, 40_000, phone -> random.nextInt(3) == 0);
    town(MIDDLE, MIDDLE, 30, 10_000, phone -> random.nextInt(3) == 0);
    lose(ownSource);
    // The number must last.
    run(ownSource ? 160 : 0);

    assertSquaresAreRight(3000, 199, 0);
    assertWholeTilesAreRight();
    assertRight(middleTile());
    assertRight(square(MIDDLE, MIDDLE, 14_000));
  }

  /** What is left in each thin tile is too few to show, and what is missing there is not. */
  @Test
  void norDoesOneThatLeavesTooFewToShowAroundACrowd() {
    begin(2, CITY);
    Box square = grid.patchBox(grid.quarterPatch(grid.nearestTile(MIDDLE, MIDDLE)));
    int x = (3 * square.west() + 5 * square.east()) / 8;
    int y = (3 * square.south() + 5 * square.north()) / 8;
    Predicate<Phone> lost = phone -> random.nextInt(100) < 85;
    town(x, y, 400, 12_000, lost);
    for (int village = 0; village < 4; village++) {
      int east = square.west() + (square.east() - square.west()) * (2 * village + 1) / 8;
      town(east, square.north() - 400 * METRE, 50, 466, lost);
    }
    lose(false);

    assertSquaresAreRight(3000, 199, 0);
    assertWholeTilesAreRight();
    assertRight(square);
  }

  @Test
  void twoCrowdsThatAreCloseTogetherDoNotShareTheirLoss() {
    begin(1, CITY);
    Box tile = middleTile();
    int y = tile.south() + 200 * METRE;
    town(tile.west() + 100 * METRE, y, 10, 8000, phone -> false);
    town(tile.west() + 300 * METRE, y, 10, 8000, phone -> true);
    lose(false);

    double said = scenario.coverage(newest(), square(tile.west() + 300 * METRE, y, 180)).share();
    assertThat(said).matches(share -> share.isNaN() || share < 0.05);
  }

  @Test
  void aDeadTownIsNotGivenThePhonesOfTheCountrysideAroundIt() {
    begin(1, CITY);
    Box tile = middleTile();
    int x = (tile.west() + tile.east()) / 2;
    int y = (tile.south() + tile.north()) / 2;
    town(x, y, 100, 8000, phone -> true);
    town(x, y, 4000, 600, phone -> phone.in(tile));
    lose(true);

    assertThat(scenario.coverage(newest(), tile).share()).isZero();
  }

  @Test
  void aPartialLossInHalfOfAThinDistrictShowsInThatHalf() {
    begin(1, CITY);
    Box district = grid.districtBox(grid.district(grid.nearestTile(MIDDLE, MIDDLE)));
    int half = (district.west() + district.east()) / 2;
    for (int i = 0; i < 40_000; i++) {
      int x = random.nextInt(district.west(), district.east());
      int y = random.nextInt(district.south(), district.north());
      phones.add(new Phone(x, y, x > half && y % 100 < 15));
    }
    lose(false);

    assertRight(new Box(district.west(), district.south(), half, district.north()));
    assertRight(new Box(half, district.south(), district.east(), district.north()));
  }

  @Test
  void aLiveCrowdInATilesCornerIsNotTakenForTheDeadTileBesideIt() {
    begin(1, CITY);
    Box tile = middleTile();
    town(tile.east() - 200 * METRE, tile.south() + 200 * METRE, 30, 9000, phone -> false);
    town(tile.east() + 1400 * METRE, tile.north() - 200 * METRE, 30, 9000, phone -> true);
    lose(false);

    assertSquaresAreRight(5000, 50, 0);
    assertRight(tile);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSmallDeadTownShowsInACountryWithMoreFullTilesThanCanBeListed(boolean allLoseHalf) {
    scenario = new Scenario(ProxyCluster.within(1, new Bounds(10, 45, 10.3, 45.2)));
    begin(1);
    for (int tile = 0; tile < Completeness.MAX_TILES + 300; tile++) {
      Box box = grid.servedTileBox(tile);
      for (int i = 0; i < 24; i++) {
        phones.add(new Phone(box.west() + 10, box.south() + 10, allLoseHalf && i % 2 == 0));
      }
    }
    Box town = grid.servedTileBox(grid.tiles() - 1);
    town(town.west() + 30 * METRE, town.south() + 30 * METRE, 1, 20, phone -> true);
    lose(false);

    assertThat(newest().totals().completeness().orElseThrow().tiles())
        .hasSizeLessThanOrEqualTo(Completeness.MAX_TILES);
    assertThat(scenario.coverage(newest(), town).share()).isLessThan(allLoseHalf ? 0.6 : 0.02);
  }

  private void begin(long seed, Bounds bounds) {
    scenario = new Scenario(ProxyCluster.lifeSize(seed, bounds, Long.MAX_VALUE));
    begin(seed);
  }

  private void begin(long seed) {
    grid = scenario.cluster.parameters.grid(scenario.cluster.parameters.initialRules());
    random = new Random(seed);
  }

  private void town(int x, int y, int metres, int people, Predicate<Phone> lost) {
    for (int i = 0; i < people; i++) {
      Phone at = new Phone(near(x, metres), near(y, metres), false);
      phones.add(new Phone(at.x, at.y, lost.test(at)));
    }
  }

  /** Kills the feed of the lost phones, which is a source, or else a part of the others'. */
  private void lose(boolean ownSource) {
    ProxyCluster cluster = scenario.cluster;
    FeedSource shared = FeedSource.named("both");
    live = cluster.feed("live", ownSource ? FeedSource.DEFAULT : shared.part(0, 2));
    dying = cluster.feed("dying", ownSource ? FeedSource.DEFAULT : shared.part(1, 2));
    run(55);
    assertThat(newest().totals().overall()).isEqualTo(Coverage.COMPLETE);
    cluster.crash(dying);
    dead = true;
    run(50);
  }

  private void run(int seconds) {
    ProxyCluster cluster = scenario.cluster;
    for (int second = 0; second < seconds; second++) {
      long now = cluster.world.nowMillis();
      for (int i = (int) (now / 1000 % 20); i < phones.size(); i += 20) {
        Phone phone = phones.get(i);
        if (!phone.lost || !dead) {
          cluster.send(
              phone.lost ? dying : live,
              new Report("p" + i, now, grid.latitude(phone.y), grid.longitude(phone.x), 0, 0));
        }
      }
      cluster.world.runFor(1000);
    }
  }

  /**
   * Of those of 200 squares that get a coverage. None may be whole while it is short, or be off by
   * over the 0.05 that is promised where tiles are cut.
   */
  private List<Double> errors(int mostMetres) {
    return Stream.generate(() -> phones.get(random.nextInt(phones.size())))
        .map(centre -> square(centre.x, centre.y, 400 + random.nextInt(mostMetres)))
        .filter(area -> phones.stream().filter(each -> each.in(area)).count() >= 8000)
        .limit(200)
        .map(
            area -> {
              Coverage said = scenario.coverage(newest(), area);
              double truth = truth(area);
              assertThat(said.isIncomplete() || truth >= 0.98).isTrue();
              double error = Math.abs(said.share() - truth);
              assertThat(error > 0.05).as("%s for %s", said, truth).isFalse();
              return error;
            })
        .filter(error -> !error.isNaN())
        .toList();
  }

  /** So many squares get a number, and all but some misses are within 0.02. */
  private void assertSquaresAreRight(int mostMetres, int over, int misses) {
    assertThat(errors(mostMetres))
        .hasSizeGreaterThan(over)
        .filteredOn(error -> error >= 0.02)
        .hasSizeLessThanOrEqualTo(misses);
  }

  /** Each of 200 rectangles that cut no tile gets a number. */
  private void assertWholeTilesAreRight() {
    Stream.generate(() -> phones.get(random.nextInt(phones.size())))
        .map(
            centre -> {
              Box southWest = tileNear(centre, -1);
              Box northEast = tileNear(centre, 1);
              return new Box(
                  southWest.west(), southWest.south(), northEast.east(), northEast.north());
            })
        .filter(area -> phones.stream().filter(each -> each.in(area)).count() >= 8000)
        .limit(200)
        .forEach(this::assertRight);
  }

  private Box tileNear(Phone phone, int sign) {
    return grid.tileBox(
        grid.nearestTile(
            phone.x + sign * random.nextInt(4000 * METRE),
            phone.y + sign * random.nextInt(4000 * METRE)));
  }

  private void assertRight(Box area) {
    assertThat(scenario.coverage(newest(), area).share())
        .as("%s", area)
        .isCloseTo(truth(area), within(0.02));
  }

  private double truth(Box area) {
    return phones.stream()
        .filter(phone -> phone.in(area))
        .mapToInt(phone -> phone.lost ? 0 : 1)
        .average()
        .orElseThrow();
  }

  private Manifest newest() {
    List<Manifest> all = scenario.cluster.archive.manifests();
    return all.get(all.size() - 1);
  }

  private Box middleTile() {
    return grid.tileBox(grid.nearestTile(MIDDLE, MIDDLE));
  }

  private int near(int units, int metres) {
    return units + (int) (random.nextGaussian() * metres * METRE);
  }

  private static Box square(int x, int y, int metres) {
    int half = metres * METRE / 2;
    return new Box(x - half, y - half, x + half, y + half);
  }
}
