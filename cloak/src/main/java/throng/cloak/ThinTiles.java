package throng.cloak;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import throng.model.EpochTotals;
import throng.model.Grid;
import throng.model.HoldbackSpec;
import throng.model.PositionDoubt;
import throng.model.VaguePhones;

/**
 * The positions in {@link Doubt} of those tiles of a square that have too few to show alone. A wide
 * cell spreads even a large crowd so thinly. The numbers are exact, and must not leave the trusted
 * side.
 *
 * @param weight of the tiles' objects, whether they have any such position or not
 */
public record ThinTiles(int patch, int weight, int phones, int blurred) {
  /** In deviations of the holdback. Noise gives so many marks to one square in thousands. */
  private static final double SURELY_BLURRED = 4;

  /** Over this share of positions in doubt, the fine fixes no longer show where crowds are. */
  private static final double MOST_FALLBACKS = 0.2;

  /** A square stands out with so many times its share of all marks, and two deviations more. */
  private static final double STANDS_OUT = 1.25;

  private static final int TILES_OF_SQUARE = 16;

  /** One for each square. */
  public static List<ThinTiles> merged(List<ThinTiles> some) {
    Map<Integer, ThinTiles> bySquare = new TreeMap<>();
    some.forEach(each -> bySquare.merge(each.patch, each, ThinTiles::plus));
    return List.copyOf(bySquare.values());
  }

  /**
   * The squares that have enough to show, each held back like a tile and given as its first tile.
   */
  public static List<DoubtedRegion> heldBack(
      List<ThinTiles> all, EpochTotals.V2 totals, Grid grid, Holdback holdback, long epoch) {
    DoubtSums sums = new DoubtSums(grid, totals.rules().k(), holdback, epoch);
    List<DoubtedRegion> shown = new ArrayList<>();
    merged(all).forEach(square -> sums.state(square, shown));
    return shown;
  }

  /**
   * Those of the squares that may hide a crowd. Any GPS feed falls back on cells now and then,
   * about as often everywhere, and that must widen no range.
   *
   * @param tiles those that show alone
   * @param totals as {@link VagueCloak#state} gave them
   */
  static List<DoubtedRegion> worthStating(
      List<DoubtedRegion> squares, List<DoubtedRegion> tiles, EpochTotals.V2 totals, Grid grid) {
    double everyone = VaguePhones.of(totals).placed();
    double doubted = 0;
    double marked = 0;
    for (DoubtedRegion each : Iterables.concat(squares, tiles)) {
      doubted += each.phones();
      marked += each.blurred();
    }
    double sd = VaguePhones.HOLDBACK.scaled(totals.rules().holdback()).sd();
    boolean mayBeOneCrowd =
        totals.estimator() >= 3 && reachAll(marked - 2 * sd, doubted, totals, grid);
    double usual = doubted > MOST_FALLBACKS * everyone || mayBeOneCrowd ? 0 : marked / everyone;
    double leftOver = TILES_OF_SQUARE * HoldbackSpec.STILL.scaled(totals.rules().holdback()).mean();
    return squares.stream()
        .filter(each -> each.blurred() > SURELY_BLURRED * sd)
        .filter(each -> each.blurred() > STANDS_OUT * usual * (each.weight() + leftOver) + 2 * sd)
        .toList();
  }

  /**
   * Whether one crowd's positions could lie over all the ground that has phones, and seem usual.
   */
  private static boolean reachAll(double marked, double doubted, EpochTotals.V2 totals, Grid grid) {
    double reach = PositionDoubt.REACH * DoubtSummary.blurMetres(marked, doubted);
    double side = grid.minCell() << grid.topLevel();
    return Math.PI * reach * reach > totals.releasingTiles() * side * side;
  }

  private ThinTiles plus(ThinTiles other) {
    return new ThinTiles(
        patch, weight + other.weight, phones + other.phones, blurred + other.blurred);
  }
}
