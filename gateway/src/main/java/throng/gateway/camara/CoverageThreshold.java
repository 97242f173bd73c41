package throng.gateway.camara;

import org.jspecify.annotations.Nullable;
import throng.gateway.answer.Answer;
import throng.gateway.answer.Estimate;

/** CAMARA's answers have no field for gaps or coverage, so a count is given or it is not. */
final class CoverageThreshold {
  /** A smaller loss is within the error of an estimate. */
  private static final double LEAST = 0.99;

  private CoverageThreshold() {}

  /**
   * Whether one of an answer's figures can stand without those two: next to no loss, and no gap.
   */
  static boolean suffices(Answer answer, @Nullable Estimate figure) {
    if (Estimate.UNKNOWN.equals(figure)) {
      return false;
    }
    Double coverage = answer.coverage();
    return coverage != null && coverage >= LEAST && answer.gaps().isEmpty();
  }
}
