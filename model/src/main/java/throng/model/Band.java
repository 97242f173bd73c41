package throng.model;

/**
 * Rows of tiles whose cells are all of one width. Its tiles and its districts are both numbered row
 * by row from the south-west.
 *
 * @param firstRow counted within the service area
 * @param globalRow the same row, counted from the equator
 */
record Band(
    int firstRow, int globalRow, int rows, CellSpacing columns, int firstTile, int firstDistrict) {
  /** A district is {@code 2^4} tiles a side. */
  static final int DISTRICT_LEVEL = 4;

  /** A quarter is a square of {@code 2^2} tiles a side, within a district. */
  private static final int QUARTER_LEVEL = 2;

  /** The band north of this one. */
  Band next(int nextRows, CellSpacing nextColumns) {
    return new Band(
        firstRow + rows, globalRow + rows, nextRows, nextColumns, (int) endTile(), endDistrict());
  }

  long endTile() {
    return firstTile + (long) rows * columns.tiles();
  }

  int tile(int row, int column) {
    return firstTile + (row - firstRow) * columns.tiles() + column;
  }

  int row(int tile) {
    return firstRow + (tile - firstTile) / columns.tiles();
  }

  int column(int tile) {
    return (tile - firstTile) % columns.tiles();
  }

  int district(int tile) {
    return firstDistrict
        + districtsBefore(globalRow, row(tile) - firstRow) * districtColumns()
        + districtsBefore(columns.firstTile(), column(tile));
  }

  int endDistrict() {
    return firstDistrict + (districtsBefore(globalRow, rows - 1) + 1) * districtColumns();
  }

  /** The south-west tile of a district or, with {@code side} 1, its north-east tile. */
  int cornerTile(int district, int side) {
    int index = district - firstDistrict;
    return tile(
        firstRow + corner(globalRow, rows, index / districtColumns(), side),
        corner(columns.firstTile(), columns.tiles(), index % districtColumns(), side));
  }

  /** The south-west tile of a tile's quarter or, with {@code side} 1, its north-east tile. */
  int quarterCorner(int tile, int side) {
    return tile(
        firstRow + quarterEdge(globalRow, rows, row(tile) - firstRow, side),
        quarterEdge(columns.firstTile(), columns.tiles(), column(tile), side));
  }

  private static int quarterEdge(int first, int tiles, int offset, int side) {
    int tile = ((((first + offset) >> QUARTER_LEVEL) + side) << QUARTER_LEVEL) - side - first;
    return Math.max(0, Math.min(tiles - 1, tile));
  }

  private static int corner(int first, int tiles, int district, int side) {
    int tile = (((first >> DISTRICT_LEVEL) + district + side) << DISTRICT_LEVEL) - side - first;
    return Math.max(0, Math.min(tiles - 1, tile));
  }

  private int districtColumns() {
    return districtsBefore(columns.firstTile(), columns.tiles() - 1) + 1;
  }

  private static int districtsBefore(int first, int offset) {
    return ((first + offset) >> DISTRICT_LEVEL) - (first >> DISTRICT_LEVEL);
  }
}
