package throng.proxy.phones;

import throng.client.wire.Rows;
import throng.client.wire.Shedding;
import throng.proxy.wire.ProxyProtocol.Terms;

/**
 * Which reports count in an epoch. Times are in milliseconds from its middle.
 *
 * @param start of the epoch itself
 * @param oldest the earliest that still stands for its phone
 * @param end of the epoch, exclusive
 * @param admitted the share of phones that is not shed
 */
record ScanWindow(long epoch, int start, int oldest, int end, int admitted) {
  static ScanWindow of(Terms terms, long epochMillis) {
    int half = (int) (epochMillis / 2);
    return new ScanWindow(
        terms.epoch(),
        -half,
        (int) -Math.max(half, terms.rules().carryMillis()),
        half,
        terms.admitted());
  }

  /** A fast clock's report may be of the next epoch, and of none after that. */
  boolean tooNew(long time) {
    return time >= 2L * end - start;
  }

  boolean sheds(long rank) {
    return admitted < Shedding.ALL && !Shedding.admitsMixed(rank, epoch, admitted);
  }

  /** In how many epochs, from this one on, a report would stand that came with a notice. */
  int epochsOfNotice(int rowTime) {
    return 1 + (int) (fromMiddle(rowTime - Rows.NOTICE) - oldest) / length();
  }

  /**
   * Whether a report is so late that it counts in this epoch alone, and may not last to the next.
   */
  boolean nearlyTooLate(int time) {
    return time < start && time - length() < oldest;
  }

  int length() {
    return end - start;
  }

  /** Converts a row's time, which is from the epoch's start. */
  long fromMiddle(int rowMillis) {
    return (long) rowMillis + start;
  }
}
