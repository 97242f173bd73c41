package throng.city;

import java.util.Arrays;
import throng.model.Epochs;

/**
 * The reports of some phones, in the order in which they arrive, to within {@value #STEP_MILLIS}
 * ms. It is a timing wheel, which holds only the reports that are on their way: about 8 bytes a
 * phone. For one thread.
 */
public final class Arrivals {
  /** Time advances by multiples of this. */
  public static final int STEP_MILLIS = 5;

  /** A rough phone's report arrives at most this long after its timer was due. */
  public static final int MAX_TRANSIT_MILLIS =
      RoughPhones.MAX_JITTER_MILLIS + RoughPhones.MAX_DELAY_MILLIS;

  /** Hears of a report. Its phone is {@code first + index * stride}. */
  @FunctionalInterface
  public interface Receiver {
    void arrived(int index, long tick);
  }

  private final Reports phones;
  private final int first;
  private final int stride;
  private final int size;

  /** A report's tick, from the first, in the high half and its index in the low. */
  private final long[][] buckets;

  private final int[] sizes;
  private final long firstTick;
  private long step;
  private long tick;
  private int index;

  /** For every {@code stride}th phone from {@code first}, the arrivals from an instant on. */
  public Arrivals(Reports phones, int first, int stride, long fromMillis) {
    this.phones = phones;
    this.first = first;
    this.stride = stride;
    size = Math.floorDiv(phones.simulation().phones() - first - 1, stride) + 1;
    if (size < 1) {
      throw new IllegalArgumentException("there is no phone " + first);
    }
    sizes = new int[2 * Integer.highestOneBit(phones.maxTransitMillis() / STEP_MILLIS + 1)];
    buckets = new long[sizes.length][0];
    step = Math.floorDiv(fromMillis, STEP_MILLIS);
    firstTick = phones.epochs().at(fromMillis - phones.maxTransitMillis());
    tick = firstTick;
    fireTimers();
  }

  /** Passes on every report not yet passed on that arrives before an instant. */
  public void advanceTo(long untilMillis, Receiver receiver) {
    for (; (step + 1) * STEP_MILLIS <= untilMillis; step++) {
      fireTimers();
      int bucket = (int) step & (sizes.length - 1);
      for (int i = 0; i < sizes[bucket]; i++) {
        long report = buckets[bucket][i];
        receiver.arrived((int) report, firstTick + (report >>> 32));
      }
      sizes[bucket] = 0;
    }
  }

  /** Puts on the wheel the reports of all timers that are due by the end of this step. */
  private void fireTimers() {
    Epochs epochs = phones.epochs();
    long now = step * STEP_MILLIS;
    while (phones.simulation().dueMillis(phone(), epochs, tick) < now + STEP_MILLIS) {
      long arrival = phones.arrivalMillis(phone(), tick);
      if (arrival != Reports.NEVER && arrival >= now) {
        add((int) Math.floorDiv(arrival, STEP_MILLIS) & (sizes.length - 1));
      }
      if (++index == size) {
        index = 0;
        tick++;
      }
    }
  }

  private int phone() {
    return first + index * stride;
  }

  private void add(int bucket) {
    if (sizes[bucket] == buckets[bucket].length) {
      buckets[bucket] = Arrays.copyOf(buckets[bucket], 8 + sizes[bucket] * 5 / 4);
    }
    buckets[bucket][sizes[bucket]++] = (tick - firstTick) << 32 | index;
  }
}
