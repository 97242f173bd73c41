package throng.proxy.sources;

import com.google.common.collect.Comparators;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Shedding;
import throng.model.Completeness;
import throng.model.Epochs;
import throng.model.Rules;
import throng.proxy.sources.Patches.PatchId;
import throng.proxy.sources.Patches.PatchLevel;
import throng.proxy.sources.SourceNoise.Counted;
import throng.proxy.wire.PlotCounts;
import throng.proxy.wire.SourceCount;

/**
 * Where a source's phones were in one epoch. They are held back before they enter the ledger, and
 * are as if none had been shed.
 *
 * @param rules those of the grid that the patches are numbered in
 * @param patches the largest first
 */
public record Shares(long epoch, Rules rules, List<Share> patches) {
  private static final int MAX_PATCHES = Completeness.MAX_SQUARES + Completeness.MAX_TILES;

  private static final double MOST_CHANGE = 0.05;
  private static final long CENSUS_PHONES_AN_EPOCH = 1_000_000;

  /**
   * A patch's phones: the source's own, and all other sources' together.
   *
   * @param spread of a tile: how unevenly the two are mixed within it
   */
  public record Share(PatchLevel level, int id, long own, long others, double spread) {}

  static Shares take(Subject subject, Patches patches) {
    EpochFacts facts = subject.facts();
    int source = subject.number();
    PlotCounts census = subject.count().census();
    PlotCounts beside =
        PlotCounts.sum(
            facts.counts().stream()
                .filter(each -> each.source() != source)
                .map(SourceCount::census)
                .toList());
    Layer own = subject.present(patches);
    PatchSums besideOwn = patches.sum(beside.byTile());
    besideOwn.retain(own.shown()::containsKey);
    Layer others = patches.hold(Counted.OTHERS, source, besideOwn);
    ToDoubleFunction<PatchId> spread =
        key ->
            key.level() != PatchLevel.TILE || others.of(key) == 0
                ? 0
                : Spread.of(
                    patches.plots(Counted.PHONES, source, census, key),
                    patches.plots(Counted.OTHERS, source, beside, key),
                    patches.noise());
    return largest(facts, own, others, spread);
  }

  /** Where its phones were that have run out; null if too few have. */
  static @Nullable Shares ofAbsent(Subject subject, Patches patches) {
    Layer absent = subject.absent(patches);
    return absent.isEmpty() ? null : largest(subject.facts(), absent, Layer.NONE, key -> 0);
  }

  /** Where its phones are, or have run out; null if they are too few. */
  static @Nullable Shares ofAll(Subject subject, Patches patches) {
    PatchSums sums = patches.sum(subject.count().census().byTile());
    sums.add(subject.count().absent().byTile());
    Layer all = patches.hold(Counted.PHONES, subject.number(), sums);
    return all.isEmpty() ? null : largest(subject.facts(), all, Layer.NONE, key -> 0);
  }

  private static Shares largest(
      EpochFacts facts, Layer own, Layer others, ToDoubleFunction<PatchId> spread) {
    double scale = (double) Shedding.ALL / Math.max(1, facts.admitted());
    // A patch that is cut off here is still in its parent's count.
    List<Share> largest =
        own.shown().keySet().stream()
            .collect(
                Comparators.greatest(
                    MAX_PATCHES,
                    Comparator.comparing(PatchId::level)
                        .thenComparingDouble(own::of)
                        .thenComparingInt(PatchId::id)))
            .stream()
            .map(
                key ->
                    new Share(
                        key.level(),
                        key.id(),
                        Math.round(scale * own.of(key)),
                        Math.round(scale * others.of(key)),
                        spread.applyAsDouble(key)))
            .toList();
    return new Shares(facts.epoch(), facts.rules(), largest);
  }

  /**
   * Whether they are old, or of a source of another size. A census costs in proportion to all
   * sources' phones, so a larger cluster takes fewer.
   */
  boolean stale(long later, long epochMillis, long phones, long allPhones) {
    long then = phones();
    return (later - epoch) * CENSUS_PHONES_AN_EPOCH >= allPhones
        || later * epochMillis / Epochs.SLOT_MILLIS > epoch * epochMillis / Epochs.SLOT_MILLIS
        || Math.abs(phones - then) > Math.max(NextState.MANY_PHONES, MOST_CHANGE * then);
  }

  long phones() {
    return patches.isEmpty() ? 0 : patches.get(0).own;
  }

  /** One of each patch's numbers, on an epoch's grid. */
  Map<PatchId, Double> on(Patches now, EpochFacts facts, ToDoubleFunction<Share> number) {
    boolean same = rules.bounds().equals(facts.rules().bounds());
    Patches then = same ? now : new Patches(facts.parameters().grid(rules), now.noise());
    Map<PatchId, Double> counts = new HashMap<>();
    for (Share share : patches) {
      PatchId key = new PatchId(share.level, share.id);
      (same ? Map.of(key, 1.0) : now.moved(key, then))
          .forEach(
              (each, part) -> counts.merge(each, part * number.applyAsDouble(share), Double::sum));
    }
    return counts;
  }
}
