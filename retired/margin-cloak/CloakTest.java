package throng.rivals.margin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import throng.model.Bounds;
import throng.model.Box;
import throng.model.CloakedObjects;
import throng.model.ClockSource;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Parameters;

class CloakTest {
  private static final Bounds BOUNDS = new Bounds(10, 45, 10.07, 45.04);

  private record User(int column, int row, int motion) {}

  /** A seeded crowd: clumps of all sizes, on a grid with partial tiles at its edges. */
  private record Case(
      Parameters parameters, Grid grid, List<User> users, @Nullable CloakedObjects previous) {
    static Case of(int seed) {
      Random random = new Random(seed);
      Parameters parameters = settings(2 + random.nextInt(25), 100 << random.nextInt(6));
      Grid grid = parameters.grid();
      List<User> users = new ArrayList<>();
      for (int clumps = random.nextInt(12); clumps > 0; clumps--) {
        int column = random.nextInt(grid.columns());
        int row = random.nextInt(grid.rows());
        int spread = 1 << random.nextInt(6);
        int classes = 1 + random.nextInt(parameters.motions().size());
        for (int left = random.nextInt(2 << random.nextInt(9)); left > 0; left--) {
          users.add(
              new User(
                  (column + random.nextInt(spread)) % grid.columns(),
                  (row + random.nextInt(spread)) % grid.rows(),
                  random.nextBoolean() ? Motions.STILL : random.nextInt(classes)));
        }
      }
      Case first =
          new Case(parameters.withMargin(random.nextInt(parameters.k())), grid, users, null);
      return random.nextInt(4) == 0
          ? first
          : first.then(first.some(random)).then(first.some(random));
    }

    /** The next epoch. */
    Case then(List<User> next) {
      return new Case(parameters, grid, next, cloak().objects());
    }

    private List<User> some(Random random) {
      double share = random.nextDouble(0.5, 1.1);
      return users.stream().filter(user -> random.nextDouble() < share).toList();
    }

    Tally tally(List<User> some) {
      int[] keys =
          some.stream().mapToInt(u -> Tally.key(grid.cell(u.column, u.row), u.motion)).toArray();
      return Tally.of(grid, keys, keys.length);
    }

    Cloaked cloak() {
      return Cloak.apply(parameters, List.of(tally(users)), previous);
    }

    /** The users in tiles of k or more, worked out without the cloak. */
    List<User> countable() {
      Map<Integer, Integer> perTile = new HashMap<>();
      users.forEach(user -> perTile.merge(tile(user), 1, Integer::sum));
      return users.stream().filter(user -> perTile.get(tile(user)) >= parameters.k()).toList();
    }

    int tile(User user) {
      return grid.tileOfCell(grid.cell(user.column, user.row));
    }

    boolean inside(User user, Box box) {
      Box cell = grid.box(grid.regionAt(0, user.column, user.row));
      return box.union(cell).equals(box);
    }
  }

  static IntStream seeds() {
    return IntStream.range(0, 400);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyWeightIsAtLeastKAndTheyAddUpToTheCountedUsers(int seed) {
    Case crowd = Case.of(seed);
    int k = crowd.parameters.k();
    Cloaked cloaked = crowd.cloak();
    int[] weights = cloaked.objects().weights().toArray();
    int rest = cloaked.rest() == null ? 0 : cloaked.rest().weight();

    assertThat(IntStream.of(weights)).allMatch(weight -> weight >= k && weight % k == 0);
    assertThat(cloaked.rest() == null || rest >= k).isTrue();
    assertThat(IntStream.of(weights).sum() + rest).isEqualTo(crowd.countable().size());
    assertThat(cloaked.counted()).isEqualTo(crowd.countable().size());
    assertThat(cloaked.counted() + cloaked.sparse()).isEqualTo(crowd.users.size());
    assertThat(cloaked.tiles().stream())
        .containsExactlyElementsOf(
            crowd.countable().stream().map(crowd::tile).distinct().sorted().toList());
  }

  /** Objects nest, so filling the choosiest first finds an assignment whenever there is one. */
  @ParameterizedTest
  @MethodSource("seeds")
  void eachUserCanBeAssignedToOneObjectThatHoldsThem(int seed) {
    Case crowd = Case.of(seed);
    Grid grid = crowd.grid;
    Cloaked cloaked = crowd.cloak();
    CloakedObjects objects = cloaked.objects();
    List<User> unassigned = new ArrayList<>(crowd.countable());
    List<Integer> order =
        IntStream.range(0, objects.size())
            .boxed()
            .sorted(
                Comparator.<Integer>comparingInt(i -> grid.level(objects.region(i)))
                    .thenComparing(i -> objects.motion(i) == Motions.STILL))
            .toList();
    for (int i : order) {
      boolean mixed =
          objects.motion(i) == Motions.STILL && grid.level(objects.region(i)) == grid.topLevel();
      Box box = grid.box(objects.region(i));
      List<User> members =
          unassigned.stream()
              .filter(
                  user -> crowd.inside(user, box) && (mixed || user.motion == objects.motion(i)))
              .limit(objects.weight(i))
              .toList();
      assertThat(members).hasSize(objects.weight(i));
      members.forEach(unassigned::remove);
    }

    assertThat(unassigned).hasSize(cloaked.rest() == null ? 0 : cloaked.rest().weight());
    assertThat(unassigned).allMatch(user -> crowd.inside(user, cloaked.rest().box()));
    if (unassigned.size() >= 2 * crowd.parameters.k()) {
      // A count's max rests on this.
      Map<Integer, Integer> perTile = new HashMap<>();
      unassigned.forEach(user -> perTile.merge(crowd.tile(user), 1, Integer::sum));
      assertThat(perTile.values()).allMatch(users -> users <= crowd.parameters.mostLeftOver());
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void neitherOrderNorShardingChangesAnything(int seed) {
    Case crowd = Case.of(seed);
    Random random = new Random(seed);
    List<User> shuffled = new ArrayList<>(crowd.users);
    Collections.shuffle(shuffled, random);
    List<Tally> tallies = new ArrayList<>();
    for (int from = 0; from < shuffled.size(); ) {
      int to = from + random.nextInt(shuffled.size() - from + 1);
      tallies.add(crowd.tally(shuffled.subList(from, to)));
      from = to;
    }

    assertThat(Cloak.apply(crowd.parameters, tallies, crowd.previous)).isEqualTo(crowd.cloak());
  }

  @Test
  void aTileUnderKReleasesNothing() {
    Cloaked cloaked = crowd(Collections.nCopies(19, new User(3, 3, 0))).cloak();

    assertThat(cloaked.objects().size()).isZero();
    assertThat(cloaked.rest()).isNull();
    assertThat(cloaked.sparse()).isEqualTo(19);
  }

  @Test
  void whatAClassLeavesOverWidensWithItsVectorAndThenMixes() {
    List<User> users = new ArrayList<>(Collections.nCopies(55, new User(0, 0, 7)));
    users.addAll(Collections.nCopies(15, new User(3, 3, 7)));
    users.addAll(Collections.nCopies(10, new User(9, 9, 12)));
    Case crowd = crowd(users);
    Grid grid = crowd.grid;

    CloakedObjects.Builder expected = new CloakedObjects.Builder();
    expected.add(CloakedObjects.key(grid.regionAt(0, 0, 0), 7), 40);
    expected.add(CloakedObjects.key(grid.regionAt(2, 0, 0), 7), 20);
    expected.add(CloakedObjects.key(grid.regionAt(4, 0, 0), Motions.STILL), 20);
    assertThat(crowd.cloak().objects()).isEqualTo(expected.build());
    assertThat(crowd.cloak().rest()).isNull();
  }

  @Test
  void aPoolUnderKTakesBackTheCoarsestGroup() {
    List<User> users = new ArrayList<>(Collections.nCopies(30, new User(0, 0, 0)));
    users.addAll(Collections.nCopies(13, new User(1, 1, 0)));
    Case crowd = crowd(users);
    Cloaked cloaked = crowd.cloak();

    assertThat(cloaked.objects().weights().asList()).containsExactly(20);
    assertThat(crowd.grid.level(cloaked.objects().region(0))).isZero();
    assertThat(cloaked.rest().weight()).isEqualTo(23);
    assertThat(cloaked.rest().box()).isEqualTo(crowd.grid.tileBox(0));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void withoutAMarginThePreviousReleaseChangesNothing(int seed) {
    Case crowd = Case.of(seed);
    List<Tally> tallies = List.of(crowd.tally(crowd.users));

    assertThat(Cloak.apply(crowd.parameters.withMargin(0), tallies, crowd.previous))
        .isEqualTo(Cloak.apply(crowd.parameters, tallies));
  }

  @Test
  void aStillGroupIsDroppedAtOnceAndAddedOnlyWithTheMarginToSpare() {
    assertThat(weightsOfOneCell(Motions.STILL, 40, 40, 39, 40, 43, 44, 40, 19, 20, 24))
        .containsExactly(40, 40, 20, 20, 20, 40, 40, 0, 0, 20);
  }

  @Test
  void aMovingGroupNeedsNoMargin() {
    assertThat(weightsOfOneCell(7, 40, 39, 40, 19, 20)).containsExactly(40, 20, 40, 0, 20);
  }

  /** A tile's weight in each of a run of epochs, while two others keep the rest object at k. */
  private static List<Integer> weightsOfOneCell(int motion, int... usersByEpoch) {
    List<Integer> weights = new ArrayList<>();
    Case crowd = null;
    for (int inCell : usersByEpoch) {
      List<User> users = new ArrayList<>(Collections.nCopies(inCell, new User(0, 0, motion)));
      users.addAll(Collections.nCopies(30, new User(20, 0, 0)));
      users.addAll(Collections.nCopies(30, new User(20, 20, 0)));
      crowd = crowd == null ? crowd(users) : crowd.then(users);
      weights.add(crowd.cloak().objects().weights().stream().sum() - 40);
    }
    return weights;
  }

  private static Case crowd(List<User> users) {
    Parameters parameters = settings(20, 1600);
    return new Case(parameters, parameters.grid(), users, null);
  }

  private static Parameters settings(int k, int maxCell) {
    return new Parameters(
        BOUNDS, k, 100, maxCell, Parameters.DEFAULT_SPEEDS, 10_000, 0, 60_000, ClockSource.WALL);
  }
}
