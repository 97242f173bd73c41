package throng.cloak;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static throng.model.Motions.STILL;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import throng.model.Bounds;
import throng.model.CloakedObjects;
import throng.model.ClockSource;
import throng.model.Grid;
import throng.model.HoldbackSpec;
import throng.model.Motions;
import throng.model.Parameters;
import throng.model.Partitions;

class PartitionCloakTest {
  private static final Bounds CITY = new Bounds(10, 45, 10.3, 45.2);
  private static final Bounds COUNTRY = new Bounds(-4, 40, 4, 46);
  private static final long EPOCH = 179_000_001;
  private static final int NORTH_SLOWLY = 1;
  private static final int NORTH_AT_12 = 17;

  private record Setup(Parameters parameters, Grid grid, Holdback holdback) {
    static Setup of(Bounds bounds, int k, int minCell, int maxCell, double holdback) {
      Parameters parameters =
          new Parameters(
                  bounds,
                  k,
                  minCell,
                  maxCell,
                  Parameters.DEFAULT_SPEEDS,
                  10_000,
                  1000,
                  86_400_000,
                  ClockSource.FEED)
              .withHoldback(holdback);
      return new Setup(
          parameters,
          parameters.grid(parameters.initialRules()),
          new Holdback(new byte[] {7}, holdback));
    }

    static Setup usual(double holdback) {
      return of(CITY, 20, 100, 1600, holdback);
    }

    static Setup random(Random random) {
      int minCell = 100 << random.nextInt(3);
      return of(
          random.nextBoolean() ? CITY : COUNTRY,
          random.nextInt(2, 30),
          minCell << 1,
          minCell << random.nextInt(1, 6),
          new double[] {0, 0.2, 1}[random.nextInt(3)]);
    }

    int k() {
      return parameters.k();
    }

    CloakedPartition cloak(long epoch, int partition, List<CellTally> tallies) {
      return PartitionCloak.apply(
          parameters, parameters.initialRules(), grid, holdback, epoch, partition, tallies);
    }

    /** Cloaks users who are tallied in some groups. */
    Map<Integer, CloakedPartition> cloak(long epoch, List<long[]> groups) {
      Map<Integer, List<CellTally>> tallies = new TreeMap<>();
      for (long[] keys : groups) {
        CellTally.byPartition(grid, keys, keys.length)
            .forEach(
                (partition, tally) ->
                    tallies.computeIfAbsent(partition, p -> new ArrayList<>()).add(tally));
      }
      Map<Integer, CloakedPartition> all = new TreeMap<>();
      tallies.forEach((partition, its) -> all.put(partition, cloak(epoch, partition, its)));
      return all;
    }

    /** For users of the first tile. */
    CloakedPartition cloakTile(long epoch, long[] keys) {
      return cloak(
          epoch, Partitions.ofTile(grid, 0), List.of(CellTally.of(grid, keys, keys.length)));
    }

    /** Crowds of all sizes, some with a class of their own, in a few tiles. */
    long[] crowds(Random random) {
      int[] tiles = random.ints(6, 0, grid.tiles()).toArray();
      LongStream.Builder keys = LongStream.builder();
      int cells = grid.regionsPerTile(0);
      for (int crowd = random.nextInt(1, 60); crowd > 0; crowd--) {
        long first = (long) tiles[random.nextInt(tiles.length)] * cells;
        int centre = random.nextInt(cells);
        int spread = 1 << random.nextInt(6);
        int motion = random.nextBoolean() ? STILL : random.nextInt(33);
        for (int left = random.nextInt(1 << random.nextInt(11)); left >= 0; left--) {
          long cell = first + (centre + random.nextInt(spread)) % cells;
          keys.add(CellTally.key(cell, random.nextInt(8) == 0 ? random.nextInt(33) : motion));
        }
      }
      return keys.build().toArray();
    }

    /** The table of docs/reference/counts.md. */
    boolean mayHold(long region, int motion, long key) {
      int level = grid.level(region);
      int own = (int) (key % Long.SIZE);
      if (grid.regionOfCell(key >> Motions.BITS, level) != region) {
        return false;
      }
      if (level < grid.topLevel()) {
        return own == motion || (motion == STILL && own <= Motions.HEADINGS);
      }
      boolean fast = own > Motions.HEADINGS;
      return motion == STILL || motion == (fast ? NORTH_AT_12 + (own - 1) % Motions.HEADINGS : own);
    }
  }

  static IntStream seeds() {
    return IntStream.range(0, 60);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyObjectCanBeFilledWithRealUsersOfItsOwnAndTheRestHoldsTheOthers(int seed) {
    Random random = new Random(seed);
    Setup setup = seed % 3 == 0 ? Setup.usual(seed % 2) : Setup.random(random);
    long[] keys = setup.crowds(random);

    Map<Integer, CloakedPartition> release = setup.cloak(EPOCH, List.of(keys));

    List<Long> waiting = new ArrayList<>(Arrays.stream(keys).boxed().toList());
    for (CloakedPartition partition : release.values()) {
      CloakedObjects objects = partition.objects();
      fill(setup, objects, i -> objects.motion(i) != STILL, waiting);
      fill(setup, objects, i -> objects.motion(i) == STILL, waiting);
    }
    long weight = release.values().stream().mapToLong(CloakedPartition::weight).sum();
    assertThat(weight + waiting.size()).isEqualTo(keys.length);
    assertThat(release.values().stream().mapToLong(CloakedPartition::phones).sum())
        .isEqualTo(keys.length);
    int most = setup.k() - 1 + HoldbackSpec.STILL.scaled(setup.holdback.scale()).most();
    assertThat(usersByTile(setup, waiting.stream()).values()).allMatch(users -> users <= most);
    Map<Integer, Integer> all = usersByTile(setup, Arrays.stream(keys).boxed());
    assertThat(release.values().stream().flatMap(each -> each.denseTiles().asList().stream()))
        .containsExactlyInAnyOrderElementsOf(
            all.keySet().stream().filter(tile -> all.get(tile) >= setup.k()).toList());
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anySplitIntoTalliesGivesTheSameRelease(int seed) {
    Random random = new Random(seed);
    Setup setup = Setup.random(random);
    long[] keys = setup.crowds(random);
    List<Long> shuffled = new ArrayList<>(Arrays.stream(keys).boxed().toList());
    Collections.shuffle(shuffled, random);
    List<long[]> groups = new ArrayList<>();
    for (int from = 0, to; from < keys.length; from = to) {
      to = Math.min(keys.length, from + random.nextInt(keys.length / 3 + 2));
      groups.add(shuffled.subList(from, to).stream().mapToLong(key -> key).toArray());
    }

    assertThat(setup.cloak(EPOCH, groups)).isEqualTo(setup.cloak(EPOCH, List.of(keys)));
  }

  /** The step of the proof that makes the release a function of noisy counts. */
  @ParameterizedTest
  @MethodSource("seeds")
  void theWeightUnderARegionDependsOnlyOnItsUsersLessItsHoldback(int seed) {
    Random random = new Random(seed);
    Setup setup = Setup.usual(1);
    Grid grid = setup.grid;
    long[] keys =
        random
            .longs(random.nextInt(40_000), 0, 256)
            .map(cell -> CellTally.key(cell * cell / 256, STILL))
            .toArray();
    SmoothNoise noise = setup.holdback.noise(Holdback.Stream.CELLS, HoldbackSpec.STILL, seed);

    CloakedObjects objects = setup.cloakTile(seed, keys).objects();

    int[] noisy = new int[grid.regionsPerTile()];
    Arrays.setAll(noisy, node -> -noise.draw(grid.globalTile(0), node << Motions.BITS));
    for (long key : keys) {
      for (int level = 0; level <= grid.topLevel(); level++) {
        noisy[(int) grid.regionOfCell(key >> Motions.BITS, level)]++;
      }
    }
    int[] under = new int[noisy.length + 1];
    CloakedObjects.Builder expected = new CloakedObjects.Builder();
    for (int node = 0; node < noisy.length; node++) {
      int total = Math.max(under[node], noisy[node] / 20 * 20);
      if (total > under[node]) {
        expected.add(CloakedObjects.key(node, STILL), total - under[node]);
      }
      under[grid.node(grid.level(node) + 1, grid.index(node) / 4)] += total;
    }
    assertThat(objects).isEqualTo(expected.build());
  }

  @Test
  void oneMorePhoneSeldomChangesAnythingButTheTotal() {
    Setup setup = Setup.usual(1);
    for (int others : new int[] {19, 39, 99, 199}) {
      long changed =
          LongStream.range(0, 400)
              .map(i -> i * 4099)
              .filter(
                  epoch ->
                      !setup
                          .cloakTile(epoch, crowd(others, STILL))
                          .objects()
                          .equals(setup.cloakTile(epoch, crowd(others + 1, STILL)).objects()))
              .count();
      assertThat(changed).as("with %d others", others).isLessThan(others < 50 ? 3 : 60);
    }
  }

  @Test
  void walkersWhoGetNoVectorAreReleasedAsIfTheyStood() {
    Setup setup = Setup.usual(1);
    long[] walkers =
        LongStream.range(0, 152).map(i -> CellTally.key(0, NORTH_SLOWLY + (int) i % 8)).toArray();

    assertThat(setup.cloakTile(EPOCH, walkers))
        .isEqualTo(setup.cloakTile(EPOCH, crowd(152, STILL)));
    assertThat(setup.cloakTile(EPOCH, walkers).weight()).isPositive();
  }

  @Test
  void aCrowdThatWalksOneWayKeepsItsVector() {
    Setup setup = Setup.usual(1);

    CloakedObjects objects = setup.cloakTile(EPOCH, crowd(1000, NORTH_SLOWLY)).objects();

    assertThat(objects.motion(0)).isEqualTo(NORTH_SLOWLY);
    assertThat(setup.grid.level(objects.region(0))).isOne();
    assertThat(objects.weight(0)).isGreaterThan(850);
  }

  @Test
  void aTileMergesFastSpeedsBeforeItGivesUpAHeading() {
    Setup setup = Setup.usual(0);
    long[] keys =
        LongStream.range(0, 21).map(i -> CellTally.key(i, 9 + 8 * (int) (i % 3))).toArray();

    CloakedObjects objects = setup.cloakTile(EPOCH, keys).objects();

    assertThat(objects.keys().asList())
        .containsExactly(CloakedObjects.key(setup.grid.region(0, 4, 0), NORTH_AT_12));
  }

  @Test
  void aRestUnderKTakesAGroupBackAndUnderKPhonesStoreNothing() {
    Setup setup = Setup.usual(0);
    CloakedPartition cloaked = setup.cloakTile(EPOCH, crowd(25, STILL));

    assertThat(RestObject.of(20, 25, cloaked.weight())).isEqualTo(new RestObject(25, true));
    assertThat(cloaked.releasedTiles()).isOne();
    assertThat(cloaked.takeBack(setup.grid, 20))
        .isEqualTo(
            new CloakedPartition(
                CloakedObjects.NONE, 25, 0, 0, cloaked.denseTiles(), 0, List.of(), cloaked.thin()));
    assertThat(RestObject.of(20, 45, 20)).isEqualTo(new RestObject(25, false));
    assertThat(RestObject.of(20, 40, 40)).isEqualTo(new RestObject(0, false));
    assertThat(RestObject.of(20, 19, 0)).isEqualTo(new RestObject(0, false));
  }

  @Test
  void aTallyOfAnotherPartitionIsRefused() {
    Setup setup = Setup.usual(1);
    List<CellTally> tallies = List.of(CellTally.of(setup.grid, crowd(1, STILL), 1));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> setup.cloak(EPOCH, Partitions.ofTile(setup.grid, 0) ^ 1, tallies));
  }

  private static long[] crowd(int users, int motion) {
    return LongStream.generate(() -> CellTally.key(0, motion)).limit(users).toArray();
  }

  /** Takes each chosen object's users out of those waiting. */
  private static void fill(
      Setup setup, CloakedObjects objects, IntPredicate chosen, List<Long> waiting) {
    for (int i : IntStream.range(0, objects.size()).filter(chosen).toArray()) {
      int[] needed = {objects.weight(i)};
      assertThat(needed[0] % setup.k()).isZero();
      waiting.removeIf(
          key ->
              needed[0] > 0
                  && setup.mayHold(objects.region(i), objects.motion(i), key)
                  && needed[0]-- > 0);
      assertThat(needed[0]).as("users that object %d lacks", i).isZero();
    }
  }

  private static Map<Integer, Integer> usersByTile(Setup setup, Stream<Long> keys) {
    Map<Integer, Integer> users = new TreeMap<>();
    keys.forEach(key -> users.merge(CellTally.tile(setup.grid, key), 1, Integer::sum));
    return users;
  }
}
