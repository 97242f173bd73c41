package throng.index.geometry;

import java.util.ArrayList;
import java.util.List;
import org.locationtech.jts.algorithm.Distance;
import org.locationtech.jts.geom.Coordinate;

/**
 * A straight strip that holds a part of a shape's outline. A box that touches none of a shape's
 * bands is wholly inside the shape or wholly outside, and stays so until it touches one.
 *
 * @param x the middle
 * @param halfWidth of the rectangle around it
 * @param normalX of a vector of length 1 across it
 * @param halfThickness along that vector
 */
public record OutlineBand(
    double x,
    double y,
    double halfWidth,
    double halfHeight,
    double normalX,
    double normalY,
    double halfThickness) {

  /**
   * Bands that hold all points within {@code margin} of some rings.
   *
   * @param tolerance edges share a band if they stray no further than this from a straight line
   */
  public static OutlineBand[] along(List<Coordinate[]> rings, double margin, double tolerance) {
    List<OutlineBand> bands = new ArrayList<>();
    rings.forEach(ring -> add(ring, 0, ring.length - 1, margin, tolerance, bands));
    return bands.toArray(OutlineBand[]::new);
  }

  boolean mayMeet(Rectangle other) {
    return other.share(x - halfWidth, y - halfHeight, x + halfWidth, y + halfHeight)
        != Share.OUTSIDE;
  }

  private static void add(
      Coordinate[] ring,
      int first,
      int last,
      double margin,
      double tolerance,
      List<OutlineBand> bands) {
    Coordinate a = ring[first];
    Coordinate b = ring[last];
    double stray = 0;
    for (int i = first + 1; i < last && stray <= tolerance; i++) {
      stray = Math.max(stray, Distance.pointToSegment(ring[i], a, b));
    }
    double dx = b.x - a.x;
    double dy = b.y - a.y;
    double length = Math.sqrt(dx * dx + dy * dy);
    if (length > 0 && stray <= tolerance) {
      double reach = stray + margin;
      bands.add(
          new OutlineBand(
              a.x + dx / 2,
              a.y + dy / 2,
              Math.abs(dx) / 2 + reach,
              Math.abs(dy) / 2 + reach,
              -dy / length,
              dx / length,
              reach));
    } else if (last - first > 1) {
      int middle = (first + last) >>> 1;
      add(ring, first, middle, margin, tolerance, bands);
      add(ring, middle, last, margin, tolerance, bands);
    }
  }
}
