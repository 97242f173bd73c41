package throng.checker.evidence;

/** A stretch of a run's time, {@code [fromMillis, toMillis]}. */
public record TimeInterval(long fromMillis, long toMillis) {
  public static final TimeInterval ALWAYS = new TimeInterval(Long.MIN_VALUE, Long.MAX_VALUE);

  public boolean overlaps(long from, long to) {
    return from <= toMillis && fromMillis <= to;
  }
}
