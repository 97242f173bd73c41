package throng.index.prediction;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import throng.index.counts.RestShare;
import throng.index.geometry.Rectangle;
import throng.index.geometry.ReferenceFrame;
import throng.index.geometry.Share;
import throng.model.Grid;
import throng.model.Rest;

/** One epoch's numbers for each cell of a {@link Raster}: those of a question about that cell. */
public final class HeatMap {
  private final Raster raster;
  private final long[] count;
  private final int[] min;
  private final int[] max;
  private final int[] blankTiles;

  HeatMap(Raster raster) {
    this.raster = raster;
    count = new long[raster.columns() * raster.rows()];
    min = new int[count.length];
    max = new int[count.length];
    blankTiles = new int[count.length];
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
    return blankTiles[at(column, row)];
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

  /** Adds what depends on the tiles that each cell overlaps. */
  void addTiles(ReferenceFrame frame, BitSet blank, @Nullable Rest rest) {
    for (int row = 0; row < raster.rows(); row++) {
      for (int column = 0; column < raster.columns(); column++) {
        Rectangle cell = cell(column, row);
        if (cell.west() < cell.east() && cell.south() < cell.north()) {
          int tiles = addBlankTiles(frame.grid(), cell, blank, at(column, row));
          if (rest != null) {
            add(at(column, row), RestShare.of(frame, rest, cell.share(rest.box()), tiles));
          }
        }
      }
    }
  }

  /** Gives the number of tiles that the cell overlaps. */
  private int addBlankTiles(Grid grid, Rectangle cell, BitSet blank, int at) {
    int level = grid.topLevel();
    int west = grid.columnAt((int) cell.west()) >> level;
    int south = grid.rowAt((int) cell.south()) >> level;
    int east = grid.columnAt((int) Math.ceil(cell.east()) - 1) >> level;
    int north = grid.rowAt((int) Math.ceil(cell.north()) - 1) >> level;
    for (int row = south; row <= north; row++) {
      for (int column = west; column <= east; column++) {
        blankTiles[at] += blank.get(row * grid.tileColumns() + column) ? 1 : 0;
      }
    }
    return (east - west + 1) * (north - south + 1);
  }

  private void add(int at, long share, int weight) {
    count[at] += weight * Share.count(share);
    min[at] += weight * Share.min(share);
    max[at] += weight * Share.max(share);
  }

  private void add(int at, RestShare rest) {
    count[at] += rest.fixedCount();
    min[at] += rest.min();
    max[at] += rest.max();
  }

  private Rectangle cell(int column, int row) {
    return raster.served(column, row, column + 1, row + 1);
  }

  private int at(int column, int row) {
    return row * raster.columns() + column;
  }
}
