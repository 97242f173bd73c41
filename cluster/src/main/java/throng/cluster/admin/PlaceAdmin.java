package throng.cluster.admin;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static throng.model.CatalogPart.PLACE_SHEETS;

import com.google.common.collect.ImmutableSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import throng.cluster.admin.ClusterStatus.Member;
import throng.cluster.folder.PlaceDefinition;
import throng.model.Build;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Digest;
import throng.model.Node;
import throng.model.Place;
import throng.model.PlaceDirectory;
import throng.model.PlaceSheet;
import throng.model.PlaceSheets;
import throng.model.Role;
import throng.model.flows.FlowSettings;
import throng.protocol.AdminProtocol.Current;
import throng.proxy.catalog.CatalogRoom;
import throng.proxy.catalog.CatalogValidator;

/** Named places. A change takes effect from a slot that has not begun, so no past count changes. */
public final class PlaceAdmin {
  private static final List<Role> CONCERNED = List.of(Role.PROXY, Role.GATEWAY);

  private static final int QUICKLY_INDEXED = 10_000;

  private final AdminClient admin;

  public PlaceAdmin(AdminClient admin) {
    this.admin = admin;
  }

  /** Adds all of these places, given by id, or none. A flow place that is drawn anew stays one. */
  public List<Place> add(Map<String, PlaceDefinition> places, boolean flows) throws IOException {
    Current before = admin.current();
    List<Place> drafted = numbered(before, places);
    List<byte[]> files = filesFor(before.catalog(), drafted);
    Predicate<Place> marked = marked(before.catalog(), flows);
    if (!files.isEmpty()) {
      CatalogValidator.checkSize(draft(before.catalog(), drafted, files, marked).build());
      admin.sheets().send(before.catalog(), files);
    }
    AtomicReference<List<Place>> added = new AtomicReference<>(drafted);
    Catalog catalog =
        admin.change(
            current ->
                draft(
                    current.catalog(),
                    added.updateAndGet(old -> numbered(current, places)),
                    files,
                    marked));
    admin.awaitSpread(catalog, CONCERNED);
    return requireNonNull(added.get());
  }

  /** What {@link #add} would give, if there is room for it. Nothing is changed. */
  public List<Place> tryOut(Map<String, PlaceDefinition> places, boolean flows) throws IOException {
    Current current = admin.current();
    List<Place> added = numbered(current, places);
    CatalogValidator.checkSize(
        draft(
                current.catalog(),
                added,
                filesFor(current.catalog(), added),
                marked(current.catalog(), flows))
            .build());
    return added;
  }

  /** Which new places are flow places: all, or else those that are one drawn anew. */
  private Predicate<Place> marked(Catalog catalog, boolean all) throws IOException {
    Set<Integer> numbers = FlowSettings.newest(catalog).places();
    if (all || numbers.isEmpty()) {
      return place -> all;
    }
    Set<String> ids =
        admin.sheets().places(catalog).stream()
            .filter(place -> numbers.contains(place.id()))
            .map(Place::publicId)
            .collect(Collectors.toSet());
    return place -> ids.contains(place.publicId());
  }

  private static List<byte[]> filesFor(Catalog catalog, List<Place> added) {
    return PlaceSheets.areNeeded(catalog, added) || crowdsOut(catalog, added)
        ? PlaceSheet.encode(added)
        : List.of();
  }

  private static boolean crowdsOut(Catalog catalog, List<Place> added) {
    return catalog.get(CatalogPart.CLUSTER_VERSION) >= Build.VERSION_8
        && !CatalogRoom.hasRoomForOutlines(
            draft(catalog, added, List.of(), place -> false).build());
  }

  private static List<Place> numbered(Current current, Map<String, PlaceDefinition> places) {
    int last = current.catalog().lastPlaceId();
    long slot = freeSlot(current, last + places.size());
    List<Place> added = new ArrayList<>();
    places.forEach((id, place) -> added.add(place.toPlace(last + added.size() + 1, id, slot)));
    return added;
  }

  /** The proxies need a slot's notice to check and index very many places. */
  private static long freeSlot(Current current, int places) {
    boolean started = current.firstFreeSlot() > Place.ALWAYS;
    return started ? current.firstFreeSlot() + (places > QUICKLY_INDEXED ? 1 : 0) : Place.ALWAYS;
  }

  private static CatalogDraft draft(
      Catalog catalog, List<Place> added, List<byte[]> files, Predicate<Place> flows) {
    CatalogDraft draft = CatalogDraft.after(catalog);
    if (files.isEmpty()) {
      draft.places().addAll(added);
    } else {
      draft.set(PLACE_SHEETS, catalog.get(PLACE_SHEETS).plus(files, added.get(0)));
    }
    FlowAdmin.mark(draft, added.stream().filter(flows).toList());
    return draft;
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
              long until =
                  Math.max(place.fromSlot(), freeSlot(current, current.catalog().lastPlaceId()));
              int held = draft.places().indexOf(place);
              if (held >= 0) {
                draft.places().set(held, place.retiredAt(until));
              } else {
                draft.set(PLACE_SHEETS, draft.get(PLACE_SHEETS).retiring(place.id(), until));
              }
              return draft;
            });
    admin.awaitSpread(catalog, CONCERNED);
    return newest(catalog, name);
  }

  /** Gives up, for good, the sheets that no node and no disk of a node has, and returns them. */
  public List<PlaceSheet> giveUp() throws IOException {
    Catalog catalog = admin.catalog();
    List<Node> keepers =
        catalog.nodes().stream().filter(node -> node.role() != Role.GATEWAY).toList();
    for (Member keeper : admin.ask(keepers)) {
      checkArgument(
          keeper.answer() != null,
          "nothing was changed, since a node that may have the places does not answer: %s. Start it, or remove it if it is gone for good",
          keeper.describe());
    }
    List<PlaceSheet> lost = new ArrayList<>(admin.sheets().missing(catalog));
    for (Node keeper : keepers) {
      // A call that merely failed must not pass for a loss.
      List<Digest> lacking = SheetScrub.lackedBy(admin, keeper).sheets();
      lost.removeIf(sheet -> !lacking.contains(sheet.digest()));
    }
    checkArgument(
        !lost.isEmpty(), "nothing was changed, since no sheet of places is lost on every node");
    admin.awaitSpread(
        admin.change(
            current -> {
              CatalogDraft draft = CatalogDraft.after(current.catalog());
              draft.set(
                  CatalogPart.LOST_SHEETS,
                  ImmutableSet.<PlaceSheet>builder()
                      .addAll(draft.get(CatalogPart.LOST_SHEETS))
                      .addAll(lost)
                      .build()
                      .asList());
              return draft;
            }),
        CONCERNED);
    return lost;
  }

  private Place newest(Catalog catalog, String name) {
    try {
      return new PlaceDirectory(admin.sheets().places(catalog)).one(name);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
