package throng.index.area;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateList;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.Polygon;
import throng.index.geometry.Polygons;

/** Walks one GeoJSON value and gathers its polygons. */
final class GeoJsonShapeReader {
  static final String SWAPPED =
      "lies outside the service area, but is inside it with its numbers swapped:"
          + " GeoJSON positions are [longitude, latitude]";

  private static final Pattern WGS84 =
      Pattern.compile("(?i)(.*\\W)?(CRS:?84h?|WGS ?84|EPSG\\W.*\\b(4326|4979))");
  private static final List<String> COMMON_MEMBERS = List.of("type", "bbox", "crs");
  private static final Map<String, List<String>> MEMBERS =
      Map.of(
          "FeatureCollection", List.of("features"),
          "Feature", List.of("geometry"),
          "GeometryCollection", List.of("geometries"),
          "MultiPolygon", List.of("coordinates"),
          "Polygon", List.of("coordinates"),
          "Circle", List.of("center", "radius"));
  private static final List<String> SHAPE_MEMBERS =
      MEMBERS.values().stream().flatMap(List::stream).toList();

  /** Matching takes time by the square of the length. An OGC address has about 50 characters. */
  private static final int MAX_CRS_NAME = 200;

  private static final int MAX_QUOTED = 60;
  private static final int CLOSED_TRIANGLE = 4;
  private static final int BEYOND_ANY_DEGREES = 360;

  private final Envelope serviceArea;
  private final List<Polygon> polygons = new ArrayList<>();
  private final RingValidator validator = new RingValidator();
  private int vertices;

  /** The service area, in degrees, only serves to recognise swapped numbers. It may be empty. */
  GeoJsonShapeReader(Envelope serviceArea) {
    this.serviceArea = serviceArea;
  }

  Geometry read(JsonNode json, String field) {
    member(json, field);
    if (polygons.isEmpty()) {
      throw AreaException.invalid(field, "holds no polygon");
    }
    return validator.union(polygons, field);
  }

  /** A position whose numbers are in range. */
  Coordinate position(JsonNode json, String field) {
    if (!json.path(0).isNumber() || !json.path(1).isNumber()) {
      throw AreaException.invalid(field, "must be two numbers, [longitude, latitude]");
    }
    return position(json.get(0).asDouble(), json.get(1).asDouble(), field);
  }

  Coordinate position(double longitude, double latitude, String field) {
    if (Math.abs(longitude) <= 180 && Math.abs(latitude) <= 90) {
      return new Coordinate(longitude, latitude);
    }
    if (serviceArea.covers(latitude, longitude)) {
      throw AreaException.outside(field, SWAPPED);
    }
    String cause =
        Math.abs(longitude) <= 180
            ? "has latitude " + latitude + ", which must be from -90 to 90"
            : "has longitude " + longitude + ", which must be from -180 to 180";
    boolean projected = Math.max(Math.abs(longitude), Math.abs(latitude)) > BEYOND_ANY_DEGREES;
    throw AreaException.invalid(
        field, projected ? cause + "; give WGS84 degrees, not projected metres" : cause);
  }

  /**
   * Whether a Feature's geometry is null, or has no position, which RFC 7946 lets stand for that.
   */
  static boolean isEmpty(JsonNode geometry) {
    JsonNode content = geometry.path(geometry.has("geometries") ? "geometries" : "coordinates");
    return geometry.isNull() || holdsNothing(content);
  }

  private static boolean holdsNothing(JsonNode content) {
    return content.isArray()
        && content
            .valueStream()
            .allMatch(part -> part.isObject() ? isEmpty(part) : holdsNothing(part));
  }

  static void checkCrs(JsonNode json, String field) {
    if (json.hasNonNull("crs")) {
      JsonNode properties = json.path("crs").path("properties");
      String name = properties.path("name").asText();
      if (!(name.length() <= MAX_CRS_NAME && WGS84.matcher(name).matches())
          && properties.path("code").asInt() != 4326) {
        throw AreaException.invalid(field + ".crs", "must name WGS84 (EPSG:4326) or be left out");
      }
    }
  }

  /**
   * Refuses a member that would be ignored though it may mean something, such as a Circle's {@code
   * units}. Features and their collections may have any but another type's, as RFC 7946 says.
   */
  static void checkMembers(JsonNode json, String field) {
    String type = json.path("type").asText();
    List<String> own = MEMBERS.get(type);
    if (own == null) {
      return;
    }
    boolean open = type.startsWith("Feature");
    for (String name : ImmutableList.copyOf(json.fieldNames())) {
      if (!own.contains(name)
          && !COMMON_MEMBERS.contains(name)
          && (!open || SHAPE_MEMBERS.contains(name))) {
        throw AreaException.invalid(
            field + "." + Ascii.truncate(name, MAX_QUOTED, "..."),
            "is not a member of a %s, which has %s".formatted(type, String.join(" and ", own)));
      }
    }
  }

  private void member(JsonNode json, String field) {
    if (!json.isObject()) {
      throw AreaException.invalid(field, "must be a GeoJSON object");
    }
    checkCrs(json, field);
    checkMembers(json, field);
    String type = json.path("type").asText();
    switch (type) {
      case "FeatureCollection" -> each(json.path("features"), field + ".features", this::member);
      case "Feature" -> {
        if (!isEmpty(json.path("geometry"))) {
          member(json.path("geometry"), field + ".geometry");
        }
      }
      case "GeometryCollection" ->
          each(json.path("geometries"), field + ".geometries", this::member);
      case "MultiPolygon" -> each(json.path("coordinates"), field + ".coordinates", this::polygon);
      case "Polygon" -> polygon(json.path("coordinates"), field + ".coordinates");
      case "Point", "MultiPoint", "LineString", "MultiLineString" ->
          throw AreaException.invalid(
              field + ".type", "is " + type + ", which encloses no area; use a Polygon");
      default ->
          throw AreaException.invalid(
              field + ".type",
              "must be Polygon, MultiPolygon, GeometryCollection, Feature or FeatureCollection, not '%s'%s"
                  .formatted(
                      Ascii.truncate(type, MAX_QUOTED, "..."),
                      type.strip().equalsIgnoreCase("Circle")
                          ? "; a 'Circle' can only be the whole area of a question"
                          : ""));
    }
  }

  private void polygon(JsonNode json, String field) {
    List<LinearRing> rings = new ArrayList<>();
    each(json, field, (ring, path) -> rings.add(ring(ring, path)));
    if (rings.isEmpty()) {
      throw AreaException.invalid(field, "has no ring");
    }
    polygons.addAll(validator.polygon(rings, field));
  }

  private LinearRing ring(JsonNode json, String field) {
    vertices += json.size();
    if (vertices > Area.MAX_VERTICES) {
      throw AreaException.invalid(
          field, "takes the shape past " + Area.MAX_VERTICES + " vertices; simplify it");
    }
    CoordinateList points = new CoordinateList();
    each(json, field, (point, path) -> points.add(position(point, path), false));
    points.closeRing();
    if (points.size() < CLOSED_TRIANGLE) {
      throw AreaException.invalid(field, "needs three different positions to enclose an area");
    }
    Optional<Coordinate> wraps = GeoJson.wrappingEdge(points);
    if (wraps.isPresent()) {
      throw AreaException.invalid(
          field,
          "has an edge from %s that spans over 180 degrees; cut a shape that crosses 180 degrees of longitude in two"
              .formatted(RingValidator.text(wraps.get())));
    }
    return Polygons.FACTORY.createLinearRing(points.toCoordinateArray());
  }

  private static void each(JsonNode json, String field, BiConsumer<JsonNode, String> reader) {
    if (!json.isArray()) {
      throw AreaException.invalid(field, "must be an array");
    }
    for (int i = 0; i < json.size(); i++) {
      reader.accept(json.get(i), field + "[" + i + "]");
    }
  }
}
