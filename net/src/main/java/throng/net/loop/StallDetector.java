package throng.net.loop;

/** Tells a task that runs regularly that its loop stood still, as in a pause or a collection. */
public final class StallDetector {
  private final Loop loop;
  private final long limitMillis;
  private long stalledAtCheck;

  /** Standing still for {@code limitMillis} or more between two checks is a stall. */
  public StallDetector(Loop loop, long limitMillis) {
    this.loop = loop;
    this.limitMillis = limitMillis;
    stalledAtCheck = loop.stalledMillis();
  }

  /** Whether there was a stall since the last check. */
  public boolean check() {
    long before = stalledAtCheck;
    stalledAtCheck = loop.stalledMillis();
    return stalledAtCheck - before + Loop.TURN_MILLIS >= limitMillis;
  }
}
