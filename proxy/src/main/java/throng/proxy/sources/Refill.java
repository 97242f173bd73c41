package throng.proxy.sources;

import static throng.proxy.sources.Shortfall.ALL_SOURCES;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import throng.model.Completeness;
import throng.proxy.sources.Patches.PatchId;
import throng.proxy.sources.SourceNoise.Counted;
import throng.proxy.wire.SenderCount;
import throng.proxy.wire.TileCounts;

/**
 * The phones that are admitted again as shedding eases, and that the tables lack because they have
 * not reported since. Those that no recent epoch shed are a fair sample, and so tell how many there
 * are, and where.
 */
final class Refill {
  /** A patch lacks another share than its neighbours only beyond so many deviations. */
  private static final double CLEAR = 3;

  private final EpochFacts facts;
  private final Patches patches;
  private final long phones;
  private final TileCounts unshed;
  private final TileCounts back;

  /** The patches that lack another share than their neighbours, and their {@link #spread}. */
  private final Map<PatchId, Double> odd = new HashMap<>();

  Refill(EpochFacts facts, Patches patches) {
    this.facts = facts;
    this.patches = patches;
    phones = facts.counts().senders().stream().mapToLong(SenderCount::phones).sum();
    unshed = facts.counts().carriedUnshed();
    back = facts.counts().carriedBack();
  }

  /** The share of the admitted phones that the tables have, of {@link Completeness#WHOLE}. */
  int reached() {
    double lacking = lacking();
    return (int) Math.round(Completeness.WHOLE * (1 - lacking / Math.max(1, phones + lacking)));
  }

  /** The deviation of the coverage that this gives, for being from a sample. */
  double deviation() {
    double coverage =
        (double) facts.admitted() * reached() / Completeness.WHOLE / Completeness.WHOLE;
    double variance = weight() * (1 + weight()) * (double) unshed.total();
    return coverage * Math.sqrt(variance) / Math.max(1, (double) phones + lacking());
  }

  /** How many each patch lacks; nothing if all lack about the same share. */
  PatchSums ifUneven(PatchSums present) {
    if (lacking() == 0) {
      return patches.empty();
    }
    Placing placing = new Placing(present);
    placing.place(Patches.WHOLE, lacking());
    return odd.isEmpty() ? patches.empty() : placing.lacking;
  }

  /**
   * The greatest deviation of the loss within a patch, if all that sets it apart from its
   * neighbours is in one place. It is 0 unless {@link #ifUneven} found it to differ from them.
   */
  double spread(PatchId key) {
    return odd.getOrDefault(key, 0.0);
  }

  /**
   * A phone with a new report is in the tables whether it was shed or not, and so is left out. A
   * report from before the last phones were dropped is not new.
   */
  private double lacking() {
    return Math.max(0, weight() * (double) unshed.total() - (double) back.total());
  }

  /** How many phones were admitted again for each that was never shed. */
  private double weight() {
    return (double) (facts.admitted() - facts.leastAdmitted()) / Math.max(1, facts.leastAdmitted());
  }

  /** A patch's counted phones, and its own noisy word on those that it lacks. */
  private record Reading(PatchId key, double present, double lacking, double variance) {
    double deviations(double perPresent) {
      return Math.abs(lacking - perPresent * present) / Math.sqrt(variance + perPresent * present);
    }

    double spreadBeside(double perPresent) {
      double own = Math.max(0, lacking) / (Math.max(0, lacking) + present);
      double around = perPresent / (1 + perPresent);
      return Math.sqrt(own > around ? (own - around) * (1 - own) : (around - own) * own);
    }
  }

  /** Shares a patch's number out by the phones that are there, but for children that stand out. */
  private final class Placing {
    private final PatchSums present;
    private final ListMultimap<PatchId, PatchId> children;
    private final Layer heldUnshed =
        new ExactSums(patches, unshed).hold(Counted.CARRIED_UNSHED, ALL_SOURCES);
    private final Layer heldBack =
        new ExactSums(patches, back).hold(Counted.CARRIED_BACK, ALL_SOURCES);
    final PatchSums lacking = patches.empty();

    Placing(PatchSums present) {
      this.present = present;
      List<PatchId> all = present.those(key -> !key.equals(Patches.WHOLE));
      children = Multimaps.index(all, PatchId::parent);
      heldUnshed.draw(all);
      heldBack.draw(all);
    }

    void place(PatchId key, double all) {
      lacking.put(key, all);
      if (key.level() == Patches.PatchLevel.TILE) {
        return;
      }
      List<Reading> alike = new ArrayList<>(children.get(key).stream().map(this::read).toList());
      List<Reading> apart = new ArrayList<>();
      double left = all;
      double people = present.of(key);
      while (!alike.isEmpty()) {
        double perPresent =
            Math.max(0, left)
                / Math.max(people, alike.stream().mapToDouble(Reading::present).sum());
        Reading most =
            Collections.max(alike, Comparator.comparingDouble(each -> each.deviations(perPresent)));
        if (most.deviations(perPresent) <= CLEAR) {
          alike.forEach(each -> place(each.key, perPresent * each.present));
          apart.forEach(each -> odd.put(each.key, each.spreadBeside(perPresent)));
          return;
        }
        odd.put(most.key, 1.0);
        apart.add(most);
        alike.remove(most);
        place(most.key, Math.max(0, most.lacking));
        left -= Math.max(0, most.lacking);
        people -= most.present;
      }
    }

    private Reading read(PatchId key) {
      double some = heldUnshed.noisy(key);
      double returned = heldBack.noisy(key);
      double noise = 1 + Math.pow(patches.noise().patchSd(), 2);
      return new Reading(
          key,
          present.of(key),
          weight() * some - returned,
          weight() * weight() * (Math.max(0, some) + noise) + Math.max(0, returned) + noise);
    }
  }
}
