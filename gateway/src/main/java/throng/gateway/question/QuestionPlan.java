package throng.gateway.question;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.index.area.Area;
import throng.index.forecast.Event;
import throng.index.forecast.Precedents;
import throng.index.geometry.ReferenceFrame;
import throng.index.prediction.Prediction;
import throng.model.Durations;
import throng.model.Epochs;
import throng.model.Place;

/**
 * A question with its place looked up and its times turned into epochs.
 *
 * @param parts in order of time, from the window's first epoch. There is one, unless a place was
 *     redrawn under its name. Predicted epochs are all in the last.
 * @param step the epochs in each point of the series, or 0 for no series
 * @param forecast whether to add one; the window is then open
 * @param events and {@code daysAgo} are what its forecast may learn from
 */
public record QuestionPlan(
    Epochs epochs,
    List<Part> parts,
    Window window,
    long step,
    boolean forecast,
    List<Event> events,
    List<Integer> daysAgo) {
  /** The epochs {@code [first, end)} of the window, and the shape that they are counted in. */
  public record Part(long first, long end, Area area, @Nullable Place place) {}

  /** A plan with one shape throughout. */
  public static QuestionPlan of(
      Epochs epochs, Area area, @Nullable Place place, Window window, long stepMillis) {
    return of(
        epochs, List.of(new Part(window.first(), window.end(), area, place)), window, stepMillis);
  }

  /** Throws a {@link Problem} if the step does not suit the epochs or the window. */
  public static QuestionPlan of(Epochs epochs, List<Part> parts, Window window, long stepMillis) {
    if (stepMillis % epochs.lengthMillis() != 0) {
      throw Problem.invalid(
          "step", "must be a multiple of the epoch, " + Durations.text(epochs.lengthMillis()));
    }
    QuestionPlan plan =
        new QuestionPlan(
            epochs,
            parts,
            window,
            stepMillis / epochs.lengthMillis(),
            false,
            List.of(),
            Precedents.FEW_DAYS);
    if (plan.points() > Limits.MAX_SERIES_POINTS) {
      throw Problem.invalid(
          "step",
          "gives %d points, and the limit is %d; use a longer step or a shorter window"
              .formatted(plan.points(), Limits.MAX_SERIES_POINTS));
    }
    return plan;
  }

  /**
   * This plan with the forecast that a question asks for, if there is a future to make it of.
   * Without this it learns from a few days, which suits a request that makes a plan for each of
   * many cells.
   */
  public QuestionPlan withForecast(Question question, List<Integer> itsDaysAgo) {
    return new QuestionPlan(
        epochs,
        parts,
        window,
        step,
        question.forecast() && !window.closed(),
        question.events().at(epochs, window.newest()),
        itsDaysAgo);
  }

  /** Whether an earlier plan of the same question needs the same epochs of the same place. */
  public boolean hasTheAnswerOf(QuestionPlan earlier) {
    return places().equals(earlier.places())
        && window.first() == earlier.window.first()
        && window.end() == earlier.window.end()
        && (earlier.window.closed() || window.newest() == earlier.window.newest());
  }

  private List<Place> places() {
    return parts.stream().flatMap(part -> Stream.ofNullable(part.place)).toList();
  }

  /** The area of the window's last epoch, and of all that are predicted. */
  public Area area() {
    return parts.get(parts.size() - 1).area;
  }

  /** This plan with {@link #area} in the frame that is predicted from, if that serves any of it. */
  public Optional<QuestionPlan> predictedIn(ReferenceFrame frame) {
    Part last = parts.get(parts.size() - 1);
    return last.area
        .in(frame)
        .map(
            area -> {
              List<Part> moved = new ArrayList<>(parts);
              moved.set(parts.size() - 1, new Part(last.first, last.end, area, last.place));
              return new QuestionPlan(epochs, moved, window, step, forecast, events, daysAgo);
            });
  }

  /** What to predict, for a window that is open. */
  public Prediction.Query prediction() {
    return new Prediction.Query(
        window.newest(), Math.max(window.first(), window.newest()), window.end());
  }

  /** The named place, if it is the same one throughout. */
  public @Nullable Place place() {
    return parts.size() == 1 ? parts.get(0).place : null;
  }

  public boolean clipped() {
    return parts.stream().anyMatch(part -> part.area.clipped());
  }

  public long points() {
    return step == 0 ? 0 : (window.length() + step - 1) / step;
  }

  /** The point of the series that holds an epoch; with no series, all are in one. */
  public long pointOf(long epoch) {
    return step == 0 ? 0 : (epoch - window.first()) / step;
  }
}
