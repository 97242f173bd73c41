package throng.gateway.answer;

import org.jspecify.annotations.Nullable;
import throng.gateway.answer.Grounds.Basis;
import throng.index.counts.Approximation;
import throng.index.places.PresenceSum;

/**
 * The phones present in one epoch, as far as can be told, and what that rests on.
 *
 * @param own there if it is from a named place's own count
 */
public record EpochEstimate(Approximation present, Grounds grounds, @Nullable PresenceSum own) {
  /** A blank's forecast is no longer one if its range reaches so many times as high. */
  private static final double FILLING = 2;

  public EpochEstimate(Approximation present, Grounds grounds) {
    this(present, grounds, null);
  }

  boolean isBlank() {
    return grounds.basis() == Basis.BLANK;
  }

  /** That of a later epoch. Too few now are too few then, unless a crowd may come. */
  EpochEstimate later(Approximation forecast) {
    if (grounds.doubted() > 0 && grounds.basis() != Basis.RELEASED && !isBlank()) {
      return new EpochEstimate(forecast, grounds.predicting(Basis.UNKNOWN));
    }
    boolean blank =
        isBlank()
            && forecast.value() < present.high() + grounds.k()
            && forecast.high() < FILLING * present.high() + grounds.k();
    // Old positions lag, so a trend may be of a change that is over already.
    Approximation lagging =
        forecast.plus(
            new Approximation(0, present.below(), present.above()).times(grounds.doubted()));
    return new EpochEstimate(
        grounds.doubted() == 0 ? forecast : lagging,
        grounds.predicting(blank ? Basis.BLANK : Basis.RELEASED));
  }
}
