package throng.gateway.camara;

import static java.util.Objects.requireNonNull;

import throng.gateway.answer.Answer;
import throng.gateway.answer.Estimate;

/** CAMARA's answers have no field for gaps or coverage, so a count is given or it is not. */
final class CoverageThreshold {
  /** A smaller loss is within the error of an estimate. */
  private static final double LEAST = 0.99;

  private CoverageThreshold() {}

  /** Whether a count's numbers can stand without those two: next to no loss, and no gap. */
  static boolean suffices(Answer answer, int k) {
    if (Estimate.UNKNOWN.equals(answer.mean().estimate())
        && requireNonNull(answer.mean().count()).doubleValue() >= k) {
      // It is not for lack of people, so the forecast's history was not to be had.
      return false;
    }
    Double coverage = answer.coverage();
    return coverage != null && coverage >= LEAST && answer.gaps().isEmpty();
  }
}
