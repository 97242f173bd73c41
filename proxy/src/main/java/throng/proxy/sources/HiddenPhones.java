package throng.proxy.sources;

import static java.util.stream.Collectors.partitioningBy;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import throng.proxy.sources.Patches.PatchId;
import throng.proxy.sources.Patches.PatchLevel;

/**
 * Estimates the counted phones of patches that show only missing ones. Otherwise a heavy loss would
 * seem to have taken all there, and none in the rest of their parent.
 *
 * <p>They are taken to have lost the same share as the patches beside them, or as their parent if
 * none of those shows, unless their own held-back counts say otherwise. Those have the draws that
 * kept them from showing, so they are no second look.
 */
final class HiddenPhones {
  private static final double DEVIATIONS = 3;

  /** It takes less to believe in some phones where an even loss would have left more. */
  private static final double DEVIATIONS_IF_EXPECTED = 2;

  private final SourceNoise noise;
  private final Layer own;
  private final PatchSums present;
  private final PatchSums missing;

  /** For each patch, the counted phones of its children that show. */
  private final PatchSums shown;

  /** And the missing phones of those. */
  private final PatchSums lostBeside;

  private final PatchSums hidden;

  private HiddenPhones(Patches patches, Layer own, PatchSums present, PatchSums missing) {
    noise = patches.noise();
    this.own = own;
    this.present = present;
    this.missing = missing;
    shown = present.ofChildren((key, phones) -> phones);
    lostBeside = present.ofChildren((key, phones) -> missing.of(key));
    hidden = patches.empty();
  }

  /**
   * Works from the districts down.
   *
   * @param own the counted phones
   * @param present those of them that are stated
   */
  static PatchSums of(Patches patches, Layer own, PatchSums present, PatchSums missing) {
    HiddenPhones estimate = new HiddenPhones(patches, own, present, missing);
    for (PatchLevel level : List.of(PatchLevel.DISTRICT, PatchLevel.SQUARE, PatchLevel.TILE)) {
      List<PatchId> blank =
          missing.at(level, key -> !present.has(key) && estimate.counted(key.parent()) > 0);
      own.draw(blank);
      Map<PatchId, List<PatchId>> byParent = new LinkedHashMap<>();
      blank.forEach(
          key -> byParent.computeIfAbsent(key.parent(), unused -> new ArrayList<>()).add(key));
      byParent.forEach(estimate::shareOut);
    }
    return estimate.hidden;
  }

  private double counted(PatchId key) {
    return present.of(key) + hidden.of(key);
  }

  private void shareOut(PatchId parent, List<PatchId> children) {
    double left =
        shown.has(parent)
            ? shown.of(parent) / Math.max(1, lostBeside.of(parent))
            : counted(parent) / Math.max(1, missing.of(parent));
    double mostHidden = noise.floor() + DEVIATIONS * noise.patchSd();
    Map<Boolean, List<PatchId>> mayBeAlike =
        children.stream().collect(partitioningBy(key -> left * missing.of(key) <= mostHidden));
    List<PatchId> alike = mayBeAlike.getOrDefault(true, List.of());
    double spare = Math.max(0, counted(parent) - shown.of(parent));
    double evenly = Math.min(spare, left * sum(alike, missing::of));
    if (Math.abs(evenly - sum(alike, own::noisy)) <= DEVIATIONS * noiseOf(alike)) {
      give(alike, evenly, missing::of);
    } else {
      giveOwn(alike, spare, DEVIATIONS_IF_EXPECTED);
    }
    giveOwn(mayBeAlike.getOrDefault(false, List.of()), spare - sum(alike, hidden::of), DEVIATIONS);
  }

  /** Nobody is given any unless their counts together are beyond so many deviations. */
  private void giveOwn(List<PatchId> some, double spare, double deviations) {
    double theirs = sum(some, own::noisy);
    if (theirs > deviations * noiseOf(some)) {
      give(some, Math.min(spare, theirs), key -> Math.max(0, own.noisy(key)));
    }
  }

  private double noiseOf(List<PatchId> some) {
    return noise.patchSd() * Math.sqrt(some.size());
  }

  private void give(List<PatchId> some, double phones, ToDoubleFunction<PatchId> weight) {
    double all = Math.max(1, sum(some, weight));
    // A number is 0 or at least k, so what one is rounded by goes to the next.
    double owed = 0;
    for (PatchId key : some) {
      owed += phones * weight.applyAsDouble(key) / all;
      hidden.put(key, (double) noise.stated(owed));
      owed -= hidden.of(key);
    }
  }

  private static double sum(List<PatchId> some, ToDoubleFunction<PatchId> term) {
    return some.stream().mapToDouble(term).sum();
  }
}
