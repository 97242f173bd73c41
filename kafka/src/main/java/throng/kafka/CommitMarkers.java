package throng.kafka;

/**
 * Tells the offsets that end transactions from those of lost records. A consumer is given neither,
 * but each marker follows a record of its own, and gaps of markers keep coming. So a gap passes if
 * records account for it, and it is at most about twice as long as those that have been coming.
 */
final class CommitMarkers {
  /** After so many records with no gap, nothing is known of transactions any more. */
  private static final int MEMORY = 10_000;

  /** The records that no marker has followed yet. */
  private long open;

  private long sinceGap;
  private long usual;

  /** Whether gaps have been coming. If not, the next may be no marker, however short it is. */
  boolean areComing() {
    return usual > 0;
  }

  /** Takes the number of offsets that were passed over before a record, which is mostly 0. */
  boolean explain(long gap) {
    long longest = 2 * usual + 1;
    boolean markers = gap <= Math.min(longest, Math.max(1, open));
    open = Math.min(MEMORY, Math.max(0, open - gap) + 1);
    sinceGap = gap > 0 ? 0 : sinceGap + 1;
    usual = sinceGap > MEMORY ? 0 : Math.max(usual, Math.min(gap, longest));
    return markers;
  }
}
