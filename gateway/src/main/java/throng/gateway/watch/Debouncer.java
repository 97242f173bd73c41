package throng.gateway.watch;

import com.google.common.math.LongMath;
import java.math.RoundingMode;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import throng.gateway.answer.Alert.Lack;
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
  /** A state, what its counts lack, and how many readings it took to tell. */
  record Decision(State state, Set<Lack> lacks, int read) {}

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
    Runs runs = new Runs(newestFirst, reach);
    State state = State.BELOW;
    for (State level : EnumSet.complementOf(EnumSet.of(State.BELOW))) {
      int clear = level.compareTo(State.POSSIBLE) <= 0 ? toClear : toRaise;
      if (runs.isRaised(each -> each.raises(level), each -> each.clears(level), clear)) {
        state = level;
        break;
      }
    }
    Set<Lack> lacks = EnumSet.noneOf(Lack.class);
    for (Lack lack : Lack.values()) {
      Predicate<Reading> lacking = each -> each.lacks().contains(lack);
      if (runs.isRaised(lacking, lacking.negate(), toRaise)) {
        lacks.add(lack);
      }
    }
    return runs.read > newestFirst.size()
        ? Optional.empty()
        : Optional.of(new Decision(state, lacks, runs.read));
  }

  private final class Runs {
    final List<Reading> newestFirst;
    final int reach;

    /** How many readings have been needed, which may be one more than there are. */
    int read;

    Runs(List<Reading> newestFirst, int reach) {
      this.newestFirst = newestFirst;
      this.reach = reach;
    }

    boolean isRaised(Predicate<Reading> raises, Predicate<Reading> clears, int clear) {
      // A key that may see less than the whole run must still get its alerts.
      int raise = Math.min(toRaise, reach);
      int raising = 0;
      int clearing = 0;
      for (int at = 0; at < reach && clearing < clear && raising < raise; at++) {
        read = Math.max(read, at + 1);
        if (at == newestFirst.size()) {
          break;
        }
        raising = raises.test(newestFirst.get(at)) ? raising + 1 : 0;
        clearing = clears.test(newestFirst.get(at)) ? clearing + 1 : 0;
      }
      return raising == raise;
    }
  }
}
