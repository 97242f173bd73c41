package throng.proxy.phones;

import static throng.proxy.phones.PhoneEntries.STANDING;
import static throng.proxy.phones.PhoneEntries.TIMES;

import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Which of a table's phones that have switched off the next table has room for. Those that are
 * expected back come first, and then those that lived for less than a carry, since they may only
 * report seldom. Among equals, those heard last stay. Without a bound, a surge that has ended would
 * keep the tables full, and the proxies shedding, for an hour.
 *
 * @param cutoff the first priority that is evicted
 * @param samples whether one evicted phone in {@link #SAMPLE} stays, to stand for the others
 */
record Eviction(int cutoff, boolean samples) {
  static final int SAMPLE = 16;
  static final Eviction NONE = new Eviction(Integer.MAX_VALUE, true);
  static final Eviction ALL = new Eviction(0, false);

  private static final int STANDING_PER_KEPT = 4;
  private static final int ALWAYS_KEPT = 8;
  private static final int STEP_MILLIS = 10_000;
  private static final int STEPS = 2 * PhoneTable.MISSING_MILLIS / STEP_MILLIS;

  static Eviction of(Standing.Totals totals, PhoneEntries entries, TableAge age) {
    int standing = totals.of(Standing.STANDS);
    return totals.off() <= room(standing)
        ? NONE
        : of(
            standing,
            IntStream.range(0, entries.size())
                .filter(slot -> Standing.isOff(entries.word(slot, STANDING)))
                .mapToLong(
                    slot -> age.before(entries.word(slot, TIMES), entries.word(slot, STANDING))));
  }

  /** For a table in which so many phones stand, given the {@link EntryTimes} of those off. */
  static Eviction of(int standing, LongStream off) {
    int[] byPriority = new int[3 * STEPS];
    off.forEach(times -> byPriority[priority(times)]++);
    int room = room(standing);
    for (int priority = 0; priority < byPriority.length; priority++) {
      room -= byPriority[priority];
      if (room < 0) {
        return new Eviction(priority, true);
      }
    }
    return NONE;
  }

  /** Takes an entry's {@link EntryTimes}, as that table has them. */
  boolean evicts(long times) {
    return priority(times) >= cutoff;
  }

  /** Whether an evicted phone stays. Shedding goes by a rank's high bits, so not by the same. */
  boolean spares(long rank) {
    return samples && rank % SAMPLE == 0;
  }

  /** How many phones that have switched off a table keeps, beside so many that stand. */
  static int room(int standing) {
    return ALWAYS_KEPT + standing / STANDING_PER_KEPT;
  }

  private static int priority(long times) {
    int age = Math.min(STEPS - 1, Math.max(0, -EntryTimes.heardTime(times)) / STEP_MILLIS);
    if (EntryTimes.expectedSeconds(times) > 0) {
      return age;
    }
    return (EntryTimes.youngSeconds(times) > 0 ? 1 : 2) * STEPS + age;
  }
}
