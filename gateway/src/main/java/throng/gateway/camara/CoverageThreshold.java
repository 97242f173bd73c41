package throng.gateway.camara;

import throng.gateway.answer.Answer;

/** CAMARA's answers have no field for gaps or coverage, so a count is given or it is not. */
final class CoverageThreshold {
  private CoverageThreshold() {}

  /** Whether a count's numbers can stand without those two: no report was lost, and no gap. */
  static boolean suffices(Answer answer) {
    Double coverage = answer.coverage();
    return coverage != null && coverage == 1 && answer.gaps().isEmpty();
  }
}
