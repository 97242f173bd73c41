package throng.index.geometry;

import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.util.AffineTransformation;
import throng.model.Grid;
import throng.model.Wgs84;

/** A shape's size on the ground, which decides how well its people can be counted. */
public record Figure(double outlineMetres, double squareMetres) {
  /** Of polygons in longitude and latitude. */
  public static Figure of(Geometry degrees) {
    double latitude = degrees.getEnvelopeInternal().centre().y;
    Geometry metres =
        AffineTransformation.scaleInstance(
                Wgs84.metresPerDegreeOfLongitude(latitude),
                Wgs84.metresPerDegreeOfLatitude(latitude))
            .transform(degrees);
    return new Figure(metres.getLength(), metres.getArea());
  }

  /** Of a rectangle on a grid. */
  public static Figure of(Grid grid, Rectangle box) {
    double latitude = grid.latitude((box.south() + box.north()) / 2);
    double width =
        (box.east() - box.west())
            / Grid.UNITS_PER_DEGREE
            * Wgs84.metresPerDegreeOfLongitude(latitude);
    double height =
        (box.north() - box.south())
            / Grid.UNITS_PER_DEGREE
            * Wgs84.metresPerDegreeOfLatitude(latitude);
    return new Figure(2 * (width + height), width * height);
  }

  /** The side of the squares that would have as much outline for their area, in metres. */
  public double breadth() {
    return 4 * squareMetres / outlineMetres;
  }

  /** How many such squares it comes to: 1 for a compact shape, and 48 for 48 bus stops. */
  public int pieces() {
    return Math.max(1, (int) Math.round(outlineMetres / 4 / breadth()));
  }
}
