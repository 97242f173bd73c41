package throng.gateway.question;

import java.time.ZoneId;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.model.Durations;
import throng.model.Epochs;

/**
 * How a plan's window is cut into points, and what they are to have.
 *
 * @param step the epochs in each point, or 0 for no series
 * @param starts the first epoch of each point, if they are not all equally long; otherwise empty
 * @param zone the question's {@code time_zone}
 */
public record Series(
    long step,
    List<Long> starts,
    Additions additions,
    @Nullable ZoneId zone,
    boolean usual,
    boolean people) {
  static final Series NONE = new Series(0, List.of(), Additions.NONE, null, false, false);

  /** Throws a {@link Problem} if the step does not suit the epochs or the window. */
  public static Series of(Terms terms, Epochs epochs, Window window) {
    if (terms.stepMillis() % epochs.lengthMillis() != 0) {
      throw Problem.invalid(
          "step", "must be a multiple of the epoch, " + Durations.text(epochs.lengthMillis()));
    }
    long step = terms.stepMillis() / epochs.lengthMillis();
    List<Long> starts = terms.step().calendar() == null ? List.of() : starts(terms, epochs, window);
    Series series =
        new Series(
            step,
            starts,
            terms.additions(),
            terms.zone(),
            terms.usual(),
            terms.people() && step > 0);
    if (series.points(window) > Limits.MAX_SERIES_POINTS) {
      throw Problem.invalid(
          "step",
          "gives %d points, and the limit is %d; use a longer step or a shorter window"
              .formatted(series.points(window), Limits.MAX_SERIES_POINTS));
    }
    return series;
  }

  private static List<Long> starts(Terms terms, Epochs epochs, Window window) {
    return terms
        .step()
        .startsFrom(epochs.start(window.first()).atZone(terms.answerZone()))
        .map(start -> epochs.at(start.toInstant().toEpochMilli()))
        .takeWhile(epoch -> epoch < window.end())
        .distinct()
        .toList();
  }

  public long points(Window window) {
    if (!starts.isEmpty()) {
      return starts.size();
    }
    return step == 0 ? 0 : (window.length() + step - 1) / step;
  }

  /** The epochs of one point. */
  public Window windowOf(Window window, int point) {
    return new Window(start(window, point), start(window, point + 1), window.newest());
  }

  public int pointOf(Window window, long epoch) {
    if (starts.isEmpty()) {
      return step == 0 ? 0 : (int) ((epoch - window.first()) / step);
    }
    int found = Collections.binarySearch(starts, epoch);
    return found >= 0 ? found : -found - 2;
  }

  /** The first epoch of a point; after the last point, the window's end. */
  long start(Window window, int point) {
    if (point > 0 && point >= points(window)) {
      return window.end();
    }
    return starts.isEmpty() ? window.first() + point * step : starts.get(point);
  }
}
