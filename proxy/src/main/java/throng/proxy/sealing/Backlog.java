package throng.proxy.sealing;

import throng.model.Epochs;
import throng.model.Manifest;
import throng.model.Placement;
import throng.proxy.decisions.LedgerState;

/**
 * What is decided while storage takes nothing. Its disks may be full, and only a decision moves the
 * expiry mark. So epochs that are lost anyway are decided as gaps before their time.
 */
final class Backlog {
  /** Sealing waits while storage is this many releases behind. */
  private static final int MAX_RELEASES = 8;

  /** Each moves the mark by over a minute, so together they expire an hour. */
  private static final int MAX_GAPS = 64;

  private static final long GAP_MILLIS = 60_000;

  private Backlog() {}

  static boolean full(LedgerState state) {
    return state.unpublished().size() >= MAX_RELEASES;
  }

  /**
   * Whether enough epochs are lost. After a recovery, the first gap must take in all closed ones.
   */
  static boolean gapDue(LedgerState state, Epochs epochs, long lost) {
    return !state.recovered()
        && lost > state.lastEpoch()
        && (lost - state.lastEpoch()) * epochs.lengthMillis() >= GAP_MILLIS;
  }

  /** Past the limit, only a gap by which a shorter retention comes into force is taken. */
  static boolean takes(LedgerState state, Epochs epochs, Manifest gap) {
    Manifest last = state.last();
    return state.unpublished().size() < MAX_RELEASES + MAX_GAPS
        || (last != null
            && (gap.expiredBefore() - last.expiredBefore()) * epochs.lengthMillis()
                >= Math.max(Placement.SPAN_MILLIS, 3 * epochs.lengthMillis()));
  }
}
