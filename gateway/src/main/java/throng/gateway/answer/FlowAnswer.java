package throng.gateway.answer;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import throng.gateway.question.Unit;
import throng.gateway.scale.Factor;
import throng.index.flows.Correction;
import throng.index.flows.FlowSum;
import throng.model.flows.LegKind;

/**
 * The answer of {@code /v1/flows} or {@code /v1/dwell}.
 *
 * @param level null for dwell times
 * @param closedUntil the numbers are of the time before this, since later hours are not yet decided
 * @param withheldAtMost the most legs that a pair with no row can have in a step
 */
@JsonNaming(SnakeCaseStrategy.class)
public record FlowAnswer(
    Instant from,
    Instant to,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String level,
    Unit unit,
    boolean closed,
    Instant closedUntil,
    @Nullable Boolean complete,
    List<Gap> gaps,
    long withheldAtMost,
    List<Row> rows) {

  /** Hours or days that were never released. */
  public record Gap(Instant from, Instant to) {}

  /** A place, or a zone, group or region. */
  public record End(String id, String name, String type) {}

  /** Trips or visits. */
  public record Legs(long count, long min, long max, @Nullable Estimate estimate) {
    /**
     * A network's events miss some trips and make up others. See {@code journal/flow-answers.md}.
     */
    private static final double BLURRED_ERROR = 0.2;

    /** The estimate is in people, if there is a factor. */
    public static Legs of(
        FlowSum sum,
        LegKind kind,
        Correction correction,
        boolean blurred,
        @Nullable Factor factor) {
      Estimate estimate =
          sum.estimate()
              .map(
                  own ->
                      new Estimate(
                          own.value() * correction.value(),
                          own.low() * correction.least(),
                          own.high() * correction.most(),
                          0))
              .map(own -> blurred ? widened(own, kind) : own)
              .map(phones -> factor == null ? phones : phones.times(factor))
              .orElse(null);
      return new Legs(sum.count(), sum.count(), sum.max(), estimate);
    }

    /** Coarse positions may miss nearly all of a small place's visits. */
    private static Estimate widened(Estimate own, LegKind kind) {
      double error = BLURRED_ERROR * own.exactValue();
      Estimate wider =
          new Estimate(
              own.exactValue(), Math.max(0, own.exactLow() - error), own.exactHigh() + error, 0);
      return kind == LegKind.TRIP ? wider : wider.unlimited();
    }
  }

  /**
   * One pair in one step.
   *
   * @param origin null for the visits to a place
   * @param legs null if none of the step was released
   */
  @JsonSerialize(using = RowWriter.class)
  public record Row(
      Instant time,
      @Nullable End origin,
      End destination,
      @Nullable Legs legs,
      OptionalLong medianSeconds,
      OptionalLong ninetiethPercentileSeconds,
      long withheldAtMost,
      BigDecimal dataShare,
      @Nullable Boolean complete,
      boolean closed,
      OptionalInt blur,
      @Nullable Factor scale) {}

  static @Nullable Long orNull(OptionalLong number) {
    return number.isPresent() ? number.getAsLong() : null;
  }

  static final class RowWriter extends JsonSerializer<Row> {
    @Override
    public void serialize(Row row, JsonGenerator json, SerializerProvider others)
        throws IOException {
      json.writeStartObject();
      others.defaultSerializeField("time", row.time, json);
      if (row.origin == null) {
        json.writeStringField("place", row.destination.id);
        json.writeStringField("name", row.destination.name);
      } else {
        write("origin", row.origin, json);
        write("destination", row.destination, json);
      }
      others.defaultSerializeField(row.origin == null ? "visits" : "trips", row.legs, json);
      others.defaultSerializeField("median_seconds", orNull(row.medianSeconds), json);
      if (row.origin == null) {
        others.defaultSerializeField("p90_seconds", orNull(row.ninetiethPercentileSeconds), json);
      }
      json.writeNumberField("withheld_at_most", row.withheldAtMost);
      json.writeNumberField("data_share", row.dataShare);
      others.defaultSerializeField("complete", row.complete, json);
      json.writeBooleanField("closed", row.closed);
      if (row.blur.isPresent()) {
        json.writeNumberField("blur", row.blur.getAsInt());
      }
      if (row.scale != null) {
        json.writeNumberField("scale", row.scale.stated());
      }
      json.writeEndObject();
    }

    private static void write(String field, End end, JsonGenerator json) throws IOException {
      json.writeStringField(field, end.id);
      json.writeStringField(field + "_name", end.name);
      json.writeStringField(field + "_type", end.type);
    }
  }
}
