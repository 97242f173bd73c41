package throng.gateway.answer;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import throng.gateway.read.PlaceHours;
import throng.gateway.read.SpanCounts;
import throng.index.area.Area;
import throng.index.counts.Counts;
import throng.index.counts.Total;
import throng.index.estimate.AreaEstimator;
import throng.index.places.PlaceSample;
import throng.model.Coverage;
import throng.model.EpochTotals;
import throng.protocol.EpochSummary;

/**
 * Which stored epochs may teach a forecast, and what they teach: the people who would have been
 * counted, had no report been lost. It is NaN where that can't be told.
 */
public final class Lessons {
  /** A larger loss of reports may have fallen far more on some areas than on others. */
  private static final double LEAST_REACHED = 0.875;

  /**
   * What one epoch teaches.
   *
   * @param withheld whether an answer about it has no estimate, so that {@code people} is a guess
   * @param above how far its range reaches over {@code people}
   */
  public record Lesson(double people, boolean withheld, double above) {
    public static final Lesson NONE = new Lesson(Double.NaN, false, 0);
  }

  private Lessons() {}

  /**
   * Whether a forecast may learn from an epoch. The last five minutes need only a {@link #reached},
   * since an overload must not hide a crowd's trend.
   */
  public static boolean teaches(Area area, EpochSummary summary) {
    return teaches(area.coverageIn(summary.totals()), summary.totals());
  }

  /** The same, for an area with this coverage. */
  public static boolean teaches(Coverage coverage, EpochTotals totals) {
    return !coverage.isIncomplete() && !Double.isNaN(reached(coverage, totals));
  }

  /**
   * The share of an area's phones that an epoch reached, but for shedding, which estimates make up
   * for. It is NaN if the epoch can't be compared with others.
   */
  public static double reached(Area area, EpochSummary summary) {
    return reached(area.coverageIn(summary.totals()), summary.totals());
  }

  private static double reached(Coverage coverage, EpochTotals totals) {
    double reached = coverage.share() / AreaEstimator.admitted(totals);
    return reached >= LEAST_REACHED ? reached : Double.NaN;
  }

  /** From an area's cells. */
  public static Lesson of(Area area, Counts counts, EpochSummary summary) {
    Total total = CellEstimator.total(area, counts, summary);
    EpochEstimate estimate = CellEstimator.estimate(area, counts, summary, total);
    return lesson(estimate, total.min(), reached(area, summary));
  }

  /** The same by epoch, for those of some spans' epochs that are wanted. */
  public static Map<Long, Lesson> of(
      List<SpanCounts> spans, BiPredicate<Area, EpochSummary> wanted) {
    Map<Long, Lesson> lessons = new HashMap<>();
    for (SpanCounts span : spans) {
      Counts counts = span.counts().get();
      span.present().stream()
          .filter(at -> wanted.test(span.area(), at))
          .forEach(at -> lessons.put(at.epoch(), of(span.area(), counts, at)));
    }
    return lessons;
  }

  /** From a named place's own count. Takes its outline in that epoch's frame. */
  public static Lesson of(Area outline, PlaceHours hours, EpochSummary summary) {
    return sample(outline, hours, summary)
        .map(
            own ->
                PlaceEstimator.estimate(
                    outline, PlaceEstimator.answers(outline, hours), own, summary.totals()))
        .map(estimate -> lesson(estimate, 0, reached(outline, summary)))
        .orElse(Lesson.NONE);
  }

  private static Lesson lesson(EpochEstimate estimate, long min, double reached) {
    Estimate stated =
        estimate.grounds().state(estimate.present(), (double) min, Double.POSITIVE_INFINITY);
    return new Lesson(
        estimate.present().value() / reached,
        stated != null && !stated.known(),
        estimate.present().above() / reached);
  }

  /** Until a place has settled, its count lacks those who have yet to prove their stay. */
  static Optional<PlaceSample> sample(Area outline, PlaceHours hours, EpochSummary summary) {
    return Optional.ofNullable(hours.at(summary.epoch()))
        .filter(PlaceSample::settled)
        .filter(own -> !Double.isNaN(reached(outline, summary)));
  }
}
