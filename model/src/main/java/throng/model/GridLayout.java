package throng.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Where the cells of each version of the {@link Grid} lie. {@code docs/reference/counts.md} defines
 * them.
 */
record GridLayout(Axis eastward, Axis northward, int topLevel, CellSpacing rows, List<Band> bands) {
  /** An area of 5,000 km square has ten million tiles of the default size. */
  private static final int MAX_TILES = 1 << 24;

  private static final int MAX_LATITUDE = 85;
  private static final int MAX_DEGREES_ACROSS = 90;

  /** Keeps the edges of a tile that sticks out of the service area within an int. */
  private static final int MAX_TILE_DEGREES = 60;

  /** Version 1: as many cells as fit the area, the same throughout. */
  static GridLayout fitted(Bounds bounds, int minCell, int maxCell) {
    int topLevel = topLevel(minCell, maxCell);
    Axis x = Axis.of(bounds.west(), bounds.east());
    Axis y = Axis.of(bounds.south(), bounds.north());
    int across = fittedColumns(bounds, minCell);
    int along = fittedRows(bounds, minCell);
    Axis eastward = x.dividedInto(across);
    Axis northward = y.dividedInto(along);
    CellSpacing rows = CellSpacing.fitted(northward, y.length() / along, topLevel);
    CellSpacing columns = CellSpacing.fitted(eastward, x.length() / across, topLevel);
    return new GridLayout(
        eastward, northward, topLevel, rows, List.of(new Band(0, 0, rows.tiles(), columns, 0, 0)));
  }

  /**
   * Later versions: the globe's cells, which widen in degrees from band to band towards the poles.
   *
   * @param whole whether those that the area cuts are joined to whole ones, as from version 3
   */
  static GridLayout banded(Bounds bounds, int minCell, int maxCell, boolean whole) {
    int topLevel = topLevel(minCell, maxCell);
    Axis eastward = Axis.of(bounds.west(), bounds.east());
    Axis northward = Axis.of(bounds.south(), bounds.north());
    int height = units(minCell, Wgs84.metresPerDegreeOfLatitude(0));
    CellSpacing rows =
        CellSpacing.anchored(
            whole ? northward.withWholeCells(height) : northward, height, topLevel);
    long tileHeight = (long) height << topLevel;
    List<Band> bands = new ArrayList<>();
    int end = rows.firstTile() + rows.tiles();
    int to;
    for (int from = rows.firstTile(); from < end; from = to) {
      int width = width(minCell, polewardEdge(from, tileHeight));
      to = from + 1;
      while (to < end && width(minCell, polewardEdge(to, tileHeight)) == width) {
        to++;
      }
      CellSpacing columns =
          CellSpacing.anchored(whole ? eastward.withWholeCells(width) : eastward, width, topLevel);
      bands.add(
          bands.isEmpty()
              ? new Band(0, from, to - from, columns, 0, 0)
              : bands.get(bands.size() - 1).next(to - from, columns));
    }
    return new GridLayout(eastward, northward, topLevel, rows, List.copyOf(bands));
  }

  static Optional<String> problem(Bounds bounds, int minCell, int maxCell) {
    if (!(bounds.west() >= -180 && bounds.west() < bounds.east() && bounds.east() <= 180)) {
      return Optional.of(
          "bbox needs -180 <= west < east <= 180; a service area can't cross the antimeridian");
    }
    if (!(bounds.south() >= -MAX_LATITUDE
        && bounds.south() < bounds.north()
        && bounds.north() <= MAX_LATITUDE)) {
      return Optional.of("bbox needs -85 <= south < north <= 85; a service area can't hold a pole");
    }
    if (Math.max(bounds.east() - bounds.west(), bounds.north() - bounds.south())
        > MAX_DEGREES_ACROSS) {
      return Optional.of("bbox can be at most " + MAX_DEGREES_ACROSS + " degrees across");
    }
    long cells = (long) fittedColumns(bounds, minCell) * fittedRows(bounds, minCell);
    if (cells == 0) {
      return Optional.of("bbox must be at least min-cell (" + minCell + " m) across");
    }
    if (maxCell > MAX_TILE_DEGREES * Wgs84.metresPerDegreeOfLongitude(poleward(bounds))) {
      return Optional.of("max-cell can be at most " + MAX_TILE_DEGREES + " degrees across");
    }
    // Version 1 allowed so many cells, and its clusters stay valid whatever their tiles.
    if (cells <= MAX_TILES) {
      return Optional.empty();
    }
    long tiles = cells >> (2 * topLevel(minCell, maxCell));
    if (tiles <= 2L * MAX_TILES) {
      tiles = banded(bounds, minCell, maxCell, false).tiles();
    }
    return tiles <= MAX_TILES
        ? Optional.empty()
        : Optional.of(
            "bbox holds about %d tiles of %d m, and the limit is %d; shrink it or raise max-cell"
                .formatted(tiles, maxCell, MAX_TILES));
  }

  long tiles() {
    return bands.get(bands.size() - 1).endTile();
  }

  private static int topLevel(int minCell, int maxCell) {
    return Integer.numberOfTrailingZeros(maxCell / minCell);
  }

  /** A degree of longitude is shortest nearest a pole. */
  private static int fittedColumns(Bounds bounds, int minCell) {
    return Axis.of(bounds.west(), bounds.east()).length()
        / units(minCell, Wgs84.metresPerDegreeOfLongitude(poleward(bounds)));
  }

  /** A degree of latitude is shortest nearest the equator. */
  private static int fittedRows(Bounds bounds, int minCell) {
    double equatorward = Math.max(bounds.south(), Math.min(0, bounds.north()));
    return Axis.of(bounds.south(), bounds.north()).length()
        / units(minCell, Wgs84.metresPerDegreeOfLatitude(equatorward));
  }

  private static double poleward(Bounds bounds) {
    return Math.max(Math.abs(bounds.south()), Math.abs(bounds.north()));
  }

  private static double polewardEdge(int row, long tileHeight) {
    return Math.min(MAX_LATITUDE, Math.max(row + 1, -row) * tileHeight / Grid.UNITS_PER_DEGREE);
  }

  /** The narrowest width of the series that is {@code minCell} metres or more at a latitude. */
  private static int width(int minCell, double latitude) {
    int least = units(minCell, Wgs84.metresPerDegreeOfLongitude(latitude));
    long width = units(minCell, Wgs84.metresPerDegreeOfLongitude(0));
    while (width < least) {
      width += (width + 3) / 4;
    }
    return Math.toIntExact(width);
  }

  private static int units(int metres, double metresPerDegree) {
    return (int) Math.ceil(metres / metresPerDegree * Grid.UNITS_PER_DEGREE);
  }
}
