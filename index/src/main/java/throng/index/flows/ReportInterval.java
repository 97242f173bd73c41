package throng.index.flows;

import java.util.Comparator;
import throng.model.PositionDoubt;

/**
 * About how long a phone goes between two usable positions. No manifest states that, but each
 * states how many positions were old. See {@code
 * journal/bug-est-74-short-visits-between-reports.md}.
 */
public final class ReportInterval {
  /** A position that is older at the epoch's middle is in doubt. */
  static final long FRESH_MILLIS = 30_000;

  /** Among so few, the holdback can make all positions seem old. Their share counts half. */
  private static final int FEW = 100;

  private ReportInterval() {}

  /**
   * It goes by the busiest square, whose share the holdback changes least. It is at least an epoch,
   * since a phone counts once in each, and no position is older than the carry.
   */
  public static double millis(PositionDoubt doubt, double epochMillis, double carryMillis) {
    PositionDoubt.Square busiest =
        doubt.squares().values().stream()
            .max(Comparator.comparingInt(PositionDoubt.Square::phones))
            .orElse(doubt.elsewhere());
    double old = busiest.percent() / 100.0 * busiest.phones() / (busiest.phones() + FEW);
    // Each report keeps its phone fresh for so long, unless the next comes sooner. While few are
    // old, most do come sooner, and only lost reports show.
    double fresh = Math.max(epochMillis, FRESH_MILLIS + epochMillis / 2);
    double covered = epochMillis + (fresh - epochMillis) * Math.min(1, 2 * old);
    return Math.max(epochMillis, Math.min(carryMillis, covered / (1 - old)));
  }
}
