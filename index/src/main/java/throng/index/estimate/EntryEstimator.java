package throng.index.estimate;

import throng.index.counts.Approximation;
import throng.index.counts.Counts;
import throng.index.counts.Total;
import throng.index.geometry.ReferenceFrame;
import throng.model.EpochTotals;

/**
 * The entries into an area over some stored epochs, which are added in order of time.
 *
 * <p>Vectors show some. The movers who kept none are in their tiles' mixed objects, beside what the
 * four quarters passed up less what the tile did: three leftovers, of people who go nowhere. The
 * drift beyond that is noisy, so it is added up over a slot before it is kept from going negative.
 * The constants are fixed for ever; journal/area-estimates.md has how they were fitted.
 */
public final class EntryEstimator {
  private static final double IDLE_LEFTOVERS = 3;

  /** Entries for each that vectors show, and for each that drift does. */
  private static final double PER_INFLOW = 1.1;

  private static final double PER_DRIFT = 1.6;

  /** The error is this share of the entries, over the root of the outline's length in cells. */
  private static final double OUTLINE_ERROR = 1.2;

  private static final double LEAST_ERROR = 0.08;

  private double entries;
  private long slot;
  private double driftInSlot;
  private int outlineCells = 1;

  /** The last epoch's numbers. What they carry in arrives after it, so they wait for the next. */
  private double inflow;

  private double drift;

  /** Adds an epoch of an area that has an outline of so many cells. */
  public void add(ReferenceFrame frame, int cells, Counts counts, long epoch, EpochTotals totals) {
    entries += PER_INFLOW * inflow;
    driftInSlot += drift;
    if (frame.epochs().slot(epoch) != slot) {
      entries += PER_DRIFT * Math.max(0, driftInSlot);
      driftInSlot = 0;
      slot = frame.epochs().slot(epoch);
    }
    Total total = counts.total(epoch);
    double idle = IDLE_LEFTOVERS * AreaEstimator.leftOver(frame.rules()) * counts.driftRate(epoch);
    double admitted = AreaEstimator.admitted(totals);
    inflow = total.inflow() / admitted;
    drift = (total.drift() - idle) / admitted;
    outlineCells = Math.max(1, cells);
  }

  public Approximation entries() {
    double all = entries + PER_DRIFT * Math.max(0, driftInSlot);
    return new Approximation(
        all,
        all * Math.sqrt(OUTLINE_ERROR * OUTLINE_ERROR / outlineCells + LEAST_ERROR * LEAST_ERROR));
  }

  /** Future entries, from those whom straight lines bring. Many will turn or stop. */
  public static Approximation coming(double brought) {
    return new Approximation(1, 0.5).times(Math.max(0, brought));
  }
}
