package throng.index.forecast;

import com.google.common.collect.Range;
import com.google.common.primitives.Floats;
import java.time.Instant;
import java.util.function.LongToDoubleFunction;
import throng.model.Epochs;

/**
 * What one earlier day or event did between its five-minute marks. A train's crowd can come and go
 * between two of them.
 */
final class Ripple {
  /**
   * So small a departure from the line between two marks, in roots, is half likely to be chance.
   */
  static final double CHANCE = 3;

  /** The hour, and the next, which its forecasts reach into. */
  private static final int SLOTS = 2 * Experience.SLOTS_AN_HOUR;

  private final int perSlot;
  private final long first;
  private final float[] roots;
  private final double[] row;

  /** Empty if they are all 0, as a named place's are. */
  private final float[] aboves;

  /** Takes the row of the time so long ago, and by epoch its people and their range over them. */
  Ripple(
      Epochs epochs,
      Instant hour,
      long millisAgo,
      double[] row,
      LongToDoubleFunction people,
      LongToDoubleFunction above) {
    this.row = row;
    perSlot = epochs.perSlot();
    first = epochs.at(hour.toEpochMilli());
    roots = new float[SLOTS * perSlot];
    float[] over = new float[roots.length];
    for (int i = 0; i < roots.length; i++) {
      long epoch = epochs.at(epochs.startMillis(first + i) - millisAgo);
      roots[i] = (float) Math.sqrt(people.applyAsDouble(epoch));
      over[i] = (float) above.applyAsDouble(epoch);
    }
    aboves = Floats.max(over) > 0 ? over : new float[0];
  }

  /** The slots whose every epoch is read, as a closed range. */
  static Range<Long> slots(Instant hour, long millisAgo) {
    return Experience.slots(hour.toEpochMilli() - millisAgo, SLOTS);
  }

  /**
   * Its change in roots between two epochs of today's clock, beyond what an {@link Expectation}
   * makes of its row alone; NaN if that is not known.
   */
  double between(long now, long then) {
    double position = position(now);
    double ahead = (double) (then - now) / perSlot;
    int whole = (int) ahead;
    double byRow =
        Rows.between(change(position, whole), change(position, whole + 1), ahead - whole);
    return root(then) - root(now) - byRow;
  }

  /** Its root in an epoch of today's clock, or NaN. */
  double root(long epoch) {
    return epoch < first || epoch - first >= roots.length
        ? Double.NaN
        : roots[(int) (epoch - first)];
  }

  /** How far its range reached over its people, in an epoch whose root is known. */
  double above(long epoch) {
    return aboves.length == 0 ? 0 : aboves[(int) (epoch - first)];
  }

  /** How far its root is over the line between the marks. */
  double height(long epoch) {
    return root(epoch) - Rows.at(row, position(epoch));
  }

  private double position(long epoch) {
    return Experience.SLOTS_BEFORE + (double) (epoch - first) / perSlot;
  }

  /** Where the row ends, the change does. */
  private double change(double position, int slots) {
    double change = Rows.at(row, position + slots) - Rows.at(row, position);
    return slots == 0 ? 0 : Double.isNaN(change) ? change(position, slots - 1) : change;
  }
}
