package throng.index.area;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static throng.model.Completeness.WHOLE;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Bounds;
import throng.model.Box;
import throng.model.Completeness;
import throng.model.Completeness.Patch;
import throng.model.Completeness.State;
import throng.model.Coverage;
import throng.model.Grid;

/** Holds an area's coverage to the phones that it really has, in towns that straddle districts. */
class PatchCoverTest {
  private static final Grid GRID = Grid.of(3, new Bounds(10, 45, 10.45, 45.3), 100, 1600);
  private static final int TOWNS = 16;
  private static final int FEWEST_LISTED = 100;
  private static final int AREAS = 300;

  /** A phone, which is counted or missing. */
  private record Phone(int x, int y, boolean missing) {
    boolean isIn(Box box) {
      return box.west() <= x && x < box.east() && box.south() <= y && y < box.north();
    }
  }

  private final RandomGenerator random = new SplittableRandom(1);

  @Test
  void anEvenLossIsRightEverywhere() {
    List<Phone> phones = phones(phone -> random.nextDouble() < 0.3);
    Completeness epoch = listed(phones);

    for (Box area : areas(phones)) {
      assertThat(coverage(area, epoch).complete()).isFalse();
      assertThat(coverage(area, epoch).share()).isCloseTo(truth(phones, area), within(0.02));
    }
  }

  @Test
  void aLossWithASharpEdgeIsRightOrUnknownAndNeverPassesForComplete() {
    int edge = GRID.extent().east() / 2;
    List<Phone> phones = phones(phone -> phone.x + phone.y / 3 < edge);
    Completeness epoch = listed(phones);
    int numbers = 0;
    int wrong = 0;
    int complete = 0;

    for (Box area : areas(phones)) {
      Coverage coverage = coverage(area, epoch);
      double truth = truth(phones, area);
      assertThat(truth == 1 || coverage.isIncomplete()).as("%s", area).isTrue();
      complete += coverage.isIncomplete() ? 0 : 1;
      numbers += coverage.share() < 1 ? 1 : 0;
      wrong += Math.abs(coverage.share() - truth) > 0.05 ? 1 : 0;
    }

    assertThat(complete).isGreaterThan(AREAS / 4);
    assertThat(complete + numbers).isGreaterThan(AREAS * 8 / 10);
    assertThat(wrong).isZero();
  }

  @Test
  void groundThatIsInNoListedPatchHasItsParentsState() {
    int tile = GRID.nearestTile(1_000_000, 1_000_000);
    int square = Grid.tileOfPatch(GRID.quarterPatch(tile));
    Completeness epoch =
        new Completeness(
            WHOLE,
            WHOLE,
            new Patch(0, 900, 0, State.UNDECLARED),
            List.of(new Patch(GRID.district(tile), 900, 0, State.UNKNOWN)),
            List.of(new Patch(square, 900, 0, State.SHORT)),
            List.of(new Patch(tile, 900, 0, State.COMPLETE)));

    for (int each = 0; each < GRID.tiles(); each++) {
      Coverage expected = Coverage.unstated(1);
      if (each == tile) {
        expected = Coverage.COMPLETE;
      } else if (GRID.quarterPatch(each) == GRID.quarterPatch(tile)) {
        expected = Coverage.incomplete(1);
      } else if (GRID.district(each) == GRID.district(tile)) {
        expected = Coverage.incomplete(Double.NaN);
      }
      assertThat(coverage(GRID.servedTileBox(each), epoch)).as("tile " + each).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"even", "an edge", "stripes", "a few blocks"})
  void aBoundedAreaIsNeverCompleteWhileShortAndItsCoverageIsNear(String shape) {
    int edge = GRID.extent().east() / 2;
    List<Phone> phones =
        phones(
            phone ->
                switch (shape) {
                  case "even" -> random.nextDouble() < 0.06;
                  case "an edge" -> phone.x + phone.y / 3 < edge;
                  case "stripes" -> phone.x / 20_000 % 8 == 0;
                  default -> phone.x / 40_000 % 5 == 0 && phone.y / 40_000 % 5 == 0;
                });
    Completeness spread = listed(phones);
    Completeness epoch =
        bounded(spread.whole(), spread.districts(), spread.squares(), spread.tiles());
    int numbers = 0;
    int wrong = 0;

    for (Box area : areas(phones)) {
      Coverage coverage = coverage(area, epoch);
      double truth = truth(phones, area);
      assertThat(truth >= 0.98 || coverage.isIncomplete()).as("%s", area).isTrue();
      numbers += coverage.share() < 1 ? 1 : 0;
      wrong += Math.abs(coverage.share() - truth) > 0.05 ? 1 : 0;
    }

    assertThat(numbers).isGreaterThan(AREAS / 10);
    assertThat(wrong).isLessThanOrEqualTo(numbers / 20);
  }

  /** A crowd of 100,000 is in the tile beside one that lacks 500. */
  @Test
  void onlyWholePatchesMakeUpForALossInACutOne() {
    Box lossy = GRID.tileBox(GRID.nearestTile(1_000_000, 1_000_000));
    Box full = GRID.tileBox(GRID.nearestTile(lossy.east(), lossy.south()));
    Completeness epoch =
        withTiles(
            lossy,
            new Patch(0, 8000, 500, State.COMPLETE),
            full,
            new Patch(0, 100_000, 0, State.COMPLETE));
    int middle = (lossy.west() + lossy.east()) / 2;

    assertThat(coverage(new Box(middle, full.south(), full.east(), full.north()), epoch).complete())
        .isTrue();
    assertThat(
            coverage(new Box(middle, full.south(), full.east() - 100, full.north()), epoch)
                .complete())
        .isFalse();
    assertThat(coverage(new Box(full.west(), full.south(), full.west() + 100, full.north()), epoch))
        .isEqualTo(Coverage.COMPLETE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, Patch.FULL_SPREAD})
  void aHundredthOfATileMattersInItsCornerOnlyIfItMayBeCrowded(int spread) {
    Box lossy = GRID.tileBox(GRID.nearestTile(1_000_000, 1_000_000));
    Box full = GRID.tileBox(GRID.nearestTile(lossy.east(), lossy.south()));
    Completeness epoch =
        withTiles(
            lossy,
            new Patch(0, 50_000, 500, 0, spread, State.COMPLETE),
            full,
            new Patch(0, 1000, 0, State.COMPLETE));
    Box corner =
        new Box(lossy.west(), lossy.south(), lossy.west() + 10_000, lossy.south() + 10_000);

    assertThat(coverage(lossy, epoch)).isEqualTo(Coverage.COMPLETE);
    assertThat(coverage(corner, epoch).complete()).isEqualTo(spread == 0);
  }

  private static Completeness withTiles(Box one, Patch ofOne, Box other, Patch ofOther) {
    int first = GRID.nearestTile(one.west(), one.south());
    int second = GRID.nearestTile(other.west(), other.south());
    assertThat(GRID.quarterPatch(second)).isEqualTo(GRID.quarterPatch(first));
    IntFunction<Patch> both =
        id -> new Patch(id, ofOne.present() + ofOther.present(), ofOne.missing(), State.COMPLETE);
    return bounded(
        both.apply(0),
        List.of(both.apply(GRID.district(first))),
        List.of(both.apply(Grid.tileOfPatch(GRID.quarterPatch(first)))),
        List.of(
            new Patch(first, ofOne.present(), ofOne.missing(), 0, ofOne.spread(), State.COMPLETE),
            new Patch(second, ofOther.present(), 0, State.COMPLETE)));
  }

  private static Completeness bounded(
      Patch whole, List<Patch> districts, List<Patch> squares, List<Patch> tiles) {
    return new Completeness(WHOLE, WHOLE, whole, districts, squares, tiles, true);
  }

  private static Coverage coverage(Box area, Completeness epoch) {
    return new PatchCover(GRID, box -> overlap(area, box) / overlap(box, box)).coverage(epoch, 1);
  }

  private static double overlap(Box one, Box other) {
    int across = Math.min(one.east(), other.east()) - Math.max(one.west(), other.west());
    int along = Math.min(one.north(), other.north()) - Math.max(one.south(), other.south());
    return (double) Math.max(0, across) * Math.max(0, along);
  }

  private List<Phone> phones(Predicate<Phone> missing) {
    List<Phone> phones = new ArrayList<>();
    Box extent = GRID.extent();
    for (int town = 0; town < TOWNS; town++) {
      int x = random.nextInt(extent.east());
      int y = random.nextInt(extent.north());
      double spread = random.nextDouble(30_000, 200_000);
      for (int i = 0; i < 15_000; i++) {
        Phone at =
            new Phone(
                (int) random.nextGaussian(x, spread), (int) random.nextGaussian(y, spread), false);
        if (at.isIn(extent)) {
          phones.add(new Phone(at.x, at.y, missing.test(at)));
        }
      }
    }
    return phones;
  }

  /** Squares around phones, with 8,000 or more in each. */
  private List<Box> areas(List<Phone> phones) {
    return IntStream.generate(() -> random.nextInt(phones.size()))
        .mapToObj(phones::get)
        .map(
            at -> {
              int half = random.nextInt(50_000, 300_000);
              return new Box(at.x - half, at.y - half, at.x + half, at.y + half);
            })
        .filter(box -> phones.stream().filter(phone -> phone.isIn(box)).count() >= 8000)
        .limit(AREAS)
        .toList();
  }

  private static double truth(List<Phone> phones, Box area) {
    return phones.stream()
        .filter(phone -> phone.isIn(area))
        .mapToInt(phone -> phone.missing ? 0 : 1)
        .average()
        .orElseThrow();
  }

  private Completeness listed(List<Phone> phones) {
    return new Completeness(
        WHOLE,
        WHOLE,
        patches(phones, tile -> 0).get(0),
        patches(phones, GRID::district),
        patches(phones, tile -> Grid.tileOfPatch(GRID.quarterPatch(tile))),
        patches(phones, tile -> tile));
  }

  private List<Patch> patches(List<Phone> phones, IntUnaryOperator idOfTile) {
    Map<Integer, long[]> sums = new TreeMap<>();
    for (Phone phone : phones) {
      int id = idOfTile.applyAsInt(GRID.nearestTile(phone.x, phone.y));
      sums.computeIfAbsent(id, unused -> new long[2])[phone.missing ? 1 : 0]++;
    }
    sums.values().removeIf(sum -> sum[0] + sum[1] < FEWEST_LISTED);
    List<Patch> patches = new ArrayList<>();
    sums.forEach(
        (id, sum) ->
            patches.add(
                new Patch(
                    id, noisy(sum[0]), noisy(sum[1]), sum[1] > 0 ? State.SHORT : State.COMPLETE)));
    return patches;
  }

  private long noisy(long phones) {
    return phones == 0 ? 0 : Math.max(0, Math.round(random.nextGaussian((double) phones, 15)));
  }
}
