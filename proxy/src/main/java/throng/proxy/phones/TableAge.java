package throng.proxy.phones;

import throng.model.Epochs;

/** Brings entries' times from the epochs in which they were settled up to a later one. */
final class TableAge {
  private final int baseTick;
  private final int nextTick;
  private final long epochs;
  private final long epochMillis;
  private final long nowMillis;

  TableAge(PhoneTable base, ScanContext context) {
    baseTick = base.tick();
    epochs = base.epoch() == Epochs.NONE ? 1 : context.epoch() - base.epoch();
    nextTick = (baseTick + ticks()) & Alarms.TICK_MASK;
    epochMillis = context.epochs().lengthMillis();
    nowMillis = context.epochs().startMillis(context.epoch());
  }

  /** From the last table's epoch to the new one. */
  long millis() {
    return epochs * epochMillis;
  }

  /** The same, in the ticks of {@link Alarms}. */
  int ticks() {
    return (int) Math.min(epochs, Alarms.LONGEST);
  }

  int nextTick() {
    return nextTick;
  }

  /** An entry's times in the last table's epoch. */
  long before(long times, long standing) {
    return aged(times, slept(standing), nowMillis - millis());
  }

  /** An entry's times in the new epoch. */
  long now(long times, long standing) {
    return aged(times, slept(standing) + millis(), nowMillis);
  }

  /** Restates all entries as of the last table's tick, so that none grows too old to tell. */
  void bringUp(PhoneEntries entries) {
    for (int slot = 0; slot < entries.size(); slot++) {
      long times = entries.word(slot, PhoneEntries.TIMES);
      long standing = entries.word(slot, PhoneEntries.STANDING);
      entries.setTimes(slot, times == EntryTimes.NONE ? times : before(times, standing));
      entries.setStanding(
          slot, Standing.settledAt(baseTick, standing & (Standing.FLAGS | Standing.KEY)));
    }
  }

  private long slept(long standing) {
    return ((baseTick - Standing.tick(standing)) & Alarms.TICK_MASK) * epochMillis;
  }

  private static long aged(long times, long millis, long until) {
    return EntryTimes.aged(times, (int) millis, (int) (until / 1000 - (until - millis) / 1000));
  }
}
