package throng.gateway.read;

import java.util.Optional;
import throng.model.Parameters;
import throng.net.loop.Loop;

/**
 * The time by which a gateway judges the newest epoch's age. It follows the median of the storage
 * servers' clocks, so that no one bad clock matters. Like the proxies' time, it does not jump ahead
 * when they do: it goes on by elapsed time, and is never before an epoch that has closed.
 *
 * <p>If its own clock jumps too, its machine may have been suspended, and elapsed time with it. So
 * it then believes the clocks, until a new epoch shows that the cluster goes on.
 *
 * <p>Every clock here is kept as its reading less the elapsed time.
 */
final class ClusterTime {
  /** More than an answer's delay can make two clocks seem apart. */
  static final long MAX_STEP_MILLIS = 10_000;

  private static final long UNKNOWN = Long.MIN_VALUE / 2;

  private final Loop loop;
  private final Parameters parameters;
  private final Runnable onOwnJump;
  private long followed = UNKNOWN;
  private long storage = UNKNOWN;

  /** What the cluster's time is at least, since the newest epoch had closed when it came. */
  private long least = UNKNOWN;

  private long own;

  /** When its own clock was seen to jump ahead, unless an epoch has arrived well after that. */
  private long jumpedAt = UNKNOWN;

  ClusterTime(Loop loop, Parameters parameters, Runnable onOwnJump) {
    this.onOwnJump = onOwnJump;
    own = loop.wallMillis() - loop.elapsedMillis();
    this.loop = loop;
    this.parameters = parameters;
  }

  long millis() {
    return loop.elapsedMillis()
        + (jumpedAt == UNKNOWN ? followed : Math.max(followed, Math.min(own, storage)));
  }

  long storageMillis() {
    return loop.elapsedMillis() + storage;
  }

  void readOwnClock() {
    long before = own;
    own = loop.wallMillis() - loop.elapsedMillis();
    if (own - before > MAX_STEP_MILLIS) {
      jumpedAt = loop.elapsedMillis();
      onOwnJump.run();
    }
  }

  /** Takes the median of the storage servers' clocks. */
  void onStorageClocks(long median) {
    if (storage == UNKNOWN || median - followed <= MAX_STEP_MILLIS) {
      followed = Math.max(median, least);
    }
    storage = median;
    // A gateway that starts after the jump has only its own clock to tell by.
    if (followed - own > MAX_STEP_MILLIS && own >= least && own - least <= MAX_STEP_MILLIS) {
      followed = own;
    }
  }

  void onNewest(long epoch) {
    readOwnClock();
    // The first answers after waking bring what was published long before.
    if (loop.elapsedMillis() - jumpedAt > MajorityWatcher.LEASE_MILLIS) {
      jumpedAt = UNKNOWN;
    }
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
