package throng.checker.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.model.Completeness.WHOLE;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import throng.index.area.PatchCover;
import throng.model.Bounds;
import throng.model.Box;
import throng.model.ClockSource;
import throng.model.Completeness;
import throng.model.Completeness.Doubt;
import throng.model.Completeness.Patch;
import throng.model.Completeness.State;
import throng.model.Coverage;
import throng.model.Grid;
import throng.model.Parameters;

/** The scan and the gateway weigh doubts alike, though they share no code. */
class PatchScanTest {
  private static final Parameters PARAMETERS =
      Parameters.defaults(new Bounds(9.62, 44.73, 10.38, 45.27), ClockSource.WALL);
  private static final Frame FRAME = Frame.of(PARAMETERS, PARAMETERS.initialRules());
  private static final Grid GRID = FRAME.grid();
  private static final List<State> STATES =
      List.of(State.COMPLETE, State.FALLEN, State.SHORT, State.UNKNOWN);

  private final SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));

  @Test
  void inRandomEpochsAndAreas() {
    Multiset<String> answers = HashMultiset.create();
    for (int round = 0; round < 100; round++) {
      Completeness epoch = epoch();
      for (int asked = 0; asked < 20; asked++) {
        Box area = asked == 0 ? GRID.extent() : area();
        Coverage said = new PatchCover(GRID, box -> share(box, area)).coverage(epoch, 1);
        ScanCoverage scanned = new PatchScan(epoch, FRAME, shares(area)).coverage(asked == 0);

        assertThat(scanned.complete()).as("%s in %s", area, epoch).isEqualTo(said.complete());
        assertThat(scanned.fallen()).isEqualTo(said.fallen());
        answers.add(String.valueOf(said.complete()));
      }
    }
    assertThat(List.of("true", "false", "null")).allMatch(each -> answers.count(each) > 50);
  }

  /** It lists every tile, and has a few doubts on each level. */
  private Completeness epoch() {
    long missing = random.nextInt(3) * 7L;
    Function<IntUnaryOperator, List<Patch>> level =
        patchOf -> {
          Map<Integer, Long> tiles =
              IntStream.range(0, GRID.tiles())
                  .boxed()
                  .collect(Collectors.groupingBy(patchOf::applyAsInt, Collectors.counting()));
          return tiles.entrySet().stream()
              .map(
                  each ->
                      new Patch(
                          each.getKey(),
                          997 * each.getValue(),
                          missing * each.getValue(),
                          0,
                          0,
                          State.COMPLETE,
                          random.nextInt(tiles.size()) < 2 ? doubt() : Doubt.NONE))
              .toList();
        };
    return new Completeness(
        WHOLE,
        WHOLE,
        new Patch(
            0,
            997L * GRID.tiles(),
            missing * GRID.tiles(),
            0,
            0,
            State.COMPLETE,
            random.nextInt(4) == 0 ? doubt() : Doubt.NONE),
        level.apply(GRID::district),
        level.apply(tile -> Grid.tileOfPatch(GRID.quarterPatch(tile))),
        level.apply(tile -> tile),
        true);
  }

  private Doubt doubt() {
    return new Doubt(random.nextInt(10, 3000), STATES.get(random.nextInt(STATES.size())));
  }

  private Box area() {
    Box all = GRID.extent();
    int[] x = random.ints(2, all.west(), all.east()).sorted().toArray();
    int[] y = random.ints(2, all.south(), all.north()).sorted().toArray();
    return new Box(x[0], y[0], x[1] + 1, y[1] + 1);
  }

  private static Map<Integer, Double> shares(Box area) {
    Map<Integer, Double> shares = new HashMap<>();
    for (int tile = 0; tile < GRID.tiles(); tile++) {
      shares.put(tile, share(GRID.servedTileBox(tile), area));
    }
    shares.values().removeIf(share -> !(share > 0));
    return shares;
  }

  private static double share(Box box, Box area) {
    return overlap(box, area) / overlap(box, box);
  }

  private static double overlap(Box one, Box other) {
    double wide = Math.min(one.east(), other.east()) - Math.max(one.west(), other.west());
    double high = Math.min(one.north(), other.north()) - Math.max(one.south(), other.south());
    return Math.max(0, wide) * Math.max(0, high);
  }
}
