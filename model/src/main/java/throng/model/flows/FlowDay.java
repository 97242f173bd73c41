package throng.model.flows;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import throng.model.Epochs;
import throng.model.FlowProgress;

/**
 * A local day, which has one ration for each phone. It begins where the local date rises, and an
 * hour where the minute is 0. So no later change of the time zone moves one that has begun.
 */
public record FlowDay(List<FlowPeriod> hours) {
  public FlowDay {
    hours = List.copyOf(hours);
  }

  /** The day that holds a slot, given the cluster's time zone in each slot. */
  public static FlowDay at(long slot, LongFunction<ZoneId> zones) {
    long from = slot;
    while (!beginsDay(from, zones)) {
      from--;
    }
    List<FlowPeriod> hours = new ArrayList<>();
    for (long next = from + 1; ; next++) {
      boolean last = beginsDay(next, zones);
      if (last || local(next, zones).getMinute() == 0) {
        hours.add(new FlowPeriod(from, next, false));
        from = next;
      }
      if (last) {
        return new FlowDay(hours);
      }
    }
  }

  public long fromSlot() {
    return hours.get(0).fromSlot();
  }

  public FlowPeriod whole() {
    return new FlowPeriod(fromSlot(), hours.get(hours.size() - 1).untilSlot(), true);
  }

  /**
   * A shard counts in an hour only if its log began before this time. A later log would give its
   * phones a second ration, on top of legs that the day has released.
   */
  public long logsBeforeMillis(FlowProgress progress, FlowPeriod hour) {
    long first = hour.untilSlot();
    if (progress.doubtedUntil() > fromSlot()) {
      first = hours.get(0).untilSlot();
    } else if (progress.firstReleased() > fromSlot()) {
      first = progress.firstReleased();
    }
    return FlowPeriod.closesMillis(first, 0);
  }

  /** Which of its hours holds one of its slots. */
  public int hourOf(long slot) {
    checkArgument(whole().holds(slot), "slot %s is in another day", slot);
    int hour = 0;
    while (!hours.get(hour).holds(slot)) {
      hour++;
    }
    return hour;
  }

  private static boolean beginsDay(long slot, LongFunction<ZoneId> zones) {
    return local(slot, zones).toLocalDate().isAfter(local(slot - 1, zones).toLocalDate());
  }

  private static LocalDateTime local(long slot, LongFunction<ZoneId> zones) {
    return LocalDateTime.ofInstant(
        Instant.ofEpochMilli(slot * Epochs.SLOT_MILLIS), zones.apply(slot));
  }
}
