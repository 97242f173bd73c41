package throng.proxy.holding;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * Tells which of a shard's phones may occur more than once, in two to four bytes a phone. Nearly
 * all phones report once, and this stays in the processor's cache where a table of all phones would
 * not. It is a pair of Bloom filters that keep each phone's bits in one word.
 */
final class Sieve {
  /** With at most this many, about one phone in a hundred is wrongly suspected. */
  private static final int PHONES_PER_WORD = 8;

  /** In turn, a word of the phones seen, and a word of those that seemed to be seen again. */
  private final long[] words;

  Sieve(int phones) {
    words = new long[2 * HashCommon.nextPowerOfTwo(1 + phones / PHONES_PER_WORD)];
  }

  void add(long phone) {
    long hash = HashCommon.mix(phone);
    int word = word(hash);
    long bits = bits(hash);
    if ((words[word] & bits) == bits) {
      words[word + 1] |= bits;
    }
    words[word] |= bits;
  }

  /** True for every phone that was added twice, and for a few others. */
  boolean suspects(long phone) {
    long hash = HashCommon.mix(phone);
    long bits = bits(hash);
    return (words[word(hash) + 1] & bits) == bits;
  }

  private static long bits(long hash) {
    return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12);
  }

  private int word(long hash) {
    return (int) (hash >>> 17) & (words.length - 2);
  }
}
