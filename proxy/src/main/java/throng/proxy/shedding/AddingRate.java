package throng.proxy.shedding;

/**
 * How fast one epoch's early scans go while they add phones to the tables. No earlier epoch tells
 * that of a leap or a cold start. Cold code and small passes only slow them, so the best holds.
 */
final class AddingRate {
  /** Shorter scans may be mostly overhead, so they can't show that there is no time for more. */
  private static final long TELLING_MILLIS = 900;

  /** A shorter one counts as this long, since a few phones fit the cache. */
  private static final double LEAST_MILLIS = 100;

  double reportsAMilli;

  /** In reports of known phones. */
  double workAMilli;

  private double startMillis = Double.NaN;
  private double millis;
  private double reports;
  private double work;

  /** Takes a pass, and the epoch's time of scans as it began and as it ended. */
  void add(double itsReports, double itsWork, double fromMillis, double untilMillis) {
    startMillis = Double.isNaN(startMillis) ? fromMillis : startMillis;
    millis = untilMillis - startMillis;
    reports += itsReports;
    work += itsWork;
    reportsAMilli = Math.max(reportsAMilli, reports / Math.max(LEAST_MILLIS, millis));
    workAMilli = Math.max(workAMilli, work / Math.max(LEAST_MILLIS, millis));
  }

  boolean isTelling() {
    return millis >= TELLING_MILLIS;
  }
}
