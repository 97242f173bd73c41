package throng.gateway.partner;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.common.primitives.Longs;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.locationtech.jts.geom.GeometryFactory;
import throng.gateway.question.GridQuestion;
import throng.gateway.question.KeyClock;
import throng.gateway.question.Problem;
import throng.gateway.question.QuestionPlan;
import throng.gateway.question.Window;
import throng.index.forecast.Event;
import throng.index.forecast.Precedents;
import throng.model.Epochs;
import throng.model.Place;

/**
 * Holds questions to their key's scope, once their times and ground are known, and notes those for
 * the audit log. Each check throws a {@link Problem}. Any thread may use it.
 *
 * @param newest the gateway's newest epoch, which a resumed stream's window may be older than
 */
public record ScopeCheck(Caller caller, KeyClock clock, long newest) {
  /** Gives the plan that the key may have. */
  public QuestionPlan check(QuestionPlan plan) {
    checkGround(plan.parts(), plan.window());
    List<Event> events = check("from", plan.window(), plan.events());
    if (clock.isCoarse()) {
      clock.requireWholeSteps("step", plan.series().step());
      clock.requireWholeSteps("step", Longs.toArray(plan.series().starts()));
    }
    return plan.limitedTo(events, clock.daysBefore(plan.window().newest(), newest));
  }

  /** Gives the heat map that the key may have: without any cells that jut out of its area. */
  public GridQuestion check(GridQuestion question, Window window) {
    note(window);
    caller.extent().add(question.view().bounds());
    List<Event> events =
        check("time", window, question.events().at(clock.epochs(), window.newest()));
    // Regions reach beyond the view, carry their vectors, and are of one epoch.
    if (question.regions() && (clock.isCoarse() || clock.scope().limitsGround())) {
      throw Problem.of(Problem.Kind.FORBIDDEN, "regions", "this key may not list them");
    }
    long days = clock.daysBefore(window.newest(), newest);
    KeyGround ground = caller.ground();
    if (ground.covers(() -> question.view().geometry())) {
      return question.limitedTo(events, days, Set.of());
    }
    return question
        .trimmed()
        .filter(inner -> ground.boundsCover(inner.view().geometry()))
        .map(inner -> inner.limitedTo(events, days, outside(inner)))
        .filter(inner -> inner.hidden().size() < inner.cells())
        .orElseThrow(() -> ground.refusal("bbox"));
  }

  /** Gives the events as the key may declare them. */
  private List<Event> check(String field, Window window, List<Event> declared) {
    Epochs epochs = clock.epochs();
    // A prediction shows the epoch that it is made from.
    clock.requireRecent(field, Math.min(window.first(), window.newest()), newest);
    clock.requireWholeSteps(field, window.first(), window.end(), window.newest() + 1);
    List<Event> events = clock.inWholeSteps(declared);
    for (Event event : events) {
      clock.requireRecent("events", epochs.at(event.start().toEpochMilli()), newest);
    }
    // In the hours before an event, a forecast replays the hours before the earlier ones.
    Precedents.events(epochs.start(window.newest()), events)
        .orElse(Precedents.NONE)
        .all()
        .forEach(
            each -> clock.requireRecent("events", each.matching(epochs, window.newest()), newest));
    return events;
  }

  /** The part of a plan's check that needs only its shapes. */
  public void checkGround(List<QuestionPlan.Part> parts, Window window) {
    note(window);
    parts.forEach(part -> caller.extent().add(part.area().bounds()));
    KeyGround ground = caller.ground();
    for (QuestionPlan.Part part : parts) {
      Place place = part.place();
      if (place == null ? !ground.covers(part.area()::geometry) : !ground.has(place)) {
        throw ground.refusal(place == null ? "area" : "place");
      }
    }
  }

  private void note(Window window) {
    caller.extent().add(clock.epochs().start(window.first()), clock.epochs().start(window.end()));
  }

  private Set<Integer> outside(GridQuestion question) {
    GeometryFactory shapes = new GeometryFactory();
    return IntStream.range(0, question.cells())
        .filter(cell -> !caller.ground().covers(() -> shapes.toGeometry(question.square(cell))))
        .boxed()
        .collect(toImmutableSet());
  }
}
