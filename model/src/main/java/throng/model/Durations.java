package throng.model;

import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Lengths of time as people write them: {@code 500ms}, {@code 10s}, {@code 1h30m}, {@code 92d}. */
public final class Durations {
  private record Unit(String symbol, long millis) {}

  private static final List<Unit> UNITS =
      List.of(
          new Unit("d", 86_400_000),
          new Unit("h", 3_600_000),
          new Unit("m", 60_000),
          new Unit("s", 1_000),
          new Unit("ms", 1));

  /** A capital M is refused: a retention of 6M, read as minutes, would delete months of data. */
  private static final Pattern PARTS =
      Pattern.compile(
          "(?i:(\\d{1,9})d)?(?i:(\\d{1,9})h)?(?:(\\d{1,9})m)?(?i:(\\d{1,9})s)?(?i:(\\d{1,9})ms)?");

  private Durations() {}

  public static Duration parse(String text) {
    if (text.strip().equals("0")) {
      return Duration.ZERO;
    }
    Matcher parts = PARTS.matcher(text.replace(" ", ""));
    if (text.isBlank() || !parts.matches()) {
      throw new IllegalArgumentException(
          "'" + text + "' is not a length of time such as 500ms, 10s, 5m, 1h30m or 92d");
    }
    long millis = 0;
    for (int i = 0; i < UNITS.size(); i++) {
      String count = parts.group(i + 1);
      millis += count == null ? 0 : Long.parseLong(count) * UNITS.get(i).millis();
    }
    return Duration.ofMillis(millis);
  }

  /** The shortest text that {@link #parse} reads as {@code millis}. */
  public static String text(long millis) {
    StringBuilder text = new StringBuilder();
    long left = millis;
    for (Unit unit : UNITS) {
      if (left >= unit.millis()) {
        text.append(left / unit.millis()).append(unit.symbol());
        left %= unit.millis();
      }
    }
    return text.isEmpty() ? "0s" : text.toString();
  }
}
