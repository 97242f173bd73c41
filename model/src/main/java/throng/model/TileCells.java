package throng.model;

/**
 * The edges of one tile's cells, cut or stretched to the service area. Columns and rows count from
 * the tile's south-west cell. A cell that lies outside the service area, or was joined to another,
 * has no width or no height.
 */
public final class TileCells {
  private final Axis eastward;
  private final Axis northward;
  private final long west;
  private final long south;
  private final long width;
  private final long height;

  TileCells(GridLayout layout, Band band, int tile) {
    eastward = band.columns().axis();
    northward = layout.rows().axis();
    west = band.columns().edge((long) band.column(tile) << layout.topLevel());
    south = layout.rows().edge((long) band.row(tile) << layout.topLevel());
    width = band.columns().cellLength();
    height = layout.rows().cellLength();
  }

  /** The west edge of a column. */
  public int columnEdge(int column) {
    return eastward.cut(west + column * width);
  }

  /** The south edge of a row. */
  public int rowEdge(int row) {
    return northward.cut(south + row * height);
  }

  /** The square of {@code side} cells whose south-west cell is given. */
  public Box box(int column, int row, int side) {
    return new Box(
        columnEdge(column), rowEdge(row), columnEdge(column + side), rowEdge(row + side));
  }

  Box uncut(int column, int row, int side) {
    return new Box(
        (int) (west + column * width),
        (int) (south + row * height),
        (int) (west + (column + side) * width),
        (int) (south + (row + side) * height));
  }
}
