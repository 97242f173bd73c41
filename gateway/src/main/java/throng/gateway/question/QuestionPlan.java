package throng.gateway.question;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.index.area.Area;
import throng.index.forecast.Event;
import throng.index.forecast.Precedents;
import throng.index.geometry.ReferenceFrame;
import throng.index.prediction.Prediction;
import throng.model.Epochs;
import throng.model.Place;

/**
 * A question with its place looked up and its times turned into epochs.
 *
 * @param parts in order of time, from the window's first epoch. There is one, unless a place was
 *     redrawn under its name. Predicted epochs are all in the last.
 * @param forecast whether to add one; the window is then open
 * @param events and {@code daysAgo} are what its forecast may learn from
 */
public record QuestionPlan(
    Epochs epochs,
    List<Part> parts,
    Window window,
    Series series,
    boolean forecast,
    List<Event> events,
    List<Integer> daysAgo) {
  /** The epochs {@code [first, end)} of the window, and the shape that they are counted in. */
  public record Part(long first, long end, Area area, @Nullable Place place) {
    private Part withoutEstimates() {
      return new Part(first, end, area.withoutEstimates(), place);
    }
  }

  /**
   * A plan for an area's totals. It learns from a few days, which suits a request that makes a plan
   * for each of many cells.
   */
  public static QuestionPlan of(Epochs epochs, Area area, Window window) {
    List<Part> parts = List.of(new Part(window.first(), window.end(), area, null));
    return new QuestionPlan(
        epochs, parts, window, Series.NONE, false, List.of(), Precedents.FEW_DAYS);
  }

  /** Throws a {@link Problem} if the terms do not suit the epochs or the window. */
  public static QuestionPlan of(
      Epochs epochs, List<Part> parts, Window window, Terms terms, List<Integer> daysAgo) {
    return new QuestionPlan(
        epochs,
        terms.estimate() ? parts : parts.stream().map(Part::withoutEstimates).toList(),
        window,
        Series.of(terms, epochs, window),
        terms.forecast() && !window.closed(),
        terms.events().at(epochs, window.newest()),
        daysAgo);
  }

  /** This plan of an area's totals, as a series with so many epochs in each point. */
  public QuestionPlan inSteps(long step) {
    return new QuestionPlan(
        epochs,
        parts,
        window,
        new Series(step, List.of(), Additions.NONE, null, false, false),
        forecast,
        events,
        daysAgo);
  }

  /** This plan, with a forecast that learns from other days. */
  public QuestionPlan learningFrom(List<Integer> days) {
    return new QuestionPlan(epochs, parts, window, series, forecast, events, days);
  }

  /** As a key's scope lets it be asked. */
  public QuestionPlan limitedTo(List<Event> allowed, long mostDaysAgo) {
    List<Integer> days =
        Iterables.getLast(daysAgo, 0) <= mostDaysAgo
            ? daysAgo
            : daysAgo.stream().filter(ago -> ago <= mostDaysAgo).toList();
    return new QuestionPlan(epochs, parts, window, series, forecast, allowed, days);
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
              return new QuestionPlan(epochs, moved, window, series, forecast, events, daysAgo);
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

  /** False if only the exact numbers are wanted. */
  public boolean estimates() {
    return area().hasEstimates();
  }

  public boolean clipped() {
    return parts.stream().anyMatch(part -> part.area.clipped());
  }

  public long points() {
    return series.points(window);
  }

  /** The point of the series that holds an epoch; with no series, all are in one. */
  public int pointOf(long epoch) {
    return series.pointOf(window, epoch);
  }

  /** The end of the point that holds an epoch. */
  public long pointEnd(long epoch) {
    return series.start(window, pointOf(epoch) + 1);
  }

  /** The epochs of one point. */
  public Window windowOf(int point) {
    return series.windowOf(window, point);
  }

  /** A plan for a place's totals, with nothing that needs other epochs. */
  public static QuestionPlan ofTotals(Area outline, Place place, Window window, Additions asked) {
    return new QuestionPlan(
        outline.frame().epochs(),
        List.of(new Part(window.first(), window.end(), outline, place)),
        window,
        new Series(0, List.of(), asked, null, false, false),
        false,
        List.of(),
        List.of());
  }

  /** A plan for an area's phones, with a point from each of some epochs. */
  public static QuestionPlan inSlices(Epochs epochs, Area area, Window window, List<Long> starts) {
    return new QuestionPlan(
        epochs,
        List.of(new Part(window.first(), window.end(), area, null)),
        window,
        new Series(window.length(), starts, Additions.NONE, null, false, false),
        false,
        List.of(),
        List.of());
  }

  /** The same question in phones, about some of its epochs, which keep their points. */
  public QuestionPlan during(Window some) {
    List<Long> starts =
        points() == 0
            ? List.of()
            : IntStream.rangeClosed(pointOf(some.first()), pointOf(some.end() - 1))
                .mapToObj(point -> Math.max(some.first(), windowOf(point).first()))
                .toList();
    Additions inPhones = new Additions(Unit.PHONES, series.additions().arrivals(), false);
    return new QuestionPlan(
        epochs,
        partsIn(some),
        some,
        new Series(series.step(), starts, inPhones, series.zone(), series.usual(), series.people()),
        forecast && !some.closed(),
        events,
        daysAgo);
  }

  /** The plan of the same question about one point's step alone. */
  public QuestionPlan ofPoint(int point) {
    Window step = windowOf(point);
    return new QuestionPlan(epochs, partsIn(step), step, Series.NONE, false, events, daysAgo);
  }

  private List<Part> partsIn(Window some) {
    return parts.stream()
        .filter(part -> some.shared(part.first, part.end) > 0)
        .map(
            part ->
                new Part(
                    Math.max(part.first, some.first()),
                    Math.min(part.end, some.end()),
                    part.area,
                    part.place))
        .toList();
  }

  /**
   * The plans of the predicted points, if their visitors are asked for. Who passes in each step
   * takes a prediction of its own.
   */
  public List<QuestionPlan> predictedPoints() {
    return !series.people() || window.closed()
        ? List.of()
        : IntStream.range(pointOf(window.split()), (int) points()).mapToObj(this::ofPoint).toList();
  }
}
