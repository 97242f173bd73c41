package throng.gateway.answer;

import throng.gateway.question.QuestionPlan;
import throng.gateway.question.Window;
import throng.index.counts.Counts;
import throng.index.counts.Total;
import throng.index.prediction.DualSpaceIndex;

/**
 * What some of the newest epoch's objects add to an open window, as they move along their vectors.
 *
 * @param counts for each epoch after the newest
 * @param passing those who meet the area then; in a mixed window, from the newest epoch on
 */
public record Prediction(Counts counts, Total passing) {
  public static Prediction of(QuestionPlan plan, DualSpaceIndex objects) {
    Window window = plan.window();
    Counts counts = new Counts(window.split(), window.predicted());
    objects.count(plan.area(), counts);
    long from = Math.max(window.first(), window.newest());
    return new Prediction(counts, objects.people(plan.area(), from, (int) (window.end() - from)));
  }

  /** These objects and some others. */
  public Prediction plus(Prediction other) {
    Counts sum = new Counts(counts.first(), counts.length());
    sum.add(counts);
    sum.add(other.counts);
    return new Prediction(sum, passing.plus(other.passing));
  }
}
