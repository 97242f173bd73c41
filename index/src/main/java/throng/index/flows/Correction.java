package throng.index.flows;

import java.util.OptionalLong;

/**
 * How many legs there were for each that was counted, with its range. Only reports prove a visit,
 * so one that outlasts its place's {@code min_stay} by less than their interval may be missed. See
 * {@code journal/bug-est-74-short-visits-between-reports.md}.
 *
 * @param most infinite if nothing bounds the visits that were too short to see
 */
public record Correction(double value, double least, double most) {
  public static final Correction NONE = new Correction(1, 1, 1);

  /** Visits that fall just short of a {@code min_stay} are sometimes counted. */
  private static final double LEAST = 0.93;

  /** By how long a place's median visit outlasts its {@code min_stay}, if that is not known. */
  private static final double USUAL_SECONDS = 180;

  /** The same, for the range. */
  private static final double SHORT_SECONDS = 90;

  /** The range allows for an interval that is so many times as long. */
  private static final double SLOWER = 1.5;

  /** Manifests can't tell shorter intervals apart. */
  private static final double FRESH_SECONDS = ReportInterval.FRESH_MILLIS / 1e3;

  /** The interval includes lost reports, so most that follow each other are so much closer. */
  private static final double WITH_NONE_LOST = 0.8;

  /**
   * Takes the {@link ReportInterval}, and the median of the visits that were seen. Those that last
   * longer than some time are taken to halve with each median beyond the {@code min_stay}.
   */
  public static Correction ofVisits(double interval, double minStay, OptionalLong medianSeconds) {
    boolean known = medianSeconds.isPresent();
    double beyond = known ? medianSeconds.getAsLong() - minStay : USUAL_SECONDS;
    double value = StrictMath.pow(2, blind(interval, minStay) / Math.max(interval, beyond));
    if (beyond < interval) {
      // Over half were seen by as few reports as a visit can be.
      return new Correction(value, LEAST, Double.POSITIVE_INFINITY);
    }
    // A longer min_stay is in effect rounded up to whole intervals, which are not known so well.
    double mostBlind =
        SLOWER * blind(Math.max(FRESH_SECONDS, interval), minStay)
            + (minStay > interval ? interval / 2 : 0);
    return new Correction(
        value, LEAST, StrictMath.pow(2, mostBlind / (known ? beyond : SHORT_SECONDS)));
  }

  public Correction times(Correction other) {
    return new Correction(value * other.value, least * other.least, most * other.most);
  }

  /**
   * By how long a visit must outlast the {@code min_stay} to be seen, on average. Its first report
   * comes after half an interval, and any {@code min_stay} takes a second.
   */
  private static double blind(double interval, double minStay) {
    return interval / 2 + (minStay > 0 ? Math.max(0, WITH_NONE_LOST * interval - minStay) : 0);
  }
}
