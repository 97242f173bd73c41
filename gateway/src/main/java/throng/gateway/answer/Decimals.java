package throng.gateway.answer;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/** Rounds for printing. Unlike a double's, a decimal's text is the same on every JDK. */
public final class Decimals {
  private static final MathContext SHARE = new MathContext(6, RoundingMode.DOWN);

  private Decimals() {}

  /** Six significant digits, rounded down, so that only none is 0 and only all is 1. */
  public static BigDecimal share(long part, long whole) {
    return part == whole
        ? BigDecimal.ONE
        : BigDecimal.valueOf(part).divide(BigDecimal.valueOf(whole), SHARE).stripTrailingZeros();
  }

  /** The nearest thousandth. */
  public static BigDecimal of(double value) {
    return trimmed(Math.round(value * 1e3), 3);
  }

  /** The nearest unit of the grid, which is about a centimetre. */
  public static BigDecimal degrees(double value) {
    return trimmed(Math.round(value * 1e7), 7);
  }

  /** Drops zeros after the point, and none before it: 100 must not become 1E+2. */
  private static BigDecimal trimmed(long digits, int places) {
    while (places > 0 && digits % 10 == 0) {
      digits /= 10;
      places--;
    }
    return BigDecimal.valueOf(digits, places);
  }
}
