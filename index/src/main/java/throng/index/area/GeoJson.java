package throng.index.area;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.Optional;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Polygon;
import throng.index.geometry.Polygons;

/**
 * Areas as GeoJSON (RFC 7946), in longitude and latitude. Reading forgives what changes no meaning
 * (winding, heights, repeated vertices, unclosed rings, Features with no geometry), and otherwise
 * throws an {@link AreaException} with the path to the fault.
 */
public final class GeoJson {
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
