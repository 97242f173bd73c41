package throng.proxy.phones;

import throng.client.wire.Shedding;
import throng.model.Parameters;
import throng.proxy.wire.ProxyProtocol.Terms;
import throng.proxy.wire.SourceCount;

/**
 * Which reports count in an epoch. Times are in milliseconds from its middle.
 *
 * @param start of the epoch itself
 * @param oldest the earliest that still stands for its phone
 * @param end of the epoch, exclusive
 * @param admitted the share of phones that is not shed
 * @param leastAdmitted the least such share of the last carry
 */
record ScanWindow(
    long epoch, int start, int oldest, int end, int admitted, int leastAdmitted, PastShares past) {
  static ScanWindow of(Terms terms, long epochMillis, PastShares past) {
    int half = (int) (epochMillis / 2);
    return new ScanWindow(
        terms.epoch(),
        -half,
        (int) -Math.max(half, terms.rules().carryMillis()),
        half,
        terms.admitted(),
        terms.leastAdmitted(),
        past);
  }

  /** A fast clock's report may be of the next epoch, and of none after that. */
  boolean tooNew(long time) {
    return time >= 2L * end - start;
  }

  boolean sheds(long rank) {
    return admitted < Shedding.ALL && Shedding.level(rank) >= admitted;
  }

  /**
   * Whether a phone may have had a newer report, which the table forgot as it was shed. A fast
   * clock's may be as new as the end of the first epoch that shed it.
   */
  boolean mayHaveForgotten(long rank, long time) {
    return time < start && past.dropped(rank, epoch + Math.floorDiv(time - start, length()), epoch);
  }

  /** Whether no epoch of the last carry has shed a phone. */
  boolean neverShed(long rank) {
    return leastAdmitted == admitted || Shedding.level(rank) < leastAdmitted;
  }

  /** Whether a phone that reports now, and last did at some time, is {@link SourceCount#seldom}. */
  boolean seldom(int time) {
    return Parameters.isLongCarry(-oldest) && time < oldest / SourceCount.SELDOM_PARTS;
  }

  /** How many epochs before this one hold some time, or a later one. */
  int epochsSince(int time) {
    return Math.max(0, -Math.floorDiv(time - start, length()));
  }

  /** In how many epochs before this one a report no longer stood. */
  int epochsOut(int time) {
    return Math.max(0, Math.floorDiv(oldest - time - 1, length()));
  }

  int length() {
    return end - start;
  }

  /** Converts a row's time, which is from the epoch's start. */
  long fromMiddle(int rowMillis) {
    return (long) rowMillis + start;
  }
}
