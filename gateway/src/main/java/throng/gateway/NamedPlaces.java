package throng.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import throng.gateway.memory.LruCache;
import throng.gateway.partner.Caller;
import throng.gateway.question.Batch;
import throng.gateway.question.Fields;
import throng.gateway.question.Problem;
import throng.gateway.question.QuestionPlan;
import throng.gateway.question.WatchedItems;
import throng.gateway.question.Where;
import throng.gateway.question.Window;
import throng.gateway.read.EpochFrames;
import throng.gateway.read.ManifestFollower;
import throng.index.area.Area;
import throng.index.geometry.ReferenceFrame;
import throng.model.Epochs;
import throng.model.Place;
import throng.model.PlaceDirectory;
import throng.model.Rules;
import throng.net.MemoryBudget;

/** The catalog's named places, and their areas. */
public final class NamedPlaces {
  private static final int MAX_NAMES_IN_A_PROBLEM = 10;
  private static final long MAX_CACHED_BYTES = MemoryBudget.partOfMemory(16);

  /** By shape, since a restore can give an id to another place. */
  private record Drawing(String shape, Rules rules) {}

  /** The epochs {@code [first, end)} of a window that one drawing counts. */
  private record Stretch(long first, long end, Place place) {
    boolean isCounted(Epochs epochs) {
      return place.countedIn(epochs.slot(first)) && place.countedIn(epochs.slot(end - 1));
    }
  }

  private final ManifestFollower follower;

  private final LruCache<Drawing, Area> areas;

  public NamedPlaces(ManifestFollower follower) {
    areas = follower.heap().cache(MAX_CACHED_BYTES, (drawing, area) -> area.heapBytes());
    this.follower = follower;
  }

  /**
   * Cuts a window where a name passed from one place to another. A stored epoch belongs to the
   * place that had the name then or, before any had it, to the first that did. A name is given
   * again only from a future slot, so that never changes. Predicted epochs belong to the newest
   * place.
   */
  List<QuestionPlan.Part> parts(
      Caller caller, Where.Named named, Window window, EpochFrames.Choice in) {
    List<QuestionPlan.Part> parts = new ArrayList<>();
    for (Stretch each : stretches(find(caller, named.name()), window)) {
      if (!each.isCounted(follower.frames().epochs())) {
        // A sheet that it lacks may have another drawing for that time.
        follower.places().requireUsable();
      }
      Place place =
          named.standIn() == null || caller.ground().has(each.place) ? each.place : named.standIn();
      Area area = in.firstServing(frame -> area(place, frame));
      parts.add(new QuestionPlan.Part(each.first, each.end, area, place));
    }
    // Before any other fault of the question is found, which would show that the place exists.
    caller.scope().checkGround(parts, window);
    return parts;
  }

  private List<Stretch> stretches(List<Place> drawings, Window window) {
    List<Stretch> stretches = new ArrayList<>();
    long first = window.first();
    for (int i = 0; i < drawings.size(); i++) {
      long end =
          i + 1 == drawings.size()
              ? window.end()
              : Math.min(
                  window.split(),
                  drawings.get(i + 1).fromSlot() * follower.frames().epochs().perSlot());
      if (first < end) {
        stretches.add(new Stretch(first, end, drawings.get(i)));
        first = end;
      }
    }
    return stretches;
  }

  /**
   * The places of {@code "*"} in a batch: those whose every shape in a window the caller may ask
   * about, and that were not retired before it.
   */
  CompletableFuture<List<Batch.Item>> all(Caller caller, Window window) {
    long firstSlot = follower.frames().epochs().slot(Math.min(window.first(), window.newest()));
    return overAll(
        caller,
        all ->
            all.newest().stream()
                .filter(place -> place.untilSlot() > firstSlot)
                .filter(
                    place ->
                        !caller.key().scope().limitsGround()
                            || stretches(all.drawings(place), window).stream()
                                .allMatch(each -> caller.ground().has(each.place)))
                .map(place -> Batch.Item.named("places", place.publicId()))
                .toList());
  }

  /** The most that {@code "*"} can stand for. */
  CompletableFuture<Integer> count(Caller caller) {
    OptionalInt known = caller.ground().knownCount(directory());
    return known.isPresent()
        ? CompletableFuture.completedFuture(known.getAsInt())
        : overAll(caller, caller.ground()::count);
  }

  private <T> CompletableFuture<T> overAll(Caller caller, Function<PlaceDirectory, T> work) {
    PlaceDirectory all = directory();
    return caller.readOn(all.all().size(), () -> work.apply(all));
  }

  /** Each drawing of the place with an id or a name, in order. */
  private List<Place> find(Caller caller, String idOrName) {
    PlaceDirectory known = follower.places().known();
    List<Place> all = known.find(idOrName);
    List<Place> own = all.stream().filter(caller.ground()::has).toList();
    if (own.isEmpty()) {
      follower.places().requireUsable();
    }
    if (own.size() > 1) {
      throw Problem.invalid("place", PlaceDirectory.whichOf(own));
    }
    if (all.isEmpty()) {
      throw caller.key().scope().limitsGround()
          ? caller.ground().refusal("place")
          : unknown(idOrName);
    }
    // Another's place is refused later, once the audit log has its bounds.
    return known.drawings((own.isEmpty() ? all : own).get(0));
  }

  /** The newest drawing of each place that a caller may ask about, retired or not. */
  List<Place> visible(Caller caller) {
    return directory().newest().stream().filter(caller.ground()::has).toList();
  }

  /**
   * The places of {@code "*"}, by their drawings in a window's newest epoch. Gateways learn of a
   * change at different times, but agree on the epoch in which it begins.
   */
  CompletableFuture<WatchedItems> watched(Caller caller, Window window) {
    long slot = follower.frames().epochs().slot(window.newest());
    return overAll(caller, all -> watched(caller, all, slot));
  }

  private WatchedItems watched(Caller caller, PlaceDirectory all, long slot) {
    List<Batch.Item> current = new ArrayList<>();
    List<Batch.Item> ended = new ArrayList<>();
    for (Place place : all.newest()) {
      Place begun = null;
      Place own = null;
      for (Place each : all.drawings(place)) {
        if (each.fromSlot() <= slot) {
          begun = each;
          own = caller.ground().has(each) ? each : own;
        }
      }

      if (own == null) {
        continue;
      }
      if (own.equals(begun)) {
        Where where = new Where.Named(own.publicId(), own);
        (own.countedIn(slot) ? current : ended)
            .add(new Batch.Item("places", own.publicId(), null, () -> where, false));
      } else {
        ended.add(outlineOf(own));
      }
    }
    return new WatchedItems(current, ended);
  }

  /** A key may still ask about the ground that a place had before it left the key's area. */
  private Batch.Item outlineOf(Place place) {
    ReferenceFrame frame = follower.frame();
    return new Batch.Item(
        "places",
        place.publicId(),
        place.name(),
        () -> new Where.Drawn(Area.of(frame, place)),
        true);
  }

  private PlaceDirectory directory() {
    return follower.places().directory();
  }

  private Area area(Place place, ReferenceFrame frame) {
    return areas.get(new Drawing(place.shape(), frame.rules()), key -> Area.of(frame, place));
  }

  private Problem unknown(String name) {
    Optional<String> lacking = follower.places().problem();
    if (lacking.isPresent()) {
      return Problem.unavailable(
          "this gateway knows no place called %s yet: %s"
              .formatted(Fields.quote(name), lacking.get()));
    }
    if (!follower.majority().current()) {
      return Problem.unavailable(
          "this gateway knows no place called %s, and can't reach most storage servers to ask"
              .formatted(Fields.quote(name)));
    }
    String names =
        directory().all().stream()
            .map(place -> Fields.quote(place.name()))
            .distinct()
            .limit(MAX_NAMES_IN_A_PROBLEM)
            .collect(Collectors.joining(", "));
    return Problem.invalid(
        "place",
        "no place is called %s; %s"
            .formatted(
                Fields.quote(name),
                names.isEmpty() ? "the operator has named none" : "/v1/places has " + names));
  }
}
