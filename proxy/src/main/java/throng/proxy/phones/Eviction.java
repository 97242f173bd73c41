package throng.proxy.phones;

import static throng.proxy.phones.PhoneEntries.STANDING;
import static throng.proxy.phones.PhoneEntries.TIMES;

import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Which of a table's phones that have run out the next table has room for. Those that are expected
 * back come first, and then those that were heard last. Without a bound, a surge that has ended
 * would keep the tables full, and the proxies shedding, for an hour.
 *
 * @param cutoff the first priority that is evicted
 */
public record Eviction(int cutoff) {
  private static final int STANDING_PER_KEPT = 4;
  private static final int ALWAYS_KEPT = 8;
  private static final int STEP_MILLIS = 10_000;
  private static final int STEPS = 2 * PhoneTable.MISSING_MILLIS / STEP_MILLIS;

  static final Eviction NONE = new Eviction(Integer.MAX_VALUE);

  static Eviction of(Standing.Totals totals, PhoneEntries entries, TableAge age) {
    int standing = totals.of(Standing.STANDS);
    return totals.of(Standing.REMEMBERED) - standing <= room(standing)
        ? NONE
        : of(
            standing,
            IntStream.range(0, entries.size())
                .filter(
                    slot ->
                        (entries.word(slot, STANDING) & (Standing.REMEMBERED | Standing.STANDS))
                            == Standing.REMEMBERED)
                .mapToLong(
                    slot -> age.before(entries.word(slot, TIMES), entries.word(slot, STANDING))));
  }

  /** For a table in which so many phones stand, given the {@link EntryTimes} of the others. */
  public static Eviction of(int standing, LongStream others) {
    int[] byPriority = new int[2 * STEPS];
    others.forEach(times -> byPriority[priority(times)]++);
    int room = room(standing);
    for (int priority = 0; priority < byPriority.length; priority++) {
      room -= byPriority[priority];
      if (room < 0) {
        return new Eviction(priority);
      }
    }
    return NONE;
  }

  /** Takes an entry's {@link EntryTimes}, as that table has them. */
  public boolean evicts(long times) {
    return priority(times) >= cutoff;
  }

  private static int room(int standing) {
    return ALWAYS_KEPT + standing / STANDING_PER_KEPT;
  }

  private static int priority(long times) {
    int age = Math.min(STEPS - 1, Math.max(0, -EntryTimes.heardTime(times)) / STEP_MILLIS);
    return EntryTimes.expectedSeconds(times) > 0 ? age : STEPS + age;
  }
}
