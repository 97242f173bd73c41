package throng.cluster.admin;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import throng.index.zones.TimeZones;
import throng.model.Build;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.FlowChange;
import throng.model.Parameters;
import throng.model.Place;
import throng.model.PlaceDirectory;
import throng.model.Role;
import throng.model.Zoning;
import throng.model.flows.FlowDay;
import throng.model.flows.FlowSettings;
import throng.protocol.AdminProtocol.Current;

/** Flows' switch, zones and places. A change holds from a local midnight that is still to come. */
public final class FlowAdmin {
  private final AdminClient admin;

  public FlowAdmin(AdminClient admin) {
    this.admin = admin;
  }

  /** A cluster that has no zones gets a grid. Each of these methods gives the new catalog. */
  public Catalog turn(boolean on) throws IOException {
    return change(
        (catalog, newest) -> {
          boolean zoned = !newest.zoning().equals(FlowSettings.OFF.zoning());
          Parameters parameters = admin.parameters();
          Zoning zoning =
              zoned || !on
                  ? newest.zoning()
                  : Zoning.ofTiles(
                      catalog.rulesAt(parameters, Long.MAX_VALUE).bounds(), parameters.maxCell());
          return new FlowSettings(on, zoning, newest.places());
        });
  }

  /** In place of all earlier zones. */
  public Catalog setZoning(Zoning zoning) throws IOException {
    return change((catalog, newest) -> new FlowSettings(newest.on(), zoning, newest.places()));
  }

  /** Makes places, given by name or id, flow places or ordinary ones. */
  public Catalog mark(List<String> names, boolean flows) throws IOException {
    PlaceDirectory directory = new PlaceDirectory(admin.sheets().places(admin.catalog()));
    return change(
        (catalog, newest) -> {
          Set<Integer> places = new HashSet<>(newest.places());
          for (String name : names) {
            Place place = directory.one(name);
            if (flows) {
              checkArgument(place.untilSlot() == Place.FOREVER, "'%s' is retired", name);
              places.add(place.id());
            } else {
              directory.drawings(place).forEach(drawing -> places.remove(drawing.id()));
            }
          }
          return newest.withPlaces(places);
        });
  }

  /** Makes flow places of some that a draft adds. */
  static void mark(CatalogDraft draft, List<Place> added) {
    if (!added.isEmpty()) {
      FlowSettings newest = FlowSettings.newest(draft.build());
      Set<Integer> places = new HashSet<>(newest.places());
      added.forEach(place -> places.add(place.id()));
      append(draft, newest.withPlaces(places), added.get(0).fromSlot());
    }
  }

  private Catalog change(BiFunction<Catalog, FlowSettings, FlowSettings> edit) throws IOException {
    Catalog catalog =
        admin.change(
            (Current current) -> {
              CatalogDraft draft = CatalogDraft.after(current.catalog());
              append(
                  draft,
                  edit.apply(current.catalog(), FlowSettings.newest(current.catalog())),
                  Math.max(Place.ALWAYS, current.firstFreeSlot()));
              return draft;
            });
    admin.awaitSpread(catalog, List.of(Role.PROXY, Role.GATEWAY));
    return catalog;
  }

  private static void append(CatalogDraft draft, FlowSettings wanted, long slot) {
    List<FlowChange> all = new ArrayList<>(draft.get(CatalogPart.FLOWS));
    FlowSettings newest = FlowSettings.at(all, Place.FOREVER);
    if (!wanted.equals(newest)) {
      checkArgument(
          draft.get(CatalogPart.CLUSTER_VERSION) >= FlowChange.FIRST_VERSION,
          "flows can't be used until 'throng upgrade finish' has been run");
      long from = all.isEmpty() ? slot : Math.max(slot, Iterables.getLast(all).fromSlot());
      long begins = wanted.on() && !newest.on() ? FlowChange.onTheHour(from) : from;
      all.add(
          draft.get(CatalogPart.CLUSTER_VERSION) >= Build.VERSION_8
              ? newest.shortChangeTo(wanted, begins)
              : newest.changeTo(wanted, begins));
      draft.set(CatalogPart.FLOWS, List.copyOf(all));
    }
  }

  /** The slot from which the newest settings hold, or {@link Place#ALWAYS}. */
  public static long holdsFrom(Catalog catalog) {
    List<FlowChange> all = catalog.get(CatalogPart.FLOWS);
    long slot = all.isEmpty() ? Place.ALWAYS : Iterables.getLast(all).fromSlot();
    if (slot == Place.ALWAYS) {
      return slot;
    }
    return FlowDay.at(slot - 1, TimeZones.of(catalog)::ownIn).whole().untilSlot();
  }
}
