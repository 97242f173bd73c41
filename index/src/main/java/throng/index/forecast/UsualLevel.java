package throng.index.forecast;

import com.google.common.collect.Range;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.zone.ZoneOffsetTransition;
import java.util.Arrays;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.LongToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import throng.model.Epochs;

/**
 * The people who are usually present at a local weekday and time: the median of the four weeks
 * before, so that one match or holiday does not move it.
 *
 * @param byMarks whether it goes by each slot's first epoch alone, as closed answers of estimators
 *     0 and 1 do
 */
public record UsualLevel(Epochs epochs, ZoneId zone, boolean byMarks) {
  public static final List<Integer> DAYS_AGO = List.of(7, 14, 21, 28);
  private static final long SLOTS_A_DAY = 24L * Experience.SLOTS_AN_HOUR;

  /** Closed ranges that hold the slots whose epochs {@link #mean} reads, within some epochs. */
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
    return byMarks
        ? levels(first, end, people).average().orElseThrow()
        : ofEveryEpoch(first, end, people);
  }

  /** How much of that mean rests on the epochs that are marked with 1, and not with 0. */
  public double share(long first, long end, LongToDoubleFunction marks) {
    return byMarks
        ? levels(first, end, marks).map(Math::sqrt).average().orElseThrow()
        : mean(first, end, marks);
  }

  /** The epochs from each that it reads to the next. */
  public int stride() {
    return byMarks ? epochs.perSlot() : 1;
  }

  /** Each part of at most a slot has the median of the weeks' means. */
  private double ofEveryEpoch(long first, long end, LongToDoubleFunction people) {
    long parts = parts(first, end);
    double sum = 0;
    double[] weeks = new double[DAYS_AGO.size()];
    for (long part = 0; part < parts; part++) {
      long from = first + (end - first) * part / parts;
      long length = first + (end - first) * (part + 1) / parts - from;
      int known = 0;
      for (long millis : weeksBefore(epochs.startMillis(from))) {
        weeks[known] = meanOfMost(epochs.at(millis), length, people);
        known += Double.isFinite(weeks[known]) ? 1 : 0;
      }
      sum += length * Rows.median(weeks, known);
    }
    return sum / (end - first);
  }

  /** NaN unless at least half of the epochs are known. */
  private static double meanOfMost(long first, long length, LongToDoubleFunction people) {
    DoubleSummaryStatistics known = new DoubleSummaryStatistics();
    for (long epoch = first; epoch < first + length; epoch++) {
      double then = people.applyAsDouble(epoch);
      if (Double.isFinite(then)) {
        known.accept(then);
      }
    }
    return 2 * known.getCount() >= length ? known.getAverage() : Double.NaN;
  }

  private long parts(long first, long end) {
    return (end - first - 1) / epochs.perSlot() + 1;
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
    return Rows.square(
        Rows.medianOfKnown(
            Arrays.stream(weeksBefore(unixMillis))
                .mapToDouble(millis -> Experience.rootAt(bySlot, millis))));
  }

  /** The middle epochs of equal parts of at most a slot each, in milliseconds. */
  private LongStream moments(long first, long end) {
    long parts = parts(first, end);
    return LongStream.range(0, parts)
        .map(part -> epochs.startMillis(first + (end - first) * (2 * part + 1) / (2 * parts)));
  }

  private long[] weeksBefore(long unixMillis) {
    ZonedDateTime local = Instant.ofEpochMilli(unixMillis).atZone(zone);
    long[] weeks = new long[DAYS_AGO.size()];
    Arrays.setAll(weeks, week -> local.minusDays(DAYS_AGO.get(week)).toInstant().toEpochMilli());
    return weeks;
  }
}
