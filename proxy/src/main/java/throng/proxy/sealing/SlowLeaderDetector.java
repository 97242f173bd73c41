package throng.proxy.sealing;

/**
 * Says when a leader's links are so much slower than another voter's that it should hand over.
 * Sealing and publishing take a dozen round trips, and a slow leader adds its delay to each, though
 * it is never silent for long enough to lose an election.
 */
final class SlowLeaderDetector {
  /** Round trips under this cost too little to be worth a change of leader. */
  private static final long SLOW_MILLIS = 80;

  private static final int TIMES_SLOWER = 3;

  /** A burst of work also delays heartbeats, but not for this long. */
  private static final long LASTING_MILLIS = 1500;

  /** Its successor may be as slow, and hand the lead back. */
  private static final long AGAIN_MILLIS = 60_000;

  private long fineAt;
  private long handedOverAt = Long.MIN_VALUE / 2;

  SlowLeaderDetector(long now) {
    fineAt = now;
  }

  /** To be called several times a second, with this proxy's round trip and the best of the rest. */
  boolean shouldHandOver(long now, boolean leading, long ownMillis, long bestMillis) {
    if (ownMillis < SLOW_MILLIS || ownMillis / TIMES_SLOWER <= bestMillis) {
      fineAt = now;
    }
    boolean due = leading && now - fineAt >= LASTING_MILLIS && now - handedOverAt >= AGAIN_MILLIS;
    handedOverAt = due ? now : handedOverAt;
    return due;
  }
}
