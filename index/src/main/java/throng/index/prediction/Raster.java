package throng.index.prediction;

import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;
import throng.index.area.AreaException;
import throng.index.geometry.Rectangle;
import throng.index.geometry.ReferenceFrame;
import throng.index.geometry.Share;
import throng.model.Bounds;
import throng.model.Box;
import throng.model.Grid;

/** The cells of a heat map: columns from west to east, and rows from south to north. */
public final class Raster {
  public static final int MAX_CELLS = 1 << 19;

  private final Grid grid;
  private final double[] xs;
  private final double[] ys;

  /** Takes the rising edges of the cells. What lies outside the service area counts nothing. */
  Raster(Grid grid, double[] xs, double[] ys) {
    checkSize(xs.length - 1, ys.length - 1);
    this.grid = grid;
    this.xs = xs;
    this.ys = ys;
  }

  /**
   * The quadtree's squares of {@code 2^level} cells a side that meet a view. Where it spans several
   * bands of the grid, the columns are those of its middle.
   */
  public static Raster cells(ReferenceFrame frame, Bounds view, int level) {
    Grid grid = frame.grid();
    double west = Math.max(0, grid.x(view.west()));
    double south = Math.max(0, grid.y(view.south()));
    double east = Math.min(frame.extent().east(), grid.x(view.east()));
    double north = Math.min(frame.extent().north(), grid.y(view.north()));
    if (!(west < east && south < north)) {
      throw AreaException.outside("bbox", "lies outside the service area");
    }
    Box box = new Rectangle(west, south, east, north).outerBox();
    return new Raster(grid, edges(grid.columnEdges(box, level)), edges(grid.rowEdges(box, level)));
  }

  /** The cells that lie wholly in a view, if any do. */
  public Optional<Raster> inside(Bounds view) {
    double[] columns = between(xs, grid.x(view.west()), grid.x(view.east()));
    double[] rows = between(ys, grid.y(view.south()), grid.y(view.north()));
    return columns.length < 2 || rows.length < 2
        ? Optional.empty()
        : Optional.of(new Raster(grid, columns, rows));
  }

  private static double[] between(double[] edges, double low, double high) {
    return Arrays.stream(edges).filter(edge -> low <= edge && edge <= high).toArray();
  }

  public int columns() {
    return xs.length - 1;
  }

  public int rows() {
    return ys.length - 1;
  }

  /** The west edge of a column; after the last, its east edge. */
  public double longitude(int column) {
    return grid.longitude(xs[column]);
  }

  /** The south edge of a row; after the last, its north edge. */
  public double latitude(int row) {
    return grid.latitude(ys[row]);
  }

  /** The part of the whole raster that is in the service area. */
  public Rectangle served() {
    return served(0, 0, columns(), rows());
  }

  /** The part of some cells that is in the service area. It has no width or height if none is. */
  Rectangle served(int column, int row, int endColumn, int endRow) {
    int east = grid.extent().east();
    int north = grid.extent().north();
    return new Rectangle(
        within(xs[column], east),
        within(ys[row], north),
        within(xs[endColumn], east),
        within(ys[endRow], north));
  }

  /** How many tiles a cell overlaps. */
  int tiles(int column, int row) {
    Rectangle cell = served(column, row, column + 1, row + 1);
    return cell.west() < cell.east() && cell.south() < cell.north()
        ? grid.tilesIn(cell.outerBox())
        : 0;
  }

  /** The sum of a cell's shares of all tiles, as {@link Share#count}. */
  long tileShares(int column, int row) {
    Rectangle cell = served(column, row, column + 1, row + 1);
    long shares = 0;
    for (int tileRow = grid.tileRowAt(cell.south());
        tileRow <= grid.tileRowAt(cell.north());
        tileRow++) {
      int first = grid.tileInRow(tileRow, cell.west());
      int last = grid.tileInRow(tileRow, cell.east());
      shares += share(cell, first) + (last > first ? share(cell, last) : 0);
      shares += last > first + 1 ? (last - first - 1) * share(cell, first + 1) : 0;
    }
    return shares;
  }

  private long share(Rectangle cell, int tile) {
    return Share.count(cell.share(grid.servedTileBox(tile)));
  }

  /** The column that holds a position, or else the nearest. */
  int columnAt(double x) {
    return cellAt(xs, x);
  }

  /** The row that holds a position, or else the nearest. */
  int rowAt(double y) {
    return cellAt(ys, y);
  }

  private static int cellAt(double[] edges, double position) {
    int found = Arrays.binarySearch(edges, 1, edges.length - 1, position);
    return found >= 0 ? found : -found - 2;
  }

  private static double within(double position, int end) {
    return Math.max(0, Math.min(end, position));
  }

  /** With too many to be a raster, it gives just enough to be refused. */
  private static double[] edges(IntStream edges) {
    return edges.limit(MAX_CELLS + 2).asDoubleStream().toArray();
  }

  private static void checkSize(int columns, int rows) {
    if (columns < 1 || rows < 1 || (long) columns * rows > MAX_CELLS) {
      throw AreaException.invalid(
          "bbox",
          "holds %d by %d cells, and must hold from 1 to %d".formatted(columns, rows, MAX_CELLS));
    }
  }
}
