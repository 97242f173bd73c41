package throng.proxy.shedding;

import com.google.common.collect.EvictingQueue;
import java.util.Queue;

/**
 * For how many of another site's phones a proxy may rest, and still take them over within the time
 * that a tally has. It scans for the others, so resting never makes a site's loss late. See {@code
 * journal/resting-standby.md}.
 */
final class Takeovers {
  /**
   * A shard that is woken at the close takes up to so many times as long as a tallier's whole scan.
   */
  private static final double COST = 1.9;

  /** Writing a report's journal and following it take at least this part of its scan's time. */
  private static final double JOURNALS = 0.25;

  private final long allowedMillis;
  private final long leastReports;

  /** Like the {@link Pace}, it goes by the best of them. */
  private final Queue<Timed> last = EvictingQueue.create(Pace.REMEMBERED);

  /** An epoch's work in scanned reports, the time of its tallies, and that of all its work. */
  private record Timed(double reports, double tallyMillis, double busyMillis) {}

  /** A proxy with fewer reports an epoch than {@code leastReports} does not rest. */
  Takeovers(long epochMillis, long leastReports) {
    this.leastReports = leastReports;
    allowedMillis = Pace.tallyMillis(epochMillis);
  }

  /** Takes an epoch whose scans have all ended. */
  void scanned(EpochLoad load) {
    double work = Math.max(0, load.held() - load.rested) + JOURNALS * (double) load.rested;
    double reports = load.held() < leastReports ? 0 : work;
    last.add(new Timed(reports, load.tallyMillis(), load.busyMillis()));
  }

  /** The loss of the site leaves this proxy's scans {@code slowdown} times as slow as they were. */
  long mostRested(double slowdown) {
    return (long)
        last.stream()
            .mapToDouble(
                epoch ->
                    epoch.reports
                        * (allowedMillis / slowdown - epoch.tallyMillis)
                        / (COST * Math.max(1, epoch.busyMillis)))
            .reduce(0, Math::max);
  }
}
