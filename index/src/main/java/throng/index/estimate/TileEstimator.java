package throng.index.estimate;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Function;
import throng.index.counts.OpenGroundRest;
import throng.index.geometry.ReferenceFrame;
import throng.model.MoverLevels;
import throng.model.Rules;

/**
 * Corrects the count of the tiles that an outline cuts, in each of some epochs.
 *
 * <p>A count spreads each object evenly over its region. {@link RegionUsers} shares it among the
 * quarters, which is followed down as far as any of them released. The result is the <em>shift</em>
 * against spreading evenly, the variance of its error, and the {@linkplain Leans lean} of the
 * regions where it stops. Every cut region also adds to the {@link Spill} and the {@link
 * OutlineFit}.
 *
 * <p>An epoch's numbers depend on that epoch and tile alone, and are rounded to integers, so they
 * add up alike in any order. Closed answers rest on the constants; journal/area-estimates.md has
 * how they were fitted. Not for sharing between threads.
 */
public final class TileEstimator {
  /** The sums are in these parts of one. */
  public static final double PARTS = 256;

  /** The error of a quarter's part of the pool, if the quarter is blank and if not. */
  private static final ErrorModel BLANK = new ErrorModel(5, 0.2);

  private static final ErrorModel RELEASED = new ErrorModel(0, 0.43);

  /** People stand in clumps. The error of spreading them evenly over a cell, or a wider region. */
  private static final ErrorModel IN_CELL = new ErrorModel(40, 0.15);

  private static final ErrorModel IN_REGION = new ErrorModel(3, 0.07);

  /** A cell of so many is half likely to hold a packed crowd, which ends at a wall. */
  private static final double PACKED = 800;

  /** The deviation that this adds, as a share of the cell's users. */
  private static final double WALLED = 0.6;

  /** From this level up, a region with blank quarters has no crowd that could lean. */
  private static final int SPARSE_LEVEL = 2;

  /** A variance for each user, and a deviation that is a share of them all. */
  private record ErrorModel(double each, double share) {
    double variance(double users) {
      return users * (each + share * share * users);
    }
  }

  private final Rules rules;
  private final Leans leaning;
  private final Spills spills;
  private final OutlineFits fits;

  /** By epoch: the users who are left spread over the region at hand. */
  private final double[] spread;

  /** By epoch: of the tile at hand, and of all that were added. */
  private final Map<OutlineSum, double[]> ofTile = new EnumMap<>(OutlineSum.class);

  private final OutlineSums sums;

  // Three of the tile's.
  private final double[] shift;
  private final double[] variance;
  private final double[] lean;

  public TileEstimator(ReferenceFrame frame, int epochs) {
    rules = frame.rules();
    leaning = new Leans(epochs);
    spread = new double[epochs];
    sums = new OutlineSums(epochs);
    Function<OutlineSum, double[]> column =
        sum -> ofTile.computeIfAbsent(sum, absent -> new double[epochs]);
    shift = column.apply(OutlineSum.SHIFT);
    variance = column.apply(OutlineSum.VARIANCE);
    lean = column.apply(OutlineSum.LEAN);
    MoverLevels movers = MoverLevels.of(frame.grid());
    spills = new Spills(rules, movers, column);
    fits = new OutlineFits(movers, OpenGroundRest.leftOver(rules), column);
  }

  /** Adds a tile. */
  public void add(CutRegion tile, SubtreeWeights source) {
    if (!tile.isCut() || !source.has(tile.node)) {
      return;
    }
    RegionUsers whole = RegionUsers.ofTile(tile, source, rules, shift.length);
    boolean[] reached = new boolean[shift.length];
    Arrays.fill(reached, true);
    spills.addUsers(whole.part, descend(whole, whole, reached, source));
    fits.add(whole);
    ofTile.forEach(
        (sum, terms) -> {
          long[] column = sums.column(sum);
          for (int i = 0; i < terms.length; i++) {
            column[i] += Math.round(terms[i] * PARTS);
            terms[i] = 0;
          }
        });
  }

  /** Over the tiles added, by epoch. */
  public OutlineSums sums() {
    return sums;
  }

  /**
   * Adds a region in the epochs in which the sharing has reached it.
   *
   * @return by epoch, the share of its pool that was put inside
   */
  private double[] descend(
      RegionUsers tile, RegionUsers region, boolean[] reached, SubtreeWeights source) {
    boolean splits = region.splits();
    boolean[] shared = new boolean[reached.length];
    if (splits) {
      addShares(region, shared);
    }
    boolean anySpread = false;
    for (int i = 0; i < reached.length; i++) {

      spread[i] = reached[i] && !shared[i] ? region.users(i) : 0;
      anySpread |= spread[i] != 0;
    }
    if (anySpread) {
      addSpread(region.cut);
      if (region.cut.level < SPARSE_LEVEL || !region.cut.isSplit()) {
        leaning.add(region.cut, tile.around(region.cut), spread, lean);
      }
    }
    double[] inside = new double[reached.length];
    double[] pool = new double[reached.length];
    if (splits) {
      for (RegionUsers quarter : region.quarters()) {
        double[] its = quarter.cut.isCut() ? descend(tile, quarter, shared, source) : null;
        for (int i = 0; i < pool.length; i++) {
          pool[i] += quarter.part[i];
          inside[i] += quarter.part[i] * (its == null ? quarter.cut.inside : its[i]);
        }
      }
    }
    for (int i = 0; i < pool.length; i++) {
      inside[i] = shared[i] && pool[i] > 0 ? inside[i] / pool[i] : region.cut.inside;
    }
    if (source.has(region.cut.node)) {
      addSpills(tile, region, inside);
    }
    return inside;
  }

  private void addSpills(RegionUsers tile, RegionUsers region, double[] inside) {
    spills.addUsers(region.own(), inside);
    if (region.cut.level < tile.cut.level) {
      spills.compare(region, tile.around(region.cut), inside);
    } else if (!tile.cut.isSplit()) {
      // An outline that is too long to be followed into its tiles is not that of a crowd.
      spills.takeAsEven(tile, inside);
    }
  }

  /** Adds the effect of sharing each epoch's pool, and marks those in which a quarter released. */
  private void addShares(RegionUsers region, boolean[] shared) {
    double whole = region.cut.inside;
    int[] weights0 = region.weightsOf(0);
    int[] weights1 = region.weightsOf(1);
    int[] weights2 = region.weightsOf(2);
    int[] weights3 = region.weightsOf(3);
    double[] parts0 = region.partsOf(0);
    double[] parts1 = region.partsOf(1);
    double[] parts2 = region.partsOf(2);
    double[] parts3 = region.partsOf(3);
    double inside0 = region.cut.insideOf(0);
    double inside1 = region.cut.insideOf(1);
    double inside2 = region.cut.insideOf(2);
    double inside3 = region.cut.insideOf(3);
    for (int i = 0; i < shared.length; i++) {
      int groups = weights0[i] + weights1[i] + weights2[i] + weights3[i];
      if (groups != 0) {
        shared[i] = true;
        double inside =
            parts0[i] * inside0 + parts1[i] * inside1 + parts2[i] * inside2 + parts3[i] * inside3;
        shift[i] += inside - (region.users(i) - (double) rules.k() * groups) * whole;
      }
    }
    for (RegionUsers quarter : region.quarters()) {
      addError(quarter, quarter.cut.inside - whole, shared);
    }
  }

  private void addError(RegionUsers quarter, double effect, boolean[] shared) {
    double squared = effect * effect;
    int[] weights = quarter.weight;
    double[] parts = quarter.part;
    double[] sums = variance;
    for (int i = 0; i < shared.length; i++) {
      if (shared[i]) {
        sums[i] += squared * (weights[i] > 0 ? RELEASED : BLANK).variance(parts[i]);
      }
    }
  }

  /** Leaves the {@link #spread} users spread evenly over a region, for lack of evidence. */
  private void addSpread(CutRegion region) {
    double unsure = region.inside * (1 - region.inside);
    boolean isCell = region.level == 0;
    ErrorModel error = isCell ? IN_CELL : IN_REGION;
    for (int i = 0; i < spread.length; i++) {
      double users = spread[i];
      double walled = isCell ? WALLED * users * users / (users + PACKED) : 0;
      variance[i] += unsure * (error.variance(users) + walled * walled);
    }
  }
}
