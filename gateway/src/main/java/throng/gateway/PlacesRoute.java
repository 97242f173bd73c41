package throng.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Equivalence;
import com.google.common.base.Strings;
import com.google.common.primitives.Ints;
import java.text.Normalizer;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import throng.gateway.answer.AnswerJson;
import throng.gateway.answer.BatchWriter;
import throng.gateway.memory.LruCache;
import throng.gateway.partner.Caller;
import throng.gateway.question.AnswerFormat;
import throng.gateway.question.Cost;
import throng.gateway.question.Footprint;
import throng.gateway.question.Problem;
import throng.gateway.read.ManifestFollower;
import throng.index.area.Area;
import throng.index.area.GeoJson;
import throng.index.geometry.ReferenceFrame;
import throng.model.Durations;
import throng.model.Epochs;
import throng.model.Place;
import throng.model.PlaceDirectory;
import throng.model.Rules;
import throng.net.MemoryBudget;
import throng.net.http.Request;
import throng.net.http.Response;

/** {@code GET /v1/places}: a key's named places as GeoJSON, or the first that match a search. */
public final class PlacesRoute implements RequestPipeline.Handler {
  private static final Pattern ACCENTS = Pattern.compile("\\p{M}");
  private static final int BYTES_PER_PLACE = 300;

  record Feature(String type, Properties properties, JsonNode geometry) {}

  /** Its different visitors are counted from one time until the other; null is for ever. */
  record Properties(
      String id,
      String name,
      @JsonProperty("min_stay") String minStay,
      @JsonProperty("distinct_from") @Nullable Instant from,
      @JsonProperty("distinct_until") @Nullable Instant until) {}

  /**
   * All that a list depends on.
   *
   * @param ground the hash of a key that may not see all places
   */
  private record Asking(
      Equivalence.Wrapper<PlaceDirectory> places,
      Rules rules,
      String ground,
      @Nullable String search,
      @Nullable Integer limit) {}

  private final ManifestFollower follower;

  /** The page asks in every epoch. */
  private final LruCache<Asking, Response> lists;

  public PlacesRoute(ManifestFollower follower) {
    lists =
        follower
            .heap()
            .cache(
                MemoryBudget.partOfMemory(32),
                (asking, list) -> BYTES_PER_PLACE + list.body().length);
    this.follower = follower;
  }

  @Override
  public void check(Request request) {
    AnswerFormat.of(request, formats(), Set.of("search", "limit"));
  }

  @Override
  public CompletableFuture<Response> handle(Caller caller, Request request) {
    ReferenceFrame frame = follower.frame();
    Asking asking =
        new Asking(
            Equivalence.identity().wrap(follower.places().directory()),
            frame.rules(),
            caller.key().scope().limitsGround() ? caller.key().hash() : "",
            request.parameter("search"),
            limit(request.parameter("limit")));
    lists.removeIf(old -> !old.places.equals(asking.places));
    Response known = lists.getIfPresent(asking);
    if (known != null) {
      return completedFuture(known);
    }
    List<Place> all = asking.places.get().all();

    return caller
        .readOn(all.size(), () -> matching(caller, all, asking.search))
        .thenCompose(
            matching -> {
              List<Place> shown =
                  matching.subList(
                      0,
                      Math.min(
                          matching.size(), asking.limit == null ? Place.MAX_ID : asking.limit));
              Footprint.reserve(
                  request.memory(),
                  shown.stream().mapToLong(each -> BYTES_PER_PLACE + each.shape().length()).sum());
              caller.charge(Cost.ofList(all.size(), shown.size()));
              boolean whole = asking.limit == null && asking.search == null;
              String end = whole ? "]}" : "],\"numberMatched\":" + matching.size() + "}";
              // Each text, and then all of them as one.
              return caller.spend(
                  0,
                  2 * request.memory().bytes(),
                  worker -> worker.offLoop().compute(() -> write(shown, frame, end)));
            })
        .thenApply(
            list -> {
              lists.put(asking, list);
              return list;
            });
  }

  private static @Nullable Integer limit(@Nullable String text) {
    Integer limit = text == null ? null : Ints.tryParse(text);
    if (text != null && (limit == null || limit < 0)) {
      throw Problem.invalid("limit", "must be a whole number, 0 or more");
    }
    return limit;
  }

  private static List<Place> matching(Caller caller, List<Place> all, @Nullable String search) {
    String wanted = plain(Strings.nullToEmpty(search)).strip();
    return all.stream()
        .filter(caller.ground()::has)
        .filter(
            place ->
                wanted.isEmpty()
                    || plain(place.name()).contains(wanted)
                    || plain(place.code()).contains(wanted))
        .toList();
  }

  private static String plain(String text) {
    return ACCENTS
        .matcher(Normalizer.normalize(text, Normalizer.Form.NFD))
        .replaceAll("")
        .toLowerCase(Locale.ROOT);
  }

  private static Response write(List<Place> places, ReferenceFrame frame, String end) {
    return Response.of(
        200,
        "application/json",
        BatchWriter.join(
            "{\"type\":\"FeatureCollection\",\"features\":[".getBytes(UTF_8),
            places.stream()
                .map(place -> AnswerJson.write(feature(place, frame), ZoneOffset.UTC))
                .toList(),
            ",",
            end));
  }

  private static Feature feature(Place place, ReferenceFrame frame) {
    Properties properties =
        new Properties(
            place.publicId(),
            place.name(),
            Durations.text(place.minStayMillis()),
            place.fromSlot() == Place.ALWAYS ? null : start(place.fromSlot()),
            place.untilSlot() == Place.FOREVER ? null : start(place.untilSlot()));
    return new Feature("Feature", properties, GeoJson.write(Area.of(frame, place).geometry()));
  }

  private static Instant start(long slot) {
    return Instant.ofEpochMilli(slot * Epochs.SLOT_MILLIS);
  }
}
