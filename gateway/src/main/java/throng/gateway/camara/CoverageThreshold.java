package throng.gateway.camara;

import org.jspecify.annotations.Nullable;
import throng.gateway.answer.Estimate;

/** CAMARA's answers have no field for gaps or coverage, so a count is given or it is not. */
final class CoverageThreshold {
  private CoverageThreshold() {}

  /** Whether one of an answer's figures can stand without those two: no known loss, and no gap. */
  static boolean suffices(boolean mayBeShort, @Nullable Estimate figure) {
    return !Estimate.UNKNOWN.equals(figure) && !mayBeShort;
  }
}
