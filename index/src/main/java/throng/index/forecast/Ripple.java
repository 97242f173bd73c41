package throng.index.forecast;

import com.google.common.collect.Range;
import java.time.Instant;
import java.util.Arrays;
import java.util.function.LongToDoubleFunction;
import throng.index.forecast.Precedents.Precedent;
import throng.model.Epochs;

/**
 * What one earlier event did between its five-minute marks. Where trains take a crowd away, its
 * peak lies between them, and can be half as high again as at any.
 */
public final class Ripple {
  /** Only the latest so many events have one, since every epoch has to be read. */
  static final int EVENTS = 3;

  /** The hour, and the next, which its forecasts reach into. */
  private static final int SLOTS = 2 * Experience.SLOTS_AN_HOUR;

  private final int perSlot;
  private final long first;
  private final double[] roots;
  private final double[] row;

  /** Takes the event's row, and its people by epoch. */
  Ripple(Epochs epochs, Instant hour, Precedent event, double[] row, LongToDoubleFunction people) {
    this.row = row;
    perSlot = epochs.perSlot();
    first = epochs.at(hour.toEpochMilli());
    roots = new double[SLOTS * perSlot];
    Arrays.setAll(roots, i -> Math.sqrt(people.applyAsDouble(event.matching(epochs, first + i))));
  }

  /** The slots of an event whose every epoch is read, as a closed range. */
  static Range<Long> slots(Instant hour, Precedent event) {
    return Experience.slots(hour.toEpochMilli() - event.millisAgo(), SLOTS);
  }

  /**
   * The event's change in roots between two epochs of today's clock, beyond what an {@link
   * Expectation} makes of its row alone; NaN if that is not known.
   */
  double between(long now, long then) {
    double position = Experience.SLOTS_BEFORE + (double) (now - first) / perSlot;
    double ahead = (double) (then - now) / perSlot;
    int whole = (int) ahead;
    double byRow =
        Rows.between(change(position, whole), change(position, whole + 1), ahead - whole);
    return Rows.at(roots, (int) (then - first)) - Rows.at(roots, (int) (now - first)) - byRow;
  }

  /** Where the row ends, the change does. */
  private double change(double position, int slots) {
    double change = Rows.at(row, position + slots) - Rows.at(row, position);
    return slots == 0 ? 0 : Double.isNaN(change) ? change(position, slots - 1) : change;
  }
}
