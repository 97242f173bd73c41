package throng.gateway;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import com.google.common.base.Ascii;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.gateway.partner.Caller;
import throng.gateway.question.Limits;
import throng.gateway.question.Unit;
import throng.gateway.read.StorageReaders;
import throng.gateway.read.StoredRange;
import throng.index.area.Area;
import throng.index.area.GeoJson;
import throng.model.Bounds;
import throng.model.CatalogPart;
import throng.model.Durations;
import throng.model.Epochs;
import throng.model.KeyScope;
import throng.model.Parameters;
import throng.model.PartnerKey;
import throng.model.RuleChange;
import throng.net.http.Request;

/**
 * The answer to {@code GET /v1/info}.
 *
 * @param serviceArea west, south, east and north
 * @param units those that a question may ask for
 * @param oldest the start of the oldest stored epoch
 * @param newest the start of the newest
 * @param now its end, from which relative times count
 * @param unchangedFor how long ago the newest was published, if this gateway saw that
 * @param current whether this gateway knows that there is no newer epoch
 * @param notes the settings that protect phones less than their defaults do
 */
@JsonNaming(SnakeCaseStrategy.class)
public record InfoAnswer(
    List<Double> serviceArea,
    int k,
    double holdback,
    String carry,
    int margin,
    int minCell,
    int maxCell,
    List<Double> speeds,
    String epoch,
    String retention,
    String clock,
    String timeZone,
    List<Unit> units,
    @Nullable Instant oldest,
    @Nullable Instant newest,
    @Nullable Instant now,
    @Nullable String unchangedFor,
    boolean current,
    List<String> notes,
    StatedLimits limits,
    StatedScope scope) {

  /** A field is left out where the key has no such limit. */
  @JsonNaming(SnakeCaseStrategy.class)
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  record StatedScope(
      @Nullable JsonNode area,
      List<String> places,
      @Nullable String history,
      @Nullable String minStep,
      @Nullable Instant expires,
      List<String> origins,
      @Nullable Boolean flows) {
    static StatedScope of(Caller caller) {
      KeyScope scope = caller.key().scope();
      return new StatedScope(
          caller.ground().area().map(GeoJson::write).orElse(null),
          scope.places(),
          scope.historyMillis() == 0 ? null : Durations.text(scope.historyMillis()),
          scope.minStepMillis() == 0 ? null : Durations.text(scope.minStepMillis()),
          scope.expiresMillis() == 0 ? null : Instant.ofEpochMilli(scope.expiresMillis()),
          scope.origins(),
          scope.flows() ? true : null);
    }
  }

  @JsonNaming(SnakeCaseStrategy.class)
  record StatedLimits(
      int bodyBytes,
      int vertices,
      int outlineCells,
      String window,
      String horizon,
      int seriesPoints,
      int batchItems,
      int batchPlaces,
      int batchPoints,
      long batchEpochs,
      int watches,
      int gridCells,
      int gridRegions,
      int flowRows,
      double requestsPerSecond,
      double costPerSecond) {}

  public static InfoAnswer of(Parameters parameters, StorageReaders readers, Caller caller) {
    PartnerKey key = caller.key();
    Epochs epochs = parameters.epochs();
    StoredRange range = readers.follower().range();
    long newest = caller.scope().clock().newest(readers.resolver().newest());
    RuleChange inForce =
        readers.follower().catalog().changeAt(parameters, range.isEmpty() ? 0 : newest);
    Bounds bounds = inForce.bounds();
    return new InfoAnswer(
        List.of(bounds.west(), bounds.south(), bounds.east(), bounds.north()),
        inForce.k(),
        readers.follower().catalog().rulesAt(parameters, range.isEmpty() ? 0 : newest).holdback(),
        Durations.text(inForce.carryMillis()),
        parameters.margin(),
        parameters.minCell(),
        parameters.maxCell(),
        parameters.speeds(),
        Durations.text(parameters.epochMillis()),
        Durations.text(inForce.retentionMillis()),
        Ascii.toLowerCase(parameters.clock().name()),
        readers.follower().catalog().timeZone(),
        readers.follower().catalog().get(CatalogPart.SCALES).isEmpty()
            ? List.of(Unit.PHONES)
            : List.of(Unit.values()),
        range.isEmpty() ? null : epochs.start(range.oldest()),
        range.isEmpty() ? null : epochs.start(newest),
        range.isEmpty() ? null : Instant.ofEpochMilli(epochs.endMillis(newest)),
        readers.follower().unchangedMillis().map(Durations::text).orElse(null),
        readers.follower().majority().current(),
        inForce.rules(parameters).cautions(parameters.minCell()),
        new StatedLimits(
            Request.MAX_BODY_BYTES,
            Area.MAX_VERTICES,
            Area.MAX_OUTLINE_CELLS,
            Durations.text(Limits.MAX_WINDOW_MILLIS),
            Durations.text(Limits.HORIZON_MILLIS),
            Limits.MAX_SERIES_POINTS,
            Limits.MAX_BATCH_ITEMS,
            Limits.MAX_BATCH_PLACES,
            Limits.MAX_BATCH_POINTS,
            Limits.MAX_BATCH_EPOCHS,
            Limits.MAX_WATCHES_PER_KEY,
            Limits.MAX_GRID_CELLS,
            Limits.MAX_GRID_REGIONS,
            Limits.MAX_FLOW_ROWS,
            key.requestsPerSecond(),
            key.costPerSecond()),
        StatedScope.of(caller));
  }
}
