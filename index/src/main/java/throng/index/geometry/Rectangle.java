package throng.index.geometry;

import org.locationtech.jts.geom.Envelope;
import throng.model.Box;

/** The commonest shape of a question, and the cheapest. */
public record Rectangle(double west, double south, double east, double north) implements Shape {
  static Rectangle of(Envelope envelope) {
    return new Rectangle(
        envelope.getMinX(), envelope.getMinY(), envelope.getMaxX(), envelope.getMaxY());
  }

  @Override
  public long share(double w, double s, double e, double n) {
    double width = Math.min(e, east) - Math.max(w, west);
    double height = Math.min(n, north) - Math.max(s, south);
    if (width <= 0 || height <= 0) {
      return Share.OUTSIDE;
    }
    return holds(w, s, e, n) ? Share.WHOLE : Share.partly(width * height, (e - w) * (n - s));
  }

  @Override
  public Rectangle envelope() {
    return this;
  }

  boolean holds(double w, double s, double e, double n) {
    return w >= west && e <= east && s >= south && n <= north;
  }

  /** The smallest box of whole units that holds it. */
  public Box outerBox() {
    return new Box(
        (int) Math.floor(west),
        (int) Math.floor(south),
        (int) Math.ceil(east),
        (int) Math.ceil(north));
  }

  public Envelope toEnvelope() {
    return new Envelope(west, east, south, north);
  }
}
