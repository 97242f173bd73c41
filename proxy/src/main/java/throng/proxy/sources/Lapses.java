package throng.proxy.sources;

import static throng.proxy.sources.Shortfall.ALL_SOURCES;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import throng.model.Completeness;
import throng.model.SourceRule;
import throng.model.SourceStatus.Failure;
import throng.proxy.sources.Judgement.Judged;
import throng.proxy.sources.Patches.PatchId;
import throng.proxy.sources.SourceNoise.Counted;
import throng.proxy.wire.TileCounts;

/**
 * The phones that are out between two of their reports, by place. A town of them may be too small a
 * part of its source to break {@code carry-too-short}.
 */
final class Lapses {
  private final Patches patches;
  private final List<Judged> sources;
  final Layer layer;

  Lapses(Patches patches, List<Judged> sources) {
    this.patches = patches;
    this.sources = sources;
    TileCounts all = TileCounts.sum(sources.stream().map(Lapses::lapsed).toList());
    layer = patches.hold(Counted.LAPSED, ALL_SOURCES, patches.sum(all));
  }

  /** The patches that have too many of them, each with the share that they are. */
  Map<PatchId, Double> excessive(PatchSums counted) {
    Map<PatchId, Double> shares = new HashMap<>();
    if (!layer.isEmpty()) {
      ToDoubleFunction<PatchId> present = patches.noisy(Counted.PRESENT, ALL_SOURCES, counted);
      layer
          .shown()
          .forEach(
              (key, lapsed) -> {
                double others = Math.max(0, present.applyAsDouble(key));
                if (Completeness.tooManyLapsed(lapsed, others)) {
                  shares.put(key, lapsed / (lapsed + others));
                }
              });
    }
    return shares;
  }

  /** Has the source with the most of them there say so, unless it is incomplete anyway. */
  SourceMemory blame(SourceMemory memory, Map<PatchId, Double> excessive) {
    Set<PatchId> ground = excessive.keySet();
    if (ground.isEmpty()) {
      return memory;
    }
    Comparator<Judged> byLapsed =
        Comparator.comparingLong(
            each -> lapsed(each).only(tile -> patches.within(Patches.tile(tile), ground)).total());
    SourceState worst = Collections.max(sources, byLapsed).state();
    Failure failure =
        new Failure(SourceRule.LAPSED, Failure.WHOLE, Collections.max(excessive.values()));
    return worst.lacksPhones() ? memory : memory.with(worst.alsoFailing(failure));
  }

  private static TileCounts lapsed(Judged source) {
    return source.subject().count().lapsed();
  }
}
