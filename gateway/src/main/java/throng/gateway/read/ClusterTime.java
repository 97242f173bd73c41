package throng.gateway.read;

import java.util.Optional;
import throng.model.Parameters;
import throng.net.loop.Loop;

/**
 * The time by which a gateway judges the newest epoch's age. It follows the median of the storage
 * servers' clocks, so that no one bad clock matters. Like the proxies' time, it does not jump ahead
 * when they do: it goes on by elapsed time, and is never before an epoch that has closed.
 *
 * <p>Every clock here is kept as its reading less the elapsed time.
 */
final class ClusterTime {
  /** More than an answer's delay can make two clocks seem apart. */
  static final long MAX_STEP_MILLIS = 10_000;

  private static final long UNKNOWN = Long.MIN_VALUE / 2;

  private final Loop loop;
  private final Parameters parameters;
  private long followed = UNKNOWN;
  private long storage = UNKNOWN;

  /** What the cluster's time is at least, since the newest epoch had closed when it came. */
  private long least = UNKNOWN;

  ClusterTime(Loop loop, Parameters parameters) {
    this.loop = loop;
    this.parameters = parameters;
  }

  long millis() {
    return loop.elapsedMillis() + followed;
  }

  /** Takes the median of the storage servers' clocks. */
  void onStorageClocks(long median) {
    if (storage == UNKNOWN || median - followed <= MAX_STEP_MILLIS) {
      followed = Math.max(median, least);
    }
    storage = median;
    // A gateway that starts after the jump has only its own clock to tell by.
    long own = loop.wallMillis() - loop.elapsedMillis();
    if (followed - own > MAX_STEP_MILLIS && own >= least && own - least <= MAX_STEP_MILLIS) {
      followed = own;
    }
  }

  void onNewest(long epoch) {
    least = parameters.epochs().endMillis(epoch) + parameters.graceMillis() - loop.elapsedMillis();
    followed = Math.max(followed, least);
  }

  Optional<String> problem() {
    return storage - followed <= MAX_STEP_MILLIS
        ? Optional.empty()
        : Optional.of(
            "most storage servers' clocks are %d s ahead of the cluster's time; mend them"
                .formatted((storage - followed) / 1000));
  }
}
