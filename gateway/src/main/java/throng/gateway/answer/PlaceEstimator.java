package throng.gateway.answer;

import static java.util.Objects.requireNonNull;

import throng.gateway.answer.Grounds.Basis;
import throng.gateway.read.PlaceHours;
import throng.index.area.Area;
import throng.index.counts.Total;
import throng.index.estimate.AreaDoubt;
import throng.index.places.PlaceAnswers;
import throng.index.places.PlaceErrors;
import throng.index.places.PlaceSample;
import throng.index.places.PresenceSum;
import throng.model.Coverage;
import throng.model.EpochTotals;

/** A named place's estimate for one epoch, from its own count. */
final class PlaceEstimator {
  /** As {@link PartialSum#add(long, Total, EpochEstimate, Coverage, long)}. */
  interface Sum {
    void add(long epoch, Total total, EpochEstimate estimate, Coverage coverage, long withheld);
  }

  private final PlaceErrors errors;
  private final AreaDoubt doubt;
  private final boolean hidden;
  private final Grounds released;

  /** For any epochs that have these totals. */
  PlaceEstimator(Area outline, PlaceErrors errors, int k, EpochTotals totals) {
    this.errors = errors;
    doubt = outline.doubtIn(totals);
    hidden = doubt.hides(errors.figure());
    released = Grounds.of(Basis.RELEASED, k, totals).doubting(doubt);
  }

  static PlaceAnswers answers(Area outline, PlaceHours hours) {
    return new PlaceAnswers(
        outline.frame().epochs(),
        hours,
        new PlaceErrors(outline.figure(), hours.place().minStayMillis()));
  }

  static EpochEstimate estimate(
      Area outline, PlaceAnswers place, PlaceSample sample, EpochTotals totals) {
    return new PlaceEstimator(outline, place.errors(), sample.k(), totals).estimate(sample);
  }

  EpochEstimate estimate(PlaceSample sample) {
    PresenceSum own = PresenceSum.of(sample, errors);
    // Without notes, nothing bounds those who have yet to prove their stay.
    Basis basis = (sample.settled() || sample.noted()) && !hidden ? basis(own) : Basis.UNKNOWN;
    return new EpochEstimate(
        doubt.widen(own.estimate(), errors.figure()),
        basis == Basis.RELEASED ? released : released.with(basis),
        own);
  }

  /** Gives a sample's estimate to a sum, with all else that it needs of the epoch. */
  void estimate(PlaceSample sample, Coverage coverage, Sum sum) {
    EpochEstimate estimate = estimate(sample);
    PresenceSum own = requireNonNull(estimate.own());
    sum.add(
        sample.epoch(),
        Total.atLeast(sample.entry().present(), own.most()),
        estimate,
        coverage,
        own.isBlank() ? own.most() : 0);
  }

  /** Whether any of the place's positions are old or coarse. */
  boolean hasDoubt() {
    return doubt.share() != 0;
  }

  PlaceErrors errors() {
    return errors;
  }

  Grounds grounds() {
    return released;
  }

  static Basis basis(PresenceSum own) {
    if (!own.isBlank()) {
      return Basis.RELEASED;
    }
    return own.mayLackCrowd() ? Basis.UNCOUNTED : Basis.BLANK;
  }
}
