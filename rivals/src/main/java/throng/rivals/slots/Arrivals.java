package throng.rivals.slots;

/**
 * The counted phones that one epoch found in a named place for the first time in its slot. Arrivals
 * stay in the proxies' memory; the ledger names only the attempt.
 *
 * @param previous the attempt that sealed the epoch before, {@link #ORIGIN} or {@link #LOST}
 * @param previousEpoch the epoch that was sealed before
 * @param newestPlace reports were not tested against places with a higher id
 * @param rows {@link HeldRows}, without their cells
 */
@SuppressWarnings("ArrayRecordComponent")
public record Arrivals(
    long epoch, long attempt, long previous, long previousEpoch, int newestPlace, byte[] rows) {
  /** Nothing was ever sealed before. */
  public static final long ORIGIN = 0;

  /** Something was sealed before, by an attempt that the ledger has forgotten. */
  public static final long LOST = -1;
}
