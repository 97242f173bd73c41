package throng.index.estimate;

import throng.index.counts.OutlineSum;
import throng.index.estimate.RegionUsers.Region;
import throng.model.MoverLevels;

/**
 * Adds up an {@link OutlineFit} in each of some epochs. The fit is judged in the walkers' narrowest
 * regions, and the crowd is gathered from the riders', which hold more of it.
 *
 * @param leftOver about how many a region that releases passes up
 * @param n the number of epochs
 */
record OutlineFits(
    MoverLevels movers, double leftOver, RegionUsers regions, TileSums ofTile, int n) {
  /** Shares are in percent, so that their squares survive the sums' rounding. */
  private static final double PERCENT = 100;

  void add(Region tile, CutRegion cut) {
    if (cut.level == movers.fast()) {
      double[] put = putInside(cut);
      addCrowd(
          ofTile.column(OutlineSum.FIT_SHIFT),
          regions.of(cut).users,
          beyondBackground(cut),
          put,
          cut.inside,
          n);
    }
    if (cut.level == movers.slow()) {
      double[] crowd = beyondBackground(cut);
      // A blank tile has no say, or an epoch's sums would depend on which others are asked for.
      Columns.times(ofTile.two, PERCENT * cut.inside, tile.released, n);
      Columns.sum(
          ofTile.column(OutlineSum.FIT_SHARES),
          ofTile.column(OutlineSum.FIT_SHARES),
          ofTile.two,
          n);
      Columns.addProduct(ofTile.column(OutlineSum.FIT_SHARE_SQUARES), ofTile.two, ofTile.two, n);
      Columns.addProduct(ofTile.column(OutlineSum.FIT_PRODUCTS), ofTile.two, crowd, n);
      Columns.addProduct(ofTile.column(OutlineSum.FIT_USER_SQUARES), crowd, crowd, n);
      if (regions.splits(cut)) {
        for (CutRegion cell : cut.children()) {
          if (cell.inside < 1 && regions.of(cell).has) {
            addCell(regions.of(cell), PERCENT * cell.inside);
          }
        }
      }
      return;
    }
    for (CutRegion quarter : cut.children()) {
      if (quarter.isCut()) {
        add(tile, quarter);
      }
    }
  }

  private static void addCrowd(
      double[] to, double[] users, double[] crowd, double[] put, double inside, int n) {
    double outside = 1 - inside;
    for (int i = 0; i < n; i++) {
      to[i] += users[i] * inside + Math.max(0, crowd[i]) * outside - put[i];
    }
  }

  /** By epoch: its users, less the mean of its neighbours outside the area. */
  private double[] beyondBackground(CutRegion cut) {
    Neighbours around = cut.neighbours();
    System.arraycopy(regions.zeros(), 0, ofTile.one, 0, n);
    for (CutRegion each : around.all) {
      if (each.isOutside()) {
        Columns.addTimes(ofTile.one, 1.0 / around.outside, regions.of(each).users, n);
      }
    }
    Columns.difference(ofTile.one, regions.of(cut).users, ofTile.one, n);
    return ofTile.one;
  }

  /** By epoch: how many of its users the sharing puts inside the area. */
  private double[] putInside(CutRegion cut) {
    Region region = regions.of(cut);
    if (!cut.isCut() || !regions.splits(cut)) {
      double[] put = regions.array();
      Columns.times(put, cut.inside, region.users, n);
      return put;
    }
    double[] put = regions.zeroed();
    for (CutRegion quarter : cut.children()) {
      if (!quarter.isOutside()) {
        Columns.sum(put, put, putInside(quarter), n);
      }
    }
    double[] own = regions.own(cut);
    for (int i = 0; i < n; i++) {
      put[i] = own[i] < region.weight[i] ? put[i] : region.users[i] * cut.inside;
    }
    return put;
  }

  private void addCell(Region cell, double share) {
    still(ofTile.one, cell.released, cell.users, cell.part, leftOver, n);
    Columns.addTimes(ofTile.column(OutlineSum.CELL_SHARE_SQUARES), share * share, cell.released, n);
    Columns.addTimes(ofTile.column(OutlineSum.CELL_PRODUCTS), share, ofTile.one, n);
    Columns.addProduct(ofTile.column(OutlineSum.CELL_USER_SQUARES), ofTile.one, ofTile.one, n);
  }

  private static void still(
      double[] to, double[] released, double[] users, double[] part, double leftOver, int n) {
    for (int i = 0; i < n; i++) {
      to[i] = released[i] * (users[i] - part[i] + leftOver);
    }
  }
}
