package throng.index.geometry;

import org.jspecify.annotations.Nullable;

/**
 * A {@link Disc} so small that, around any one box, it is a circle on a plane. A prediction
 * measures some ten thousand boxes, and on a plane that takes a closed formula. Whether a box is
 * inside or outside is still left to the geodesic whenever the plane leaves any doubt.
 */
final class SmallDisc {
  /** From {@link #share}: the plane leaves doubt. No share has this value. */
  static final long IN_DOUBT = Long.MIN_VALUE;

  /** The most that the grid's scale may change over one radius: about 10 km at 45 degrees. */
  private static final double MAX_DISTORTION = 2e-3;

  private static final double QUARTER = Math.PI / 4;

  /** The series for the area of half a segment of height h, divided by h<sup>3/2</sup>. */
  private static final double[] SEGMENT = new double[10];

  static {
    double binomial = Math.sqrt(2);
    double sum = 0;
    for (int i = 0; i < SEGMENT.length - 1; i++) {
      SEGMENT[i] = binomial / (i + 1.5);
      sum += SEGMENT[i];
      binomial *= (i - 0.5) / (2 * i + 2);
    }
    // The last term stands for all the rest, so that the halves of the disc meet exactly.
    SEGMENT[SEGMENT.length - 1] = QUARTER - sum;
  }

  private final GeodesicCircle.Plane plane;
  private final double doubt;

  private SmallDisc(GeodesicCircle circle) {
    plane = circle.plane();
    doubt = 2 * circle.distortion() + 1e-5;
  }

  /** Null if the circle is too large. */
  static @Nullable SmallDisc of(GeodesicCircle circle) {
    return circle.distortion() < MAX_DISTORTION ? new SmallDisc(circle) : null;
  }

  /**
   * The {@link Share} of a box that has a width and a height, given its part in the disc's
   * envelope.
   *
   * @param uncut whether that part is all of it
   */
  long share(
      double west,
      double south,
      double east,
      double north,
      double width,
      double height,
      boolean uncut) {
    double scale = plane.scaleEast((south + north) / 2);
    double x0 = (west - plane.x()) * scale;
    double x1 = (east - plane.x()) * scale;
    double y0 = plane.north(south);
    double y1 = plane.north(north);
    double nearest = squared(Math.max(0, Math.max(x0, -x1)), Math.max(0, Math.max(y0, -y1)));
    double farthest = squared(Math.max(-x0, x1), Math.max(-y0, y1));
    if (nearest > 1 + doubt) {
      return Share.OUTSIDE;
    }
    if (farthest < 1 - doubt && uncut) {
      return Share.WHOLE;
    }
    if (nearest > 1 - doubt || farthest < 1 + doubt) {
      return IN_DOUBT;
    }
    double part = areaWithin(x0, y0, x1, y1) * (east - west) * (north - south);
    return Share.partly(part, (x1 - x0) * (y1 - y0) * width * height);
  }

  /** The area of the unit disc within a box. */
  private static double areaWithin(double x0, double y0, double x1, double y1) {
    double west = segment(x0);
    double south = segment(y0);
    double east = segment(x1);
    double north = segment(y1);
    return toCorner(x1, y1, east + north)
        - toCorner(x0, y1, west + north)
        - toCorner(x1, y0, east + south)
        + toCorner(x0, y0, west + south);
  }

  /** The signed area of the unit disc between its centre and a corner. */
  private static double toCorner(double x, double y, double segments) {
    return squared(x, y) <= 1 ? x * y : Math.copySign(QUARTER - segments, x * y);
  }

  /** The part of a quarter of the unit disc that lies beyond a distance from one of its sides. */
  private static double segment(double distance) {
    double height = 1 - Math.abs(distance);
    if (height <= 0) {
      return 0;
    }
    double square = height * height;
    double sum = 0;
    for (int i = SEGMENT.length - 2; i >= 0; i -= 2) {
      sum = sum * square + (SEGMENT[i] + SEGMENT[i + 1] * height);
    }
    return sum * height * Math.sqrt(height);
  }

  private static double squared(double x, double y) {
    return x * x + y * y;
  }
}
