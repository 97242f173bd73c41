package throng.gateway.question;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import throng.index.forecast.Event;
import throng.model.Durations;
import throng.model.Epochs;
import throng.model.KeyScope;

/**
 * Time as one key may see it. With a finest step, its "now" moves once a step and its windows are
 * whole steps. Otherwise two long windows that differ by an epoch would give that epoch away, and
 * so would a forecast that is asked for again and again.
 */
public record KeyClock(Epochs epochs, KeyScope scope) {
  /** The last epoch of the last step that has ended. */
  public long newest(long newestOfAll) {
    return startOfStep(newestOfAll + 1) - 1;
  }

  /**
   * Every step that overlaps a period, or the one that holds a moment. A period that is shorter
   * than a step stays as it is, for {@link #requireWholeSteps} to refuse.
   */
  public Window window(When when, long newestOfAll, String fromField, String toField) {
    Window asked = when.window(epochs, newest(newestOfAll), fromField, toField);
    boolean period = when.to() != null && !when.to().equals(when.from());
    if (step() == 1 || (period && asked.length() < step())) {
      return asked;
    }
    return When.between(
            Moment.at(epochs.startMillis(startOfStep(asked.first()))),
            Moment.at(epochs.startMillis(startOfStep(asked.end() - 1) + step())))
        .window(epochs, asked.newest(), fromField, toField);
  }

  public long startOfStep(long epoch) {
    return epoch - Math.floorMod(epoch, step());
  }

  public Instant startOfStep(Instant time) {
    return epochs.start(startOfStep(epochs.at(time.toEpochMilli())));
  }

  /**
   * A forecast replays an earlier event. If that could be moved by an epoch, two forecasts would
   * give that epoch away.
   */
  public List<Event> inWholeSteps(List<Event> events) {
    return !isCoarse()
        ? events
        : events.stream()
            .map(event -> new Event(startOfStep(event.start()), startOfStep(event.end())))
            .toList();
  }

  public long lastOfStep(long epoch) {
    return startOfStep(epoch) + step() - 1;
  }

  /** Whether the key may not see single epochs. */
  public boolean isCoarse() {
    return step() > 1;
  }

  /** Throws a {@link Problem} unless a step starts with each of these epochs. */
  public void requireWholeSteps(String field, long... edges) {
    for (long edge : edges) {
      if (startOfStep(edge) != edge) {
        throw Problem.of(
            Problem.Kind.FORBIDDEN,
            field,
            "this key may ask only about whole steps of " + Durations.text(scope.minStepMillis()));
      }
    }
  }

  /** Throws a {@link Problem} if an epoch lies before the key's history. */
  public void requireRecent(String field, long epoch, long newestOfAll) {
    if (epoch < earliest(newestOfAll)) {
      throw Problem.of(
          Problem.Kind.FORBIDDEN,
          field,
          "this key may ask only about the last " + Durations.text(scope.historyMillis()));
    }
  }

  /**
   * How many days before an epoch a forecast from it may learn from, since it shows those days. An
   * epoch that is under a slot old counts as the newest, so that a 7d key always has its week.
   */
  public long daysBefore(long epoch, long newestOfAll) {
    long slotsAgo = Math.max(0, newest(newestOfAll) - epoch) / epochs.perSlot();
    return scope.historyMillis() == 0
        ? Long.MAX_VALUE
        : Duration.ofMillis(scope.historyMillis() - slotsAgo * Epochs.SLOT_MILLIS).toDays();
  }

  /**
   * The window of a late event, less the points that have left the key's history since its epoch.
   * One that the key could never have had, or that has left it wholly, stays as it is, to be
   * refused.
   */
  public Window withinHistory(Window window, long stepMillis, long newestOfAll) {
    long earliest = earliest(newestOfAll);
    if (window.first() >= earliest
        || window.first() < earliest(window.newest())
        || window.end() <= earliest) {
      return window;
    }
    long point = Math.max(1, stepMillis / epochs.lengthMillis());
    long first = earliest + Math.floorMod(window.first() - earliest, point);
    return new Window(first < window.end() ? first : earliest, window.end(), window.newest());
  }

  /** The first epoch of the key's history. */
  public long earliest(long newestOfAll) {
    // An epoch may have come since the question's relative times were worked out.
    long now = epochs.endMillis(newest(newestOfAll - 1));
    return scope.historyMillis() == 0
        ? Long.MIN_VALUE
        : startOfStep(epochs.at(now - scope.historyMillis()));
  }

  private long step() {
    return Math.max(1, scope.minStepMillis() / epochs.lengthMillis());
  }
}
