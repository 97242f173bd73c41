package throng.kafka;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Decides when a member waits for the proxies to have room. A backlog ends, so it can wait in
 * Kafka. An overload does not, and waiting would only make every count stale, so it is left to be
 * shed. The two are told apart by whether the member gains while it waits.
 */
final class CatchUp {
  /** A member that is further behind has a backlog. */
  private static final long BEHIND_MILLIS = 1000;

  /** Lag is known only to a second's records, so a gain must show over this many waits. */
  private static final int WAITS_COMPARED = 2;

  /** The records that were left when each of the last waits ended, oldest first. */
  private final Deque<Long> lags = new ArrayDeque<>();

  private long behindAt;
  private boolean waiting;
  private boolean overloaded;

  /** A partition's last member had read past its committed offset. */
  void onAssigned(long nowMillis) {
    behindAt = nowMillis;
    lags.clear();
    overloaded = false;
  }

  /**
   * @param full whether this member has sent its share of what the open epoch takes
   */
  boolean waits(boolean full, GroupMember.Status status, long epochMillis, long nowMillis) {
    if (waiting && !full) {
      lags.add(status.lagRecords());
      overloaded = lags.size() > WAITS_COMPARED && lags.remove() <= status.lagRecords();
    }
    if (status.lagMillis() > BEHIND_MILLIS) {
      behindAt = nowMillis;
    }
    // A backlog takes up its epoch's room even after it has been read.
    boolean behind = nowMillis - behindAt <= epochMillis + BEHIND_MILLIS;
    if (!behind) {
      lags.clear();
      overloaded = false;
    }
    waiting = full && behind && !overloaded;
    return waiting;
  }
}
