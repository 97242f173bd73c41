package throng.cluster.admin;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import throng.cluster.folder.PlaceDefinition;
import throng.model.Catalog;
import throng.model.Place;
import throng.model.PlaceDirectory;
import throng.model.Role;
import throng.protocol.AdminProtocol.Current;

/** Named places. A change takes effect from a slot that has not begun, so no past count changes. */
public final class PlaceAdmin {
  private static final List<Role> CONCERNED = List.of(Role.PROXY, Role.GATEWAY);

  private final AdminClient admin;

  public PlaceAdmin(AdminClient admin) {
    this.admin = admin;
  }

  /** Adds all of these places, given by id, or none. A flow place that is drawn anew stays one. */
  public List<Place> add(Map<String, PlaceDefinition> places, boolean flows) throws IOException {
    Catalog catalog = admin.change(current -> draft(current, places, flows));
    admin.awaitSpread(catalog, CONCERNED);
    return last(catalog, places.size());
  }

  /**
   * What {@link #add} would give, once {@code check} has passed the catalog. Nothing is changed.
   */
  public List<Place> tryOut(
      Map<String, PlaceDefinition> places, boolean flows, Consumer<Catalog> check)
      throws IOException {
    Catalog catalog = draft(admin.current(), places, flows).build();
    check.accept(catalog);
    return last(catalog, places.size());
  }

  private static CatalogDraft draft(
      Current current, Map<String, PlaceDefinition> places, boolean flows) {
    CatalogDraft draft = CatalogDraft.after(current.catalog());
    long slot = Math.max(Place.ALWAYS, current.firstFreeSlot());
    int number = draft.places().stream().mapToInt(Place::id).max().orElse(0);
    for (var place : places.entrySet()) {
      draft.places().add(place.getValue().toPlace(++number, place.getKey(), slot));
    }
    FlowAdmin.markAdded(draft, last(draft.build(), places.size()), flows, slot);
    return draft;
  }

  private static List<Place> last(Catalog catalog, int count) {
    int all = catalog.places().size();
    return catalog.places().subList(all - count, all);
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
    return new PlaceDirectory(catalog.places()).one(name);
  }
}
