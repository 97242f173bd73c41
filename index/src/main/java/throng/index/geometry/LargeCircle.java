package throng.index.geometry;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import net.sf.geographiclib.Geodesic;
import net.sf.geographiclib.GeodesicData;
import net.sf.geographiclib.GeodesicLine;
import net.sf.geographiclib.GeodesicMask;
import org.locationtech.jts.algorithm.Distance;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateList;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Polygon;

/**
 * Draws a circle that is too large to be a {@link GeodesicCircle}, or that holds a pole, as
 * polygons in degrees. Only the part of its edge that is near the service area is drawn finely.
 */
public final class LargeCircle {
  /** No two points are further apart than the poles. */
  private static final double POLE_TO_POLE = Geodesic.WGS84.Inverse(90, 0, -90, 0).s12;

  /** About 6 cm. */
  private static final double TOLERANCE_DEGREES = 5e-7;

  private static final double COARSE_AZIMUTH = 2;
  private static final double FINEST_AZIMUTH = 1e-9;

  private final Coordinate centre;
  private final double radius;
  private final Envelope served;

  private LargeCircle(Coordinate centre, double radius, Envelope served) {
    this.centre = centre;
    this.radius = radius;
    this.served = served;
  }

  /** The circle and its copies a turn east and west, since it may cross the antimeridian. */
  public static Geometry draw(Coordinate centre, double radius, Envelope served) {
    if (radius >= POLE_TO_POLE) {
      return Polygons.FACTORY.toGeometry(new Envelope(-180, 180, -90, 90));
    }
    List<Polygon> copies = new ArrayList<>();
    for (int turn = -360; turn <= 360; turn += 360) {
      copies.add(
          new LargeCircle(new Coordinate(centre.x + turn, centre.y), radius, served).whole());
    }
    return Polygons.collect(copies);
  }

  private Polygon whole() {
    List<Coordinate> west = half(-1);
    Collections.reverse(west);
    CoordinateList ring = new CoordinateList();
    ring.addAll(half(1), false);
    ring.addAll(west, false);
    ring.closeRing();
    return Polygons.FACTORY.createPolygon(ring.toCoordinateArray());
  }

  /** The edge from north to south, on the east side (1) or the west (-1). */
  private List<Coordinate> half(int side) {
    Coordinate north = edge(side, 0);
    Coordinate south = edge(side, 180);
    List<Coordinate> points = new ArrayList<>();
    // An edge that has passed over a pole starts on the far meridian, and the pole is a whole line.
    if (north.x != centre.x) {
      points.add(new Coordinate(north.x, 90));
    }
    points.add(north);
    trace(side, 0, north, 180, south, points);
    if (south.x != centre.x) {
      points.add(new Coordinate(south.x, -90));
    }
    return points;
  }

  private void trace(
      int side, double from, Coordinate start, double to, Coordinate end, List<Coordinate> points) {
    double azimuth = (from + to) / 2;
    Coordinate middle = edge(side, azimuth);
    double stray = Distance.pointToSegment(middle, start, end);
    Envelope reach = new Envelope(start, end);
    reach.expandBy(2 * stray);
    boolean rough = stray > TOLERANCE_DEGREES && reach.intersects(served);
    if (to - from > (rough ? FINEST_AZIMUTH : COARSE_AZIMUTH)) {
      trace(side, from, start, azimuth, middle, points);
      trace(side, azimuth, middle, to, end, points);
    } else {
      points.add(end);
    }
  }

  private Coordinate edge(int side, double azimuth) {
    GeodesicData point =
        new GeodesicLine(Geodesic.WGS84, centre.y, 0, azimuth)
            .Position(radius, GeodesicMask.STANDARD | GeodesicMask.LONG_UNROLL);
    return new Coordinate(centre.x + side * Math.abs(point.lon2), point.lat2);
  }
}
