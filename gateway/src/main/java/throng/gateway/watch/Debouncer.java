package throng.gateway.watch;

import com.google.common.math.LongMath;
import java.math.RoundingMode;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import throng.gateway.answer.Alert.State;
import throng.gateway.question.Debounce;

/**
 * Gives the state that a place's latest readings leave it in. Each state is raised by a run of
 * readings and cleared by another, and the later run decides. So it reads from the newest
 * backwards, and needs no memory of what was sent.
 *
 * @param toRaise the length of a run that raises a state, or ends one of doubt
 * @param toClear the length of a run that ends {@code above} or {@code possible}
 */
record Debouncer(int toRaise, int toClear) {
  /** A state, and how many readings it took to tell. */
  record Decision(State state, int read) {}

  static Debouncer of(Debounce debounce, long strideMillis) {
    int toRaise = readings(debounce.forMillis(), strideMillis);
    return new Debouncer(toRaise, Math.max(toRaise, readings(debounce.holdMillis(), strideMillis)));
  }

  private static int readings(long millis, long strideMillis) {
    return (int) Math.max(1, LongMath.divide(millis, strideMillis, RoundingMode.CEILING));
  }

  /** All that need be known of a place where nothing happens. */
  List<Reading> calm() {
    return Collections.nCopies(toClear, Reading.CALM);
  }

  /**
   * Empty if it depends on older readings.
   *
   * @param reach how many readings there are, of which {@code newestFirst} has the first
   */
  Optional<Decision> decide(List<Reading> newestFirst, int reach) {
    int read = 0;
    for (State level : State.values()) {
      if (level == State.BELOW) {
        break;
      }
      // A key that may see less than the whole run must still get its alerts.
      int raise = Math.min(toRaise, reach);
      int clear = level.compareTo(State.POSSIBLE) <= 0 ? toClear : toRaise;
      int raising = 0;
      int clearing = 0;
      for (int at = 0; at < reach && clearing < clear; at++) {
        if (at == newestFirst.size()) {
          return Optional.empty();
        }
        read = Math.max(read, at + 1);
        raising = newestFirst.get(at).raises(level) ? raising + 1 : 0;
        clearing = newestFirst.get(at).clears(level) ? clearing + 1 : 0;
        if (raising == raise) {
          return Optional.of(new Decision(level, read));
        }
      }
    }
    return Optional.of(new Decision(State.BELOW, read));
  }
}
