package throng.model;

/** What moves a cluster's time. */
public enum ClockSource {
  /** The majority of the proxies' clocks. */
  WALL,
  /** The slowest connected feed, so that a recording replays as fast as the cluster takes it. */
  FEED;

  private static final int REPLAY_TIMEOUT_FACTOR = 8;

  /**
   * How long to wait for a proxy before turning to another, given the wall clock's limit. A replay
   * has no deadline and keeps every proxy busy, so a copy made in haste only slows them further.
   */
  public long timeoutMillis(long liveMillis) {
    return this == WALL ? liveMillis : REPLAY_TIMEOUT_FACTOR * liveMillis;
  }
}
