package throng.gateway.watch;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import java.math.BigDecimal;
import java.util.Set;
import throng.gateway.answer.Alert;

/**
 * What one answer says of a place, before any debouncing.
 *
 * @param low whether the estimate is at or under the level that clears an alert, or there is none
 * @param trusted whether that shows a crowd to be gone: it is a number, and lacks no phones
 */
record Reading(Alert.State state, Set<Alert.Lack> lacks, boolean low, boolean trusted) {
  private static final Interner<Reading> FEW = Interners.newStrongInterner();

  static final Reading CALM = FEW.intern(new Reading(Alert.State.BELOW, Set.of(), true, true));

  static Reading of(Alert.Figure figure, BigDecimal above, BigDecimal clear) {
    return FEW.intern(
        new Reading(
            figure.state(above),
            figure.lacks(),
            !figure.isOver(clear),
            figure.complete() && figure.isAtMost(clear)));
  }

  /** Whether it is that state, or a more urgent one. */
  boolean raises(Alert.State level) {
    return state.compareTo(level) <= 0;
  }

  /** Never true where {@link #raises} is. A feed that dies in a crowd gives no all-clear. */
  boolean clears(Alert.State level) {
    return !raises(level)
        && switch (level) {
          case ABOVE -> trusted;
          case POSSIBLE -> low;
          default -> true;
        };
  }
}
