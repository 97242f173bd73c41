package throng.proxy.catalog;

import static com.google.common.base.Preconditions.checkArgument;

import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.io.ParseException;
import org.locationtech.jts.io.WKTReader;
import throng.model.Bounds;

/** A source's or a key's area, as well-known text. A fault is an IllegalArgumentException. */
final class AreaText {
  private AreaText() {}

  static Geometry read(String area) {
    try {
      return new WKTReader().read(area);
    } catch (ParseException e) {
      throw new IllegalArgumentException("an area is not well-known text", e);
    }
  }

  static void requireServed(Bounds served, String owner, String text) {
    Geometry area = read(text);
    Envelope box = new Envelope(served.west(), served.east(), served.south(), served.north());
    checkArgument(
        area.getDimension() == 2 && area.intersects(area.getFactory().toGeometry(box)),
        "the area of %s is not in the service area; GeoJSON has the longitude first",
        owner);
  }
}
