package throng.index.area;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Locale;
import java.util.function.Function;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.geom.util.AffineTransformation;
import throng.index.geometry.Disc;
import throng.index.geometry.GeodesicCircle;
import throng.index.geometry.LargeCircle;
import throng.index.geometry.Polygons;
import throng.index.geometry.ReferenceFrame;
import throng.model.Format;
import throng.model.FormatException;
import throng.model.Grid;
import throng.model.Input;
import throng.model.Output;

/**
 * Fits shapes to one service area: projects them, clips them, and holds them to the limits.
 *
 * <p>An area's encoding is a kind, then for a circle the bits of its longitude, latitude and
 * radius, and for polygons their vertices after projecting and clipping.
 */
final class AreaFactory {
  private static final Format FORMAT = new Format("area", "THAR", 1);
  private static final int POLYGONS = 0;
  private static final int CLIPPED_POLYGONS = 1;
  private static final int CIRCLE = 2;
  private static final double MIN_RADIUS = 0.1;

  // These are records, so that two areas can tell whether they were drawn alike.
  private record DrawnPolygons(Geometry lonLat, String field)
      implements Function<ReferenceFrame, Area> {
    @Override
    public Area apply(ReferenceFrame other) {
      return Area.of(other, lonLat, field);
    }
  }

  private record DrawnCircle(double longitude, double latitude, double radius, String field)
      implements Function<ReferenceFrame, Area> {
    @Override
    public Area apply(ReferenceFrame other) {
      return Area.circle(other, longitude, latitude, radius, field);
    }
  }

  private final ReferenceFrame frame;
  private final boolean anyLength;
  private final Grid grid;
  private final Envelope degrees;

  AreaFactory(ReferenceFrame frame) {
    this(frame, /* anyLength= */ false);
  }

  AreaFactory(ReferenceFrame frame, boolean anyLength) {
    this.frame = frame;
    this.anyLength = anyLength;
    grid = frame.grid();
    degrees =
        new Envelope(
            grid.longitude(0),
            grid.longitude(frame.extent().east()),
            grid.latitude(0),
            grid.latitude(frame.extent().north()));
  }

  Area read(JsonNode json, String field) {
    GeoJsonShapeReader reader = new GeoJsonShapeReader(degrees);
    if (!json.path("type").asText().equals("Circle")) {
      return polygons(reader.read(json, field), field);
    }
    GeoJsonShapeReader.checkCrs(json, field);
    GeoJsonShapeReader.checkMembers(json, field);
    Coordinate centre = reader.position(json.path("center"), field + ".center");
    JsonNode radius = json.path("radius");
    return circle(centre.x, centre.y, radius.isNumber() ? radius.asDouble() : Double.NaN, field);
  }

  Area polygons(Geometry lonLat, String field) {
    return polygons(lonLat, field, new DrawnPolygons(lonLat, field));
  }

  Area view(Envelope view) {
    return unlimited(Polygons.FACTORY.toGeometry(view), "bbox", other -> Area.ofView(other, view));
  }

  private Area polygons(Geometry lonLat, String field, Function<ReferenceFrame, Area> source) {
    Area area = unlimited(lonLat, field, source);
    return anyLength ? area : area.limited(field);
  }

  private Area unlimited(Geometry lonLat, String field, Function<ReferenceFrame, Area> source) {
    Geometry projected =
        Polygons.map(lonLat, x -> Polygons.snap(grid.x(x)), y -> Polygons.snap(grid.y(y)));
    boolean clipped = !isServed(projected);
    if (clipped) {
      Crossings.checkRounded(projected, field);
    }
    Geometry served = clipped ? Polygons.clip(projected, frame.extent()) : projected;
    if (served.getArea() > 0) {
      return polygons(served.norm(), clipped, source, lonLat.getNumPoints());
    }
    if (!clipped) {
      throw AreaException.invalid(field, "is too thin to enclose any area");
    }
    Geometry swapped = new AffineTransformation(0, 1, 0, 1, 0, 0).transform(lonLat);
    throw outside(field, swapped.intersects(Polygons.FACTORY.toGeometry(degrees)));
  }

  Area circle(double longitude, double latitude, double radius, String field) {
    Coordinate centre =
        new GeoJsonShapeReader(degrees).position(longitude, latitude, field + ".center");
    if (!(radius >= MIN_RADIUS && Double.isFinite(radius))) {
      throw AreaException.invalid(
          field + ".radius", "must be a number of metres, at least " + MIN_RADIUS);
    }
    Function<ReferenceFrame, Area> source = new DrawnCircle(longitude, latitude, radius, field);
    GeodesicCircle circle = new GeodesicCircle(grid, longitude, latitude, radius);
    if (!circle.isOval()) {
      return polygons(LargeCircle.draw(centre, radius, degrees), field, source);
    }
    Polygon whole = Polygons.FACTORY.createPolygon(circle.ring());
    boolean clipped = !isServed(whole);
    Geometry served = clipped ? Polygons.clip(whole, frame.extent()) : whole;
    if (served.isEmpty()) {
      throw outside(field, degrees.covers(latitude, longitude));
    }
    Output out = new Output().unsigned(CIRCLE);
    for (double number : new double[] {longitude, latitude, radius}) {
      out.unsigned(Double.doubleToLongBits(number));
    }
    return new Area(
        frame,
        served,
        outline -> new Disc(circle, whole, outline, frame.extent()),
        clipped,
        FORMAT.wrap(out.toByteArray()),
        source,
        whole.getNumPoints());
  }

  Area decode(byte[] bytes) {
    try {
      return FORMAT.read(bytes, this::decode);
    } catch (AreaException e) {
      throw FormatException.corrupt("not a usable area: " + e.getMessage());
    }
  }

  private Area decode(Input in) {
    int kind = in.upTo(CIRCLE);
    if (kind == CIRCLE) {
      return circle(number(in), number(in), number(in), "area");
    }
    Geometry served = Polygons.read(in);
    if (!isServed(served) || served.getArea() <= 0) {
      throw outside("area", false);
    }
    Function<ReferenceFrame, Area> source =
        other -> Area.of(other, Polygons.map(served, grid::longitude, grid::latitude), "area");
    return polygons(served, kind == CLIPPED_POLYGONS, source, served.getNumPoints())
        .limited("area");
  }

  private static double number(Input in) {
    return Double.longBitsToDouble(in.unsigned());
  }

  private Area polygons(
      Geometry served, boolean clipped, Function<ReferenceFrame, Area> source, int drawnVertices) {
    Output out = new Output().unsigned(clipped ? CLIPPED_POLYGONS : POLYGONS);
    Polygons.write(served, out);
    return new Area(
        frame,
        served,
        outline -> served.isRectangle() ? outline.envelope() : outline,
        clipped,
        FORMAT.wrap(out.toByteArray()),
        source,
        drawnVertices);
  }

  private boolean isServed(Geometry projected) {
    return frame.extent().toEnvelope().covers(projected.getEnvelopeInternal());
  }

  private AreaException outside(String field, boolean swapped) {
    return AreaException.outside(
        field,
        swapped
            ? GeoJsonShapeReader.SWAPPED
            : String.format(
                Locale.ROOT,
                "lies outside the service area (west %s, south %s, east %s, north %s)",
                degrees.getMinX(),
                degrees.getMinY(),
                degrees.getMaxX(),
                degrees.getMaxY()));
  }
}
