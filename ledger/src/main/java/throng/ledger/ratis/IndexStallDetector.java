package throng.ledger.ratis;

/** Notices work that waits while an index stands still. */
final class IndexStallDetector {
  private final int limit;
  private long index;
  private int looks;

  /** The limit is a number of looks and not a time, so a pause of the process does not count. */
  IndexStallDetector(int limit) {
    this.limit = limit;
  }

  /** Takes a look, and says whether the limit has passed. */
  boolean tooLong(boolean waiting, long now) {
    looks = waiting && now == index ? looks + 1 : 0;
    index = now;
    return looks > limit;
  }
}
