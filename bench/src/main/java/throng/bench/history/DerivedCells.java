package throng.bench.history;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import throng.bench.history.SimulatedHour.Release;
import throng.bench.phones.SimulationSpec;
import throng.city.RoughPhones;
import throng.city.Simulation;
import throng.model.Block;
import throng.model.CloakedObjects;
import throng.model.Epochs;
import throng.model.Grid;
import throng.model.Parameters;

/**
 * The cloaked objects of any past epoch. A <em>clip</em> of a few epochs is simulated and cloaked
 * in each half-hour of one day. Every day plays those clips back and forth, so that weights change
 * as often as true ones, and scales each tile by its {@link DailyVariation}.
 */
final class DerivedCells {
  static final int CLIPS_PER_DAY = 48;
  static final long CLIP_MILLIS = 86_400_000 / CLIPS_PER_DAY;
  private static final int FRAMES = 3;

  private final Epochs epochs;
  private final Grid grid;
  private final int k;
  private final DailyVariation variation;
  private final List<Release> frames;

  DerivedCells(SimulationSpec story, Parameters parameters) {
    epochs = parameters.epochs();
    grid = parameters.grid(parameters.initialRules());
    k = parameters.k();
    variation = new DailyVariation(story.seed());
    Simulation city = story.simulation();
    RoughPhones rough = new RoughPhones(city, epochs);
    frames =
        IntStream.range(0, CLIPS_PER_DAY * FRAMES)
            .parallel()
            .mapToObj(
                frame -> {
                  long time = clipMillis(story, frame / FRAMES) + CLIP_MILLIS / 2;
                  IntPredicate on = phone -> !story.rough() || rough.isOn(phone, time);
                  return SimulatedHour.cloak(
                      city, on, parameters, epochs.at(time) + frame % FRAMES);
                })
            .toList();
  }

  /** When a half-hour of the simulated day begins. That is the UTC day before the story's start. */
  static long clipMillis(SimulationSpec story, int clip) {
    long today = story.startMillis() / CLIP_MILLIS / CLIPS_PER_DAY;
    return ((today - 1) * CLIPS_PER_DAY + clip) * CLIP_MILLIS;
  }

  /** The epochs {@code [from, to)}. Many of them share one release. */
  List<Release> between(long from, long to) {
    Map<Long, Release> made = new HashMap<>();
    return LongStream.range(from, to)
        .map(epoch -> epochs.startMillis(epoch) / CLIP_MILLIS * FRAMES + backAndForth(epoch))
        .mapToObj(frame -> made.computeIfAbsent(frame, this::derive))
        .toList();
  }

  private static int backAndForth(long epoch) {
    return Math.abs(Math.floorMod(epoch, 2 * (FRAMES - 1)) - (FRAMES - 1));
  }

  private Release derive(long frame) {
    Release simulated = frames.get(Math.floorMod(frame, frames.size()));
    long day = frame / frames.size();
    return new Release(
        simulated.blocks().stream().map(block -> scale(block, day)).toList(), simulated.totals());
  }

  private Block scale(Block block, long day) {
    CloakedObjects objects = block.objects();
    CloakedObjects.Builder scaled = new CloakedObjects.Builder();
    for (int i = 0; i < objects.size(); i++) {
      long key = objects.keys().get(i);
      double groups = variation.factor(grid.tile(objects.region(i)), day) * objects.weight(i) / k;
      // Without the dither, a small object would round to the same weight on every day.
      long whole = Math.round(groups + variation.signed(key, -day) / 2);
      scaled.add(key, k * (int) Math.max(1, whole));
    }
    return new Block(block.epoch(), block.partition(), scaled.build());
  }
}
