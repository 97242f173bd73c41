package throng.proxy.phones;

import static throng.proxy.phones.Halves.high;

import it.unimi.dsi.fastutil.ints.IntArrays;
import throng.client.wire.Origin;

/**
 * Counts {@link PlainReports} by sender, ahead of some {@link ScanSums}. On a topic with no keys,
 * nearly every row takes its phone from another sender. A log's senders have consecutive ids, so
 * their low bits index an array, in which a row takes no hash and no branch that is hard to
 * predict.
 */
final class PlainHandOvers {
  /** Two senders that share a slot only cost time. */
  private static final int SLOTS = 4 * Origin.MAX_PARTS;

  // A slot is four ints.
  private static final int SENDER = 0;
  private static final int REPORTING = 1;
  private static final int GAINED = 2;
  private static final int DEPARTED = 3;
  private static final int INTS = 4;

  private final ScanSums sums;

  /** For the phones of each side. */
  private final int[][] slots = {IntArrays.EMPTY_ARRAY, IntArrays.EMPTY_ARRAY};

  PlainHandOvers(ScanSums sums) {
    this.sums = sums;
  }

  /** Takes the plain ones of some rows whose phones are on a side. */
  void add(NewRows rows, int side) {
    if (slots[side].length == 0) {
      slots[side] = new int[SLOTS * INTS];
    }
    int[] counts = slots[side];
    long[] motions = rows.entries[PhoneEntries.MOTION];
    long flag = flag(side);
    for (int i = 0; i < rows.size; i++) {
      long otherSide = (rows.newStandings[i] ^ flag) & Standing.ONCE_SHED;
      int plain = (int) (((rows.faults[i] | otherSide) - 1) >>> 63);
      int sender = high(rows.senders[i]);
      int passes = plain & (int) (-((motions[i] ^ rows.senders[i]) >>> Integer.SIZE) >>> 63);
      int has = slotOf(counts, sender, side);
      counts[has + REPORTING] += plain;
      counts[has + GAINED] += passes;
      counts[slotOf(counts, sender ^ ((sender ^ high(motions[i])) & -passes), side) + DEPARTED] +=
          passes;
    }
  }

  /** Passes all that it has on to the sums. */
  void flush() {
    for (int side = 0; side < slots.length; side++) {
      for (int at = 0; at < slots[side].length; at += INTS) {
        flush(side, at);
      }
    }
  }

  private int slotOf(int[] counts, int sender, int side) {
    int at = (sender & (SLOTS - 1)) * INTS;
    if (counts[at + SENDER] != sender) {
      flush(side, at);
      counts[at + SENDER] = sender;
    }
    return at;
  }

  private void flush(int side, int at) {
    int[] counts = slots[side];
    if ((counts[at + REPORTING] | counts[at + DEPARTED]) != 0) {
      SenderSum sum = sums.find(counts[at + SENDER]);
      sum.reporting += counts[at + REPORTING];
      sum.gained += counts[at + GAINED];
      sum.departed += counts[at + DEPARTED];
      sum.addCounted(flag(side), counts[at + GAINED] - counts[at + DEPARTED]);
      counts[at + REPORTING] = 0;
      counts[at + GAINED] = 0;
      counts[at + DEPARTED] = 0;
    }
  }

  private static long flag(int side) {
    return side == ScanSums.ONCE_SHED ? Standing.ONCE_SHED : 0;
  }
}
