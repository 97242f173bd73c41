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
    double least = reports == 0 ? USUAL_ROOM * usual : reports;
    reports = Math.max(least, USED * carried * (double) epochMillis);
    wholeEpochs = 0;
  }

  void decided(boolean shed) {
    wholeEpochs = shed ? 0 : wholeEpochs + 1;
    reports = wholeEpochs >= Pace.REMEMBERED ? 0 : PROBE * reports;
  }

  long reports() {
    return reports == 0 ? Pace.UNLIMITED : (long) reports;
  }
}
