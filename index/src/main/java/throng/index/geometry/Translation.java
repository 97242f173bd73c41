package throng.index.geometry;

import org.locationtech.jts.geom.Coordinate;

/**
 * A straight move, in units of the grid. It also gives positions along and across its own
 * direction, scaled so that they are exact for a move due north, east, south or west.
 */
public final class Translation {
  private final double east;
  private final double north;
  private final double unitEast;
  private final double unitNorth;

  public Translation(double east, double north) {
    this.east = east;
    this.north = north;
    double longer = Math.max(Math.abs(east), Math.abs(north));
    unitEast = east / longer;
    unitNorth = north / longer;
  }

  Coordinate apply(Coordinate point) {
    return new Coordinate(point.x + east, point.y + north);
  }

  /** Rises along an edge that faces forwards, if the area is on the edge's left. */
  double across(Coordinate point) {
    return point.y * unitEast - point.x * unitNorth;
  }

  double along(Coordinate point) {
    return point.x * unitEast + point.y * unitNorth;
  }

  /** On the scale of {@link #along}. */
  double length() {
    return east * unitEast + north * unitNorth;
  }

  /** The point of an edge that is at a position across. */
  Coordinate pointAt(double across, Coordinate a, Coordinate b) {
    if (across == across(b)) {
      return b;
    }
    double part = (across - across(a)) / (across(b) - across(a));
    return new Coordinate(
        unitEast == 0 ? -across * unitNorth : a.x + part * (b.x - a.x),
        unitNorth == 0 ? across * unitEast : a.y + part * (b.y - a.y));
  }
}
