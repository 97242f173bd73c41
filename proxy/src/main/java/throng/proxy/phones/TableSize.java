package throng.proxy.phones;

import static throng.proxy.wire.ProxyProtocol.Terms.ROOM_PARTS;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import java.math.RoundingMode;

/**
 * How many phones some tables have.
 *
 * @param needed those that no eviction takes: the standing, the missing and the marked
 * @param room how many others the tables may keep while memory is not short
 */
public record TableSize(long phones, long needed, long room) {
  public static final TableSize NONE = new TableSize(0, 0, 0);

  public TableSize plus(TableSize other) {
    return new TableSize(phones + other.phones, needed + other.needed, room + other.room);
  }

  public TableSize times(double factor) {
    return new TableSize(
        (long) (phones * factor), (long) (needed * factor), (long) (room * factor));
  }

  /** How many parts of that room they must give up, to stay within so many phones. */
  public int crowding(long mostPhones) {
    long excess = Longs.constrainToRange(needed + room - mostPhones, 0, room);
    return (int) LongMath.divide(excess * ROOM_PARTS, Math.max(1, room), RoundingMode.CEILING);
  }
}
