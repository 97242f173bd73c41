package throng.proxy.phones;

import com.google.common.primitives.Longs;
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
record ScanWindow(long epoch, int start, int oldest, int end, int admitted, PastShares past) {
  static ScanWindow of(Terms terms, long epochMillis, PastShares past) {
    int half = (int) (epochMillis / 2);
    return new ScanWindow(
        terms.epoch(),
        -half,
        (int) -Math.max(half, terms.rules().carryMillis()),
        half,
        terms.admitted(),
        past);
  }

  /** A fast clock's report may be of the next epoch, and of none after that. */
  boolean tooNew(long time) {
    return time >= 2L * end - start;
  }

  boolean sheds(long rank) {
    return admitted < Shedding.ALL && !Shedding.admitsMixed(rank, epoch, admitted);
  }

  /**
   * Whether a phone may have had a newer report, which the table forgot as it was shed. A fast
   * clock's may be as new as the end of the first epoch that shed it.
   */
  boolean mayHaveForgotten(long rank, long time) {
    return time < start && past.dropped(rank, epoch + Math.floorDiv(time - start, length()), epoch);
  }

  /** In how many epochs, from this one on, a report would stand that came with a notice. */
  int epochsOfNotice(int rowTime) {
    return 1 + (int) (fromMiddle(rowTime - Rows.NOTICE) - oldest) / length();
  }

  /** When the report was made that a notice stands for. It can't be one that still stands. */
  int timeOfNoticed(int rowTime, int ageMillis) {
    long time = fromMiddle(rowTime - Rows.NOTICE) - Integer.toUnsignedLong(ageMillis);
    return (int) Longs.constrainToRange(time, oldestNoticed(), oldest - 1);
  }

  /** The earliest report of which a feed gives notice. */
  int oldestNoticed() {
    return oldest + start - Rows.NOTICE_MILLIS;
  }

  /**
   * In how many epochs, from this one on, a report shows its phone to be on. A late one may run out
   * before the next comes: if it counts in this epoch alone, or the phone reports seldom.
   *
   * @param before the time of the phone's report before it
   */
  int epochsOfReport(int time, int before) {
    long interval = (long) time - before;
    if (time >= start) {
      return 0;
    }
    if (time - length() < oldest) {
      return epochsOfNotice(Rows.NOTICE);
    }
    // A phone that reports less often than once a carry comes and goes without any lag.
    return interval > end - oldest
        ? 0
        : Math.min(epochsOfNotice(Rows.NOTICE), (int) (interval + length() - 1) / length());
  }

  int length() {
    return end - start;
  }

  /** Converts a row's time, which is from the epoch's start. */
  long fromMiddle(int rowMillis) {
    return (long) rowMillis + start;
  }
}
