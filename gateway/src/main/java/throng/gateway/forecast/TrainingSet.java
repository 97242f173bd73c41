package throng.gateway.forecast;

import com.google.common.collect.Multimaps;
import com.google.common.collect.Range;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import throng.index.forecast.Experience;
import throng.index.forecast.Precedents;

/**
 * The stored hours that the forecasts of one hour learn from. Most questions of that hour have the
 * same, and it takes longer to find than a count does.
 */
final class TrainingSet {
  private static final int HOURS_A_DAY = 24;

  final Instant hour;
  final Precedents precedents;

  /** In order. */
  final List<Long> hours;

  /** The same, by the hour of the day. The next hour's forecasts share all of these but one. */
  final List<MarkCache.Hours> byTimeOfDay;

  final long lastSlot;

  /** Whether a few of the earlier times are read epoch by epoch too. */
  final boolean betweenMarks;

  private final int hash;

  TrainingSet(SlotReader slots, Instant hour, Precedents precedents, boolean betweenMarks) {
    this.betweenMarks = betweenMarks;
    this.hour = hour;
    this.precedents = precedents;
    List<Range<Long>> sampled = Experience.slotsSampled(hour, precedents);
    lastSlot = sampled.stream().mapToLong(Range::upperEndpoint).max().orElse(Long.MIN_VALUE);
    hours = slots.hours(sampled, Long.MAX_VALUE);
    byTimeOfDay =
        Multimaps.asMap(Multimaps.index(hours, each -> Math.floorMod(each, HOURS_A_DAY)))
            .values()
            .stream()
            .map(alike -> slots.together(alike, Long.MAX_VALUE))
            .toList();
    hash = Objects.hash(hour, precedents, hours);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof TrainingSet set
        && betweenMarks == set.betweenMarks
        && hour.equals(set.hour)
        && precedents.equals(set.precedents)
        && hours.equals(set.hours);
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
