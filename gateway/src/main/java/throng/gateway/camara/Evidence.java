package throng.gateway.camara;

import java.time.Duration;
import throng.gateway.answer.Answer;
import throng.index.Frame;

/** CAMARA's answers have no field for gaps or coverage, so a count is given or it is not. */
final class Evidence {
  private Evidence() {}

  /**
   * Whether a count's numbers can stand without those two: no report was lost, and there is no gap.
   * Before the rules were revised, half of the time could be gaps.
   */
  static boolean suffices(Frame frame, Answer answer) {
    Double coverage = answer.coverage();
    long missing =
        answer.gaps().stream()
            .mapToLong(gap -> Duration.between(gap.from(), gap.to()).toMillis())
            .sum();
    long allowed =
        frame.revised(frame.epochs().at(answer.to().toEpochMilli() - 1))
            ? 0
            : Duration.between(answer.from(), answer.to()).toMillis() / 2;
    return coverage != null && coverage == 1 && missing <= allowed;
  }
}
