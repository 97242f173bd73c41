package throng.cluster.folder;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import throng.model.Place;

/**
 * What an operator says of a named place, beside its id.
 *
 * @param shape well-known text
 */
public record PlaceDefinition(String name, String shape, long minStayMillis) {
  /**
   * The newest place of each {@link Place#publicId}. Ids and names are in their normal spelling.
   */
  public static Map<String, PlaceDefinition> byId(List<Place> places) {
    Map<String, PlaceDefinition> definitions = new LinkedHashMap<>();
    for (Place place : places) {
      definitions.put(
          Place.normalName(place.publicId()),
          new PlaceDefinition(
              Place.normalName(place.name()), place.shape(), place.minStayMillis()));
    }
    return definitions;
  }

  /** The place, counted from a slot on. */
  public Place toPlace(int number, String publicId, long fromSlot) {
    return Place.normalName(publicId).equals(name)
        ? new Place(number, publicId, shape, fromSlot, Place.FOREVER, minStayMillis)
        : new Place(number, name, shape, fromSlot, Place.FOREVER, minStayMillis, publicId);
  }
}
