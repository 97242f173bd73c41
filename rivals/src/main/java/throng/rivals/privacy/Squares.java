package throng.rivals.privacy;

import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.GeometryFactory;
import throng.model.Place;

/** Square places in a row along the equator, where the observers of places need no city. */
final class Squares {
  /** Half the side of a usual one, in degrees: about 100 m. */
  static final double HALF_SIDE = 0.001;

  /** From one site to the next, in degrees. */
  private static final double APART = 0.02;

  private Squares() {}

  static double longitude(int site) {
    return APART * site;
  }

  static Place place(int id, int site, double halfSide) {
    double middle = longitude(site);
    String shape =
        new GeometryFactory()
            .toGeometry(new Envelope(middle - halfSide, middle + halfSide, -halfSide, halfSide))
            .toText();
    return new Place(id, "place " + id, shape, Place.ALWAYS, Place.FOREVER);
  }
}
