package throng.index.estimate;

import java.util.Arrays;
import throng.index.geometry.ReferenceFrame;

/**
 * Corrects the count of the tiles that an outline cuts, in each of some epochs.
 *
 * <p>A count spreads each object evenly over its region. But a region's <em>pool</em>, its own
 * objects and what it passed up, came from its four quarters, and their objects tell how: one that
 * released something passed up about a holdback, and a blank one passed up all it had. So from the
 * tile down each pool is shared among the quarters, as far as any of them released. The result is
 * the <em>shift</em> against spreading evenly, and the variance of its error.
 *
 * <p>An epoch's numbers depend on that epoch and tile alone, and are rounded to integers, so they
 * add up alike in any order. Closed answers rest on the constants; journal/area-estimates.md has
 * how they were fitted. Not for sharing between threads.
 */
public final class TileEstimator {
  /** Shifts and variances are in these parts of one. */
  public static final double PARTS = 256;

  /** A quarter that released gets so much of the usual leftover, if the pool has it. */
  private static final double LEFT_OVER_SHARE = 0.82;

  /** It also claims this much of the remainder, where a blank quarter claims 1... */
  private static final double CLAIM = 0.15;

  /** ...and this much more by the root of its weight in leftovers, for its movers. */
  private static final double CLAIM_BY_WEIGHT = 0.5;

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

  /** A variance for each user, and a deviation that is a share of them all. */
  private record ErrorModel(double each, double share) {
    double variance(double users) {
      return users * (each + share * share * users);
    }
  }

  private final int k;
  private final double leftOver;
  private final double claimByGroups;
  private final int top;

  /** By level and quarter, then epoch: the weight in and under it, and its part of the pool. */
  private final int[][][] weights;

  private final double[][][] parts;

  private final double[] shift;
  private final double[] variance;
  private final long[] shifts;
  private final long[] variances;

  public TileEstimator(ReferenceFrame frame, int epochs) {
    k = frame.k();
    leftOver = AreaEstimator.leftOver(frame.rules());
    claimByGroups = CLAIM_BY_WEIGHT * Math.sqrt(k / leftOver);
    top = frame.grid().topLevel();
    weights = new int[top + 1][4][epochs];
    parts = new double[top + 1][4][epochs];
    shift = new double[epochs];
    variance = new double[epochs];
    shifts = new long[epochs];
    variances = new long[epochs];
  }

  /** Adds a tile. */
  public void add(CutRegion tile, SubtreeWeights source) {
    if (!tile.isCut() || !source.has(tile.node)) {
      return;
    }
    int[] weight = weights[top][0];
    double[] part = parts[top][0];
    source.read(tile.node, weight);
    for (int i = 0; i < part.length; i++) {
      part[i] = weight[i] > 0 ? leftOver : 0;
    }
    descend(tile, weight, part, source);
    for (int i = 0; i < part.length; i++) {
      shifts[i] += Math.round(shift[i] * PARTS);
      variances[i] += Math.round(variance[i] * PARTS);
      shift[i] = 0;
      variance[i] = 0;
    }
  }

  /** The sum over the tiles added, in {@link #PARTS}. */
  public long shift(int epoch) {
    return shifts[epoch];
  }

  /** As {@link #shift}. */
  public long variance(int epoch) {
    return variances[epoch];
  }

  /** Forgets the tiles added. */
  public void clear() {
    Arrays.fill(shifts, 0);
    Arrays.fill(variances, 0);
  }

  private void descend(CutRegion region, int[] weight, double[] part, SubtreeWeights source) {
    if (!region.isSplit() || !anyChild(region, source)) {
      for (int i = 0; i < part.length; i++) {
        spread(region, i, (double) k * weight[i] + part[i]);
      }
      return;
    }
    CutRegion[] children = region.children();
    int[][] under = weights[region.level - 1];
    double[][] down = parts[region.level - 1];
    for (int child = 0; child < children.length; child++) {
      source.read(children[child].node, under[child]);
    }
    for (int i = 0; i < part.length; i++) {
      share(region, children, i, (double) k * weight[i] + part[i], under, down);
    }
    for (int child = 0; child < children.length; child++) {
      if (children[child].isCut()) {
        descend(children[child], under[child], down[child], source);
      }
    }
  }

  private static boolean anyChild(CutRegion region, SubtreeWeights source) {
    int first = region.firstChildNode();
    return source.has(first)
        || source.has(first + 1)
        || source.has(first + 2)
        || source.has(first + 3);
  }

  /** Shares one epoch's pool among the quarters. {@code users} are all in and under the region. */
  private void share(
      CutRegion region, CutRegion[] children, int i, double users, int[][] under, double[][] down) {
    int groups = 0;
    int releasing = 0;
    for (int child = 0; child < children.length; child++) {
      groups += under[child][i];
      releasing += under[child][i] > 0 ? 1 : 0;
      down[child][i] = 0;
    }
    if (releasing == 0) {
      spread(region, i, users);
      return;
    }
    double claims = 0;
    for (int child = 0; child < children.length; child++) {
      int weight = under[child][i];
      down[child][i] =
          weight > 0
              ? CLAIM + claimByGroups * Math.sqrt(weight)
              : 4 * children[child].size / region.size;
      claims += down[child][i];
    }
    double pool = users - (double) k * groups;
    double certain = Math.min(LEFT_OVER_SHARE * leftOver, pool / releasing);
    double byClaim = (pool - certain * releasing) / claims;
    double inside = 0;
    for (int child = 0; child < children.length; child++) {
      down[child][i] = down[child][i] * byClaim + (under[child][i] > 0 ? certain : 0);
      inside += down[child][i] * children[child].inside;
    }
    shift[i] += inside - pool * region.inside;
    for (int child = 0; child < children.length; child++) {
      double effect = children[child].inside - region.inside;
      variance[i] +=
          effect * effect * (under[child][i] > 0 ? RELEASED : BLANK).variance(down[child][i]);
    }
  }

  /** Leaves users spread evenly over a region, for lack of evidence. */
  private void spread(CutRegion region, int i, double users) {
    double walled = region.level == 0 ? WALLED * users * users / (users + PACKED) : 0;
    variance[i] +=
        region.inside
            * (1 - region.inside)
            * ((region.level == 0 ? IN_CELL : IN_REGION).variance(users) + walled * walled);
  }
}
