package throng.gateway.answer;

import throng.gateway.answer.Grounds.Basis;
import throng.gateway.read.PlaceHours;
import throng.index.area.Area;
import throng.index.estimate.AreaDoubt;
import throng.index.places.PlaceAnswers;
import throng.index.places.PlaceErrors;
import throng.index.places.PlaceSample;
import throng.index.places.PresenceSum;
import throng.model.EpochTotals;

/** A named place's estimate for one epoch, from its own count. */
final class PlaceEstimator {
  private PlaceEstimator() {}

  static PlaceAnswers answers(Area outline, PlaceHours hours) {
    return new PlaceAnswers(
        outline.frame().epochs(),
        hours,
        new PlaceErrors(outline.figure(), hours.place().minStayMillis()));
  }

  static EpochEstimate estimate(
      Area outline, PlaceAnswers place, PlaceSample sample, EpochTotals totals) {
    PresenceSum own = PresenceSum.of(sample, place.errors());
    AreaDoubt doubt = outline.doubtIn(totals);
    // Without notes, nothing bounds those who have yet to prove their stay.
    boolean known = (sample.settled() || sample.noted()) && !doubt.hides(outline.figure());
    return new EpochEstimate(
        doubt.widen(own.estimate(), outline.figure()),
        Grounds.of(known ? basis(own) : Basis.UNKNOWN, sample.k(), totals).doubting(doubt),
        own);
  }

  static Basis basis(PresenceSum own) {
    if (!own.isBlank()) {
      return Basis.RELEASED;
    }
    return own.mayLackCrowd() ? Basis.UNCOUNTED : Basis.BLANK;
  }
}
