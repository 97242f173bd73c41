package throng.cloak;

import com.google.common.primitives.Doubles;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import throng.model.EpochTotals;
import throng.model.Grid;
import throng.model.VaguePhones;

/**
 * The positions in {@link Doubt} of those tiles of a square that have too few to show alone. A wide
 * cell spreads even a large crowd so thinly. The numbers are exact, and must not leave the trusted
 * side.
 *
 * @param weight of the tiles' objects
 */
public record ThinTiles(int patch, int weight, int phones, int blurred) {
  /** In deviations of the holdback. Noise gives so many marks to one square in thousands. */
  private static final double SURELY_BLURRED = 4;

  /**
   * Any GPS feed falls back on cells now and then, and its other fixes show where its crowds are.
   * Up to this share, a square must therefore have far more such positions than the rest have.
   */
  private static final double MOST_FALLBACKS = 0.1;

  /** One for each square. */
  public static List<ThinTiles> merged(List<ThinTiles> some) {
    Map<Integer, ThinTiles> bySquare = new TreeMap<>();
    some.forEach(each -> bySquare.merge(each.patch, each, ThinTiles::plus));
    return List.copyOf(bySquare.values());
  }

  /**
   * The squares that have clearly many coarse positions, each held back like a tile and given as
   * its first tile. Takes totals that {@link VagueCloak#state} gave.
   */
  public static List<DoubtedRegion> heldBack(
      List<ThinTiles> all, EpochTotals.V2 totals, Grid grid, Holdback holdback, long epoch) {
    DoubtSums sums = new DoubtSums(grid, totals.rules().k(), holdback, epoch);
    double fewestMarks = SURELY_BLURRED * VaguePhones.HOLDBACK.scaled(holdback.scale()).sd();
    double usual =
        Doubles.constrainToRange(
            VaguePhones.of(totals).mostWithoutVelocity(),
            1.0 / DoubtSummary.NEGLIGIBLE_ONE_IN,
            MOST_FALLBACKS);
    List<DoubtedRegion> shown = new ArrayList<>();
    merged(all).forEach(square -> sums.state(square, shown));
    shown.removeIf(each -> each.blurred() <= fewestMarks || each.phones() <= usual * each.weight());
    return shown;
  }

  private ThinTiles plus(ThinTiles other) {
    return new ThinTiles(
        patch, weight + other.weight, phones + other.phones, blurred + other.blurred);
  }
}
