package throng.cli.feed;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import throng.model.Epochs;

/**
 * The last two epochs of a recording's phones, which show when each is next due. In a large
 * recording it keeps an even sample of them. The order of the rows plays no part.
 */
final class LastReports {
  private static final int MAX_PHONES = 1 << 16;

  private static final class Last {
    long first = Long.MAX_VALUE;
    long epoch = Epochs.NONE;
    long before = Epochs.NONE;
  }

  private final Long2ObjectMap<Last> phones = new Long2ObjectOpenHashMap<>();

  /** Each phone of the sample stands for this many, a power of two. */
  private long weight = 1;

  void add(long phone, long epoch) {
    if (!isSampled(phone)) {
      return;
    }
    Last last = phones.computeIfAbsent(phone, unused -> new Last());
    last.first = Math.min(last.first, epoch);
    if (epoch != last.epoch) {
      last.before = Math.max(last.before, Math.min(last.epoch, epoch));
      last.epoch = Math.max(last.epoch, epoch);
    }
    if (phones.size() > MAX_PHONES) {
      weight *= 2;
      phones.keySet().removeIf((long other) -> !isSampled(other));
    }
  }

  /**
   * How many phones are due in each epoch, and have no row there or later. A phone is due one of
   * its own steps after its last row.
   *
   * @param canWait whether rows can wait for more evidence. If so, a phone that has reported once
   *     is due as soon as the recording is silent. If not, it is never due, and phones that start
   *     take the place of as many that stop just then, since some exports rename all phones at once
   */
  NavigableMap<Long, Long> overdue(LongPredicate hasRows, boolean canWait) {
    NavigableMap<Long, Long> overdue = new TreeMap<>();
    for (Last last : phones.values()) {
      if (last.before != Epochs.NONE) {
        overdue.merge(2 * last.epoch - last.before, weight, Long::sum);
      } else if (canWait && !hasRows.test(last.epoch + 1)) {
        overdue.merge(last.epoch + 1, weight, Long::sum);
      }
      if (!canWait && hasRows.test(last.first - 1)) {
        overdue.merge(last.first, -weight, Long::sum);
      }
    }
    overdue.values().removeIf(count -> count <= 0);
    return overdue;
  }

  private boolean isSampled(long phone) {
    return (HashCommon.mix(phone) & (weight - 1)) == 0;
  }
}
