package throng.gateway.partner;

import com.google.common.collect.Comparators;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Envelope;
import throng.gateway.answer.Decimals;

/** The time and the ground that one request's questions span. Threads may share it. */
public final class Extent {
  private final Envelope degrees = new Envelope();
  private @Nullable Instant from;
  private @Nullable Instant to;

  public synchronized void add(Envelope bounds) {
    degrees.expandToInclude(bounds);
  }

  public synchronized void add(Instant start, Instant end) {
    from = from == null ? start : Comparators.min(from, start);
    to = to == null ? end : Comparators.max(to, end);
  }

  /** Takes that of a request that has ended. */
  public synchronized void add(Extent earlier) {
    add(earlier.degrees);
    if (earlier.from != null && earlier.to != null) {
      add(earlier.from, earlier.to);
    }
  }

  public synchronized @Nullable Instant from() {
    return from;
  }

  public synchronized @Nullable Instant to() {
    return to;
  }

  /** West, south, east and north. */
  public synchronized @Nullable List<BigDecimal> bounds() {
    return degrees.isNull()
        ? null
        : DoubleStream.of(
                degrees.getMinX(), degrees.getMinY(), degrees.getMaxX(), degrees.getMaxY())
            .mapToObj(Decimals::degrees)
            .toList();
  }
}
