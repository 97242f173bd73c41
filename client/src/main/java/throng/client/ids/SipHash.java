package throng.client.ids;

import java.nio.charset.StandardCharsets;
import throng.client.wire.LittleEndian;

/**
 * SipHash-2-4 of a text in UTF-8. Guava's takes three buffers for each text, which costs more than
 * the rounds do. Any thread may use it.
 */
final class SipHash {
  private static final int ROUNDS_A_WORD = 2;
  private static final int LAST_ROUNDS = 4;

  private final long k0;
  private final long k1;

  SipHash(long k0, long k1) {
    this.k0 = k0;
    this.k1 = k1;
  }

  long of(String text) {
    return of(text, 0);
  }

  /** Leaves out the text's first characters, which must be ASCII. */
  long of(String text, int skipped) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    long v0 = k0 ^ 0x736f6d6570736575L;
    long v1 = k1 ^ 0x646f72616e646f6dL;
    long v2 = k0 ^ 0x6c7967656e657261L;
    long v3 = k1 ^ 0x7465646279746573L;
    int lastWord = bytes.length - (bytes.length - skipped) % Long.BYTES;
    // One turn after the last word ends the hash.
    for (int from = skipped; from <= lastWord + Long.BYTES; from += Long.BYTES) {
      long word = from < lastWord ? (long) LittleEndian.LONG.get(bytes, from) : 0;
      if (from == lastWord) {
        word = (long) (bytes.length - skipped) << (Long.SIZE - Byte.SIZE);
        for (int at = from; at < bytes.length; at++) {
          word |= Byte.toUnsignedLong(bytes[at]) << (Byte.SIZE * (at - from));
        }
      }
      v2 ^= from > lastWord ? 0xff : 0;
      v3 ^= word;
      for (int round = from > lastWord ? LAST_ROUNDS : ROUNDS_A_WORD; round > 0; round--) {
        v0 += v1;
        v2 += v3;
        v1 = Long.rotateLeft(v1, 13) ^ v0;
        v3 = Long.rotateLeft(v3, 16) ^ v2;
        v0 = Long.rotateLeft(v0, 32) + v3;
        v2 += v1;
        v1 = Long.rotateLeft(v1, 17) ^ v2;
        v3 = Long.rotateLeft(v3, 21) ^ v0;
        v2 = Long.rotateLeft(v2, 32);
      }
      v0 ^= word;
    }
    return v0 ^ v1 ^ v2 ^ v3;
  }
}
