package throng.proxy.intake;

import com.google.common.hash.Hashing;

/**
 * Tells apart one source's JSON requests. Two with the same number in one epoch would be taken for
 * one feed, and get each other's verdicts. Random numbers would soon clash, so each proxy counts in
 * a range of its own. The count keeps up with the time, so a restarted proxy starts past its last
 * run. It wraps after eight minutes, which is longer than any request lasts.
 */
final class RequestNumbers {
  private static final int SERIAL_BITS = 22;
  private static final long STEP_MILLIS = 250;
  private static final long NUMBERS_A_STEP = 2048;

  /** Keeps proxies apart if their ranges ever meet, which takes 64 revocations among 8. */
  private final int offset;

  private long serial;

  RequestNumbers(String proxy) {
    offset = Hashing.sha256().hashUnencodedChars(proxy).asInt();
  }

  /**
   * Takes the proxy's place among the proxies, how many names the same catalog revokes, and the
   * cluster's time. Only a removal changes places, and it revokes a name. So the range holds the
   * place in its low bits, and that count, backwards, in its high ones. A number has 31 bits.
   */
  int next(int place, int revoked, long nowMillis) {
    serial = Math.max(serial + 1, nowMillis / STEP_MILLIS * NUMBERS_A_STEP);
    int range = (place << SERIAL_BITS) ^ (Integer.reverse(revoked) >>> 1 & -(1 << SERIAL_BITS));
    return range | ((int) (serial + offset) & ((1 << SERIAL_BITS) - 1));
  }
}
