package throng.model.flows;

import throng.model.Input;
import throng.model.Output;
import throng.model.Place;

/**
 * How far flows are decided. Each manifest takes it over from the one before, so an hour is decided
 * once, like the epoch that carries it. All three are slots.
 *
 * @param decidedUntil each hour that ends by then has been released, or never will be
 * @param firstReleased the end of the first hour to be released, of the last day that had one
 * @param doubtedUntil a lost decision may have released any hour that ends by then
 */
public record FlowProgress(long decidedUntil, long firstReleased, long doubtedUntil) {
  public static final FlowProgress NONE =
      new FlowProgress(Place.ALWAYS, Place.ALWAYS, Place.ALWAYS);

  /** After an hour of a day has been decided, with the legs of some shards or of none. */
  public FlowProgress after(FlowDay day, FlowPeriod hour, boolean anyShard) {
    boolean first = anyShard && firstReleased <= day.fromSlot();
    return new FlowProgress(
        hour.untilSlot(), first ? hour.untilSlot() : firstReleased, doubtedUntil);
  }

  /** After a gap in place of lost decisions, up to some time. No hour may be cloaked twice. */
  public FlowProgress afterLoss(long unixMillis) {
    long closed = FlowPeriod.closedUntil(unixMillis);
    return new FlowProgress(
        Math.max(decidedUntil, closed), firstReleased, Math.max(doubtedUntil, closed));
  }

  /**
   * A shard counts in an hour only if its log began before this time. A later log would give its
   * phones a second ration, on top of legs that the day has released.
   */
  public long logsBeforeMillis(FlowDay day, FlowPeriod hour) {
    long first = hour.untilSlot();
    if (doubtedUntil > day.fromSlot()) {
      first = day.hours().get(0).untilSlot();
    } else if (firstReleased > day.fromSlot()) {
      first = firstReleased;
    }
    return FlowPeriod.closesMillis(first, 0);
  }

  public void write(Output out) {
    out.signed(decidedUntil).signed(firstReleased).signed(doubtedUntil);
  }

  public static FlowProgress read(Input in) {
    return new FlowProgress(in.signed(), in.signed(), in.signed());
  }
}
