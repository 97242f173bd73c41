package throng.proxy.shedding;

import throng.client.wire.Shedding;

/** What one proxy knows of an undecided epoch's size, its share, and the time of its tallies. */
final class EpochLoad {
  /**
   * A tally and its early scans may together take so many times as long as the tally alone. The
   * standbys' take as long again, and then the cores are nearly full.
   */
  private static final double WITH_EARLY_SCANS = 2.5;

  int share = Shedding.ALL;

  /** The least that another proxy has given. */
  int heardShare = Shedding.ALL;

  /** The reports that would have come here, had no feed shed any. */
  double offered;

  /** The same, when the next epoch's share was set. */
  double offeredAtNotice;

  /** What it was expected to be offered, shortly before it began. */
  double forecast;

  /** For how long its tallier's rows were being applied before the close. */
  long earlyMillis;

  private long begunAt = Long.MAX_VALUE / 2;
  private int tallies;
  private long busySince;
  private long busyMillis;

  void tallyBegan(long nowMillis) {
    begunAt = Math.min(begunAt, nowMillis);
    if (tallies++ == 0) {
      busySince = nowMillis;
    }
  }

  void tallyEnded(long nowMillis) {
    if (--tallies == 0) {
      busyMillis += nowMillis - busySince;
    }
  }

  /**
   * Its tallies so far. The waits between them, as for a new leader, are left out. After the load
   * has fallen they still carry the phones of the epochs {@code before}, given newest first.
   */
  Pace.Tally tally(long nowMillis, long lastDecidedAt, Iterable<EpochLoad> before) {
    double reports = offered * share;
    double most = offered;
    int kept = share;
    for (EpochLoad earlier : before) {
      kept = Math.min(kept, earlier.share);
      reports += Math.max(0, earlier.offered - most) * kept;
      most = Math.max(most, earlier.offered);
    }
    long closeMillis = busyMillis + (tallies > 0 ? nowMillis - busySince : 0);
    return new Pace.Tally(
        (long) (reports / Shedding.ALL),
        Math.max(closeMillis, (long) ((earlyMillis + closeMillis) / WITH_EARLY_SCANS)),
        share < Shedding.ALL,
        begunAt - lastDecidedAt,
        earlyMillis > 0);
  }
}
