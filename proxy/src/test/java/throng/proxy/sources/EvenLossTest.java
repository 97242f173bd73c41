package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.wire.Shedding;
import throng.cloak.Holdback;
import throng.index.area.PatchCover;
import throng.model.Bounds;
import throng.model.Box;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.ClockSource;
import throng.model.Completeness;
import throng.model.Grid;
import throng.model.Parameters;
import throng.proxy.wire.PlotCounts;
import throng.proxy.wire.ScanCounts;
import throng.proxy.wire.TileCounts;

/**
 * An area of 8,000 phones inside an even loss gets a coverage, right to 0.02. Each case judges one
 * epoch under hundreds of secrets, since a flaw may need one in a hundred.
 */
class EvenLossTest {
  private static final Parameters PARAMETERS =
      Parameters.defaults(new Bounds(9.62, 44.73, 10.38, 45.27), ClockSource.WALL);
  private static final Grid GRID = PARAMETERS.grid(PARAMETERS.initialRules());
  private static final Catalog CATALOG =
      new Catalog(1, List.of(), List.of(), List.of(), List.of())
          .with(CatalogPart.CLUSTER_VERSION, 7);
  private static final long EPOCH = 1000;

  /** About a metre, in the grid's units. */
  private static final int METRE = 110;

  private static final int MIDDLE = GRID.nearestTile(GRID.x(10), GRID.y(45));
  private static final Box TILE = GRID.tileBox(MIDDLE);

  private final Random random = new Random(1);
  private final List<Phone> phones = new ArrayList<>();

  private record Phone(long cell, boolean still, boolean asked, boolean spared) {}

  /** Few of the second tile's phones are left, and most of its phones move. */
  @ParameterizedTest
  @ValueSource(doubles = {0.85, 0.9, 0.93})
  void aHeavyLossInACrowdIsNotTakenForAnOldOne(double loss) {
    assertRight(crowdInTwoTiles(), loss, 200);
  }

  @Test
  void chanceDoesNotMakeATilesLossUneven() {
    assertRight(crowdInTwoTiles(), 0.5, 1500);
  }

  /** No tile has enough left to show, and at the end no square has. */
  @ParameterizedTest
  @ValueSource(doubles = {0.7, 0.85, 0.93, 0.97})
  void thePhonesThatAreLeftInAThinTownAreNotTakenForMissing(double loss) {
    Box district = GRID.districtBox(GRID.district(MIDDLE));
    int side = (district.north() - district.south()) / 16;
    int width = (district.east() - district.west()) / 16;
    Box area =
        new Box(
            district.west() + 3 * width / 2,
            district.south() + 3 * side / 2,
            district.west() + 15 * width / 2,
            district.south() + 15 * side / 2);
    for (int i = 0; i < 20_000; i++) {
      add(
          district.west() + random.nextInt(8 * width),
          district.south() + random.nextInt(8 * side),
          area);
    }

    assertRight(area, loss, 100);
  }

  /** A tile's missing phones are too few to show, and are all that its square has left over. */
  @Test
  @ExpectedToFail("cover-120: a light loss at a square's edge is now and then off by over 0.02")
  void aLightLossAcrossTwoSquaresIsRightToo() {
    Box square = GRID.patchBox(GRID.quarterPatch(MIDDLE));
    Box tile = GRID.tileBox(GRID.nearestTile(square.east() - 1, square.south()));
    int width = tile.east() - tile.west();
    int side = tile.north() - tile.south();
    Box area = new Box(tile.west(), tile.south(), tile.east() + width, tile.north() + side);
    for (int i = 0; i < 8100; i++) {
      int north = tile.south() + (i % 3 == 0 ? side : 0);
      add(tile.west() + random.nextInt(2 * width), north + random.nextInt(side), area);
    }

    assertRight(area, 0.1, 500);
  }

  /** It has a town that lost 9%, and 100 of the 9,100 phones of a district that lost none. */
  @Test
  @ExpectedToFail(
      value = "cover-134: an area that just crosses the edge of a loss is off by over 0.02",
      withExceptions = AssertionError.class)
  void soIsAnAreaWithAFewPhonesBeyondTheLoss() {
    Box district = GRID.districtBox(GRID.district(MIDDLE));
    int width = district.east() - district.west();
    int y = (district.south() + district.north()) / 2;
    Box area =
        new Box(
            district.west(), district.south(), district.east() + width * 3 / 8, district.north());
    for (int i = 0; i < 10_000; i++) {
      add(near(district.west() + width / 2), near(y), area);
    }
    for (int i = 0; i < 9100; i++) {
      int x = near(district.east() + (i < 100 ? width / 8 : 3 * width / 4));
      phones.add(new Phone(GRID.nearestCell(x, near(y)), true, i < 100, true));
    }
    PatchCover cover = new PatchCover(GRID, box -> Scenario.shareOf(box, area));

    assertThat(IntStream.range(0, 100).mapToObj(secret -> error(cover, 0.09, secret)))
        .noneMatch(error -> error > 0.02);
  }

  /** Returns an area that has the whole crowd, and about half of the second tile's ground. */
  private Box crowdInTwoTiles() {
    Box area = new Box(TILE.west(), TILE.south(), TILE.east() + 900 * METRE, TILE.north());
    int y = (TILE.south() + TILE.north()) / 2;
    for (int i = 0; i < 9000; i++) {
      add(near(TILE.east() - 200 * METRE), near(y), area);
    }
    return area;
  }

  private int near(int units) {
    return units + (int) (random.nextGaussian() * 250 * METRE);
  }

  private void add(int x, int y, Box area) {
    boolean asked = x >= area.west() && x < area.east() && y >= area.south() && y < area.north();
    phones.add(new Phone(GRID.nearestCell(x, y), random.nextInt(3) == 0, asked, false));
  }

  private void assertRight(Box area, double loss, int secrets) {
    assertThat(phones).filteredOn(Phone::asked).hasSizeGreaterThan(8000);
    PatchCover cover = new PatchCover(GRID, box -> Scenario.shareOf(box, area));

    assertThat(IntStream.range(0, secrets).mapToObj(secret -> error(cover, loss, secret)))
        .as("errors, and NaN for no coverage")
        .filteredOn(error -> error.isNaN() || error > 0.02)
        .isEmpty();
  }

  private double error(PatchCover cover, double loss, long secret) {
    List<Phone> counted = new ArrayList<>();
    List<Phone> missing = new ArrayList<>();
    int stored = 0;
    int asked = 0;
    int left = 0;
    for (Phone phone : phones) {
      boolean lost = !phone.spared && random.nextDouble() < loss;
      (lost ? missing : counted).add(phone);
      stored += lost ? 0 : 1;
      asked += phone.asked ? 1 : 0;
      left += phone.asked && !lost ? 1 : 0;
    }
    Completeness said = judge(plots(counted), plots(missing), stored, secret);
    return Math.abs(cover.coverage(said, 1).share() - (double) left / asked);
  }

  private static PlotCounts plots(List<Phone> some) {
    PlotCounts.Builder counts = new PlotCounts.Builder();
    Map<Integer, List<Phone>> byTile =
        some.stream().collect(Collectors.groupingBy(phone -> GRID.tileOfCell(phone.cell)));
    byTile.forEach(
        (tile, theirs) -> {
          int[] byCell = new int[GRID.regionsPerTile(0)];
          theirs.forEach(
              phone -> byCell[(int) (phone.cell % byCell.length)] += phone.still ? 1 : 0);
          counts.addTile(tile, theirs.size());
          counts.addStill(GRID, tile, byCell);
        });
    return counts.withPlotsOf(byTile.keySet());
  }

  private static Completeness judge(
      PlotCounts counted, PlotCounts missing, int stored, long secret) {
    TileCounts none = TileCounts.NONE;
    EpochFacts facts =
        new EpochFacts(
            EPOCH,
            EPOCH - 1,
            PARAMETERS,
            PARAMETERS.initialRules(),
            CATALOG,
            Shedding.ALL,
            Shedding.ALL,
            false,
            List.of(),
            new ScanCounts(
                Map.of(),
                List.of(),
                List.of(),
                none,
                missing.byTile(),
                missing.byPlot(),
                none,
                none,
                none,
                none,
                none,
                none,
                0,
                0,
                false),
            Map.of(),
            counted.byTile(),
            List.of(counted.byPlot()),
            stored,
            EpochFacts.Tally.WHOLE);
    SourceNoise noise =
        new SourceNoise(new Holdback(Longs.toByteArray(secret), 1), PARAMETERS.k(), EPOCH);
    return Judgement.of(SourceMemory.NONE, facts, new Patches(GRID, noise)).completeness();
  }
}
