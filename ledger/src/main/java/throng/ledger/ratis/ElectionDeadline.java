package throng.ledger.ratis;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import java.time.Duration;

/**
 * Ends a candidate's election {@link #LONGEST} after it first asked for a vote, which a voter that
 * has lost its disk relies on. Ratis alone would count one more vote after a pause of any length.
 */
final class ElectionDeadline {
  static final Duration LONGEST =
      RatisSettings.ELECTION_MAX.multipliedBy(ElectionTimeout.MAX_STRETCH);

  private final Stopwatch running;
  private long term = Long.MIN_VALUE;

  ElectionDeadline(Ticker ticker) {
    running = Stopwatch.createUnstarted(ticker);
  }

  /** Call it before each request for a vote leaves. */
  synchronized void asking(long candidateTerm) {
    if (candidateTerm > term) {
      term = candidateTerm;
      running.reset().start();
    }
  }

  /** Whether a vote that has just arrived may be counted. */
  synchronized boolean isOpen(long candidateTerm) {
    return candidateTerm == term && running.elapsed().compareTo(LONGEST) < 0;
  }
}
