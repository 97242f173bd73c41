package throng.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a partner's key may ask. It is made with the key and never changes, so no older catalog can
 * have the key without it.
 *
 * @param area polygons as well-known text, or empty. Any shape or place inside them may be asked
 *     about.
 * @param places the {@link Place#publicId}s of other places that may be. With neither these nor an
 *     area, all ground may be.
 * @param historyMillis how long before now a window may start, or 0 for any time
 * @param minStepMillis what every window's start and end are multiples of, or 0 for the epoch
 * @param expiresMillis the Unix time from which the key is refused, or 0 for never
 * @param origins of the web pages that may use the key; with none, that is the gateway's own map
 * @param flows whether it may ask about flows and dwell times, from cluster version 7
 */
public record KeyScope(
    String area,
    List<String> places,
    long historyMillis,
    long minStepMillis,
    long expiresMillis,
    List<String> origins,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean flows) {
  public static final KeyScope UNLIMITED = new KeyScope("", List.of(), 0, 0, 0, List.of());

  /** How {@link #limits} names the area. */
  public static final String AREA = "an area";

  public KeyScope {
    places = List.copyOf(places);
    origins = List.copyOf(origins);
  }

  /** Without flows. */
  public KeyScope(
      String area,
      List<String> places,
      long historyMillis,
      long minStepMillis,
      long expiresMillis,
      List<String> origins) {
    this(area, places, historyMillis, minStepMillis, expiresMillis, origins, false);
  }

  public KeyScope withFlows() {
    return new KeyScope(area, places, historyMillis, minStepMillis, expiresMillis, origins, true);
  }

  public boolean limitsGround() {
    return !area.isEmpty() || !places.isEmpty();
  }

  /** Each limit in a few words, with the places last, since they may be many. */
  public List<String> limits() {
    return Stream.of(
            area.isEmpty() ? "" : AREA,
            historyMillis == 0 ? "" : "history " + Durations.text(historyMillis),
            minStepMillis == 0 ? "" : "min-step " + Durations.text(minStepMillis),
            expiresMillis == 0 ? "" : "expires " + Instant.ofEpochMilli(expiresMillis),
            origins.isEmpty() ? "" : "origin " + String.join(",", origins),
            places.isEmpty() ? "" : "places " + String.join(",", places))
        .filter(limit -> !limit.isEmpty())
        .toList();
  }

  public boolean expiredAt(long unixMillis) {
    return expiresMillis != 0 && unixMillis >= expiresMillis;
  }
}
