package throng.proxy.sources;

import com.google.common.collect.Sets;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import throng.model.Build;
import throng.model.Completeness.Doubt;
import throng.proxy.sources.Patches.PatchId;

/** Finds the ground of some <em>dents</em>: the held-back numbers by which patches are short. */
final class ShortGround {
  private final EpochFacts facts;
  private final Patches patches;
  private final ToDoubleFunction<PatchId> now;

  /** {@code now} gives a patch's phones, as held back. */
  ShortGround(Grounds grounds, ToDoubleFunction<PatchId> now) {
    facts = grounds.facts;
    patches = grounds.patches;
    this.now = now;
  }

  /** The smallest patches that account for some dents, and lack over a share of their phones. */
  List<PatchId> where(PatchSums dents, double allowed) {
    PatchSums clear = clear(dents);
    return patches.footprint(clear).stream()
        .filter(
            key ->
                clear.of(key) > allowed * (now.applyAsDouble(key) + clear.of(key))
                    || lacksWhereThin(key, clear, allowed))
        .sorted(Comparator.comparing(PatchId::level).thenComparingInt(PatchId::id))
        .toList();
  }

  /**
   * What each other patch that accounts for some dents lacks beyond a hundredth. An area in which
   * those and the doubted phones are under a hundredth then lacks under two.
   */
  PatchSums slight(PatchSums dents, List<PatchId> doubted) {
    PatchSums slight = patches.empty();
    if (facts.inVersion(Build.VERSION_8)) {
      for (PatchId key : Sets.difference(patches.footprint(clear(dents)), Set.copyOf(doubted))) {
        double beyond =
            dents.of(key) - Doubt.MOST_DOUBTED * (now.applyAsDouble(key) + dents.of(key));
        if (beyond > 0) {
          slight.put(key, beyond);
        }
      }
    }
    return slight;
  }

  private PatchSums clear(PatchSums dents) {
    PatchSums clear = patches.empty();
    dents.forEach(
        (key, dent) -> {
          if (patches.beyondNoise(dent, 1)) {
            clear.addUpwards(key, 0);
            clear.put(key, dent);
          }
        });
    return clear;
  }

  /**
   * Whether a patch lacks that share without those of its children that show, or would show, it.
   */
  private boolean lacksWhereThin(PatchId patch, PatchSums dents, double allowed) {
    double floor = patches.noise().floor();
    List<PatchId> full =
        patches.children(patch).stream()
            .filter(key -> allowed * now.applyAsDouble(key) > floor || dents.of(key) > 0)
            .toList();
    double dent =
        dents.of(patch) - full.stream().mapToDouble(key -> Math.max(floor, dents.of(key))).sum();
    double phones = now.applyAsDouble(patch) - full.stream().mapToDouble(now).sum();
    return patches.beyondNoise(dent, full.size()) && dent > allowed * (phones + dent);
  }
}
