package throng.gateway.partner;

import com.google.common.primitives.Longs;
import java.util.List;
import throng.gateway.question.GridQuestion;
import throng.gateway.question.KeyClock;
import throng.gateway.question.Problem;
import throng.gateway.question.QuestionPlan;
import throng.gateway.question.Window;
import throng.index.forecast.Event;
import throng.model.Place;

/**
 * Holds questions to their key's scope, once their times and ground are known, and notes those for
 * the audit log. Each check throws a {@link Problem}. Any thread may use it.
 *
 * @param newest the gateway's newest epoch, which a resumed stream's window may be older than
 */
public record ScopeCheck(Caller caller, KeyClock clock, long newest) {
  public QuestionPlan check(QuestionPlan plan) {
    plan.parts().forEach(part -> caller.extent().add(part.area().bounds()));
    check("from", plan.window(), plan.events());
    if (clock.isCoarse()) {
      clock.requireWholeSteps("step", plan.series().step());
      clock.requireWholeSteps("step", Longs.toArray(plan.series().starts()));
    }
    KeyGround ground = caller.ground();
    for (QuestionPlan.Part part : plan.parts()) {
      Place place = part.place();
      if (place == null ? !ground.covers(part.area()::geometry) : !ground.has(place)) {
        throw ground.refusal(place == null ? "area" : "place");
      }
    }
    return plan;
  }

  /** Gives the heat map that the key may have: without any cells that jut out of its area. */
  public GridQuestion check(GridQuestion question, Window window) {
    caller.extent().add(question.view().bounds());
    check("time", window, question.events().at(clock.epochs(), window.newest()));
    // Regions reach beyond the view, carry their vectors, and are of one epoch.
    if (question.regions() && (clock.isCoarse() || clock.scope().limitsGround())) {
      throw Problem.of(Problem.Kind.FORBIDDEN, "regions", "this key may not list them");
    }
    return covers(question)
        ? question
        : question
            .trimmed()
            .filter(this::covers)
            .orElseThrow(() -> caller.ground().refusal("bbox"));
  }

  private void check(String field, Window window, List<Event> events) {
    caller.extent().add(clock.epochs().start(window.first()), clock.epochs().start(window.end()));
    // A prediction shows the epoch that it is made from.
    clock.requireRecent(field, Math.min(window.first(), window.newest()), newest);
    clock.requireWholeSteps(field, window.first(), window.end(), window.newest() + 1);
    for (Event event : events) {
      clock.requireRecent("events", clock.epochs().at(event.start().toEpochMilli()), newest);
    }
  }

  private boolean covers(GridQuestion question) {
    return caller.ground().covers(() -> question.view().geometry());
  }
}
