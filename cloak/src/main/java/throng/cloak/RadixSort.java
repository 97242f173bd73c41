package throng.cloak;

import java.util.Arrays;

/**
 * Sorts longs by a few of their bits. The libraries' sorts take every bit, and three times as long.
 */
public final class RadixSort {
  /** Fewer are sorted faster by comparing them. */
  private static final int MANY = 512;

  /** A pass has at most two to this power of buckets, which fit the cache. */
  private static final int MAX_DIGIT_BITS = 12;

  private RadixSort() {}

  /**
   * Sorts so many keys by their bits from the lowest that is given, into either array. No key may
   * be negative.
   */
  public static long[] sort(long[] keys, long[] spare, int size, int lowest) {
    if (size < MANY) {
      Arrays.sort(keys, 0, size);
      return keys;
    }
    long any = 0;
    for (int i = 0; i < size; i++) {
      any |= keys[i];
    }
    int bits = Long.SIZE - Long.numberOfLeadingZeros(any >>> lowest | 1);
    int passes = (bits + MAX_DIGIT_BITS - 1) / MAX_DIGIT_BITS;
    int digitBits = (bits + passes - 1) / passes;
    for (int pass = 0; pass < passes; pass++) {
      boolean even = pass % 2 == 0;
      deal(even ? keys : spare, even ? spare : keys, size, lowest + pass * digitBits, digitBits);
    }
    return passes % 2 == 0 ? keys : spare;
  }

  private static void deal(long[] from, long[] to, int size, int shift, int digitBits) {
    int mask = (1 << digitBits) - 1;
    int[] next = new int[mask + 2];
    for (int i = 0; i < size; i++) {
      next[((int) (from[i] >>> shift) & mask) + 1]++;
    }
    for (int digit = 1; digit < next.length; digit++) {
      next[digit] += next[digit - 1];
    }
    for (int i = 0; i < size; i++) {
      to[next[(int) (from[i] >>> shift) & mask]++] = from[i];
    }
  }
}
