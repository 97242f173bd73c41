package throng.city;

/**
 * Random values without state: the {@code n}th throw of some dice is always the same. This is the
 * SplitMix64 sequence read out of order, which the JDK's generators can't do.
 */
final class StatelessRandom {
  private static final long ONE = Double.doubleToLongBits(1);

  private StatelessRandom() {}

  /** The {@code n}th throw, as 64 bits that may serve as new dice. */
  static long roll(long dice, long n) {
    long bits = dice + (n + 1) * 0x9e3779b97f4a7c15L;
    bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }

  /** Uniform in [0, 1). */
  static double unit(long dice, long n) {
    return Double.longBitsToDouble(ONE | (roll(dice, n) >>> 12)) - 1;
  }

  static double between(long dice, long n, double from, double to) {
    return from + unit(dice, n) * (to - from);
  }

  /** Uniform in [0, bound). */
  static int below(long dice, long n, int bound) {
    return (int) (((roll(dice, n) >>> 32) * bound) >>> 32);
  }

  /** Nearly normal, with mean 0 and deviation 1, and never beyond 3: a sum of three uniforms. */
  static double bell(long dice, long n) {
    long bits = roll(dice, n);
    return ((bits & 0x1fffff) + ((bits >>> 21) & 0x1fffff) + (bits >>> 43)) * 0x1p-20 - 3;
  }
}
