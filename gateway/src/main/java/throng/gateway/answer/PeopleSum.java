package throng.gateway.answer;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.operation.overlayng.OverlayNGRobust;
import throng.gateway.answer.Grounds.Basis;
import throng.gateway.question.QuestionPlan;
import throng.index.area.Area;
import throng.index.counts.Approximation;
import throng.index.counts.Total;
import throng.index.counts.Visits;
import throng.index.entries.EntryEstimator;
import throng.index.entries.EntryTerms;
import throng.index.places.PlaceAnswer;

/**
 * Everyone who was, or will be, there in a window of several epochs: those in its first, and those
 * who come. They come from up to three sources: stored cells, named places' own counts, and the
 * prediction.
 */
final class PeopleSum {
  /** Two outlines are of one place if they share so much. */
  private static final double MOSTLY = 0.99;

  private static final int FIRST_ESTIMATOR_BY_PART = 3;

  /** A place's {@link PlaceVisitors}. */
  private record Own(
      Area outline, PlaceAnswer visitors, long first, PlaceAnswer there, PlaceAnswer left) {}

  private final QuestionPlan plan;
  private final EntryEstimator entries = new EntryEstimator();
  private final List<Own> places = new ArrayList<>();

  // The stored epochs that are counted from cells.
  private long firstCellEpoch = Long.MAX_VALUE;
  private Total firstCells = Total.ZERO;
  private Total lastCells = Total.ZERO;
  private Total cells = Total.ZERO;

  // The predicted epochs.
  private Total passers = Total.ZERO;
  private double brought;
  private long predictedMax;
  private Approximation coming = Approximation.NOBODY;

  private @Nullable Approximation firstEstimate;
  private Approximation arrived = Approximation.NOBODY;

  PeopleSum(QuestionPlan plan) {
    this.plan = plan;
  }

  /** Is told each epoch's estimate, whatever its source, in order of time. */
  void see(Approximation present) {
    firstEstimate = firstEstimate == null ? present : firstEstimate;
  }

  /** Adds stored epochs, in order of time. */
  void add(EpochSums sums) {
    see(sums.atFirst());
    EpochSums.Cells its = sums.cells();
    if (its != null) {
      if (sums.first() < firstCellEpoch) {
        firstCellEpoch = sums.first();
        firstCells = its.first();
      }
      lastCells = its.last();
      cells = cells.plus(sums.sum().total());
      if (plan.estimates()) {
        entries.add(its.entries());
      }
    }
  }

  /** Adds the visitors of a place with this outline. */
  void addPlace(Area outline, PlaceVisitors own) {
    places.add(new Own(outline, own.all(), own.first(), own.there(), own.left()));
  }

  void addArrivals(Approximation more) {
    arrived = arrived.plusAlike(more);
  }

  /** Unknown unless the place was counted by its own outline in every epoch that has data. */
  Estimate arrivals(PartialSum whole) {
    if (places.isEmpty() || firstCellEpoch != Long.MAX_VALUE || !plan.window().closed()) {
      return Estimate.UNKNOWN;
    }
    EstimateSum epochs = whole.estimates();
    boolean blank = places.stream().allMatch(place -> place.visitors.blank());
    Grounds grounds = blank ? epochs.grounds() : epochs.grounds().or(Basis.RELEASED);
    Approximation number = withDoubt(arrived, Approximation.NOBODY, epochs.peak(), epochs);
    if (!Boolean.TRUE.equals(whole.complete(plan.window().length()))) {
      // Phones that a fault had silenced may seem to arrive again.
      number = number.holding(number.low() - epochs.peak().value());
    }
    number = number.ofShare(epochs.reached() * grounds.admitted());
    return requireNonNullElse(
        epochs.state(grounds, number, 0, Double.POSITIVE_INFINITY), Estimate.UNKNOWN);
  }

  /**
   * Adds the predicted epochs.
   *
   * @param passing those whom straight lines take through the area
   * @param atFirst those of them who are there from the start
   * @param max the sum of the epochs' {@code max}
   */
  void addPredicted(Total passing, Total atFirst, long max, double admitted, Projection forecast) {
    boolean followsCells = places.isEmpty() && plan.window().first() <= plan.window().newest();
    brought = passing.count() - (followsCells ? lastCells : atFirst).count();
    passers = passing;
    predictedMax = max;
    Approximation byVectors = EntryEstimator.coming(brought / admitted);
    coming = forecast.coming(byVectors);
  }

  boolean hasPlace() {
    return !places.isEmpty();
  }

  /** Whether no phone can have been counted twice. */
  private boolean isDistinct() {
    return places.size() == 1
        && places.get(0).visitors.parts() == 1
        && firstCellEpoch == Long.MAX_VALUE
        && plan.window().closed();
  }

  /** Takes the sum of the same epochs, and version 1's different visitors if they are known. */
  Answer.People people(PartialSum whole, Optional<Answer.People> distinct) {
    Answer.Method method =
        method(distinct.isPresent() || (whole.isEmpty() && DistinctVisitors.suits(plan)), whole);
    if (whole.isEmpty()) {
      return new Answer.People(null, null, null, method, null);
    }
    return switch (method) {
      case SNAPSHOT ->
          of(whole.total(), method).with(plan.estimates() ? whole.peakEstimate() : null);
      case PREDICTED -> of(passers, method).with(estimate(whole, passers.min(), passers.max()));
      case DISTINCT -> distinct.orElseGet(() -> visitors(whole, method));
      case DISTINCT_BY_PART, VISITS -> visitors(whole, method);
    };
  }

  private Answer.Method method(boolean bySlots, PartialSum whole) {
    if (plan.window().first() > plan.window().newest()) {
      return Answer.Method.PREDICTED;
    }
    if (plan.window().length() == 1) {
      return Answer.Method.SNAPSHOT;
    }
    if (bySlots || isDistinct()) {
      return Answer.Method.DISTINCT;
    }
    // Earlier epochs' answers are closed, and called these visits too.
    return hasPlace() && whole.estimates().grounds().estimator() >= FIRST_ESTIMATOR_BY_PART
        ? Answer.Method.DISTINCT_BY_PART
        : Answer.Method.VISITS;
  }

  private static Answer.People of(Total total, Answer.Method method) {
    return Answer.People.of(total.count(), total.min(), total.max(), method);
  }

  /** For a window that starts in a stored epoch, and has one that is not a gap. */
  private Answer.People visitors(PartialSum whole, Answer.Method method) {
    double count = Visits.estimate(firstCells, lastCells, cells);
    if (!startsWithCells()) {
      count = Math.max(0, count - firstCells.count());
    }
    long min = whole.peakMin();
    long max = cells.max() + predictedMax;
    // Vectors miss those who arrive without one, but all who were there at once had come.
    double least = whole.peak();
    for (int i = 0; i < places.size(); i++) {
      Own place = places.get(i);
      long there =
          isFirst(place) ? 0 : Math.round(kept(i, place.there.count(), PlaceAnswer::count));
      count += place.visitors.count() - there;
      min = Math.max(min, (long) place.visitors.min());
      least = Math.max(least, place.visitors.count());
      max += (long) place.visitors.max();
    }
    count = Math.max(count + Math.max(0, brought), least);
    max = Math.max(max, min);
    return Answer.People.of(Math.min((double) max, count), min, max, method)
        .with(estimate(whole, min, max));
  }

  /** No fewer than were there at once. */
  private @Nullable Estimate estimate(PartialSum whole, long min, long max) {
    if (!plan.estimates()) {
      return null;
    }
    Grounds grounds = whole.estimates().grounds();
    Approximation visits = startsWithCells() ? requireNonNull(firstEstimate) : Approximation.NOBODY;
    Approximation came = entries.entries();
    double fewest = Math.max(0, visits.low()) + Math.max(0, came.low());
    visits = visits.plus(came);
    if (entries.borrowed() > 0) {
      visits = visits.holding(visits.low() + entries.borrowed() * (fewest - visits.low()));
    }
    Approximation least = whole.estimates().peak();
    for (int i = 0; i < places.size(); i++) {
      Own place = places.get(i);
      Approximation own = place.visitors.estimate();
      visits = visits.plus(isFirst(place) ? own : newcomers(i));
      least = least.max(own);
      // A quiet place may be blank in every epoch, and still have had a crowd in all.
      grounds = place.visitors.blank() ? grounds : grounds.or(Basis.RELEASED);
    }
    if (coming.low() >= grounds.k()) {
      grounds = grounds.or(Basis.RELEASED);
    }
    // However many have lately come, it may be that nobody else does.
    visits = visits.plus(coming).holding(visits).max(least);
    visits =
        withDoubt(visits, least, least, whole.estimates()).ofShare(whole.estimates().reached());
    return whole.estimates().state(grounds, visits, (double) min, (double) max);
  }

  /**
   * Positions that are minutes apart miss those who pass, and coarse ones jump in and out. So as
   * far as they are such, the range is from nobody coming or going to everybody driving through.
   */
  private Approximation withDoubt(
      Approximation visits, Approximation fewest, Approximation atOnce, EstimateSum epochs) {
    double worst = epochs.grounds().doubted();
    if (worst == 0) {
      return visits;
    }
    long unseen = places.isEmpty() ? plan.window().predicted() : plan.window().length();
    double driving =
        EntryTerms.ifDriving(plan.area().figure(), unseen * plan.epochs().lengthMillis())
            * atOnce.value();
    return visits.plusAlike(
        new Approximation(
            0,
            (visits.low() - fewest.low()) * epochs.doubted(),
            driving * (places.isEmpty() ? worst : epochs.doubted())));
  }

  /**
   * Those at a place's start were counted before it, unless its name was given to other ground.
   * Then as many were as stand on the old ground, though any may have moved with the name.
   */
  private Approximation newcomers(int i) {
    Own place = places.get(i);
    Approximation all = place.visitors.estimate();
    Approximation came = all.plusAlike(Approximation.normal(-place.there.estimate().value(), 0));
    Approximation either = sameGround(i) < MOSTLY ? came.holding(all) : came;
    double kept = kept(i, place.there.estimate().value(), left -> left.estimate().value());
    return either.at(Math.max(0, all.value() - kept));
  }

  /**
   * How many of those at a place's start were in the shape before. It goes by the share of the
   * smaller shape that is in both, since a margin around a crowd does not make it another. Those
   * beyond what the old shape held are the new ground's.
   */
  private double kept(int place, double there, ToDoubleFunction<PlaceAnswer> number) {
    double same = sameGround(place);
    double ofSmaller = same * Math.max(1, ground(place).getArea() / ground(place - 1).getArea());
    return same < MOSTLY
        ? Math.min(ofSmaller * there, number.applyAsDouble(places.get(place - 1).left))
        : ofSmaller * there;
  }

  /** The share of a place's ground that had its name before it did. */
  private double sameGround(int place) {
    return OverlayNGRobust.overlay(ground(place), ground(place - 1), OverlayNG.INTERSECTION)
            .getArea()
        / ground(place).getArea();
  }

  private Geometry ground(int place) {
    return places.get(Math.max(0, place)).outline.geometry();
  }

  private boolean startsWithCells() {
    return places.isEmpty() || firstCellEpoch < places.get(0).first;
  }

  private boolean isFirst(Own place) {
    return !startsWithCells() && place.first == places.get(0).first;
  }
}
