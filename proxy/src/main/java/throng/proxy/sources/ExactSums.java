package throng.proxy.sources;

import java.util.List;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import throng.proxy.sources.Patches.PatchId;
import throng.proxy.sources.Patches.PatchLevel;
import throng.proxy.sources.SourceNoise.Counted;
import throng.proxy.wire.PlotCounts;
import throng.proxy.wire.TileCounts;

/**
 * Exact phones by patch. It tells no patch's number, nor whether it has any: they come out only as
 * a {@link Layer}, held back. No other class of the package may read a tile's count, which {@code
 * ExactCountsTest} checks.
 *
 * <p>A function that is given here must have no jump, and must move by no more than its arguments
 * do, or the holdback would not hide one phone. A patch's sum includes its children's.
 */
final class ExactSums {
  /** Sums of the same doubles in another order differ by less. */
  private static final double ROUNDING = 1e-3;

  private final Patches patches;
  private final PatchSums sums;

  /** Phones that are in no tile are only in the whole. */
  ExactSums(Patches patches, TileCounts... parts) {
    this(patches, patches.empty());
    for (TileCounts part : parts) {
      for (int i = 0; i < part.tiles().length; i++) {
        sums.addTo(patches.tile(part.tiles()[i]), part.counts()[i]);
      }
    }
    // Each patch is reached once its children have been, though they have only just listed it.
    sums.forEachUpwards((key, phones) -> sums.addTo(key.parent(), key.index > 0 ? phones : 0));
  }

  private ExactSums(Patches patches, PatchSums sums) {
    this.patches = patches;
    this.sums = sums;
  }

  /** Only those that are in some tile. */
  static ExactSums placed(Patches patches, TileCounts phones) {
    ExactSums placed = new ExactSums(patches, phones);
    placed.sums.addTo(Patches.WHOLE, (double) -nowhere(phones));
    return placed;
  }

  static long nowhere(TileCounts phones) {
    return phones.in(TileCounts.NO_TILE);
  }

  /** The counts within a tile, held back. */
  static double[] plots(
      Patches patches, SourceNoise noise, Counted kind, List<TileCounts> byPlot, PatchId tile) {
    return noise.noisyPlots(kind, patches.ground(tile), PlotCounts.within(byPlot, tile.id()));
  }

  /** The service area's, which does not depend on where in it a phone is. */
  double total() {
    return sums.of(Patches.WHOLE);
  }

  void add(ExactSums more) {
    more.sums.forEach(sums::addTo);
  }

  /** Adds so many to a patch as it has under some number, and no more than {@code most}. */
  void fill(PatchId key, double number, double most) {
    sums.addUpwards(key, Math.max(0, Math.min(most, number - sums.of(key))));
  }

  /** The function must keep 0. */
  ExactSums map(DoubleUnaryOperator function) {
    return with(this, (phones, same) -> function.applyAsDouble(phones));
  }

  /** The function takes each patch's own phones and its others, and gives 0 for none of its own. */
  ExactSums with(ExactSums others, DoubleBinaryOperator function) {
    PatchSums result = patches.empty();
    sums.forEach(
        (key, phones) -> result.put(key, function.applyAsDouble(phones, others.sums.of(key))));
    return new ExactSums(patches, result);
  }

  /**
   * Gives each patch at least the phones of its children that are {@linkplain Layer#faint faint} or
   * more. They have the draws that {@link #hold} gives them with the same arguments.
   */
  ExactSums raised(Counted kind, int source) {
    // No draw is made where it could change nothing, and mostly none could.
    PatchSums ofChildren = sums.ofChildren((key, phones) -> phones);
    if (!ofChildren.any(key -> ofChildren.of(key) > sums.of(key) + ROUNDING)) {
      return this;
    }
    PatchSums result = sums.copy();
    Layer held = new Layer(patches, kind, source, result);
    for (PatchLevel level : List.of(PatchLevel.TILE, PatchLevel.SQUARE, PatchLevel.DISTRICT)) {
      PatchSums most = result.ofChildren((key, phones) -> phones);
      List<PatchId> some =
          result.at(level, key -> most.of(key.parent()) > result.of(key.parent()) + ROUNDING);
      held.draw(some);
      PatchSums least = patches.empty();
      some.forEach(key -> least.addTo(key.parent(), held.faint(key) > 0 ? result.of(key) : 0));
      least.forEach((key, phones) -> result.put(key, Math.max(result.of(key), phones)));
    }
    return new ExactSums(patches, result);
  }

  /** Held back, each patch with a noise of its own. They must not change any more. */
  Layer hold(Counted kind, int source) {
    return new Layer(patches, kind, source, sums);
  }

  /** Held back together with a layer's phones, and by its draws. */
  Layer holdWith(Layer others) {
    return others.plus(sums);
  }
}
