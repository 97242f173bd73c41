package throng.index.forecast;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * The median of a few numbers, to a float's precision. A fit takes over a thousand, and a sort
 * spends most of its time on branches that go either way. A sorting network has none.
 */
final class SmallMedian {
  static final int MOST = 20;

  /** The pairs of places that are put in order, one after another. */
  private static final int[] NETWORK = mergeExchange();

  private final int[] keys = new int[MOST];

  /** Batcher's, as in Knuth's algorithm 5.2.2M. */
  private static int[] mergeExchange() {
    IntArrayList pairs = new IntArrayList();
    int top = Integer.highestOneBit(MOST - 1);
    for (int p = top; p > 0; p /= 2) {
      for (int q = top, r = 0, apart = p; apart > 0; apart = q - p, q /= 2, r = p) {
        for (int i = 0; i + apart < MOST; i++) {
          if ((i & p) == r) {
            pairs.add(i);
            pairs.add(i + apart);
          }
        }
      }
    }
    return pairs.toIntArray();
  }

  /** Of the first so many values, none of which is NaN; NaN of none. */
  double of(double[] values, int count) {
    for (int i = 0; i < MOST; i++) {
      keys[i] = i < count ? ordered(Float.floatToRawIntBits((float) values[i])) : Integer.MAX_VALUE;
    }
    for (int pair = 0; pair < NETWORK.length; pair += 2) {
      int low = NETWORK[pair];
      int high = NETWORK[pair + 1];
      int one = keys[low];
      int other = keys[high];
      keys[low] = Math.min(one, other);
      keys[high] = Math.max(one, other);
    }
    return count == 0 ? Double.NaN : (value((count - 1) / 2) + value(count / 2)) / 2;
  }

  private double value(int rank) {
    return Float.intBitsToFloat(ordered(keys[rank]));
  }

  /** Turns a float's bits into a number that is ordered as the floats are, and back. */
  private static int ordered(int bits) {
    return bits ^ ((bits >> (Integer.SIZE - 1)) & Integer.MAX_VALUE);
  }
}
