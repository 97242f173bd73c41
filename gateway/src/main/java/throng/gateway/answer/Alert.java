package throng.gateway.answer;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.base.Ascii;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the people at a place stand to a watch's threshold.
 *
 * @param present in the newest epoch
 * @param forecast at the peak of the window's predicted epochs, if it has any
 * @param ended whether the place has left the watch
 */
public record Alert(
    BigDecimal above,
    Level present,
    @JsonInclude(Include.NON_NULL) @Nullable Level forecast,
    @JsonInclude(Include.NON_DEFAULT) boolean ended) {
  public Alert(BigDecimal above, Level present, @Nullable Level forecast) {
    this(above, present, forecast, false);
  }

  /** Its states are unknown, so that no client takes it for calm. */
  public static Alert ofEnded(BigDecimal above, boolean withForecast) {
    Level unknown = new Level(State.UNKNOWN, Estimate.UNKNOWN, null);
    return new Alert(above, unknown, withForecast ? unknown : null, true);
  }

  /** Only {@link #BELOW} is calm. */
  public enum State {
    ABOVE,
    /** The estimate is not above the threshold, but its range reaches over it. */
    POSSIBLE,
    /** Everyone is known to be counted, and all of the range is at or under the threshold. */
    BELOW,
    /** Too few are there for an estimate. */
    WITHHELD,
    /** The estimate is not above the threshold, but phones may be missing from it. */
    INCOMPLETE,
    /** Some or all of the ground is excluded, and any number may be on it. */
    EXCLUDED,
    /** There is no data, or nothing can be said from it. */
    UNKNOWN;

    @JsonValue
    String word() {
      return Ascii.toLowerCase(name());
    }
  }

  /** The highest estimate of some epochs, and its time if that is known. */
  public record Level(State state, Estimate estimate, @Nullable Instant time) {
    public static Level of(Answer answer, BigDecimal threshold) {
      Estimate peak = requireNonNullElse(answer.peak().estimate(), Estimate.UNKNOWN);
      Answer.Outlook forecast = answer.forecast();
      return new Level(
          state(answer, peak, threshold),
          peak,
          forecast == null ? answer.from() : forecast.peakTime());
    }

    private static State state(Answer answer, Estimate peak, BigDecimal threshold) {
      if (passes(peak.statedValue(), threshold)) {
        return State.ABOVE;
      }
      if (passes(peak.statedHigh(), threshold)) {
        return State.POSSIBLE;
      }
      if (answer.excluded() != null) {
        return State.EXCLUDED;
      }
      if (peak.equals(Estimate.UNKNOWN)) {
        return State.UNKNOWN;
      }
      if (!Boolean.TRUE.equals(answer.complete()) || answer.clipped()) {
        return State.INCOMPLETE;
      }
      if (!peak.known()) {
        return State.WITHHELD;
      }
      // With no past to go on, the estimate is only that of the present.
      Answer.Outlook forecast = answer.forecast();
      return forecast != null && forecast.peak() == null ? State.UNKNOWN : State.BELOW;
    }

    private static boolean passes(@Nullable BigDecimal people, BigDecimal threshold) {
      return people != null && people.compareTo(threshold) > 0;
    }
  }

  /** All that an event is sent for, when it changes. A window with no future is calm in that. */
  public List<State> states() {
    return ended
        ? List.of()
        : List.of(present.state, forecast == null ? State.BELOW : forecast.state);
  }
}
