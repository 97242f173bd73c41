package throng.cluster.admin;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import throng.cluster.folder.PlaceDefinition;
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

  /** Adds all of these places, given by name, or none. */
  public List<Place> add(Map<String, PlaceDefinition> places) throws IOException {
    Catalog catalog =
        admin.change(
            current -> {
              CatalogDraft draft = CatalogDraft.after(current.catalog());
              long slot = Math.max(Place.ALWAYS, current.firstFreeSlot());
              List<Place> known = current.catalog().places();
              ListMultimap<String, Place> alike =
                  Multimaps.index(known, place -> Place.normalName(place.name()));
              int id = known.stream().mapToInt(Place::id).max().orElse(0);
              for (var place : places.entrySet()) {
                String name = place.getKey();
                String spelled = Place.spelling(name, alike.get(Place.normalName(name)));
                draft.places().add(place.getValue().toPlace(++id, spelled, slot));
              }
              return draft;
            });
    admin.awaitSpread(catalog, CONCERNED);
    int all = catalog.places().size();
    return catalog.places().subList(all - places.size(), all);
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
