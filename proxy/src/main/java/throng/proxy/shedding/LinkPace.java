package throng.proxy.shedding;

/**
 * How many reports of an epoch a proxy's loop and links carry with room to spare. That shows only
 * while they are full. It is measured only in an overload, since a fault fills them for a moment
 * too.
 */
final class LinkPace {
  /** Batches that wait so long for their turn are in a queue that stands. */
  private static final long STANDING_MILLIS = 300;

  private static final long TELLING_MILLIS = 500;

  /** The rest is for tallies, journals, the ledger, and the share of a proxy that is slow. */
  private static final double USED = 0.4;

  /** While it sheds, it tries so much more in each epoch. */
  private static final double PROBE = 1.01;

  /** The same, while its measure is of a loop that had carried no such load, and so was cold. */
  private static final double COLD_PROBE = 1.15;

  /** A loop is warm once it has carried a whole epoch of this part of what it is measured at. */
  private static final double WARMING = 0.1;

  /** The load before the leap was carried, and may have grown so much. */
  private static final double USUAL_ROOM = 1.2;

  private final long epochMillis;
  private long rows;
  private long fullSince = Long.MAX_VALUE;
  private long rowsWhenFull;
  private boolean backedUp;

  /** Or 0, if it is not known. */
  private double reports;

  private int wholeEpochs;
  private double largestWhole;
  private boolean cold;

  /** The epochs that have been decided since it was last measured. */
  private int calmEpochs;

  LinkPace(long epochMillis) {
    this.epochMillis = epochMillis;
  }

  void took(int more) {
    rows += more;
  }

  /** Takes for how long batches now wait. */
  void waiting(long millis, long now) {
    if (millis < STANDING_MILLIS) {
      fullSince = Long.MAX_VALUE;
    } else if (fullSince > now) {
      fullSince = now;
      rowsWhenFull = rows;
    }
    backedUp = now - TELLING_MILLIS >= fullSince;
  }

  /** Whether feeds are being held back, so that they may have far more than has come. */
  boolean isBackedUp() {
    return backedUp;
  }

  /** While it is backed up, in an epoch that was to have so many reports. */
  void measure(long now, double usual) {
    double carried = (double) (rows - rowsWhenFull) / (double) (now - fullSince);
    double measured = USED * carried * (double) epochMillis;
    if (reports == 0) {
      cold = largestWhole < WARMING * measured;
      reports = USUAL_ROOM * usual;
    } else if (cold && calmEpochs >= Pace.REMEMBERED) {
      cold = false;
      reports = 0;
    }
    reports = Math.max(reports, measured);
    wholeEpochs = 0;
    calmEpochs = 0;
  }

  /** Takes an epoch in which this proxy held so many reports. */
  void decided(boolean shed, double held) {
    wholeEpochs = shed ? 0 : wholeEpochs + 1;
    largestWhole = Math.max(largestWhole, shed ? 0 : held);
    calmEpochs++;
    reports = wholeEpochs >= Pace.REMEMBERED ? 0 : (cold ? COLD_PROBE : PROBE) * reports;
  }

  long reports() {
    return reports == 0 ? Pace.UNLIMITED : (long) reports;
  }
}
