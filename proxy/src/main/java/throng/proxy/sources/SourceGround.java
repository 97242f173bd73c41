package throng.proxy.sources;

import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import throng.proxy.sources.Patches.PatchId;
import throng.proxy.sources.Patches.PatchLevel;
import throng.proxy.sources.Shares.Share;
import throng.proxy.sources.SourceNoise.Counted;
import throng.proxy.wire.TileCounts;

/** Compares where a source's phones are with where they were when it was last complete. */
final class SourceGround {
  private final Subject subject;
  private final Patches patches;
  private final Map<PatchId, Double> had;

  /** Since then, a place's phones can't have been exchanged for others just by coming and going. */
  private final boolean recent;

  SourceGround(Subject subject) {
    this.subject = subject;
    EpochFacts facts = subject.facts();
    patches = new Patches(facts.parameters().grid(facts.rules()), subject.noise());
    Baseline then = subject.before().baseline();
    had =
        then == null || then.shares() == null
            ? Map.of()
            : then.shares().on(patches, facts, Share::own);
    recent = then != null && facts.millisSince(then.epoch()) < EpochFacts.ESTABLISHED_MILLIS;
  }

  /**
   * The phones of the patches that have lost most of theirs. A town can vanish while the source
   * grows elsewhere, and a countryside shows only in large patches.
   */
  double emptied() {
    Layer now = recent ? Layer.NONE : subject.present(patches);
    Map<PatchLevel, Double> sums = new EnumMap<>(PatchLevel.class);
    subject
        .absent(patches)
        .shown()
        .forEach(
            (key, phones) -> {
              double half = had.getOrDefault(key, Double.MAX_VALUE) / 2;
              if (phones > half && now.of(key) < half) {
                sums.merge(key.level(), Math.min(phones, 2 * half), Double::sum);
              }
            });
    return sums.values().stream().reduce(0.0, Math::max);
  }

  /** Its phones on ground that it did not serve; none without a census. */
  Layer elsewhere() {
    if (had.isEmpty()) {
      return Layer.NONE;
    }
    Set<PatchId> served = patches.footprint(had);
    TileCounts outside =
        subject
            .count()
            .census()
            .byTile()
            .only(
                tile -> tile != TileCounts.NO_TILE && !patches.within(Patches.tile(tile), served));
    return patches.hold(Counted.PHONES, subject.number(), patches.sum(outside));
  }

  /** The ground on which most of its phones are new; none without a census. */
  Set<PatchId> gained() {
    if (had.isEmpty()) {
      return Set.of();
    }
    Layer now = subject.present(patches);
    return patches.footprint(now.shown()).stream()
        .filter(key -> now.of(key) > 2 * had.getOrDefault(key, 0.0))
        .collect(Collectors.toCollection(() -> patches.footprint(elsewhere().shown())));
  }
}
