package throng.model;

/**
 * Cells of one length along an {@link Axis}, counted from the first tile that has a cell of the
 * area.
 *
 * @param start that tile's edge, in units from the area's own; under a cell's length
 * @param firstTile its number, counted from where the cells are anchored
 * @param tiles how many have a cell of the area
 * @param reciprocal 2<sup>63</sup> over the cells' length, rounded up
 */
record CellSpacing(
    Axis axis, long start, int cellLength, int firstTile, int tiles, long reciprocal) {
  /** Cells that count from the equator or the prime meridian. */
  static CellSpacing anchored(Axis axis, int cellLength, int topLevel) {
    return of(axis, axis.origin(), cellLength, topLevel);
  }

  /** Cells that count from the area's own corner. */
  static CellSpacing fitted(Axis axis, int cellLength, int topLevel) {
    return of(axis, 0, cellLength, topLevel);
  }

  private static CellSpacing of(Axis axis, long fromAnchor, int cellLength, int topLevel) {
    long tile = (long) cellLength << topLevel;
    long first = Math.floorDiv(fromAnchor + axis.first(), tile);
    long last = Math.floorDiv(fromAnchor + axis.last(), tile);
    return new CellSpacing(
        axis,
        first * tile - fromAnchor,
        cellLength,
        (int) first,
        (int) (last - first + 1),
        Long.MAX_VALUE / cellLength + 1);
  }

  /**
   * The cell that holds a position, or else the nearest. It divides by multiplying, which is exact
   * for any position that an int holds.
   */
  int cellAt(int units) {
    return (int) Math.multiplyHigh(reciprocal, (axis.nearest(units) - start) << 1);
  }

  long edge(long cell) {
    return start + cell * cellLength;
  }
}
