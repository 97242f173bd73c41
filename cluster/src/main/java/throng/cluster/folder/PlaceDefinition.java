package throng.cluster.folder;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import throng.model.Place;

/**
 * What an operator says of a named place, beside its name.
 *
 * @param shape well-known text
 */
public record PlaceDefinition(String shape, long minStayMillis) {
  /** The newest place of each name, by its {@link Place#normalName}. */
  public static Map<String, PlaceDefinition> byName(List<Place> places) {
    Map<String, PlaceDefinition> definitions = new LinkedHashMap<>();
    for (Place place : places) {
      definitions.put(
          Place.normalName(place.name()),
          new PlaceDefinition(place.shape(), place.minStayMillis()));
    }
    return definitions;
  }

  /** The place, counted from a slot on. */
  public Place toPlace(int id, String name, long fromSlot) {
    return new Place(id, name, shape, fromSlot, Place.FOREVER, minStayMillis);
  }
}
