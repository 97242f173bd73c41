package throng.index.forecast;

import com.google.common.collect.Range;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.util.Collections;
import java.util.List;
import java.util.function.LongToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import throng.model.Epochs;

/**
 * The people who are usually present at a local weekday and time: the median of the four weeks
 * before, so that one match or holiday does not move it.
 */
public record UsualLevel(Epochs epochs, ZoneId zone) {
  public static final List<Integer> DAYS_AGO = List.of(7, 14, 21, 28);
  private static final long SLOTS_A_DAY = 24L * Experience.SLOTS_AN_HOUR;

  /**
   * Closed ranges that hold the slots whose first epochs {@link #mean} reads, within some epochs.
   */
  public List<Range<Long>> slotsSampled(long first, long end) {
    long margin = clockChange(first, end);
    return DAYS_AGO.stream()
        .map(days -> days * SLOTS_A_DAY)
        .map(
            ago ->
                Range.closed(
                    epochs.slot(first) - ago - margin, epochs.slot(end) + 1 - ago + margin))
        .toList();
  }

  /**
   * Its mean over the epochs {@code [first, end)}. It is NaN if no week has data for some part of
   * them, since the mean of the other parts could be the night's alone.
   *
   * @param people in an epoch, or NaN
   */
  public double mean(long first, long end, LongToDoubleFunction people) {
    return levels(first, end, people).average().orElseThrow();
  }

  /** How much of that mean rests on the epochs that are marked with 1, and not with 0. */
  public double share(long first, long end, LongToDoubleFunction marks) {
    return levels(first, end, marks).map(Math::sqrt).average().orElseThrow();
  }

  private DoubleStream levels(long first, long end, LongToDoubleFunction people) {
    LongToDoubleFunction bySlot = slot -> people.applyAsDouble(slot * epochs.perSlot());
    return moments(first, end).mapToDouble(moment -> at(moment, bySlot));
  }

  /** By how many slots the clocks change, between the earliest week and the end of some epochs. */
  private long clockChange(long first, long end) {
    Duration back = Duration.ofDays(Collections.max(DAYS_AGO) + 1);
    ZoneOffsetTransition next = zone.getRules().nextTransition(epochs.start(first).minus(back));
    return next == null || next.getInstant().isAfter(epochs.start(end))
        ? 0
        : next.getDuration().abs().toMillis() / Epochs.SLOT_MILLIS;
  }

  private double at(long unixMillis, LongToDoubleFunction bySlot) {
    double[] roots =
        weeksBefore(unixMillis)
            .mapToDouble(millis -> Experience.rootAt(bySlot, millis))
            .filter(Double::isFinite)
            .toArray();
    return Rows.square(Rows.median(roots, roots.length));
  }

  /** The middle epochs of equal parts of at most a slot each, in milliseconds. */
  private LongStream moments(long first, long end) {
    long parts = (end - first - 1) / epochs.perSlot() + 1;
    return LongStream.range(0, parts)
        .map(part -> epochs.startMillis(first + (end - first) * (2 * part + 1) / (2 * parts)));
  }

  private LongStream weeksBefore(long unixMillis) {
    return Precedents.days(Instant.ofEpochMilli(unixMillis), zone, DAYS_AGO).all().stream()
        .mapToLong(week -> unixMillis - week.millisAgo());
  }
}
