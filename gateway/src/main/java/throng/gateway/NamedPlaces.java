package throng.gateway;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Equivalence;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import throng.gateway.answer.AnswerJson;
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
import throng.index.area.GeoJson;
import throng.index.geometry.ReferenceFrame;
import throng.model.Catalog;
import throng.model.Durations;
import throng.model.Epochs;
import throng.model.Place;
import throng.model.PlaceDirectory;
import throng.model.Rules;
import throng.net.MemoryBudget;
import throng.net.http.Response;

/** The catalog's named places, and their areas. */
public final class NamedPlaces {
  private static final int MAX_NAMES_IN_A_PROBLEM = 10;
  private static final long MAX_CACHED_BYTES = MemoryBudget.partOfMemory(16);

  /** The answer to {@code GET /v1/places}, in GeoJSON. */
  record FeatureCollection(String type, List<Feature> features) {}

  record Feature(String type, Properties properties, JsonNode geometry) {}

  /** Its different visitors are counted from one time until the other; null is for ever. */
  record Properties(
      String id,
      String name,
      @JsonProperty("min_stay") String minStay,
      @JsonProperty("distinct_from") @Nullable Instant from,
      @JsonProperty("distinct_until") @Nullable Instant until) {}

  /** By shape, since a restore can give an id to another place. */
  private record Drawing(String shape, Rules rules) {}

  /** The epochs {@code [first, end)} of a window that one drawing counts. */
  private record Stretch(long first, long end, Place place) {}

  private final ManifestFollower follower;

  private final Cache<Drawing, Area> areas =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_CACHED_BYTES)
          .weigher((Drawing drawing, Area area) -> area.heapBytes())
          .build();

  /** Megabytes with many places, so it is written once for each catalog. */
  private @Nullable Response list;

  private @Nullable Catalog listed;

  private PlaceDirectory directory = new PlaceDirectory(List.of());
  private @Nullable Catalog indexed;

  public NamedPlaces(ManifestFollower follower) {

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

  /** The newest drawing of each place whose every shape in a window the caller may ask about. */
  List<Place> visibleThroughout(Caller caller, Window window) {
    return directory().newest().stream()
        .filter(place -> isVisibleThroughout(caller, place, window))
        .toList();
  }

  private boolean isVisibleThroughout(Caller caller, Place place, Window window) {
    return stretches(directory().drawings(place), window).stream()
        .allMatch(each -> caller.ground().has(each.place));
  }

  /** Each drawing of the place with an id or a name, in order. */
  private List<Place> find(Caller caller, String idOrName) {
    List<Place> all = directory().find(idOrName);
    List<Place> own = all.stream().filter(caller.ground()::has).toList();
    if (own.size() > 1) {
      throw Problem.invalid("place", PlaceDirectory.whichOf(own));
    }
    if (all.isEmpty()) {
      throw caller.key().scope().limitsGround()
          ? caller.ground().refusal("place")
          : unknown(idOrName);
    }
    // Another's place is refused later, once the audit log has its bounds.
    return directory().drawings((own.isEmpty() ? all : own).get(0));
  }

  /** The newest drawing of each place that a caller may ask about, retired or not. */
  List<Place> visible(Caller caller) {
    return directory().newest().stream().filter(caller.ground()::has).toList();
  }

  /**
   * The places of {@code "*"}, by their drawings in a window's newest epoch. Gateways learn of a
   * change at different times, but agree on the epoch in which it begins.
   */
  WatchedItems watched(Caller caller, Window window) {
    long slot = follower.frames().epochs().slot(window.newest());
    List<Batch.Item> current = new ArrayList<>();
    List<Batch.Item> ended = new ArrayList<>();
    for (Place place : directory().newest()) {
      List<Place> begun =
          directory().drawings(place).stream().filter(each -> each.fromSlot() <= slot).toList();
      Place own = Streams.findLast(begun.stream().filter(caller.ground()::has)).orElse(null);
      if (own == null) {
        continue;
      }
      if (own.equals(Iterables.getLast(begun))) {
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
    if (!Equivalence.identity().equivalent(indexed, follower.catalog())) {
      indexed = follower.catalog();
      directory = new PlaceDirectory(indexed.places());
    }
    return directory;
  }

  private Area area(Place place, ReferenceFrame frame) {
    return areas
        .asMap()
        .computeIfAbsent(new Drawing(place.shape(), frame.rules()), key -> Area.of(frame, place));
  }

  public Response list(Caller caller) {
    List<Place> all = follower.catalog().places();
    if (caller.key().scope().limitsGround()) {
      return list(all.stream().filter(caller.ground()::has).toList());
    }
    if (list == null || !Equivalence.identity().equivalent(listed, follower.catalog())) {
      listed = follower.catalog();
      list = list(all);
    }
    return list;
  }

  private Response list(List<Place> places) {
    List<Feature> features = places.stream().map(this::feature).toList();
    return AnswerJson.response(new FeatureCollection("FeatureCollection", features));
  }

  private Feature feature(Place place) {
    Properties properties =
        new Properties(
            place.publicId(),
            place.name(),
            Durations.text(place.minStayMillis()),
            place.fromSlot() == Place.ALWAYS ? null : start(place.fromSlot()),
            place.untilSlot() == Place.FOREVER ? null : start(place.untilSlot()));
    return new Feature(
        "Feature", properties, GeoJson.write(area(place, follower.frame()).geometry()));
  }

  private static Instant start(long slot) {
    return Instant.ofEpochMilli(slot * Epochs.SLOT_MILLIS);
  }

  private Problem unknown(String name) {
    if (!follower.majority().current()) {
      return Problem.unavailable(
          "this gateway knows no place called %s, and can't reach most storage servers to ask"
              .formatted(Fields.quote(name)));
    }
    String names =
        follower.catalog().places().stream()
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
