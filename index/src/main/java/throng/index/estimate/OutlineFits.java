package throng.index.estimate;

import java.util.Arrays;
import java.util.function.Function;
import throng.model.MoverLevels;

/**
 * Adds up an {@link OutlineFit} in each of some epochs. The fit is judged in the walkers' narrowest
 * regions, and the crowd is gathered from the riders', which hold more of it.
 *
 * @param leftOver about how many a region that releases passes up
 * @param sums the arrays to add to
 */
record OutlineFits(MoverLevels movers, double leftOver, Function<OutlineSum, double[]> sums) {
  /** Shares are in percent, so that their squares survive the sums' rounding. */
  private static final double PERCENT = 100;

  /** An outline that is too long to be followed to single cells is not that of a crowd. */
  void add(RegionUsers tile) {
    if (tile.cut.isFollowedToCells()) {
      add(tile, tile);
    }
  }

  private void add(RegionUsers tile, RegionUsers region) {
    if (region.cut.level == movers.fast()) {
      addShift(region, beyondBackground(tile, region));
    }
    if (region.cut.level == movers.slow()) {
      addSquares(tile, PERCENT * region.cut.inside, beyondBackground(tile, region));
      if (region.splits()) {
        Arrays.stream(region.quarters()).filter(cell -> cell.cut.inside < 1).forEach(this::addCell);
      }
      return;
    }
    for (RegionUsers quarter : region.quarters()) {
      if (quarter.cut.isCut()) {
        add(tile, quarter);
      }
    }
  }

  /** By epoch: its users, less the mean of its neighbours outside the area. */
  private static double[] beyondBackground(RegionUsers tile, RegionUsers region) {
    double[] users = region.users();
    RegionUsers.mean(tile.around(region.cut), CutRegion::isOutside, RegionUsers::users)
        .ifPresent(usual -> Arrays.setAll(users, i -> users[i] - usual[i]));
    return users;
  }

  private void addShift(RegionUsers region, double[] crowd) {
    double[] shift = sums.apply(OutlineSum.FIT_SHIFT);
    double[] put = region.putInside();
    double inside = region.cut.inside;
    for (int i = 0; i < shift.length; i++) {
      shift[i] += region.users(i) * inside + Math.max(0, crowd[i]) * (1 - inside) - put[i];
    }
  }

  private void addCell(RegionUsers cell) {
    double[] shareSquares = sums.apply(OutlineSum.CELL_SHARE_SQUARES);
    double[] products = sums.apply(OutlineSum.CELL_PRODUCTS);
    double[] userSquares = sums.apply(OutlineSum.CELL_USER_SQUARES);
    double share = PERCENT * cell.cut.inside;
    for (int i = 0; i < products.length; i++) {
      if (cell.weight[i] > 0) {
        double still = cell.users(i) - cell.part[i] + leftOver;
        shareSquares[i] += share * share;
        products[i] += share * still;
        userSquares[i] += still * still;
      }
    }
  }

  private void addSquares(RegionUsers tile, double inside, double[] crowd) {
    double[] shares = sums.apply(OutlineSum.FIT_SHARES);
    double[] shareSquares = sums.apply(OutlineSum.FIT_SHARE_SQUARES);
    double[] products = sums.apply(OutlineSum.FIT_PRODUCTS);
    double[] userSquares = sums.apply(OutlineSum.FIT_USER_SQUARES);
    for (int i = 0; i < crowd.length; i++) {
      // A blank tile has no say, or an epoch's sums would depend on which others are asked for.
      double share = tile.weight[i] == 0 ? 0 : inside;
      shares[i] += share;
      shareSquares[i] += share * share;
      products[i] += share * crowd[i];
      userSquares[i] += crowd[i] * crowd[i];
    }
  }
}
