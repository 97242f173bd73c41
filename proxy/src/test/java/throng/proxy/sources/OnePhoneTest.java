package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.proxy.sources.TileWorld.tile;

import com.google.common.collect.Comparators;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import throng.client.wire.Shedding;
import throng.model.Completeness;
import throng.model.Completeness.Patch;
import throng.model.HoldbackSpec;
import throng.proxy.sources.TileWorld.Run;

/**
 * Nothing that storage is told of completeness shows one phone's tile more than a cell's count
 * does. Phones are moved to a tile one by one. An exact threshold shows at only one number of them,
 * so a few secrets find the numbers that tell most, and those are then tried under many others.
 */
class OnePhoneTest {
  private static final int FEW_SECRETS = 12;
  private static final int SECRETS = 300;
  private static final int SUSPECTS = 2;

  /** By so much one phone changes the chance that a cell's count is over some number. */
  private static final double OF_A_CELL = 1 / (HoldbackSpec.STILL.sd() * Math.sqrt(2 * Math.PI));

  private static final double BY_CHANCE = 4 * Math.sqrt(OF_A_CELL / SECRETS);
  private static final double UNLISTED = -1;

  private static final int TOWN = tile(0, 0);
  private static final int VILLAGE = tile(0, 2);
  private static final int HERE = tile(2, 2);
  private static final int FAR = tile(-3, -3);

  /** Each is lived with every number of moved phones in a range. */
  enum Life {
    IN_A_DEAD_FEEDS_VILLAGE(0, 24, OnePhoneTest::deadFeed),
    AMONG_NAMELESS_ROWS(29_680, 29_720, OnePhoneTest::namelessRows),
    IN_A_TOWN_THAT_A_KILL_DESERTED(0, 24, (world, moved) -> deploy(world, moved, false)),
    IN_A_TOWN_THAT_A_DEPLOY_HALVED(390, 410, (world, moved) -> deploy(world, moved, true)),
    LEFT_BEHIND_BY_A_DEPLOY(140, 165, OnePhoneTest::leftBehind),
    WITH_NO_ID(140, 165, OnePhoneTest::withNoId),
    MARKED_BESIDE_NAMELESS_ROWS(70, 90, OnePhoneTest::marks),
    LAPSED(0, 24, OnePhoneTest::lapses),
    AS_SHEDDING_EASES(0, 24, OnePhoneTest::easing),
    MARKED_BESIDE_EXCLUDED_GROUND(150, 170, OnePhoneTest::exclusion);

    final int fewest;
    final int most;

    @SuppressWarnings("ImmutableEnumChecker") // It has no state.
    final ObjIntConsumer<TileWorld> script;

    Life(int fewest, int most, ObjIntConsumer<TileWorld> script) {
      this.fewest = fewest;
      this.most = most;
      this.script = script;
    }
  }

  private record Sign(String field, int moved, double advantage) {}

  @ParameterizedTest
  @EnumSource
  void noFieldGivesItAway(Life life) {
    List<List<Map<String, Double>>> sweep =
        IntStream.rangeClosed(life.fewest, life.most)
            .mapToObj(moved -> stored(life, moved, 0, FEW_SECRETS))
            .toList();
    List<Sign> suspects =
        IntStream.range(0, sweep.size() - 1)
            .mapToObj(at -> clearest(life.fewest + at, sweep.get(at), sweep.get(at + 1)))
            .collect(Comparators.greatest(SUSPECTS, Comparator.comparingDouble(Sign::advantage)));

    assertThat(sweep.get(0).get(0).keySet().stream().filter(field -> field.contains("tile")))
        .as("what is stated of tiles")
        .isNotEmpty();
    assertThat(suspects)
        .extracting(
            each ->
                clearest(
                    each.moved,
                    stored(life, each.moved, FEW_SECRETS, SECRETS),
                    stored(life, each.moved + 1, FEW_SECRETS, SECRETS)))
        .allMatch(each -> each.advantage <= OF_A_CELL + BY_CHANCE);
  }

  private static void deadFeed(TileWorld world, int moved) {
    Run dying = world.start("dies").with(TOWN, 20_000).with(VILLAGE, 500).with(HERE, 500);
    Run other = world.start("lives").with(TOWN, 500).with(FAR, 1000);
    IntStream.range(0, 6).forEach(at -> other.with(tile(1 + at % 3, at / 3), 100));
    move(other.standing, moved);
    world.live(4);
    dying.sends = false;
    world.live(3);
    dying.die();
    world.live(2);
  }

  private static void namelessRows(TileWorld world, int moved) {
    Run run = world.start("city").with(FAR, 40_000);
    move(run.standing, moved);
    world.live(4);
    run.nameless.add(HERE, 300);
    world.live(1);
  }

  /** The successor lacks 400 phones here, and has only the moved ones. */
  private static void deploy(TileWorld world, int moved, boolean closes) {
    Run old = world.start("city").with(TOWN, 9000).with(FAR, 1000).with(HERE, 400);
    move(old.standing, moved);
    world.live(3);
    world.deploy(old, closes, HERE, 400);
  }

  /** The moved phones are those that the successor lacks, so that they are the doubt's size. */
  private static void leftBehind(TileWorld world, int moved) {
    Run old = world.start("city").with(TOWN, 90_000).with(FAR, 2000).with(HERE, 2000);
    move(old.standing, moved);
    world.live(4);
    world.deploy(old, true, Map.of(HERE, moved, FAR, 600 - moved));
  }

  private static void withNoId(TileWorld world, int moved) {
    Run run = world.start("city").with(TOWN, 90_000).with(FAR, 2000).with(HERE, 2000);
    world.live(4);
    run.nameless.add(FAR, 600);
    move(run.nameless, moved);
    world.live(1);
  }

  private static void marks(TileWorld world, int moved) {
    Run run = world.start("city").with(TOWN, 9000).with(VILLAGE, 2000).with(HERE, 2000);
    world.live(4);
    run.marked.add(TOWN, 300);
    run.marked.add(FAR, 100);
    run.nameless.add(VILLAGE, 300);
    move(run.marked, moved);
    world.live(1);
  }

  private static void lapses(TileWorld world, int moved) {
    Run run = world.start("city").with(TOWN, 90_000).with(HERE, 1000).with(FAR, 9000);
    world.live(4);
    run.lapsed.add(HERE, 300);
    world.live(1);
    run.lapsed.clear();
    run.lapsed.add(FAR, 100);
    move(run.lapsed, moved);
    world.live(1);
  }

  private static void easing(TileWorld world, int moved) {
    Run run = world.start("city").with(TOWN, 90_000).with(VILLAGE, 9000).with(FAR, 9000);
    move(run.standing, moved);
    world.live(4);
    world.leastAdmitted = Shedding.ALL / 2;
    run.carried.add(VILLAGE, 3000);
    run.carried.add(FAR, 100);
    move(run.carried, moved);
    world.live(1);
  }

  private static void exclusion(TileWorld world, int moved) {
    Run run = world.start("city").with(TOWN, 20_000).with(HERE, 2000);
    world.live(4);
    run.marked.add(TOWN, 500);
    run.marked.add(HERE, moved);
    world.hidden = 380 - moved;
    world.live(1);
  }

  private static void move(Multiset<Integer> phones, int some) {
    phones.remove(FAR, some);
    phones.add(HERE, some);
  }

  /** Under each of some secrets, all that a life's epochs state. */
  private static List<Map<String, Double>> stored(Life life, int moved, int from, int secrets) {
    return IntStream.range(from, from + secrets)
        .mapToObj(
            secret -> {
              TileWorld world = new TileWorld(secret);
              life.script.accept(world, moved);
              Map<String, Double> fields = new HashMap<>();
              for (int epoch = 0; epoch < world.stated.size(); epoch++) {
                add(fields, "epoch " + epoch, world.stated.get(epoch));
              }
              return fields;
            })
        .toList();
  }

  private static void add(Map<String, Double> fields, String epoch, Completeness stated) {
    fields.put(epoch + " reached", (double) stated.reached());
    fields.put(epoch + " bounded", stated.bounded() ? 1.0 : 0);
    fields.put(epoch + " listed", (double) stated.listed());
    add(fields, epoch + " whole", stated.whole());
    stated.districts().forEach(each -> add(fields, epoch + " district " + each.id(), each));
    stated.squares().forEach(each -> add(fields, epoch + " square " + each.id(), each));
    stated.tiles().forEach(each -> add(fields, epoch + " tile " + each.id(), each));
  }

  private static void add(Map<String, Double> fields, String name, Patch patch) {
    fields.put(name + " present", (double) patch.present());
    fields.put(name + " missing", (double) patch.missing());
    fields.put(name + " lapsed", (double) patch.lapsed());
    fields.put(name + " spread", (double) patch.spread());
    fields.put(name + " is " + patch.state(), 1.0);
    fields.put(name + " doubted", (double) patch.doubt().phones());
    fields.put(name + " may be " + patch.doubt().state(), 1.0);
  }

  /** The field by which the best threshold tells two worlds apart most often. */
  private static Sign clearest(
      int moved, List<Map<String, Double>> without, List<Map<String, Double>> with) {
    Map<String, Map<Double, Integer>> surplus = new TreeMap<>();
    for (int secret = 0; secret < with.size(); secret++) {
      Set<String> fields = Sets.union(with.get(secret).keySet(), without.get(secret).keySet());
      for (String field : fields) {
        Map<Double, Integer> byValue = surplus.computeIfAbsent(field, unused -> new TreeMap<>());
        byValue.merge(with.get(secret).getOrDefault(field, UNLISTED), 1, Integer::sum);
        byValue.merge(without.get(secret).getOrDefault(field, UNLISTED), -1, Integer::sum);
      }
    }
    return surplus.entrySet().stream()
        .map(each -> new Sign(each.getKey(), moved, mostBelow(each.getValue()) / with.size()))
        .max(Comparator.comparingDouble(Sign::advantage))
        .orElseThrow();
  }

  private static double mostBelow(Map<Double, Integer> surplusByValue) {
    int below = 0;
    int most = 0;
    for (int surplus : surplusByValue.values()) {
      below += surplus;
      most = Math.max(most, Math.abs(below));
    }
    return most;
  }
}
