package throng.proxy.phones;

import static throng.proxy.phones.PhoneEntries.STANDING;
import static throng.proxy.phones.PhoneEntries.TIMES;
import static throng.proxy.wire.ProxyProtocol.Terms.ROOM_PARTS;

import throng.proxy.wire.ProxyProtocol.Terms;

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

  private static final int NO_CUTOFF = Integer.MAX_VALUE;
  private static final int STANDING_PER_KEPT = 4;
  private static final int ALWAYS_KEPT = 8;
  private static final int STEP_MILLIS = 10_000;
  private static final int STEPS = 2 * PhoneTable.MISSING_MILLIS / STEP_MILLIS;

  /** Under any {@linkplain Terms#crowding crowding} it keeps no sample, since that has no bound. */
  static Eviction of(Standing.Totals totals, PhoneEntries entries, TableAge age, int crowding) {
    int room = room(totals.of(Standing.STANDS)) * (ROOM_PARTS - crowding) / ROOM_PARTS;
    int cutoff = room == 0 ? 0 : totals.off() <= room ? NO_CUTOFF : cutoff(entries, age, room);
    return new Eviction(cutoff, crowding == 0);
  }

  private static int cutoff(PhoneEntries entries, TableAge age, int room) {
    int[] byPriority = new int[3 * STEPS];
    for (int slot = 0; slot < entries.size(); slot++) {
      long standing = entries.word(slot, STANDING);
      if (Standing.isOff(standing)) {
        byPriority[priority(age.before(entries.word(slot, TIMES), standing))]++;
      }
    }
    int left = room;
    for (int priority = 0; priority < byPriority.length; priority++) {
      left -= byPriority[priority];
      if (left < 0) {
        return priority;
      }
    }
    return NO_CUTOFF;
  }

  /** Whether it may take any phone of a table that has so many off, and so many samples. */
  boolean touches(int off, int sampled) {
    return (off > 0 && cutoff != NO_CUTOFF) || (sampled > 0 && !samples);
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
