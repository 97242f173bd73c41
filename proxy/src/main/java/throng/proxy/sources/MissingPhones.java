package throng.proxy.sources;

import com.google.common.primitives.Doubles;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import throng.proxy.sources.Patches.PatchId;
import throng.proxy.sources.Patches.PatchLevel;

/**
 * Sums the sources' {@link Loss}es by patch, as if none were shed. A loss was measured when the
 * crowds were elsewhere, so it is corrected by the phones that each patch has now.
 */
final class MissingPhones {
  /** A patch that has kept less of its phones says too little about how many it would have. */
  private static final double LEAST_LEFT = 0.1;

  private final Patches patches;
  private final ToDoubleFunction<PatchId> now;

  /** By how much the holdback can put off a sum of three counts of a patch. */
  private final double noise;

  private final Map<PatchId, Double> missing = new HashMap<>();

  /** The part of those that is known only as a share of the phones that were there. */
  private final Map<PatchId, Double> byShares = new HashMap<>();

  private final Map<PatchId, Double> then = new HashMap<>();

  /** Where the phones were that other sources have taken. They may be anywhere now. */
  private final Map<PatchId, Double> moved = new HashMap<>();

  private MissingPhones(Patches patches, ToDoubleFunction<PatchId> now) {
    this.patches = patches;
    this.now = now;
    noise = 2.5 * Math.sqrt(3) * patches.noise().patchSd();
  }

  /**
   * Gives each patch's missing phones.
   *
   * @param present the counted phones that have a position
   * @param now all that a patch has of the sources' phones
   */
  static Map<PatchId, Double> of(
      List<Loss> losses,
      Patches patches,
      Map<PatchId, Double> present,
      ToDoubleFunction<PatchId> now) {
    MissingPhones sum = new MissingPhones(patches, now);
    losses.forEach(loss -> sum.add(loss, present));
    sum.followCrowds();
    losses.stream().filter(loss -> loss.moved() > 0).forEach(sum::addEntered);
    return sum.missing;
  }

  private void add(Loss loss, Map<PatchId, Double> present) {
    patches.spread(loss.found(), present).forEach(this::add);
    if (loss.share() == 0) {
      return;
    }
    double movedShare = loss.moved() / Math.max(1, loss.own().of(Patches.WHOLE));
    patches
        .spread(loss.own(), present)
        .forEach(
            (key, phones) -> {
              add(key, loss.share() * phones);
              byShares.merge(key, loss.share() * phones, Double::sum);
              moved.merge(key, movedShare * phones, Double::sum);
            });
    loss.everybody().forEach((key, phones) -> then.merge(key, phones, Math::max));
  }

  private void add(PatchId key, double phones) {
    missing.merge(key, phones, Double::sum);
  }

  /**
   * Where enough phones are left, the same share of those that are there now is missing. A crowd
   * that only goes to another tile changes nothing for the service area.
   */
  private void followCrowds() {
    Change gained = new Change();
    Change lost = new Change();
    Map<PatchId, Double> changes = new HashMap<>();
    byShares.forEach(
        (key, phones) -> {
          double all = then.getOrDefault(key, 0.0);
          double left = all - phones - moved.getOrDefault(key, 0.0);
          if (key.level() == PatchLevel.TILE
              && left > Math.max(LEAST_LEFT * all, 2 * patches.noise().floor())) {
            double expected = Doubles.constrainToRange(beside(key), left, all - phones);
            double more = beside(key) - expected;
            changes.put(key, phones * more / expected);
            (more > 0 ? gained : lost).add(more, phones * more / expected);
          }
        });
    changes.forEach(this::addBelowWhole);
    double inTiles = gained.beside + lost.beside;
    double inAll =
        beside(Patches.WHOLE)
            + byShares.getOrDefault(Patches.WHOLE, 0.0)
            - then.getOrDefault(Patches.WHOLE, 0.0);
    double net = Doubles.constrainToRange(inAll, Math.min(0, inTiles), Math.max(0, inTiles));
    if (net != 0) {
      Change most = net > 0 ? gained : lost;
      add(Patches.WHOLE, most.missing * net / most.beside);
    }
  }

  /** By how much some tiles' other phones have changed, and their missing ones with them. */
  private static final class Change {
    double beside;
    double missing;

    void add(double moreBeside, double moreMissing) {
      beside += moreBeside;
      missing += moreMissing;
    }
  }

  /**
   * Phones that leave a dead feed's ground are counted again, and those that enter it seem to
   * switch off. So many have entered as both that ground and the service area still lack.
   */
  private void addEntered(Loss loss) {
    Map<PatchId, Double> lacking = new HashMap<>();
    loss.own().shown().keySet().stream()
        .filter(key -> key.level() == PatchLevel.TILE)
        .forEach(key -> lacking.put(key, unexplained(loss, key)));
    double onGround = lacking.values().stream().mapToDouble(each -> each).sum();
    double entered = Doubles.min(loss.moved(), onGround, unexplained(loss, Patches.WHOLE));
    if (entered > noise) {
      lacking.values().removeIf(each -> each <= 0);
      double all = lacking.values().stream().mapToDouble(each -> each).sum();
      lacking.forEach((key, phones) -> addBelowWhole(key, entered * phones / all));
      add(Patches.WHOLE, entered);
    }
  }

  private void addBelowWhole(PatchId tile, double phones) {
    patches.upFrom(tile).filter(key -> !key.equals(Patches.WHOLE)).forEach(key -> add(key, phones));
  }

  /** A patch's phones that are in no loss by shares. Another fault may keep some of them out. */
  private double beside(PatchId key) {
    return now.applyAsDouble(key)
        + missing.getOrDefault(key, 0.0)
        - byShares.getOrDefault(key, 0.0);
  }

  private double unexplained(Loss loss, PatchId key) {
    return loss.everybody().getOrDefault(key, 0.0)
        - now.applyAsDouble(key)
        - missing.getOrDefault(key, 0.0);
  }
}
