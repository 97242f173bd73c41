package throng.checker.evidence;

import java.util.List;

/** A stretch of a run's time, {@code [fromMillis, toMillis]}. */
public record TimeInterval(long fromMillis, long toMillis) {
  public static final TimeInterval ALWAYS = new TimeInterval(Long.MIN_VALUE, Long.MAX_VALUE);

  public static boolean anyOverlaps(List<TimeInterval> intervals, long from, long to) {
    return intervals.stream().anyMatch(interval -> interval.overlaps(from, to));
  }

  public boolean overlaps(long from, long to) {
    return from <= toMillis && fromMillis <= to;
  }
}
