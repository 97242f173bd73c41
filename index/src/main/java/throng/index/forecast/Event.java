package throng.index.forecast;

import java.time.Duration;
import java.time.Instant;

/** A match, a concert or the like, which a partner declares with a question. */
public record Event(Instant start, Instant end) {
  private static final Duration BEFORE = Duration.ofHours(4);
  private static final Duration AFTER = Duration.ofHours(3);

  /** Whether its crowd may be coming, there or leaving at a time. */
  boolean shapes(Instant time) {
    return !time.isBefore(start.minus(BEFORE)) && time.isBefore(end.plus(AFTER));
  }
}
