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
  private static final double PER_INFLOW = 1.05;

  private static final double PER_DRIFT = 1.75;

  /** The error is a share of the entries, and of the idle drift. */
  private static final double ENTRY_ERROR = 0.24;

  private static final double IDLE_ERROR = 0.04;

  /** An outline of fewer cells than this may miss every road, or lie along one. */
  private static final double SHORT_OUTLINE = 10;

  private double entries;
  private double idleDrift;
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
    idleDrift += idle / admitted;
    outlineCells = Math.max(1, cells);
  }

  public Approximation entries() {
    double all = entries + PER_DRIFT * Math.max(0, driftInSlot);
    return new Approximation(all, all * ENTRY_ERROR)
        .plus(new Approximation(0, all * SHORT_OUTLINE / outlineCells))
        .plus(new Approximation(0, IDLE_ERROR * idleDrift));
  }

  /** Future entries, from those whom straight lines bring. Many will turn or stop. */
  public static Approximation coming(double brought) {
    return new Approximation(1, 0.5).times(Math.max(0, brought));
  }
}
