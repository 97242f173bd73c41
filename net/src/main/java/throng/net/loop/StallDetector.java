package throng.net.loop;

/** Tells a task that runs regularly that its process stood still, as in a pause or a collection. */
public final class StallDetector {
  private final Loop loop;
  private final long limitMillis;
  private long checkedAt;

  /** A time of {@code limitMillis} or more between two checks is a stall. */
  public StallDetector(Loop loop, long limitMillis) {
    this.loop = loop;
    this.limitMillis = limitMillis;
    checkedAt = loop.elapsedMillis();
  }

  /** Returns the time since the last check if that was a stall, and otherwise 0. */
  public long check() {
    long before = checkedAt;
    checkedAt = loop.elapsedMillis();
    return checkedAt - before >= limitMillis ? checkedAt - before : 0;
  }
}
