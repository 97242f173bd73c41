package throng.cli.places;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.locationtech.jts.geom.Geometry;
import throng.index.area.PlaceFeatures.Named;
import throng.model.Place;
import throng.model.PlaceDirectory;
import throng.proxy.places.PlaceShapes;

/**
 * Gives each place of a file its id: the file's own where that is free, and else its name. Many
 * exports number their rows from 1, so an id that is taken is no fault.
 */
final class PlaceIds {
  private final PlaceDirectory known;
  private final Multiset<String> ids = HashMultiset.create();
  private final Multiset<String> names = HashMultiset.create();

  /** Where each id, and each name, was first taken. */
  private final Map<String, String> idOwners = new HashMap<>();

  private final Map<String, String> nameOwners = new HashMap<>();

  PlaceIds(List<Place> known, List<Named> file) {
    this.known = new PlaceDirectory(known);
    file.forEach(place -> ids.add(place.id()));
    file.forEach(place -> names.add(place.name()));
    for (Place place : known) {
      if (place.untilSlot() == Place.FOREVER) {
        take(place.publicId(), place.name(), "a place that is counted already");
      }
    }
  }

  /** Throws an {@link IllegalArgumentException} if nothing would tell it from another place. */
  String choose(Named place, Geometry shape) {
    String id =
        earlier(place, shape)
            .map(Place::publicId)
            .orElse(isFree(place.id()) ? place.id() : place.name());
    String normal = Place.normalName(id);
    boolean byName = normal.equals(place.name());
    if (!byName && idOwners.containsKey(normal)) {
      throw new IllegalArgumentException(
          "'%s', with the id %s, is counted already".formatted(place.name(), id));
    }
    String owner =
        (byName ? nameOwners : idOwners).getOrDefault(place.name(), idOwners.get(normal));
    if (owner == null && byName) {
      // An id comes before a name, so this one would take that place's questions.
      owner =
          known.find(id).stream()
              .filter(old -> !Place.normalName(old.publicId()).equals(normal))
              .map(old -> "earlier the place with the id " + old.publicId())
              .findFirst()
              .orElse(null);
    }
    if (owner != null) {
      throw new IllegalArgumentException(
          "two places are named '%s': this, and %s. Rename one, or give each an id"
              .formatted(place.name(), owner));
    }
    return id;
  }

  void take(String id, String name, String where) {
    idOwners.putIfAbsent(Place.normalName(id), where);
    nameOwners.putIfAbsent(Place.normalName(name), where);
  }

  private boolean isFree(String id) {
    return !id.isEmpty() && ids.count(id) == 1 && !names.contains(id) && known.find(id).isEmpty();
  }

  /**
   * The place that this draws again. It shares two of id, name and ground. The name alone will do
   * if only one place had it, and one of the two has no id of its own.
   */
  private Optional<Place> earlier(Named place, Geometry shape) {
    List<Place> byId =
        known.find(place.id()).stream().filter(old -> old.code().equals(place.id())).toList();
    List<Place> byName = names.count(place.name()) == 1 ? known.find(place.name()) : List.of();
    return Streams.concat(
            byId.stream().filter(old -> old.name().equals(place.name())),
            Streams.concat(byName.stream(), byId.stream())
                .filter(old -> isRetired(old) && overlaps(old, shape)),
            byName.stream()
                .filter(old -> isRetired(old) && byName.size() == 1)
                .filter(old -> old.code().isEmpty() || !isFree(place.id())))
        .findFirst();
  }

  private static boolean isRetired(Place place) {
    return place.untilSlot() != Place.FOREVER;
  }

  private static boolean overlaps(Place old, Geometry shape) {
    Geometry outline = new PlaceShapes(List.of(old)).all().get(0).outline();
    return outline.intersects(shape) && !outline.touches(shape);
  }
}
