package throng.index.counts;

import java.math.BigInteger;

/**
 * A sum that may not fit a long: {@code high} times 2<sup>32</sup>, plus {@code low}. An answer
 * adds up hundreds of these, which as {@link BigInteger}s would cost more than counting them.
 *
 * @param low from 0 to just under 2<sup>32</sup>
 */
public record WideInteger(long high, long low) {
  public static final WideInteger ZERO = new WideInteger(0, 0);

  /** The most that one has, not counting its sign. */
  static final int BITS = Long.SIZE - 1 + Integer.SIZE;

  static WideInteger of(long value) {
    return value == 0 ? ZERO : carried(0, value);
  }

  static WideInteger of(BigInteger value) {
    return new WideInteger(
        value.shiftRight(Integer.SIZE).longValueExact(), Integer.toUnsignedLong(value.intValue()));
  }

  WideInteger plus(WideInteger other) {
    return (other.high | other.low) == 0 ? this : carried(high + other.high, low + other.low);
  }

  /** The nearest double to this many units of 2<sup>-bits</sup>. Only the addition rounds. */
  double scaled(int bits) {
    return (high * 0x1p32 + low) / (1L << bits);
  }

  BigInteger toBigInteger() {
    return BigInteger.valueOf(high).shiftLeft(Integer.SIZE).add(BigInteger.valueOf(low));
  }

  private static WideInteger carried(long high, long low) {
    return new WideInteger(high + (low >> Integer.SIZE), Integer.toUnsignedLong((int) low));
  }
}
