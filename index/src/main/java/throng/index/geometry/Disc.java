package throng.index.geometry;

import com.google.common.primitives.Doubles;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Polygon;

/**
 * The part of a circle that lies in the service area. Geodesic distance decides whether a box is
 * inside or outside, so {@code min} and {@code max} owe nothing to a polygon. The polygon only
 * measures the boxes in between.
 */
public final class Disc implements Shape {
  /** The true circle may stand this far outside the polygon, as a part of its width. */
  private static final double OVERHANG = 1e-3;

  private final GeodesicCircle circle;
  private final Coordinate[] ring;
  private final double overhang;
  private final Outline polygon;
  private final @Nullable SmallDisc small;
  private final Rectangle envelope;
  private final double widestY;
  private final double surelyInside;
  private final double surelyOutside;

  public Disc(GeodesicCircle circle, Polygon whole, Outline polygon, Rectangle extent) {
    this.circle = circle;
    ring = whole.getExteriorRing().getCoordinates();
    Rectangle unclipped = Rectangle.of(whole.getEnvelopeInternal());
    this.polygon = polygon;
    small = SmallDisc.of(circle);
    double x = OVERHANG * (unclipped.east() - unclipped.west());
    double y = OVERHANG * (unclipped.north() - unclipped.south());
    overhang = Math.max(x, y);
    envelope =
        new Rectangle(
            Math.max(extent.west(), unclipped.west() - x),
            Math.max(extent.south(), unclipped.south() - y),
            Math.min(extent.east(), unclipped.east() + x),
            Math.min(extent.north(), unclipped.north() + y));
    widestY = circle.widestY();
    surelyInside = circle.surelyInside();
    surelyOutside = circle.surelyOutside();
  }

  @Override
  public long share(double w, double s, double e, double n) {
    double west = Math.max(w, envelope.west());
    double south = Math.max(s, envelope.south());
    double east = Math.min(e, envelope.east());
    double north = Math.min(n, envelope.north());
    if (west >= east || south >= north) {
      return Share.OUTSIDE;
    }
    boolean uncut = envelope.holds(w, s, e, n);
    if (small != null) {
      long share = small.share(west, south, east, north, e - w, n - s, uncut);
      if (share != SmallDisc.IN_DOUBT) {
        return share;
      }
    }
    double nearX = Doubles.constrainToRange(circle.x(), west, east);
    double nearY = Doubles.constrainToRange(widestY, south, north);
    if (circle.chordSquared(nearX, nearY) >= surelyOutside) {
      return Share.OUTSIDE;
    }
    double farX = circle.x() - w > e - circle.x() ? w : e;
    if (uncut
        && circle.chordSquared(farX, s) <= surelyInside
        && circle.chordSquared(farX, n) <= surelyInside) {
      return Share.WHOLE;
    }
    return Math.min(Share.WHOLE - 1, Share.count(polygon.share(w, s, e, n)));
  }

  /** Bands that hold the true circle, and the sides of the service area if they cut it. */
  public OutlineBand[] bands(boolean clipped, double tolerance) {
    OutlineBand[] rim = OutlineBand.along(List.<Coordinate[]>of(ring), overhang, tolerance);
    if (!clipped) {
      return rim;
    }
    Geometry sides = Polygons.FACTORY.toGeometry(envelope.toEnvelope());
    return Stream.concat(
            Stream.of(rim).filter(band -> band.mayMeet(envelope)),
            Stream.of(OutlineBand.along(Polygons.rings(sides), OverlapTimes.MARGIN, 0)))
        .toArray(OutlineBand[]::new);
  }

  @Override
  public Rectangle envelope() {
    return envelope;
  }
}
