package throng.cli.places;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.PrecisionModel;
import org.locationtech.jts.geom.util.AffineTransformation;
import org.locationtech.jts.operation.buffer.BufferOp;
import org.locationtech.jts.precision.GeometryPrecisionReducer;
import org.locationtech.jts.util.GeometricShapeFactory;
import throng.model.Wgs84;

/** Draws outlines in degrees from lengths in metres, with few digits, since all share a catalog. */
final class Outlines {
  private static final PrecisionModel ABOUT_A_METRE = new PrecisionModel(1e5);
  private static final double CIRCLE_ERROR_METRES = 3;
  private static final int MIN_CORNERS = 12;
  private static final int SIDES_PER_QUARTER = 2;

  private final AffineTransformation toMetres;
  private final AffineTransformation toDegrees;

  private Outlines(Geometry near) {
    double latitude = near.getEnvelopeInternal().centre().y;
    double east = Wgs84.metresPerDegreeOfLongitude(latitude);
    double north = Wgs84.metresPerDegreeOfLatitude(latitude);
    toMetres = AffineTransformation.scaleInstance(east, north);
    toDegrees = AffineTransformation.scaleInstance(1 / east, 1 / north);
  }

  /**
   * The circle around a point, stretched to hold each of its parts with half the radius to spare.
   */
  static Geometry station(Geometry point, List<Coordinate> parts, double radius) {
    Geometry own = circle(point, radius);
    List<Geometry> circles = new ArrayList<>(List.of(own));
    parts.stream()
        .map(part -> circle(point.getFactory().createPoint(part), radius / 2))
        .filter(each -> !own.covers(each))
        .forEach(circles::add);
    return circles.size() == 1 ? own : point.getFactory().buildGeometry(circles).convexHull();
  }

  /** A regular polygon with the area of a circle around a point. */
  private static Geometry circle(Geometry point, double radius) {
    Outlines near = new Outlines(point);
    int corners =
        (int) Math.max(MIN_CORNERS, Math.PI * Math.sqrt(radius / CIRCLE_ERROR_METRES / 2));
    double angle = 2 * Math.PI / corners;
    Coordinate centre = near.toMetres.transform(point).getCoordinate();
    GeometricShapeFactory circle = new GeometricShapeFactory();
    circle.setCentre(centre);
    circle.setNumPoints(corners);
    circle.setSize(2 * radius * Math.sqrt(angle / Math.sin(angle)));
    return near.inDegrees(circle.createCircle());
  }

  /** A shape that is widened on every side by the fewest whole metres that make it large enough. */
  static Geometry grown(Geometry shape, int maxMetres, Predicate<Geometry> largeEnough) {
    Outlines near = new Outlines(shape);
    int tooFew = 0;
    int enough = maxMetres;
    while (enough - tooFew > 1) {
      int metres = (tooFew + enough) / 2;
      if (largeEnough.test(near.widened(shape, metres))) {
        enough = metres;
      } else {
        tooFew = metres;
      }
    }
    return near.widened(shape, enough);
  }

  /** A shape with at least so many metres around it, at its corners too. */
  static Geometry withMargin(Geometry shape, int metres) {
    double chord = Math.cos(Math.PI / 4 / SIDES_PER_QUARTER);
    return metres == 0 ? shape : new Outlines(shape).widened(shape, (int) (metres / chord) + 2);
  }

  private Geometry widened(Geometry shape, int metres) {
    return inDegrees(BufferOp.bufferOp(toMetres.transform(shape), metres, SIDES_PER_QUARTER));
  }

  private Geometry inDegrees(Geometry metres) {
    return GeometryPrecisionReducer.reduce(toDegrees.transform(metres), ABOUT_A_METRE);
  }
}
