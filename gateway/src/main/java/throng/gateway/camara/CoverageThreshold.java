package throng.gateway.camara;

import org.jspecify.annotations.Nullable;
import throng.gateway.answer.Answer;
import throng.gateway.answer.Estimate;

/** CAMARA's answers have no field for gaps or coverage, so a count is given or it is not. */
final class CoverageThreshold {
  /**
   * For epochs that don't say if they are complete. A smaller loss is within an estimate's error.
   */
  private static final double LEAST = 0.99;

  private CoverageThreshold() {}

  /** Whether one of an answer's figures can stand without those two: no known loss, and no gap. */
  static boolean suffices(Answer answer, @Nullable Estimate figure) {
    if (Estimate.UNKNOWN.equals(figure) || Boolean.FALSE.equals(answer.complete())) {
      return false;
    }
    Double coverage = answer.coverage();
    return coverage != null && coverage >= LEAST && answer.gaps().isEmpty();
  }
}
