package throng.index.geometry;

import static throng.model.Wgs84.ECCENTRICITY_SQUARED;
import static throng.model.Wgs84.EQUATORIAL_RADIUS;

import org.locationtech.jts.geom.Coordinate;
import throng.model.Grid;

/**
 * The points within a geodesic distance of a centre, on the WGS84 ellipsoid.
 *
 * <p>Distances are compared as chords, which have a closed form. A chord is matched to the radius
 * on the sphere that fits the ellipsoid at the centre; that is off by less than {@link #slack},
 * which is 0.02 mm at 10 km. Only strict arithmetic is used, so every machine gets the same bits.
 */
public final class GeodesicCircle {
  /** Up to here, and short of a pole, a circle is an oval on the grid. */
  static final double MAX_RADIUS = 1_000_000;

  private static final double RADIANS_PER_UNIT = Math.PI / 180 / Grid.UNITS_PER_DEGREE;
  private static final double SMALL_ANGLE = 0.03;
  private static final int FEWEST_VERTICES = 64;
  private static final int MOST_VERTICES = 4096;
  private static final double POLYGON_TOLERANCE_METRES = 0.06;
  private static final double[] SINES = new double[MOST_VERTICES / 2 + 1];

  static {
    for (int i = 0; i < SINES.length; i++) {
      SINES[i] = StrictMath.sin(Math.PI * (2.0 * i / MOST_VERTICES - 0.5));
    }
  }

  private final double x;
  private final double y;
  private final double radius;
  private final double latitude;
  private final double sin;
  private final double cos;
  private final double fromAxis;
  private final double fromEquator;
  private final double earth;

  public GeodesicCircle(Grid grid, double longitude, double latitude, double radius) {
    double middle = grid.longitude(grid.extent().east() / 2.0);
    x = grid.x(longitude + 360 * Math.rint((middle - longitude) / 360));
    y = grid.y(latitude);
    this.radius = radius;
    this.latitude = Math.toRadians(latitude);
    sin = StrictMath.sin(this.latitude);
    cos = StrictMath.cos(this.latitude);
    double normal = normal(sin);
    fromAxis = normal * cos;
    fromEquator = normal * (1 - ECCENTRICITY_SQUARED) * sin;
    earth = normal * normal * Math.sqrt(1 - ECCENTRICITY_SQUARED) / EQUATORIAL_RADIUS;
  }

  double x() {
    return x;
  }

  /** Whether the circle is an oval on the grid, as {@link #ring} and {@link Disc} need. */
  public boolean isOval() {
    return radius <= MAX_RADIUS && Math.abs(latitude) + 1.02 * radius / earth < Math.PI / 2;
  }

  /** A bound on how much the grid's scale changes over one radius. */
  double distortion() {
    return radius / earth * (Math.abs(sin) / cos + 0.25);
  }

  /** Maps the grid near the centre to a plane on which the circle has radius 1, to first order. */
  record Plane(
      double x, double y, double east, double eastChange, double north, double northChange) {
    /** Radii in one unit eastward, at a latitude. */
    double scaleEast(double atY) {
      return east + eastChange * (atY - y);
    }

    /** The radii from the centre north to a latitude. */
    double north(double toY) {
      return (toY - y) * (north + northChange * (toY - y));
    }
  }

  Plane plane() {
    double radii = RADIANS_PER_UNIT / radius;
    double squeeze = 1 - ECCENTRICITY_SQUARED * sin * sin;
    double meridian = normal(sin) * (1 - ECCENTRICITY_SQUARED) / squeeze;
    return new Plane(
        x,
        y,
        radii * fromAxis,
        radii * -meridian * sin / 2 * RADIANS_PER_UNIT,
        radii * meridian,
        radii * meridian * 1.5 * ECCENTRICITY_SQUARED * sin * cos / squeeze * RADIANS_PER_UNIT);
  }

  /** The latitude at which the circle is widest, which is a little poleward of its centre. */
  double widestY() {
    return y + (StrictMath.asin(sin / cos(radius / earth)) - latitude) / RADIANS_PER_UNIT;
  }

  /** The squared chord within which a point is surely inside. */
  double surelyInside() {
    return square(chord(radius - slack()));
  }

  /** The squared chord beyond which a point is surely outside. */
  double surelyOutside() {
    return square(chord(radius + slack()));
  }

  /** The squared straight line from the centre to a point, in square metres. */
  double chordSquared(double pointX, double pointY) {
    double north = (pointY - y) * RADIANS_PER_UNIT;
    double sinThere = sin * cos(north) + cos * sin(north);
    double normal = normal(sinThere);
    double axis = normal * (cos * cos(north) - sin * sin(north));
    double equator = normal * (1 - ECCENTRICITY_SQUARED) * sinThere;
    return square(axis - fromAxis)
        + square(equator - fromEquator)
        + 4 * axis * fromAxis * square(sin((pointX - x) * RADIANS_PER_UNIT / 2));
  }

  /**
   * A closed ring, anticlockwise, that has the circle's area and strays at most 6 cm from it (for a
   * radius of up to 300 km).
   */
  public Coordinate[] ring() {
    int vertices = FEWEST_VERTICES;
    while (vertices < MOST_VERTICES && radius * bulge(vertices) > POLYGON_TOLERANCE_METRES) {
      vertices *= 2;
    }
    double chord = chord(radius * (1 + bulge(vertices)));
    double south = tip(-chord);
    double north = tip(chord);
    Coordinate[] ring = new Coordinate[vertices + 1];
    for (int i = 0; i <= vertices / 2; i++) {
      double rowY = south + (north - south) * (1 + SINES[i * MOST_VERTICES / vertices]) / 2;
      double half = i == 0 || i == vertices / 2 ? 0 : halfWidth(rowY, chord);
      ring[i] = new Coordinate(x + half, rowY);
      ring[vertices - i] = new Coordinate(x - half, rowY);
    }
    return ring;
  }

  /** By how much a regular polygon's corners stand outside the circle of the same area. */
  private static double bulge(int vertices) {
    return square(Math.PI / vertices) / 3;
  }

  /** The point due north (or, for a negative chord, south) of the centre at a chord's length. */
  private double tip(double chord) {
    double units = chord / earth / RADIANS_PER_UNIT;
    for (int round = 0; round < 4; round++) {
      units *= Math.abs(chord) / Math.sqrt(chordSquared(x, y + units));
    }
    return y + units;
  }

  private double halfWidth(double rowY, double chord) {
    double north = (rowY - y) * RADIANS_PER_UNIT;
    double axis =
        normal(sin * cos(north) + cos * sin(north)) * (cos * cos(north) - sin * sin(north));
    double haversine = (square(chord) - chordSquared(x, rowY)) / (4 * axis * fromAxis);
    return 2 * asin(Math.sqrt(Math.max(0, haversine))) / RADIANS_PER_UNIT;
  }

  private double chord(double distance) {
    return 2 * earth * sin(distance / (2 * earth));
  }

  /** The ellipsoid's curvature differs from the fitted sphere's by well under one percent. */
  private double slack() {
    return 1e-6 + 0.02 * radius * square(radius / earth) / 24;
  }

  private static double normal(double sin) {
    return EQUATORIAL_RADIUS / Math.sqrt(1 - ECCENTRICITY_SQUARED * sin * sin);
  }

  // StrictMath is a native call on Java 17. For small angles these series are as exact.

  private static double sin(double angle) {
    double a2 = angle * angle;
    return Math.abs(angle) < SMALL_ANGLE
        ? angle * (1 - a2 * (1.0 / 6 - a2 * (1.0 / 120 - a2 * (1.0 / 5040))))
        : StrictMath.sin(angle);
  }

  private static double cos(double angle) {
    double a2 = angle * angle;
    return Math.abs(angle) < SMALL_ANGLE
        ? 1 - a2 * (0.5 - a2 * (1.0 / 24 - a2 * (1.0 / 720)))
        : StrictMath.cos(angle);
  }

  private static double asin(double sine) {
    double s2 = sine * sine;
    return sine < SMALL_ANGLE
        ? sine * (1 + s2 * (1.0 / 6 + s2 * (3.0 / 40 + s2 * (15.0 / 336))))
        : StrictMath.asin(sine);
  }

  private static double square(double value) {
    return value * value;
  }
}
