package throng.checker.scan;

import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;

/**
 * An object that has a vector, in the units of an {@link ScanArea} and in seconds from its
 * reference time. It holds no references, since every prediction reads all of an epoch's.
 */
record MovingObject(
    double west,
    double south,
    double east,
    double north,
    double eastSpeed,
    double northSpeed,
    int weight) {
  static MovingObject of(Envelope region, Coordinate speed, int weight) {
    return new MovingObject(
        region.getMinX(),
        region.getMinY(),
        region.getMaxX(),
        region.getMaxY(),
        speed.x,
        speed.y,
        weight);
  }

  Coordinate travel(double seconds) {
    return new Coordinate(eastSpeed * seconds, northSpeed * seconds);
  }

  /** Its region at some time. */
  Envelope at(double seconds) {
    double x = eastSpeed * seconds;
    double y = northSpeed * seconds;
    return new Envelope(west + x, east + x, south + y, north + y);
  }

  /** Whether it is clear of one side of a box, both at one time and at a later one. */
  boolean misses(Envelope box, double from, double to) {
    return east + eastSpeed * (eastSpeed > 0 ? to : from) < box.getMinX()
        || west + eastSpeed * (eastSpeed > 0 ? from : to) > box.getMaxX()
        || north + northSpeed * (northSpeed > 0 ? to : from) < box.getMinY()
        || south + northSpeed * (northSpeed > 0 ? from : to) > box.getMaxY();
  }
}
