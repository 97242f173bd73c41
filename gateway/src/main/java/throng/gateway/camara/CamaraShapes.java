package throng.gateway.camara;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateList;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.Polygon;
import throng.gateway.question.Fields;
import throng.gateway.question.Problem;
import throng.index.area.Area;
import throng.index.area.AreaException;
import throng.index.area.GeoJson;
import throng.model.Wgs84;

/** Reads CAMARA's shapes, and measures them. */
final class CamaraShapes {
  static final String AREA = "area";
  static final GeometryFactory GEOMETRY = new GeometryFactory();

  private static final int MAX_VERTICES = 15;
  private static final int CLOSED_TRIANGLE = 4;

  private CamaraShapes() {}

  static JsonNode area(Fields fields) {
    JsonNode area = fields.get(AREA);
    if (area == null || !area.path("areaType").isTextual()) {
      throw Problem.invalid(AREA, "is needed, as an object with an areaType");
    }
    return area;
  }

  static Coordinate point(JsonNode point, String field) {
    Fields.requireKnown(point, field + ".", List.of("latitude", "longitude"));
    return new Coordinate(
        degrees(point, field, "longitude", 180), degrees(point, field, "latitude", 90));
  }

  private static double degrees(JsonNode point, String field, String axis, int limit) {
    JsonNode value = point.path(axis);
    if (value.isNumber() && Math.abs(value.doubleValue()) <= limit) {
      return value.doubleValue();
    }
    throw Problem.invalid(
        field + "." + axis, "must be a number from %d to %d".formatted(-limit, limit));
  }

  /** The area's boundary, which may or may not end with its first point. */
  static Polygon polygon(JsonNode area, CamaraException.Code invalid) {
    JsonNode boundary = area.path("boundary");
    if (!boundary.isArray() || boundary.size() > MAX_VERTICES) {
      throw invalid.because("area.boundary: must be a list of 3 to " + MAX_VERTICES + " points");
    }
    CoordinateList ring = new CoordinateList();
    for (int i = 0; i < boundary.size(); i++) {
      ring.add(point(boundary.get(i), "area.boundary[" + i + "]"), false);
    }
    Fields.requireKnown(area, AREA + ".", List.of("areaType", "boundary"));
    ring.closeRing();
    if (ring.size() < CLOSED_TRIANGLE) {
      throw invalid.because("area.boundary: needs three different points");
    }
    if (GeoJson.wrappingEdge(ring).isPresent()) {
      throw invalid.because("area.boundary: crosses 180 degrees of longitude");
    }
    Polygon polygon = GEOMETRY.createPolygon(ring.toCoordinateArray());
    if (!polygon.isValid()) {
      throw invalid.because("area.boundary: is a line, or crosses or touches itself");
    }
    return polygon;
  }

  /** The part of a shape that lies in the service area. To have none is no error in CAMARA. */
  static Optional<Area> served(Supplier<Area> shape, CamaraException.Code invalid) {
    try {
      return Optional.of(shape.get());
    } catch (AreaException e) {
      if (e.kind() == AreaException.Kind.OUTSIDE) {
        return Optional.empty();
      }
      throw invalid.because(String.valueOf(e.getMessage()));
    }
  }

  /** By the lengths of a degree at the area's middle, which is ample at the size of a city. */
  static double squareMetres(Area area) {
    Geometry lonLat = area.geometry();
    double latitude = lonLat.getEnvelopeInternal().centre().y;
    return lonLat.getArea()
        * Wgs84.metresPerDegreeOfLongitude(latitude)
        * Wgs84.metresPerDegreeOfLatitude(latitude);
  }
}
