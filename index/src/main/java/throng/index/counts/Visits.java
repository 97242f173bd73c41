package throng.index.counts;

/**
 * How many times somebody was in an area during a past window. Someone who leaves and returns is
 * two visits.
 */
public final class Visits {
  /** Mixed objects hold sleepers too, so they drift only as far as vectors show traffic. */
  private static final double MAX_DRIFT_PER_INFLOW = 4;

  private Visits() {}

  /**
   * Those present at the start, those whom the stored vectors carried in from then on, and a drift
   * for the movers who were too few to keep a vector.
   *
   * @param firstEpoch the window's first epoch that is not a gap
   * @param lastEpoch its last; what flows in after that is outside the window
   * @param window the sum over all its epochs
   */
  public static double estimate(Total firstEpoch, Total lastEpoch, Total window) {
    double inflow = window.inflow() - lastEpoch.inflow();
    double drift = window.drift() - lastEpoch.drift();
    double count = firstEpoch.count() + inflow + Math.min(drift, MAX_DRIFT_PER_INFLOW * inflow);
    return Math.max(0, Math.min((double) window.max(), count));
  }
}
