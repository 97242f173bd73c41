package throng.proxy.phones;

/**
 * Which of a table's phones that have run out the next table has room for. Those that are expected
 * back come first, and then those that were heard last. Without a bound, a surge that has ended
 * would keep the tables full, and the proxies shedding, for an hour.
 *
 * @param cutoff the first priority that is evicted
 */
record Eviction(int cutoff) {
  private static final int STANDING_PER_KEPT = 4;
  private static final int ALWAYS_KEPT = 8;
  private static final int STEP_MILLIS = 10_000;
  private static final int STEPS = 2 * PhoneTable.MISSING_MILLIS / STEP_MILLIS;

  static final Eviction NONE = new Eviction(Integer.MAX_VALUE);

  static Eviction of(PhoneTable table) {
    if (table.size() <= ALWAYS_KEPT) {
      return NONE;
    }
    int[] byPriority = new int[2 * STEPS];
    int standing = 0;
    for (PhoneTable.Cursor entry = table.cursor();
        entry.words[entry.at + PhoneTable.RANK] != PhoneTable.Cursor.END;
        entry.advance()) {
      long times = entry.words[entry.at + PhoneTable.TIMES];
      if (EntryTimes.stands(EntryTimes.fixTime(times))) {
        standing++;
      } else {
        byPriority[priority(times)]++;
      }
    }
    int room = ALWAYS_KEPT + standing / STANDING_PER_KEPT;
    for (int priority = 0; priority < byPriority.length; priority++) {
      room -= byPriority[priority];
      if (room < 0) {
        return new Eviction(priority);
      }
    }
    return NONE;
  }

  /** Takes an entry's {@link EntryTimes}, as that table has them. */
  boolean evicts(long times) {
    return priority(times) >= cutoff;
  }

  private static int priority(long times) {
    int age = Math.min(STEPS - 1, Math.max(0, -EntryTimes.heardTime(times)) / STEP_MILLIS);
    return EntryTimes.expectedSeconds(times) > 0 ? age : STEPS + age;
  }
}
