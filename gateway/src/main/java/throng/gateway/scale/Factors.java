package throng.gateway.scale;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import throng.gateway.question.QuestionPlan;
import throng.gateway.question.Window;

/** One question's factors, in runs of epochs that have one scale and one shape. */
public record Factors(List<Run> runs) {
  /**
   * The epochs {@code [first, end)}.
   *
   * @param byPoint if they differ, those of each point of the series that has any of the epochs
   */
  public record Run(long first, long end, Factor factor, List<Factor> byPoint) {}

  /** Of some of the epochs. */
  public Factor over(Window window) {
    return over(window, Run::factor);
  }

  public Factor ofPoint(QuestionPlan plan, int point) {
    return over(
        plan.windowOf(point),
        run ->
            run.byPoint.isEmpty() ? run.factor : run.byPoint.get(point - plan.pointOf(run.first)));
  }

  private Factor over(Window window, Function<Run, Factor> factor) {
    List<Factor.Weighted> parts = new ArrayList<>();
    for (Run run : runs) {
      long epochs = Math.min(run.end, window.end()) - Math.max(run.first, window.first());
      if (epochs > 0) {
        parts.add(new Factor.Weighted(factor.apply(run), (double) epochs));
      }
    }
    return Factor.mean(parts);
  }
}
