package throng.gateway.answer;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.gateway.answer.EpochEstimate.Basis;
import throng.gateway.question.QuestionPlan;
import throng.gateway.read.PlaceHours;
import throng.index.area.Area;
import throng.index.counts.Approximation;
import throng.index.counts.Counts;
import throng.index.counts.Total;
import throng.index.counts.Visits;
import throng.index.estimate.EntryEstimator;
import throng.index.places.PlaceAnswer;
import throng.index.places.PlaceAnswers;
import throng.index.places.PlaceSample;
import throng.index.places.PresenceSum;
import throng.protocol.EpochSummary;

/**
 * Everyone who was, or will be, there in a window of several epochs: those in its first, and those
 * who come. They come from up to three sources: stored cells, named places' own counts, and the
 * prediction.
 */
final class PeopleSum {
  private static final Approximation NOBODY = new Approximation(0, 0);

  /** A place's different visitors, and those of them who were there in its first epoch. */
  private record Own(PlaceAnswer visitors, PlaceSample first) {}

  private final QuestionPlan plan;
  private final EntryEstimator entries = new EntryEstimator();
  private final List<Own> places = new ArrayList<>();

  // The stored epochs that are counted from cells.
  private long firstCellEpoch = Long.MAX_VALUE;
  private Total firstCells = Total.ZERO;
  private Total lastCells = Total.ZERO;
  private Total cells = Total.ZERO;

  // The predicted epochs.
  private double brought;
  private long predictedMax;
  private @Nullable Approximation coming;

  private @Nullable Approximation firstEstimate;

  PeopleSum(QuestionPlan plan) {
    this.plan = plan;
  }

  /** Is told each epoch's estimate, whatever its source, in order of time. */
  void see(Approximation present) {
    firstEstimate = firstEstimate == null ? present : firstEstimate;
  }

  void addCells(Area area, Counts counts, EpochSummary summary, Total total) {
    if (summary.epoch() < firstCellEpoch) {
      firstCellEpoch = summary.epoch();
      firstCells = total;
    }
    lastCells = total;
    cells = cells.plus(total);
    entries.add(area.frame(), area.outlineCells(), counts, summary.epoch(), summary.totals());
  }

  /** Adds a place's visitors in the epochs {@code [from, to)}, if it was counted in any. */
  void addPlace(PlaceHours hours, long from, long to) {
    PlaceSample first = hours.first(from, to);
    if (first != null) {
      PlaceAnswers answers = new PlaceAnswers(plan.epochs(), hours, hours.place().minStayMillis());
      places.add(new Own(answers.visitors(from, to), first));
    }
  }

  /**
   * Adds the predicted epochs.
   *
   * @param passing those whom straight lines take through the area
   * @param atFirst those of them who are there from the start
   * @param max the sum of the epochs' {@code max}
   */
  void addPredicted(Total passing, Total atFirst, long max, @Nullable Approximation forecast) {
    boolean followsCells = places.isEmpty() && plan.window().first() <= plan.window().newest();
    brought = passing.count() - (followsCells ? lastCells : atFirst).count();
    predictedMax = max;
    coming = forecast == null ? EntryEstimator.coming(brought) : forecast;
  }

  boolean hasPlace() {
    return !places.isEmpty();
  }

  /** Whether no phone can have been counted twice. */
  boolean isDistinct() {
    return places.size() == 1
        && places.get(0).visitors.parts() == 1
        && firstCellEpoch == Long.MAX_VALUE
        && plan.window().closed();
  }

  /** For a window that starts in a stored epoch, and has one that is not a gap. */
  Answer.People people(PartialSum whole, Answer.Method method) {
    double count = Visits.estimate(firstCells, lastCells, cells);
    if (!startsWithCells()) {
      count = Math.max(0, count - firstCells.count());
    }
    long min = whole.peakMin();
    long max = cells.max() + predictedMax;
    // Vectors miss those who arrive without one, but all who were there at once had come.
    double least = whole.peak();
    for (Own place : places) {
      int there = isFirst(place) ? 0 : place.first.entry().present();
      count += place.visitors.count() - there;
      min = Math.max(min, (long) place.visitors.min());
      least = Math.max(least, place.visitors.count());
      max += (long) place.visitors.max();
    }
    count = Math.max(count + Math.max(0, brought), least);
    max = Math.max(max, min);
    return Answer.People.of(Math.min((double) max, count), min, max, method).with(estimate(whole));
  }

  /** No fewer than were there at once. */
  @Nullable Estimate estimate(PartialSum whole) {
    Basis basis = whole.estimates().basis();
    Approximation visits = startsWithCells() ? requireNonNull(firstEstimate) : NOBODY;
    visits = visits.plus(entries.entries());
    Approximation peak = whole.estimates().peak();
    double least = peak.value();
    for (Own place : places) {
      Approximation own = place.visitors.estimate();
      if (own == null) {
        return Estimate.UNKNOWN;
      }
      visits =
          visits.plus(isFirst(place) ? own : own.without(PresenceSum.of(place.first).estimate()));
      least = Math.max(least, own.value());
      // A quiet place may be blank in every epoch, and still have had a crowd in all.
      basis = basis.or(Basis.RELEASED);
    }
    visits = coming == null ? visits : visits.plus(coming);
    double sd = hasPlace() ? visits.sd() : Math.max(visits.sd(), peak.sd());
    return basis.state(new Approximation(Math.max(visits.value(), least), sd));
  }

  private boolean startsWithCells() {
    return places.isEmpty() || firstCellEpoch < places.get(0).first.epoch();
  }

  private boolean isFirst(Own place) {
    return !startsWithCells() && place.first.epoch() == places.get(0).first.epoch();
  }
}
