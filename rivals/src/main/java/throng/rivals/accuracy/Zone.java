package throng.rivals.accuracy;

import java.util.Random;
import java.util.function.Function;
import org.locationtech.jts.algorithm.locate.SimplePointInAreaLocator;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.Polygon;
import throng.city.Fix;
import throng.city.Landmark;
import throng.city.Simulation;
import throng.city.TruthArea;
import throng.index.area.Area;
import throng.index.geometry.ReferenceFrame;
import throng.model.Wgs84;

/**
 * Somewhere to ask about, in two forms that share no code: a test of exact positions for the truth,
 * and the area that a gateway would make of it.
 *
 * @param across its width in metres
 * @param envelope in degrees
 */
record Zone(int across, Envelope envelope, TruthArea truth, Function<ReferenceFrame, Area> asked) {
  static Zone of(Landmark landmark) {
    return of(landmark.outline());
  }

  static Zone of(Geometry outline) {
    Envelope envelope = outline.getEnvelopeInternal();
    int across = (int) (envelope.getHeight() * Wgs84.metresPerDegreeOfLatitude(envelope.getMinY()));
    return new Zone(
        across,
        envelope,
        (x, y) -> SimplePointInAreaLocator.isContained(new Coordinate(x, y), outline),
        frame -> Area.of(frame, outline, "area"));
  }

  static Zone circle(double longitude, double latitude, int across) {
    Envelope envelope = new Envelope(new Coordinate(longitude, latitude));
    envelope.expandBy(
        across / 2.0 / Wgs84.metresPerDegreeOfLongitude(latitude),
        across / 2.0 / Wgs84.metresPerDegreeOfLatitude(latitude));
    return new Zone(
        across,
        envelope,
        TruthArea.circle(longitude, latitude, across / 2.0),
        frame -> Area.circle(frame, longitude, latitude, across / 2.0, "area"));
  }

  /** A square, upright or turned, placed at random so that it is about where some phone is. */
  static Zone random(Simulation simulation, long epoch, int across, Random random) {
    Fix fix = new Fix();
    int phone = random.nextInt(simulation.phones());
    simulation.locate(phone, Population.EPOCHS.startMillis(epoch), fix);
    return about(fix.longitude(), fix.latitude(), across, random);
  }

  /** The same, about a point. */
  static Zone about(double pointX, double pointY, int across, Random random) {
    double east = across / Wgs84.metresPerDegreeOfLongitude(pointY);
    double north = across / Wgs84.metresPerDegreeOfLatitude(pointY);
    double x = pointX + east * random.nextDouble(-0.5, 0.5);
    double y = pointY + north * random.nextDouble(-0.5, 0.5);
    double angle = random.nextBoolean() ? 0 : random.nextDouble(Math.PI);
    double cos = StrictMath.cos(angle);
    double sin = StrictMath.sin(angle);
    Coordinate[] ring = new Coordinate[5];
    for (int i = 0; i < ring.length; i++) {
      double u = i == 1 || i == 2 ? 0.5 : -0.5;
      double v = i == 2 || i == 3 ? 0.5 : -0.5;
      ring[i] = new Coordinate(x + east * (u * cos - v * sin), y + north * (u * sin + v * cos));
    }
    Polygon square = new GeometryFactory().createPolygon(ring);
    return new Zone(
        across,
        square.getEnvelopeInternal(),
        (longitude, latitude) -> {
          double u = (longitude - x) / east;
          double v = (latitude - y) / north;
          return Math.abs(u * cos + v * sin) <= 0.5 && Math.abs(v * cos - u * sin) <= 0.5;
        },
        frame -> Area.of(frame, square, "area"));
  }
}
