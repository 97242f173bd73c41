package throng.index.area;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Polygon;
import throng.index.geometry.Polygons;
import throng.model.Durations;
import throng.model.Place;

/**
 * Areas as GeoJSON (RFC 7946), in longitude and latitude. Reading forgives what changes no meaning
 * (winding, heights, repeated vertices, unclosed rings, Features with no geometry), and otherwise
 * throws an {@link AreaException} with the path to the fault.
 */
public final class GeoJson {
  private static final String NAME = "name";
  private static final Pattern MIN_STAY = Pattern.compile("(?i) *min[-_ ]?stay *");

  /**
   * A Feature that has a {@code name} property.
   *
   * @param path where it stands, such as {@code features[3]}
   */
  public record Named(String path, String name, Geometry shape, Optional<Duration> minStay) {}

  private GeoJson() {}

  /** The union of all the polygons in a geometry, Feature or FeatureCollection. */
  public static Geometry shape(JsonNode json, String field) {
    return new GeoJsonShapeReader(new Envelope()).read(json, field);
  }

  /** The members of a FeatureCollection, which have yet to be read. */
  public static List<JsonNode> features(JsonNode json, String field) {
    if (!json.path("features").isArray()) {
      throw AreaException.invalid(field, "must be a GeoJSON FeatureCollection");
    }
    GeoJsonShapeReader.checkCrs(json, field);
    GeoJsonShapeReader.checkMembers(json, field);
    return ImmutableList.copyOf(json.get("features"));
  }

  /**
   * The named places in a Feature or a FeatureCollection, which may hold other collections.
   *
   * @param skipped is told the path of each Feature whose geometry is null or empty
   * @param faults is told why each other one that is left out can't be read
   */
  public static List<Named> places(
      JsonNode json, Consumer<String> skipped, Consumer<String> faults) {
    List<Named> places = new ArrayList<>();
    addPlaces(json, "", places, skipped, faults);
    return places;
  }

  private static void addPlaces(
      JsonNode json,
      String path,
      List<Named> places,
      Consumer<String> skipped,
      Consumer<String> faults) {
    String field = path.isEmpty() ? "places" : path;
    GeoJsonShapeReader.checkCrs(json, field);
    JsonNode features = json.path("features");
    if (features.isArray()) {
      GeoJsonShapeReader.checkMembers(json, field);
      String prefix = path.isEmpty() ? "" : path + ".";
      for (int i = 0; i < features.size(); i++) {
        try {
          addPlaces(features.get(i), prefix + "features[" + i + "]", places, skipped, faults);
        } catch (AreaException e) {
          faults.accept(String.valueOf(e.getMessage()));
        }
      }
    } else if (!json.path("type").asText().equals("Feature") && !json.has("properties")) {
      throw AreaException.invalid(field, "must be a GeoJSON Feature or FeatureCollection");
    } else if (GeoJsonShapeReader.isEmpty(json.path("geometry"))) {
      skipped.accept(field);
    } else {
      String feature = path.isEmpty() ? "feature" : path;
      JsonNode properties = json.path("properties");
      places.add(
          new Named(
              feature,
              name(properties, feature),
              shape(json, feature),
              minStay(properties, feature)));
    }
  }

  /** A spelling that was passed over would count passers-by without a word, so any is taken. */
  private static Optional<Duration> minStay(JsonNode properties, String feature) {
    String field = feature + ".properties.min_stay";
    List<Duration> given =
        properties.properties().stream()
            .filter(each -> MIN_STAY.matcher(each.getKey()).matches())
            .map(Map.Entry::getValue)
            .filter(value -> !value.isNull() && !(value.isTextual() && value.asText().isBlank()))
            .map(value -> duration(value, field))
            .distinct()
            .toList();
    if (given.size() > 1) {
      throw AreaException.invalid(field, "is given twice, with different values");
    }
    return given.stream().findAny();
  }

  private static Duration duration(JsonNode value, String field) {
    try {
      return value.asText().equals("0") ? Duration.ZERO : Durations.parse(value.asText());
    } catch (IllegalArgumentException e) {
      throw AreaException.invalid(
          field, "must be a length of time with its unit, such as 90s or 2m");
    }
  }

  /** KML calls it {@code Name} and a shapefile {@code NAME}; {@code name} comes before those. */
  private static String name(JsonNode properties, String feature) {
    List<String> all = ImmutableList.copyOf(properties.fieldNames());
    List<String> given =
        all.stream()
            .filter(
                key -> key.strip().equalsIgnoreCase(NAME) && !text(properties.get(key)).isEmpty())
            .toList();
    String field = feature + ".properties." + NAME;
    if (given.isEmpty()) {
      throw AreaException.invalid(
          field,
          "must be the place's name, as text"
              + (all.isEmpty() || properties.has(NAME)
                  ? ""
                  : "; the properties are " + String.join(", ", all)));
    }
    if (!given.contains(NAME)
        && given.stream().map(key -> text(properties.get(key))).distinct().count() > 1) {
      throw AreaException.invalid(
          field, "could be " + String.join(" or ", given) + ", which differ");
    }
    String name = text(properties.get(given.contains(NAME) ? NAME : given.get(0)));
    int control = CharMatcher.javaIsoControl().indexIn(name);
    if (control >= 0) {
      throw AreaException.invalid(
          field,
          "has the control character U+%04X, which nobody could type"
              .formatted((int) name.charAt(control)));
    }
    return name;
  }

  private static String text(JsonNode name) {
    return name.isTextual() || name.isIntegralNumber() ? Place.normalName(name.asText()) : "";
  }

  /**
   * The start of an edge of a ring that seems meant to cross 180 degrees of longitude. Drawn as it
   * is written, it would go the long way round and turn the shape inside out. An edge from -180 to
   * 180 is the side of a box around the world.
   */
  public static Optional<Coordinate> wrappingEdge(List<Coordinate> ring) {
    for (int i = 1; i < ring.size(); i++) {
      double degrees = Math.abs(ring.get(i).x - ring.get(i - 1).x);
      if (degrees > 180 && degrees < 360) {
        return Optional.of(ring.get(i - 1));
      }
    }
    return Optional.empty();
  }

  /** A Polygon or MultiPolygon, wound as the RFC asks. */
  public static JsonNode write(Geometry shape) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    List<Polygon> parts = Polygons.parts(shape);
    boolean single = parts.size() == 1;
    ArrayNode coordinates =
        json.put("type", single ? "Polygon" : "MultiPolygon").putArray("coordinates");
    for (Polygon part : parts) {
      ArrayNode rings = single ? coordinates : coordinates.addArray();
      for (Coordinate[] ring : Polygons.rings(part)) {
        ArrayNode positions = rings.addArray();
        for (Coordinate point : ring) {
          positions.addArray().add(point.x).add(point.y);
        }
      }
    }
    return json;
  }
}
