package throng.index.entries;

import java.util.List;
import throng.index.area.Area;
import throng.index.counts.Approximation;
import throng.index.counts.Counts;
import throng.index.forecast.Course;
import throng.model.EpochTotals;

/**
 * The entries into an area over some stored epochs, which are added in order of time.
 *
 * <p>Vectors show some. The movers who kept none are in their tiles' mixed objects, beside what the
 * four quarters passed up less what the tile did: three leftovers, of people who go nowhere. The
 * drift beyond that is noisy, so it is added up over a slot before it is kept from going negative.
 * journal/area-estimates.md has how the constants were fitted.
 */
public final class EntryEstimator {

  /** Entries for each that vectors show, and for each that drift does. */
  private static final double PER_INFLOW = 1.05;

  private static final double PER_DRIFT = 1.75;

  /** The error is a share of the entries. */
  private static final double ENTRY_ERROR = 0.22;

  /** A crowd that crosses the outline may bring so many more for each that its regions show. */
  private static final double IF_CROWD_CROSSES = 2;

  /** From this {@link Spill#narrowContrast}, the range holds a crowd that never enters. */
  private static final double MAY_PASS_BY = 0.22;

  /** At this one, it half allows for a crowd that all crosses the outline. */
  private static final double MAY_CROSS = 0.27;

  /** A quiet area's vectors are of wide regions, whose one road may miss it. This share errs. */
  private static final double ROAD_OUTSIDE = 0.55;

  /** The same if it has the road, and a sliver of its regions: the share outside, to this power. */
  private static final double ROAD_INSIDE = 1.3;

  private static final double SLIVER = 6;

  /** The other errors, by the estimator's version: closed answers must stay as they are. */
  private static final List<Errors> ERRORS =
      List.of(
          new Errors(0.17, 0.3, 21, 12.5),
          new Errors(0.22, 0.6, 25, 20),
          new Errors(0.22, 0.6, 25, 18));

  /**
   * Each has a size for either side of the range.
   *
   * @param idleBelow a share of the idle drift, which may hide movers far more than invent them
   * @param shortBelow an outline of fewer cells may miss every road, or lie along one
   */
  private record Errors(double idleBelow, double idleAbove, double shortBelow, double shortAbove) {}

  private Errors errors = ERRORS.get(0);
  private long epochs;
  private double firstPresent;
  private double lastPresent;

  // Sums of the terms.
  private double ifWalking;

  private double ifDriving;

  private double entries;
  private double idleDrift;
  private double contrasts;
  private double outside;
  private double quiet;
  private long slot;
  private double driftInSlot;
  private int outlineCells = 1;

  /** The last epoch's numbers. What they carry in arrives after it, so they wait for the next. */
  private double inflow;

  private double drift;

  /** Adds an epoch, in which so many were estimated to be present. */
  public void add(Area area, Counts counts, long epoch, EpochTotals totals, double present) {
    firstPresent = epochs == 0 ? present : firstPresent;
    lastPresent = present;
    EntryTerms one = new EntryTerms(1);
    one.add(area, counts, epoch, totals, present);
    add(one);
  }

  /** Adds later epochs, for {@link #entries} alone. */
  public void add(EntryTerms terms) {
    double[] walking = terms.column(EntryTerms.IF_WALKING);
    double[] driving = terms.column(EntryTerms.IF_DRIVING);
    double[] inflows = terms.column(EntryTerms.INFLOW);
    double[] drifts = terms.column(EntryTerms.DRIFT);
    double[] idle = terms.column(EntryTerms.IDLE_DRIFT);
    for (int i = 0; i < terms.size(); i++) {
      if (epochs++ > 0) {
        ifWalking += at(walking, i);
        ifDriving += at(driving, i);
      }
      entries += PER_INFLOW * inflow;
      driftInSlot += drift;
      if (terms.slot(i) != slot) {
        entries += PER_DRIFT * Math.max(0, driftInSlot);
        driftInSlot = 0;
        slot = terms.slot(i);
      }
      inflow = at(inflows, i);
      drift = at(drifts, i);
      idleDrift += at(idle, i);
      contrasts += at(terms.column(EntryTerms.CONTRAST), i);
      outside += at(terms.column(EntryTerms.OUTSIDE), i);
      quiet += at(terms.column(EntryTerms.QUIET), i);
    }
    outlineCells = terms.outlineCells();
    errors = ERRORS.get(Math.min(terms.estimator(), ERRORS.size() - 1));
  }

  private static double at(double[] column, int epoch) {
    return column[column.length == 1 ? 0 : epoch];
  }

  /**
   * The range holds the phones that are stated to have no velocity being in cars. A feed may also
   * give a speed of 0 for one that it does not know, so the range holds everybody being on foot.
   */
  public Approximation entries() {
    double all = entries + PER_DRIFT * Math.max(0, driftInSlot);
    double missed = errors.shortBelow / outlineCells;
    double below = StrictMath.hypot(all * missed * missed, errors.idleBelow * idleDrift);
    double above =
        StrictMath.hypot(all * errors.shortAbove / outlineCells, errors.idleAbove * idleDrift);
    Approximation even =
        Approximation.normal(all, all * ENTRY_ERROR)
            .plus(new Approximation(0, below, above).times(Approximation.REACH));
    // Adding nothing could change the last bit of a closed answer.
    if (quiet + outside > 0) {
      double sliver = StrictMath.pow(mean(outside), SLIVER);
      even =
          even.plus(
              new Approximation(0, ROAD_OUTSIDE * mean(quiet), ROAD_INSIDE * sliver)
                  .times(Approximation.REACH * all));
    }
    // A crowd's vectors cross any outline in its regions, whether none of its people do or all.
    double fewer = passingBy() * Math.max(0, even.low());
    double more = Course.belief(mean(contrasts), MAY_CROSS) * IF_CROWD_CROSSES * all;
    return even.plusAlike(new Approximation(0, fewer, more))
        .holding(Math.max(all, ifWalking))
        .plusAlike(new Approximation(0, 0, ifDriving));
  }

  /**
   * From 0 to 1, how far the entries and those present may both be too high, because both were
   * taken from a crowd or a road beside the area. It is 0 under estimators 0 and 1.
   */
  public double borrowed() {
    return Math.max(passingBy(), mean(quiet));
  }

  private double passingBy() {
    double clear = Math.min(1, mean(contrasts) / MAY_PASS_BY);
    return clear * clear;
  }

  private double mean(double sum) {
    return sum / Math.max(1, epochs);
  }

  /** The entries in so many epochs, at the rate of those that were added. */
  public Approximation atThisRate(long length) {
    return entries().times((double) length / Math.max(1, epochs - 1));
  }

  /**
   * The entries in so many more epochs. Only those that made up for people who left are carried on:
   * whether a crowd goes on growing is for a forecast to say. With fewer than {@code enough}
   * epochs, the rate is mostly noise, and only widens the range.
   *
   * @param steady those of the entries that came as a stream, and not all at once
   * @param growth by how many those present are forecast to grow
   */
  public Approximation carriedOn(long ahead, long enough, double steady, double growth) {
    double grown = Math.max(0, lastPresent - firstPresent);
    double turnover = Math.max(0, Math.min(steady, entries().value() - grown));
    return atThisRate(ahead)
        .at(epochs < enough ? 0 : turnover * ahead / Math.max(1, epochs - 1) + growth);
  }

  /** Future entries, from those whom straight lines bring. Many will turn or stop. */
  public static Approximation coming(double brought) {
    return Approximation.normal(1, 0.5).holding(0).times(Math.max(0, brought));
  }
}
