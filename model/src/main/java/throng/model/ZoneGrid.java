package throng.model;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * Square zones, row by row from the south-west. A group is 2 of them a side, and a region 8. They
 * stay where they are if the service area is widened.
 *
 * @param width of a zone, in degrees like the corner and the height
 */
public record ZoneGrid(
    double west, double south, double width, double height, int columns, int rows) {
  public static final int MAX_ZONES = 0xffff;
  public static final int GROUP_SIDE = 2;
  public static final int REGION_SIDE = 8;

  /** Squares of so many metres a side, in the middle of the area. */
  public static ZoneGrid over(Bounds area, int metres) {
    checkArgument(metres > 0, "a zone's side must be above 0");
    ZoneGrid grid = covering(area, metres);
    checkArgument(
        grid.count() <= MAX_ZONES,
        "squares of %s m make %s zones, and the limit is %s; use larger ones",
        metres,
        grid.count(),
        MAX_ZONES);
    return grid;
  }

  static ZoneGrid covering(Bounds area, int metres) {
    double middle = (area.south() + area.north()) / 2;
    double width = metres / Wgs84.metresPerDegreeOfLongitude(middle);
    double height = metres / Wgs84.metresPerDegreeOfLatitude(middle);
    int columns = (int) Math.ceil((area.east() - area.west()) / width);
    int rows = (int) Math.ceil((area.north() - area.south()) / height);
    return new ZoneGrid(area.west(), area.south(), width, height, columns, rows);
  }

  long count() {
    return (long) columns * rows;
  }

  /** The number of the zone that holds a point, or 0. */
  public int zoneAt(double longitude, double latitude) {
    double column = Math.floor((longitude - west) / width);
    double row = Math.floor((latitude - south) / height);
    return column < 0 || column >= columns || row < 0 || row >= rows
        ? 0
        : 1 + (int) (row * columns + column);
  }
}
