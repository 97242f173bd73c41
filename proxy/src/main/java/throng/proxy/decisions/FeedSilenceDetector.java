package throng.proxy.decisions;

import com.google.common.collect.Lists;
import java.util.Optional;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.Parameters;

/**
 * Notices that every feed has stopped, which nothing else shows: empty epochs are published on
 * time. It reads the ledger, so a restart or a new leader does not set it back.
 */
public final class FeedSilenceDetector {
  /** How the problem begins in a node's status. */
  public static final String PROBLEM = "no report has arrived";

  /** Two of the usual epochs. deploy/alerts.yaml pages at the same point. */
  private static final long WARNING_MILLIS = 20_000;

  private FeedSilenceDetector() {}

  /**
   * How long the run of empty epochs is that ends with the newest. It is 0 under the feed clock,
   * which stops with the feeds, and in a cluster that has yet to be fed, until it is older than the
   * decisions that the ledger keeps.
   */
  public static long millis(Parameters parameters, LedgerState now) {
    if (parameters.clock() == ClockSource.FEED || now.recent().isEmpty()) {
      return 0;
    }
    long fed =
        Lists.reverse(now.recent()).stream()
            .filter(Decision::hadReports)
            .findFirst()
            .map(Decision::epoch)
            .orElse(now.recent().get(0).manifest().previous());
    return fed == Epochs.NONE ? 0 : (now.lastEpoch() - fed) * parameters.epochMillis();
  }

  public static Optional<String> problem(Parameters parameters, LedgerState now) {
    long millis = millis(parameters, now);
    return millis < WARNING_MILLIS
        ? Optional.empty()
        : Optional.of("%s for %d s or more; check the feeds".formatted(PROBLEM, millis / 1000));
  }
}
