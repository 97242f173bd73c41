package throng.cluster.admin;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import throng.model.Catalog;
import throng.model.Place;
import throng.model.Role;

/** Named places. A change takes effect from a slot that has not begun, so no past count changes. */
public final class PlaceAdmin {
  private static final List<Role> CONCERNED = List.of(Role.PROXY, Role.GATEWAY);

  private final AdminClient admin;

  public PlaceAdmin(AdminClient admin) {
    this.admin = admin;
  }

  /** Adds all of these places, given as well-known text by name, or none. */
  public List<Place> add(Map<String, String> shapes) throws IOException {
    Catalog catalog =
        admin.change(
            current -> {
              CatalogDraft draft = CatalogDraft.after(current.catalog());
              long slot = Math.max(Place.ALWAYS, current.firstFreeSlot());
              shapes.forEach(
                  (name, shape) -> {
                    int id = 1 + draft.places().stream().mapToInt(Place::id).max().orElse(0);
                    String spelled = Place.spelling(name, current.catalog().places());
                    draft.places().add(new Place(id, spelled, shape, slot, Place.FOREVER));
                  });
              return draft;
            });
    admin.awaitSpread(catalog, CONCERNED);
    int all = catalog.places().size();
    return catalog.places().subList(all - shapes.size(), all);
  }

  /** Stops counting a place. What was counted can still be asked for. */
  public Place retire(String name) throws IOException {
    Catalog catalog =
        admin.change(
            current -> {
              CatalogDraft draft = CatalogDraft.after(current.catalog());
              Place place = newest(current.catalog(), name);
              if (place.untilSlot() != Place.FOREVER) {
                throw new IllegalArgumentException("'" + name + "' is already retired");
              }
              long until = Math.max(place.fromSlot(), current.firstFreeSlot());
              Place retired = place.retiredAt(until);
              draft.places().set(draft.places().indexOf(place), retired);
              return draft;
            });
    admin.awaitSpread(catalog, CONCERNED);
    return newest(catalog, name);
  }

  private static Place newest(Catalog catalog, String name) {
    String spelled = Place.spelling(name, catalog.places());
    return catalog.places().stream()
        .filter(place -> place.name().equals(spelled))
        .reduce((earlier, later) -> later)
        .orElseThrow(() -> new IllegalArgumentException("there is no place named '" + name + "'"));
  }
}
