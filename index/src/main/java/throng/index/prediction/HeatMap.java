package throng.index.prediction;

import com.google.common.base.Suppliers;
import java.util.function.Supplier;
import throng.index.counts.OutlineSums;
import throng.index.counts.RestShare;
import throng.index.estimate.AreaEstimator;
import throng.index.estimate.CutRegion;
import throng.index.estimate.SubtreeWeights;
import throng.index.estimate.TileEstimator;
import throng.index.geometry.Figure;
import throng.index.geometry.Rectangle;
import throng.index.geometry.ReferenceFrame;
import throng.index.geometry.Share;
import throng.model.Box;
import throng.model.EpochTotals;

/** One epoch's numbers for each cell of a {@link Raster}: those of a question about that cell. */
public final class HeatMap {
  private final Raster raster;
  private final long[] count;
  private final int[] min;
  private final int[] max;

  /** The tiles that each cell overlaps and that hold an object. */
  private final int[] occupiedTiles;

  /** Each cell's shares of those tiles, added up. */
  private final long[] releasingShare;

  private final long[] withheld;

  /** The rest object's part of the count, and {@link TileEstimator}'s sums. */
  private final long[] fromRest;

  private final OutlineSums outlines;

  /** All zero: every tile is blank. */
  public HeatMap(Raster raster) {
    this.raster = raster;
    count = new long[raster.columns() * raster.rows()];
    min = new int[count.length];
    max = new int[count.length];
    occupiedTiles = new int[count.length];
    releasingShare = new long[count.length];
    withheld = new long[count.length];
    fromRest = new long[count.length];
    outlines = new OutlineSums(count.length);
  }

  public Raster raster() {
    return raster;
  }

  public double count(int column, int row) {
    return (double) count[at(column, row)] / Share.WHOLE;
  }

  public int min(int column, int row) {
    return min[at(column, row)];
  }

  public int max(int column, int row) {
    return max[at(column, row)];
  }

  public int blankTiles(int column, int row) {
    return raster.tiles(column, row) - occupiedTiles[at(column, row)];
  }

  /** Known once the rest object has been added. */
  public long withheldAtMost(int column, int row) {
    return withheld[at(column, row)];
  }

  /** What a cell's numbers say for its estimate, if the objects were not moved. */
  public AreaEstimator.Evidence evidence(int column, int row) {
    int at = at(column, row);
    return AreaEstimator.Evidence.of(
        count[at] - fromRest[at], outlines, at, raster.tileShares(column, row), releasingShare[at]);
  }

  /** Adds the map of other partitions, on the same raster. */
  public void add(HeatMap other) {
    for (int at = 0; at < count.length; at++) {
      count[at] += other.count[at];
      min[at] += other.min[at];
      max[at] += other.max[at];
      occupiedTiles[at] += other.occupiedTiles[at];
      releasingShare[at] += other.releasingShare[at];
      outlines.add(at, other.outlines, at);
    }
  }

  /** Adds the rest object, once every partition is in. */
  public void addRest(ReferenceFrame frame, EpochTotals totals) {
    for (int row = 0; row < raster.rows(); row++) {
      for (int column = 0; column < raster.columns(); column++) {
        int tiles = raster.tiles(column, row);
        if (tiles > 0) {
          int at = at(column, row);
          add(
              at,
              RestShare.of(
                  frame,
                  totals,
                  cell(column, row)::share,
                  new RestShare.Tiles(tiles, blankTiles(column, row), releasingShare[at])));
        }
      }
    }
  }

  /** Spreads an object over the cells that it overlaps. */
  void addObject(double west, double south, double east, double north, int weight) {
    int firstColumn = raster.columnAt(west);
    int lastColumn = raster.columnAt(east);
    for (int row = raster.rowAt(south), lastRow = raster.rowAt(north); row <= lastRow; row++) {
      for (int column = firstColumn; column <= lastColumn; column++) {
        add(at(column, row), cell(column, row).share(west, south, east, north), weight);
      }
    }
  }

  /** Notes a tile that holds an object. */
  void addOccupied(Box tile) {
    int lastColumn = raster.columnAt(tile.east());
    for (int row = raster.rowAt(tile.south()), lastRow = raster.rowAt(tile.north());
        row <= lastRow;
        row++) {
      for (int column = raster.columnAt(tile.west()); column <= lastColumn; column++) {
        long share = cell(column, row).share(tile);
        occupiedTiles[at(column, row)] += Share.max(share);
        releasingShare[at(column, row)] += Share.count(share);
      }
    }
  }

  /** Adds a tile's shift to each cell that cuts it. */
  void addShifts(ReferenceFrame frame, int tile, Supplier<SubtreeWeights> source) {
    Box box = frame.grid().servedTileBox(tile);
    Supplier<SubtreeWeights> weights = Suppliers.memoize(source::get);
    Supplier<TileEstimator> estimator = Suppliers.memoize(() -> new TileEstimator(frame, 1));
    int lastColumn = raster.columnAt(box.east());
    for (int row = raster.rowAt(box.south()), lastRow = raster.rowAt(box.north());
        row <= lastRow;
        row++) {
      for (int column = raster.columnAt(box.west()); column <= lastColumn; column++) {
        long share = cell(column, row).share(box);
        if (share != Share.OUTSIDE && share != Share.WHOLE) {
          OutlineSums sums = estimator.get().sums();
          sums.clear();
          Rectangle cell = cell(column, row);
          double outline =
              2
                  * (cell.east() - cell.west() + cell.north() - cell.south())
                  / frame.grid().cellHeight();
          Figure figure = Figure.of(frame.grid(), cell);
          estimator
              .get()
              .add(
                  CutRegion.of(frame.grid(), tile, cell, (int) Math.ceil(outline), figure),
                  weights.get());
          outlines.add(at(column, row), sums, 0);
        }
      }
    }
  }

  private void add(int at, long share, int weight) {
    count[at] += weight * Share.count(share);
    min[at] += weight * Share.min(share);
    max[at] += weight * Share.max(share);
  }

  private void add(int at, RestShare rest) {
    count[at] += rest.fixedCount();
    fromRest[at] = rest.fixedCount();
    min[at] += rest.min();
    max[at] += rest.max();
    withheld[at] = rest.withheldAtMost();
  }

  /** The part of a cell that is in the service area. */
  public Rectangle cell(int column, int row) {
    return raster.served(column, row, column + 1, row + 1);
  }

  private int at(int column, int row) {
    return row * raster.columns() + column;
  }
}
