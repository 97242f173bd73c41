package throng.kafka;

/**
 * Decides when a member waits for the proxies to have room. A backlog ends, so it can wait in
 * Kafka. An overload does not, and waiting would only make every count stale, so it is left to be
 * shed. The two are told apart by whether the member gains while it waits.
 */
final class CatchUp {
  /** A member that is further behind has a backlog. */
  private static final long BEHIND_MILLIS = 1000;

  /** Lag is known only to a second's records, so a gain must show over this many epochs. */
  private static final int EPOCHS_COMPARED = 2;

  private long behindAt;
  private long comparedAt;

  /** The most records that were left in the first moments after the last comparison. */
  private long lagRecords;

  private boolean overloaded;

  /** A partition's last member had read past its committed offset. */
  void onAssigned(long nowMillis) {
    behindAt = nowMillis;
    startOver(false, nowMillis);
  }

  boolean waits(boolean tooFast, GroupMember.Status status, long epochMillis, long nowMillis) {
    if (status.lagMillis() > BEHIND_MILLIS) {
      behindAt = nowMillis;
    }
    // A backlog takes up its epoch's room even after it has been read.
    boolean behind = nowMillis - behindAt <= epochMillis + BEHIND_MILLIS;
    if (!behind) {
      startOver(false, nowMillis);
    } else if (nowMillis - comparedAt > EPOCHS_COMPARED * (epochMillis + 2 * BEHIND_MILLIS)) {
      startOver(status.lagRecords() >= lagRecords, nowMillis);
    }
    if (nowMillis - comparedAt <= 2 * BEHIND_MILLIS) {
      lagRecords = Math.max(lagRecords, status.lagRecords());
    }
    return tooFast && behind && !overloaded;
  }

  private void startOver(boolean gainedNothing, long nowMillis) {
    overloaded = gainedNothing;
    comparedAt = nowMillis;
    lagRecords = 0;
  }
}
