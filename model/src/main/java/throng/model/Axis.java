package throng.model;

/**
 * The service area along one direction of a {@link Grid}.
 *
 * @param origin where it starts, in units from the equator or the prime meridian
 * @param first positions before this one lie in the same cell as it, which runs to the area's start
 * @param last positions after this one lie in the same cell as it, which runs to the area's end
 */
record Axis(int origin, int length, int first, int last) {
  static Axis of(double from, double to) {
    int origin = (int) Math.round(from * Grid.UNITS_PER_DEGREE);
    int length = (int) Math.round(to * Grid.UNITS_PER_DEGREE) - origin;
    return new Axis(origin, length, 0, length - 1);
  }

  /** This axis, if its last cell takes what dividing it into cells of some length leaves over. */
  Axis dividedInto(int cells) {
    return new Axis(origin, length, 0, length - length % cells - 1);
  }

  /**
   * This axis, if each of the globe's cells that it cuts is joined to the whole one beside it. With
   * no whole cell, the one at its middle takes all.
   */
  Axis withWholeCells(int cellLength) {
    int start = Math.floorMod(-origin, cellLength);
    int end = length - Math.floorMod(origin + length, cellLength);
    return start < end
        ? new Axis(origin, length, start, end - 1)
        : new Axis(origin, length, length / 2, length / 2);
  }

  boolean holds(int position) {
    return position >= origin && position <= origin + length;
  }

  /** A position within the area whose cell is the nearest to any position. */
  int nearest(int units) {
    return Math.max(first, Math.min(last, units));
  }

  /** Where a cell's edge lies once the cell is cut, or stretched, to the area. */
  int cut(long edge) {
    return edge > last ? length : edge <= first ? 0 : (int) edge;
  }

  double project(double degrees) {
    return Math.rint(degrees * Grid.UNITS_PER_DEGREE * 100) / 100 - origin;
  }

  double degrees(double units) {
    return (units + origin) / Grid.UNITS_PER_DEGREE;
  }
}
