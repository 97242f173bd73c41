package throng.client;

import java.util.Arrays;

/**
 * Tells when one id has several invalid rows in an epoch. Of many ids, it keeps only the latest.
 */
final class RepeatedPhones {
  private static final int SLOTS = 4096;

  private final long[] phones = new long[SLOTS];
  private long epoch = Long.MIN_VALUE;

  /** Whether it is known to have been given already in this epoch. Phones are hashes. */
  boolean repeats(long phone, long inEpoch) {
    if (inEpoch != epoch) {
      epoch = inEpoch;
      Arrays.fill(phones, Feed.NO_PHONE);
    }
    int slot = Math.floorMod(Long.hashCode(phone), SLOTS);
    boolean repeated = phones[slot] == phone;
    phones[slot] = phone;
    return repeated;
  }
}
