package throng.model;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.List;

/**
 * Finds places by what users call them. An id comes before a name, so no place that is added later
 * can change what an id means. A place is given by its newest drawing.
 */
public final class PlaceDirectory {
  private static final int MAX_IDS_SHOWN = 10;

  private final ListMultimap<String, Place> byId;
  private final ListMultimap<String, Place> byNormalId;
  private final ListMultimap<String, Place> byNormalName;

  private final List<Place> all;
  private final List<Place> newest;

  public PlaceDirectory(List<Place> places) {
    all = places;
    byId = Multimaps.index(places, Place::publicId);
    byNormalId = Multimaps.index(places, place -> Place.normalName(place.publicId()));
    byNormalName = Multimaps.index(places, place -> Place.normalName(place.name()));
    newest = byId.asMap().values().stream().<Place>map(Iterables::getLast).toList();
  }

  /** The place with this id, or else all that have or had this name. */
  public List<Place> find(String idOrName) {
    if (byId.containsKey(idOrName)) {
      return List.of(Iterables.getLast(byId.get(idOrName)));
    }
    String normal = Place.normalName(idOrName);
    List<Place> found =
        byNormalId.containsKey(normal)
            ? byNormalId.get(normal).subList(0, 1)
            : byNormalName.get(normal);
    return found.stream().map(place -> Iterables.getLast(drawings(place))).distinct().toList();
  }

  /** As {@link #find}, but throws an {@link IllegalArgumentException} unless there is just one. */
  public Place one(String idOrName) {
    List<Place> found = find(idOrName);
    if (found.size() != 1) {
      throw new IllegalArgumentException(
          found.isEmpty()
              ? "there is no place named '" + idOrName + "'"
              : "'" + idOrName + "': " + whichOf(found));
    }
    return found.get(0);
  }

  /** All that have had a place's id, in order. */
  public List<Place> drawings(Place place) {
    return byId.get(place.publicId());
  }

  /** Every place, in the order in which they were first added. */
  public List<Place> newest() {
    return newest;
  }

  /** Every drawing of every place. */
  public List<Place> all() {
    return all;
  }

  /** What to tell a user whose name {@link #find} found several places for. */
  public static String whichOf(List<Place> namesakes) {
    return "%d places have this name; give one of their ids: %s"
        .formatted(
            namesakes.size(),
            namesakes.stream().limit(MAX_IDS_SHOWN).map(Place::publicId).collect(joining(", ")));
  }
}
