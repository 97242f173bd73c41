package throng.checker.scan;

import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleBiFunction;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateArrays;
import org.locationtech.jts.geom.Envelope;

/**
 * A run of a ring's edges, each with the area on its right. A circle has hundreds, so a long run is
 * two halves, and one that is far from a region is skipped by the box around it.
 */
final class Edges {
  private static final int LONGEST_UNSPLIT = 8;

  private final Coordinate[] corners;
  private final Envelope box;
  private final Edges[] halves;

  Edges(Coordinate[] corners) {
    this.corners = corners;
    int middle = corners.length / 2;
    if (corners.length > LONGEST_UNSPLIT) {
      halves = new Edges[] {part(0, middle + 1), part(middle, corners.length)};
      box = halves[0].box.copy();
      box.expandToInclude(halves[1].box);
    } else {
      halves = new Edges[0];
      box = CoordinateArrays.envelope(corners);
    }
  }

  private Edges part(int from, int to) {
    return new Edges(Arrays.copyOfRange(corners, from, to));
  }

  List<Coordinate> corners() {
    return Arrays.asList(corners);
  }

  /**
   * The part of a region that lies under edges that run east, less that under edges that run west.
   * Over whole rings, that is the part inside them.
   */
  double areaUnder(Envelope region) {
    if (box.getMaxX() <= region.getMinX()
        || box.getMinX() >= region.getMaxX()
        || box.getMaxY() <= region.getMinY()) {
      return 0;
    }
    if (box.getMinY() >= region.getMaxY()) {
      return region.getHeight() * (x(corners[corners.length - 1], region) - x(corners[0], region));
    }
    if (halves.length > 0) {
      return halves[0].areaUnder(region) + halves[1].areaUnder(region);
    }
    double area = 0;
    for (int i = 1; i < corners.length; i++) {
      area += areaUnder(corners[i - 1], corners[i], region);
    }
    return area;
  }

  private static double areaUnder(Coordinate from, Coordinate to, Envelope region) {
    double start = x(from, region);
    double end = x(to, region);
    if (start == end) {
      return 0;
    }
    double slope = (to.y - from.y) / (to.x - from.x);
    double first = from.y - region.getMinY() + slope * (start - from.x);
    double last = from.y - region.getMinY() + slope * (end - from.x);
    return (end - start)
        * (first < last
            ? meanHeight(first, last, region.getHeight())
            : meanHeight(last, first, region.getHeight()));
  }

  /** The mean of a height that rises evenly, and is held between 0 and a ceiling. */
  private static double meanHeight(double low, double high, double ceiling) {
    double from = clamp(low, 0, ceiling);
    double to = clamp(high, 0, ceiling);
    if (from == to) {
      return from;
    }
    return ((to - from) * (from + to) / 2 + (high - to) * ceiling) / (high - low);
  }

  /** Adds up a measure of each edge, which must be 0 for those that are far from a region. */
  double sumNear(Envelope region, ToDoubleBiFunction<Coordinate, Coordinate> measure) {
    if (!box.intersects(region)) {
      return 0;
    }
    if (halves.length > 0) {
      return halves[0].sumNear(region, measure) + halves[1].sumNear(region, measure);
    }
    double sum = 0;
    for (int i = 1; i < corners.length; i++) {
      sum += measure.applyAsDouble(corners[i - 1], corners[i]);
    }
    return sum;
  }

  /** The share of an edge that is in a region, or on its sides. */
  static double shareIn(Envelope region, Coordinate from, Coordinate to) {
    if (!region.intersects(from, to)) {
      return 0;
    }
    double enters = 0;
    double leaves = 1;
    for (int axis : new int[] {Coordinate.X, Coordinate.Y}) {
      double start = from.getOrdinate(axis);
      double length = to.getOrdinate(axis) - start;
      if (length != 0) {
        double low =
            ((axis == Coordinate.X ? region.getMinX() : region.getMinY()) - start) / length;
        double high =
            ((axis == Coordinate.X ? region.getMaxX() : region.getMaxY()) - start) / length;
        enters = Math.max(enters, Math.min(low, high));
        leaves = Math.min(leaves, Math.max(low, high));
      }
    }
    return Math.max(0, leaves - enters);
  }

  private static double x(Coordinate corner, Envelope region) {
    return clamp(corner.x, region.getMinX(), region.getMaxX());
  }

  private static double clamp(double value, double low, double high) {
    return value < low ? low : value > high ? high : value;
  }
}
