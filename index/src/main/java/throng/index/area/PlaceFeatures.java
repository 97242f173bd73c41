package throng.index.area;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import throng.index.geometry.Polygons;
import throng.model.Place;
import throng.model.Wgs84;

/** Gathers the named places in GeoJSON Features and their collections. */
public final class PlaceFeatures {
  private static final String NAME = "name";
  private static final String STOP_NAME = "stop_name";
  private static final int MAX_ID_LENGTH = 200;

  /**
   * A Feature that has a name.
   *
   * @param path where it stands, such as {@code features[3]}
   * @param id empty if it has none
   * @param shape polygons, or the point in the middle of a circle
   * @param radius of that circle, in metres, if the Feature gives it
   */
  public record Named(
      String path,
      String id,
      String name,
      Geometry shape,
      Optional<Double> radius,
      Optional<Duration> minStay) {}

  private final @Nullable String nameProperty;
  private final Consumer<String> skipped;
  private final Consumer<String> faults;
  private final List<Named> places = new ArrayList<>();

  /**
   * Starts with no place.
   *
   * @param skipped is told the path of each Feature whose geometry is null or empty
   * @param faults is told why each other one that is left out can't be read
   */
  public PlaceFeatures(
      @Nullable String nameProperty, Consumer<String> skipped, Consumer<String> faults) {
    this.nameProperty = nameProperty;
    this.skipped = skipped;
    this.faults = faults;
  }

  public List<Named> all() {
    return places;
  }

  /** Takes a Feature or a collection, which may hold others. A whole file's path is empty. */
  public void add(String path, JsonNode json) {
    try {
      read(path, json);
    } catch (AreaException e) {
      faults.accept(String.valueOf(e.getMessage()));
    }
  }

  private void read(String path, JsonNode json) {
    String field = path.isEmpty() ? "places" : path;
    GeoJsonShapeReader.checkCrs(json, field);
    JsonNode features = json.path("features");
    if (features.isArray()) {
      GeoJsonShapeReader.checkMembers(json, field);
      String prefix = path.isEmpty() ? "" : path + ".";
      for (int i = 0; i < features.size(); i++) {
        add(prefix + "features[" + i + "]", features.get(i));
      }
    } else if (!json.path("type").asText().equals("Feature") && !json.has("properties")) {
      throw AreaException.invalid(field, "must be a GeoJSON Feature or FeatureCollection");
    } else if (GeoJsonShapeReader.isEmpty(json.path("geometry"))) {
      skipped.accept(field);
    } else {
      places.add(named(path.isEmpty() ? "feature" : path, json));
    }
  }

  private Named named(String path, JsonNode feature) {
    JsonNode properties = feature.path("properties");
    JsonNode geometry = feature.path("geometry");
    String name = name(properties, path);
    Geometry shape =
        switch (geometry.path("type").asText()) {
          case "Point" -> point(geometry, "coordinates", path);
          case "Circle" -> point(geometry, "center", path);
          default -> GeoJson.shape(feature, path);
        };
    Optional<Duration> minStay =
        PlaceSetting.MIN_STAY
            .in(properties, path + ".properties", true)
            .or(() -> PlaceSetting.MIN_STAY.in(feature, path, true))
            .map(millis -> Duration.ofMillis(Math.round(millis)));
    return new Named(path, id(feature), name, shape, radius(feature, shape, path), minStay);
  }

  private static Optional<Double> radius(JsonNode feature, Geometry shape, String path) {
    boolean point = shape.getDimension() == 0;
    Optional<Double> radius =
        PlaceSetting.RADIUS
            .in(feature.path("geometry"), path, point)
            .or(
                () ->
                    PlaceSetting.RADIUS.in(feature.path("properties"), path + ".properties", point))
            .or(() -> PlaceSetting.RADIUS.in(feature, path, point));
    if (point) {
      PlaceSetting.RADIUS.checkNoUnitIsApart(
          List.of(feature.path("geometry"), feature.path("properties"), feature), path);
    }
    Envelope box = shape.getEnvelopeInternal();
    // A circle that was exported as a polygon often keeps its radius, and is twice as tall.
    if (!point
        && radius.orElse(0.0) > box.getHeight() * Wgs84.metresPerDegreeOfLatitude(box.getMinY())) {
      throw AreaException.invalid(
          path + ".properties.radius",
          "reaches beyond the polygon, and only widens a Point; remove it, or draw the whole outline");
    }
    return radius.filter(any -> point);
  }

  private static Geometry point(JsonNode geometry, String member, String path) {
    String field = path + ".geometry";
    GeoJsonShapeReader.checkCrs(geometry, field);
    GeoJsonShapeReader.checkMembers(geometry, field);
    return Polygons.FACTORY.createPoint(
        new GeoJsonShapeReader(new Envelope())
            .position(geometry.path(member), field + "." + member));
  }

  /** A Feature's own {@code id} comes last, since many programs write its row's number there. */
  private static String id(JsonNode feature) {
    JsonNode properties = feature.path("properties");
    return Stream.of(
            given(properties, "stop_id"),
            given(properties, "id"),
            given(properties, "@id"),
            given(feature, "id"))
        .flatMap(values -> values.map(PlaceFeatures::text))
        .filter(
            id ->
                !id.isEmpty()
                    && id.length() <= MAX_ID_LENGTH
                    && CharMatcher.javaIsoControl().matchesNoneOf(id))
        .findFirst()
        .orElse("");
  }

  /** The members with a name, in any letter case, that are not null or blank. */
  private static Stream<JsonNode> given(JsonNode object, String name) {
    return object.properties().stream()
        .filter(each -> each.getKey().strip().equalsIgnoreCase(name))
        .map(Map.Entry::getValue)
        .filter(value -> !value.isNull() && !(value.isTextual() && value.asText().isBlank()));
  }

  /** KML calls it {@code Name} and a shapefile {@code NAME}; {@code name} comes before those. */
  private String name(JsonNode properties, String feature) {
    String wanted =
        nameProperty != null
            ? nameProperty
            : properties.has(STOP_NAME) && !properties.has(NAME) ? STOP_NAME : NAME;
    List<String> all = ImmutableList.copyOf(properties.fieldNames());
    List<String> given =
        all.stream()
            .filter(
                key -> key.strip().equalsIgnoreCase(wanted) && !text(properties.get(key)).isEmpty())
            .toList();
    String field = feature + ".properties." + wanted;
    if (given.isEmpty()) {
      throw AreaException.invalid(
          field,
          "must be the place's name, as text"
              + (all.isEmpty() || properties.has(wanted)
                  ? ""
                  : "; the properties are "
                      + String.join(", ", all)
                      + ", and --name-property picks one"));
    }
    if (!given.contains(wanted)
        && given.stream().map(key -> text(properties.get(key))).distinct().count() > 1) {
      throw AreaException.invalid(
          field, "could be " + String.join(" or ", given) + ", which differ");
    }
    String name = text(properties.get(given.contains(wanted) ? wanted : given.get(0)));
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
}
