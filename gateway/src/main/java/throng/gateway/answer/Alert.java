package throng.gateway.answer;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.base.Ascii;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.EnumSet;
import java.util.Set;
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
    Level unknown = new Level(State.UNKNOWN, Estimate.UNKNOWN, null, Set.of());
    return new Alert(above, unknown, withForecast ? unknown : null, true);
  }

  /** From the most urgent. Only {@link #BELOW} is calm. */
  public enum State {
    ABOVE,
    /** The estimate is not above the threshold, but its range reaches over it. */
    POSSIBLE,
    /** Some or all of the ground is excluded, and any number may be on it. */
    EXCLUDED,
    /** There is no data, or nothing can be said from it. */
    UNKNOWN,
    /** The estimate is not above the threshold, but phones may be missing from it. */
    INCOMPLETE,
    /** Too few are there for an estimate, but they may still pass so low a threshold. */
    WITHHELD,
    /** Everyone is known to be counted, and the range or bound is at or under the threshold. */
    BELOW;

    @JsonValue
    String word() {
      return Ascii.toLowerCase(name());
    }
  }

  /** Why a count may miss a crowd. A more urgent state does not hide it. */
  public enum Lack {
    /** It is not known to be complete, or there is no data. */
    PHONES,
    /** Some of the area is excluded, or lies outside the service area. */
    GROUND;

    @JsonValue
    String word() {
      return Ascii.toLowerCase(name());
    }
  }

  /** The highest estimate of some epochs, and its time if that is known. */
  public record Level(
      State state,
      Estimate estimate,
      @Nullable Instant time,
      @JsonInclude(Include.NON_EMPTY) Set<Lack> lacks) {
    public static Level of(Answer answer, BigDecimal threshold) {
      Figure figure = Figure.of(answer);
      Answer.Outlook forecast = answer.forecast();
      return new Level(
          figure.state(threshold),
          figure.estimate,
          forecast == null ? answer.from() : forecast.peakTime(),
          forecast == null ? figure.lacks() : Set.of());
    }

    public Level in(State debounced, Set<Lack> debouncedLacks) {
      return new Level(debounced, estimate, time, debouncedLacks);
    }
  }

  /**
   * What a state goes by.
   *
   * @param max bounds those who are too few for an estimate
   * @param unforeseen whether it is a forecast with no past to go on, and so only the present
   */
  public record Figure(
      Estimate estimate,
      @Nullable BigDecimal max,
      boolean complete,
      boolean clipped,
      boolean excluded,
      boolean unforeseen) {
    /**
     * Of an answer's peak. A prediction's {@code max} takes in all who could come by, and is no
     * bound on a forecast of too few. That is calm, and the present shows if the threshold is
     * lower.
     */
    public static Figure of(Answer answer) {
      Estimate peak = requireNonNullElse(answer.peak().estimate(), Estimate.UNKNOWN);
      Answer.Outlook forecast = answer.forecast();
      return new Figure(
          peak,
          answer.closed() ? Extras.inUnit(answer.peak().max(), answer.extras()) : BigDecimal.ZERO,
          Boolean.TRUE.equals(answer.complete()),
          answer.clipped(),
          answer.excluded() != null,
          peak.known() && forecast != null && forecast.peak() == null);
    }

    /** Of a point that is one stored epoch. */
    public static Figure of(Answer.Point point, boolean clipped) {
      return new Figure(
          requireNonNullElse(point.estimate(), Estimate.UNKNOWN),
          Extras.inUnit(point.max(), point.extras()),
          Boolean.TRUE.equals(point.complete()),
          clipped,
          point.excluded() != null,
          false);
    }

    public State state(BigDecimal threshold) {
      if (isOver(threshold)) {
        return State.ABOVE;
      }
      if (passes(estimate.statedHigh(), threshold)) {
        return State.POSSIBLE;
      }
      if (excluded) {
        return State.EXCLUDED;
      }
      if (estimate.equals(Estimate.UNKNOWN)) {
        return State.UNKNOWN;
      }
      if (!complete || clipped) {
        return State.INCOMPLETE;
      }
      if (!isAtMost(threshold)) {
        return State.WITHHELD;
      }
      return unforeseen ? State.UNKNOWN : State.BELOW;
    }

    public Set<Lack> lacks() {
      Set<Lack> lacks = EnumSet.noneOf(Lack.class);
      if (!complete || (estimate.equals(Estimate.UNKNOWN) && !excluded)) {
        lacks.add(Lack.PHONES);
      }
      if (excluded || clipped) {
        lacks.add(Lack.GROUND);
      }
      return lacks;
    }

    public boolean isOver(BigDecimal level) {
      return passes(estimate.statedValue(), level);
    }

    /** By its estimate, or by its bound if too few are there for one. */
    public boolean isAtMost(BigDecimal level) {
      return estimate.known()
          ? !isOver(level)
          : estimate.equals(Estimate.TOO_FEW) && max != null && !passes(max, level);
    }

    private static boolean passes(@Nullable BigDecimal people, BigDecimal threshold) {
      return people != null && people.compareTo(threshold) > 0;
    }
  }

  /** All that an event is sent for, when it changes. */
  public record States(State present, Set<Lack> lacks, State forecast, boolean ended) {
    public static final States CALM = new States(State.BELOW, Set.of(), State.BELOW, false);
    private static final States ENDED = new States(State.UNKNOWN, Set.of(), State.UNKNOWN, true);
  }

  /** A window with no future is calm in that. */
  public States states() {
    return ended
        ? States.ENDED
        : new States(
            present.state, present.lacks, forecast == null ? State.BELOW : forecast.state, false);
  }
}
