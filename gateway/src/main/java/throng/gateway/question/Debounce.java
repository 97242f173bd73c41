package throng.gateway.question;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.model.Durations;

/**
 * A watch's {@code clear}, {@code for} and {@code hold}, which keep one crowd to one alert.
 *
 * @param above the watch's threshold, to which {@code clear} belongs
 * @param forMillis for how long a state must last before it is sent
 * @param holdMillis for how long a crowd must have been gone before that is sent
 */
public record Debounce(BigDecimal above, BigDecimal clear, long forMillis, long holdMillis) {
  /** Nothing older counts, so that any gateway can work a state out again. */
  public static final long MEMORY_MILLIS = Duration.ofHours(1).toMillis();

  private static final List<String> FIELDS = List.of("clear", "for", "hold");

  /** Null if the body has none of the fields. */
  static @Nullable Debounce read(Fields fields, @Nullable BigDecimal above) {
    List<String> given = FIELDS.stream().filter(field -> fields.get(field) != null).toList();
    if (given.isEmpty()) {
      return null;
    }
    if (above == null) {
      throw Problem.invalid("above", "is needed beside '" + given.get(0) + "'");
    }
    JsonNode stated = fields.get("clear");
    BigDecimal clear = stated == null ? above : Watch.threshold("clear", stated);
    if (clear.compareTo(above) > 0) {
      throw Problem.invalid("clear", "must not be more than 'above', which is " + above);
    }
    return new Debounce(above, clear, length(fields, "for"), length(fields, "hold"));
  }

  private static long length(Fields fields, String field) {
    long millis = fields.millisOrZero(field);
    if (millis > MEMORY_MILLIS / 2) {
      throw Problem.invalid(field, "can be at most " + Durations.text(MEMORY_MILLIS / 2));
    }
    return millis;
  }

  /** A place with a threshold of its own clears at the same share of that. */
  public BigDecimal clearOf(BigDecimal threshold) {
    return above.signum() == 0
        ? threshold
        : threshold.multiply(clear).divide(above, MathContext.DECIMAL64);
  }
}
