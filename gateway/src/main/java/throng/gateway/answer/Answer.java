package throng.gateway.answer;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.gateway.question.KeyClock;
import throng.gateway.question.Window;
import throng.gateway.scale.Factor;
import throng.gateway.scale.PhoneShares.Share;

/**
 * The answer to a count, field for field as partners get it. A number is null where there is no
 * data to work it out from. Nothing here may depend on when, or on which gateway, a closed window
 * was asked about.
 *
 * @param asOf the newest epoch, if the window is open
 * @param usual there only if it was asked for and there is no series
 * @param forecast there only if it was asked for and the window is open
 * @param complete false if any epoch used is not; null if that is unknown, or there is a gap
 * @param coverage the lowest of any epoch used; null if there is none, or one is unknown
 * @param withheldAtMost k-1 for each blank tile that the area overlaps, in the worst epoch
 * @param dataShare the share of its epochs that are not gaps
 * @param clipped whether part of the area was outside the service area
 * @param blur the mean accuracy of its positions in metres, if enough are old or coarse
 * @param uncounted whether it has no estimate because a crowd may be there that is not yet counted
 * @param excluded the share of its ground and time that is excluded, if any is
 */
public record Answer(
    Instant from,
    Instant to,
    boolean closed,
    @JsonProperty("as_of") @JsonInclude(Include.NON_NULL) @Nullable Instant asOf,
    People people,
    Peak peak,
    Mean mean,
    @JsonUnwrapped @Nullable Usual usual,
    @JsonInclude(Include.NON_NULL) @Nullable List<Point> series,
    @JsonInclude(Include.NON_NULL) @Nullable Outlook forecast,
    List<Gap> gaps,
    @Nullable Boolean complete,
    @Nullable Double coverage,
    @JsonProperty("withheld_at_most") @Nullable Long withheldAtMost,
    @JsonProperty("data_share") BigDecimal dataShare,
    boolean clipped,
    @JsonInclude(Include.NON_NULL) @Nullable Integer blur,
    @JsonInclude(Include.NON_DEFAULT) boolean uncounted,
    @JsonInclude(Include.NON_NULL) @Nullable BigDecimal excluded,
    @JsonUnwrapped @Nullable Extras extras) {

  /**
   * For epochs that don't say if they are complete. A smaller loss is within an estimate's error.
   */
  private static final double LEAST_COVERAGE = 0.99;

  /** Whether it has a gap or a known loss of phones. */
  public boolean mayBeShort() {
    return hasLoss(complete, coverage) || !gaps.isEmpty();
  }

  private static boolean hasLoss(@Nullable Boolean complete, @Nullable Double coverage) {
    return Boolean.FALSE.equals(complete) || coverage == null || coverage < LEAST_COVERAGE;
  }

  public boolean allExcluded() {
    return ExcludedMarks.isAll(excluded);
  }

  /** As a key with this clock may see it: a peak's time is the start of its step. */
  public Answer by(KeyClock clock) {
    if (!clock.isCoarse()) {
      return this;
    }
    Instant step = peak.time == null ? null : clock.startOfStep(peak.time);
    return with(
        new Peak(step, peak.over, peak.count, peak.min, peak.max, peak.estimate),
        forecast == null || forecast.peakTime == null
            ? forecast
            : new Outlook(
                forecast.from,
                forecast.peak,
                clock.startOfStep(forecast.peakTime),
                forecast.mean,
                forecast.earlierDays),
        series);
  }

  /** The whole window as one step. */
  Point asPoint() {
    return new Point(
        from,
        mean.count,
        mean.min,
        mean.max,
        peak.count,
        !closed,
        forecast == null ? null : forecast.mean,
        complete,
        coverage,
        withheldAtMost,
        dataShare,
        mean.estimate,
        usual,
        people,
        excluded,
        extras);
  }

  Answer with(Outlook outlook, @Nullable List<Point> points) {
    return with(peak, outlook, points);
  }

  private Answer with(Peak highest, @Nullable Outlook outlook, @Nullable List<Point> points) {
    return new Answer(
        from,
        to,
        closed,
        asOf,
        people,
        highest,
        mean,
        usual,
        points,
        outlook,
        gaps,
        complete,
        coverage,
        withheldAtMost,
        dataShare,
        clipped,
        blur,
        uncounted,
        excluded,
        extras);
  }

  /** How {@link People} were counted. */
  public enum Method {
    @JsonProperty("snapshot")
    SNAPSHOT,
    @JsonProperty("distinct")
    DISTINCT,
    @JsonProperty("distinct_by_part")
    DISTINCT_BY_PART,
    @JsonProperty("visits")
    VISITS,
    @JsonProperty("predicted")
    PREDICTED
  }

  /**
   * How many were, or will be, there at some time in the window.
   *
   * @param atOnce of a point, the estimate of its peak, which its visitors in people may not be
   *     under
   */
  public record People(
      @Nullable BigDecimal count,
      @Nullable BigDecimal min,
      @Nullable BigDecimal max,
      Method method,
      @JsonInclude(Include.NON_NULL) @Nullable Estimate estimate,
      @JsonIgnore @Nullable Estimate atOnce) {
    People(
        @Nullable BigDecimal count,
        @Nullable BigDecimal min,
        @Nullable BigDecimal max,
        Method method,
        @Nullable Estimate estimate) {
      this(count, min, max, method, estimate, null);
    }

    static People of(double count, long min, long max, Method method) {
      return new People(
          Decimals.of(count), BigDecimal.valueOf(min), BigDecimal.valueOf(max), method, null);
    }

    People with(@Nullable Estimate itsEstimate) {
      return new People(count, min, max, method, itsEstimate, atOnce);
    }

    People withPeak(@Nullable Estimate peak) {
      return new People(count, min, max, method, estimate, peak);
    }
  }

  /**
   * The highest count and its time, the highest min, the highest max and the highest estimate.
   *
   * @param over the length of an epoch
   */
  public record Peak(
      @Nullable Instant time,
      String over,
      @Nullable BigDecimal count,
      @Nullable BigDecimal min,
      @Nullable BigDecimal max,
      @JsonInclude(Include.NON_NULL) @Nullable Estimate estimate) {}

  /** The mean over the epochs that are not gaps. */
  public record Mean(
      @Nullable BigDecimal count,
      @Nullable BigDecimal min,
      @Nullable BigDecimal max,
      @JsonInclude(Include.NON_NULL) @Nullable Estimate estimate) {}

  /**
   * One step of the series: the means, highest count and caveats of an answer about it alone.
   *
   * @param predicted whether any of its epochs is
   * @param forecast the estimated mean of those that are
   * @param usual and {@code people} are there if they were asked for
   */
  public record Point(
      Instant time,
      @Nullable BigDecimal count,
      @Nullable BigDecimal min,
      @Nullable BigDecimal max,
      @Nullable BigDecimal peak,
      boolean predicted,
      @Nullable BigDecimal forecast,
      @Nullable Boolean complete,
      @Nullable Double coverage,
      @Nullable Long withheldAtMost,
      BigDecimal dataShare,
      @Nullable Estimate estimate,
      @Nullable Usual usual,
      @Nullable People people,
      @Nullable BigDecimal excluded,
      @Nullable Extras extras) {

    /** As {@link Answer#mayBeShort}. */
    public boolean mayBeShort() {
      return hasLoss(complete, coverage) || dataShare.compareTo(BigDecimal.ONE) < 0;
    }

    /** Those present in its epochs, under one factor. */
    public Share share(Factor factor, Window epochs) {
      return Estimate.share(
          factor, dataShare.doubleValue() * (double) epochs.length(), estimate, count, max);
    }

    Point with(BigDecimal mean) {
      return new Point(
          time,
          count,
          min,
          max,
          peak,
          predicted,
          mean,
          complete,
          coverage,
          withheldAtMost,
          dataShare,
          estimate,
          usual,
          people,
          excluded,
          extras);
    }
  }

  /**
   * The forecast of people present, over the predicted epochs.
   *
   * @param from the first of those epochs
   * @param earlierDays how many days or events were compared with today
   */
  public record Outlook(
      Instant from,
      @Nullable BigDecimal peak,
      @JsonProperty("peak_time") @Nullable Instant peakTime,
      @Nullable BigDecimal mean,
      @JsonProperty("earlier_days") int earlierDays) {
    /** Says so in every answer, for a reader who has not seen the manual. */
    @JsonProperty
    public boolean estimate() {
      return true;
    }
  }

  /**
   * The people who are usually present at that time of the week.
   *
   * @param level null if that is not known
   * @param withheld whether that is because the earlier weeks' counts had no estimate
   */
  public record Usual(
      @JsonProperty("usual") @Nullable Long level,
      @JsonProperty("usual_withheld") @JsonInclude(Include.NON_DEFAULT) boolean withheld) {
    static final Usual UNKNOWN = new Usual(null, false);

    /** Takes the level or NaN. Like a place's mean, it is only a guess if most was withheld. */
    public static Usual of(double level, double withheldShare) {
      boolean withheld = withheldShare > 0.5;
      return Double.isNaN(level)
          ? UNKNOWN
          : new Usual(withheld ? null : Math.round(level), withheld);
    }
  }

  /** A time without data. */
  public record Gap(Instant from, Instant to) {}
}
