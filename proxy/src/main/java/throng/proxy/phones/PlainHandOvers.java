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

  /**
   * Takes the plain ones of some rows whose phones are on a side.
   *
   * @param passing whether any of them takes its phone from another sender
   */
  void add(NewRows rows, int side, boolean passing) {
    if (slots[side].length == 0) {
      slots[side] = new int[SLOTS * INTS];
    }
    int[] counts = slots[side];
    long flag = flag(side);
    long[] plain = rows.spare;
    for (int i = 0; i < rows.size; i++) {
      long otherSide = (rows.newStandings[i] ^ flag) & Standing.ONCE_SHED;
      plain[i] = (~rows.masks[i] & (otherSide - 1)) >>> 63;
    }
    for (int i = 0; i < rows.size; i++) {
      counts[slotOf(counts, high(rows.motions[i]), side) + REPORTING] += (int) plain[i];
    }
    for (int i = 0; passing && i < rows.size; i++) {
      int sender = high(rows.motions[i]);
      int differs = sender ^ high(rows.oldMotions[i]);
      int passes = (int) plain[i] & ((differs | -differs) >>> 31);
      counts[slotOf(counts, sender, side) + GAINED] += passes;
      counts[slotOf(counts, sender ^ (differs & -passes), side) + DEPARTED] += passes;
    }
  }

  /**
   * Makes one report of a phone's two, which took it through a sender between. That changes no
   * sender's phones, so either side will do.
   */
  void join(int had, int between, int has) {
    addReport(between, has, -1);
    addReport(had, between, -1);
    addReport(had, has, 1);
  }

  private void addReport(int had, int has, int sign) {
    int[] counts = slots[ScanSums.NEVER_SHED];
    int passes = had == has ? 0 : sign;
    int at = slotOf(counts, has, ScanSums.NEVER_SHED);
    counts[at + REPORTING] += sign;
    counts[at + GAINED] += passes;
    counts[slotOf(counts, had, ScanSums.NEVER_SHED) + DEPARTED] += passes;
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
    if ((counts[at + REPORTING] | counts[at + GAINED] | counts[at + DEPARTED]) != 0) {
      SenderSum sum = sums.of(counts[at + SENDER]);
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
