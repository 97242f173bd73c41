package throng.proxy.shedding;

import com.google.common.primitives.Doubles;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.doubles.DoubleList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How many reports of an epoch a proxy's loop and links carry with room to spare.
 *
 * <p>There is no limit until a queue stands, and then it is a part of what comes through. A stall
 * or a slow host makes such a queue too. So each later epoch goes by the time that copies then keep
 * the links busy, which shows their rate without filling them. See {@code
 * journal/stalls-and-thin-links.md}.
 */
final class LinkPace {
  /** A queue that has not been empty for so long stands. */
  private static final long STANDING_MILLIS = 300;

  private static final long TELLING_MILLIS = 500;

  /** A queue that stands so long has made reports late, whatever its cause. */
  private static final long LASTING_MILLIS = 8000;

  private static final double THIN_USED = 0.4;
  private static final double FAST_USED = 0.9;

  /** Links that carry so many reports pass the least window of copies in a tenth of a second. */
  private static final double SEALING_A_MILLI = 800;

  /** So much is used to keep an epoch whole. */
  private static final double USED_IF_WHOLE = 0.8;

  /** Of a load that has met no queue, since a shaper lets a light one through at full speed. */
  private static final double MOST_RISE = 2;

  /** Jitter can make idle links seem busy, so each epoch tries at least so much more. */
  private static final double PROBE = 1.01;

  /** An epoch may be so much larger than its forecast. */
  private static final double USUAL_ROOM = 1.2;

  /** Two sends of each feed. */
  private static final long SAMPLE_MILLIS = 1000;

  /** A proxy is sent as many copies as it makes. */
  private static final int HELD_A_COPY = 2;

  private static final Logger LOG = LoggerFactory.getLogger(LinkPace.class);

  private final long epochMillis;

  /** Of each of the last epoch's seconds. Like all rates here, they are in reports an epoch. */
  private final DoubleList rates = new DoubleArrayList();

  private LinkUse sampled = LinkUse.NONE;
  private long sampledAt;

  private long rows;
  private long fullSince = Long.MAX_VALUE;
  private long rowsWhenFull;
  private boolean backedUp;
  private boolean outgrown;

  private long rowsAtPlan;

  /** Those between the last two plans. */
  private long rowsBefore;

  /** The rows since the last plan that met no full links. */
  private long unqueued;

  /** The most of those in any epoch. */
  private long mostUnqueued;

  /** The {@link #fullSince} of the last queue that was measured, and the best that it kept up. */
  private long measuredSince = Long.MIN_VALUE;

  private double carried;

  /** The most that any second has carried since then. */
  private double bestSecond;

  /** That queue lowers the limit no further, until it has lasted. */
  private double floor;

  /** Whether no queue has been measured since the last plan, and none in the time before. */
  private boolean calm = true;

  private boolean calmBefore = true;
  private long reports = Pace.UNLIMITED;

  LinkPace(long epochMillis) {
    this.epochMillis = epochMillis;
  }

  void took(int more) {
    rows += more;
    unqueued += isMeasuring() ? 0 : more;
  }

  void note(LinkUse use, long now) {
    if (use.queuedMillis() < STANDING_MILLIS) {
      fullSince = Long.MAX_VALUE;
    } else if (fullSince > now) {
      fullSince = now;
      rowsWhenFull = rows;
    }
    backedUp = now - TELLING_MILLIS >= fullSince;
    outgrown = now - LASTING_MILLIS >= fullSince;

    if (now - sampledAt >= SAMPLE_MILLIS && use.rows() > sampled.rows()) {
      double work = HELD_A_COPY * (double) (use.rows() - sampled.rows()) * epochMillis;
      bestSecond = Math.max(bestSecond, work / (double) (now - sampledAt));
      rates.add(work / Math.max(1, use.busyMillis() - sampled.busyMillis()));
      rates.removeElements(0, Math.max(0, rates.size() - 1 - (int) (epochMillis / SAMPLE_MILLIS)));
      sampled = use;
      sampledAt = now;
    }
  }

  /** Whether feeds are being held back, so that they may have far more than has come. */
  boolean isBackedUp() {
    return backedUp;
  }

  /**
   * Whether a queue, in an epoch that was to have so many reports, shows that they don't fit. With
   * many feeds one stands on links that have time to spare. And one that moves faster than the load
   * drains by itself, unless an earlier queue made that forecast too low.
   */
  boolean areFull(double planned, boolean shed, long now) {
    double lately = rates.doubleStream().skip(Math.max(0, rates.size() - 2)).max().orElse(0);
    return queueRate(now) >= usable(lately)
        && (outgrown || (shed && (!calm || !calmBefore || queueRate(now) < planned)));
  }

  /** Whether a queue moves faster than the limit allows. */
  boolean carryTooMuch(long now) {
    return queueRate(now) > (double) reports;
  }

  /** The rest is for tallies, journals and the ledger, whose share of a thin link is larger. */
  private double usable(double rate) {
    return Math.max(THIN_USED * rate, FAST_USED * rate - SEALING_A_MILLI * epochMillis);
  }

  private boolean isMeasuring() {
    return measuredSince == fullSince;
  }

  private double queueRate(long now) {
    return (double) (rows - rowsWhenFull) * epochMillis / (double) (now - fullSince);
  }

  /** While it is backed up, in an epoch that was to have so many reports. */
  void measure(double planned, long now) {
    double rate = queueRate(now);
    if (!isMeasuring()) {
      measuredSince = fullSince;
      carried = 0;
      bestSecond = 0;
      rates.clear();
      // A queue that moves more slowly than the load before it is a stall, which shedding can't
      // end.
      floor = USUAL_ROOM * planned;
      floor = rate > (double) rowsBefore ? Math.min(floor, (double) rowsBefore) : floor;
    }
    carried = Math.max(carried, rate);
    reports = (long) Math.max(outgrown ? 0 : floor, usable(Math.max(carried, upperQuartile())));
    calm = false;
  }

  /** Sets the limit of the next epoch, which is to be offered so many reports. */
  void plan(double forecast) {
    mostUnqueued = Math.max(mostUnqueued, unqueued);
    carried *= PROBE;
    double rate = Math.max(carried, upperQuartile());
    if (reports != Pace.UNLIMITED && !isMeasuring()) {
      double most =
          Doubles.max((double) reports, MOST_RISE * (double) mostUnqueued, usable(bestSecond));
      // Feeds that were held back make a forecast too low.
      boolean fits =
          calm && forecast <= Math.min(most, Math.max(USED_IF_WHOLE * rate, usable(rate)));
      reports = fits ? Pace.UNLIMITED : (long) Math.min(most, usable(rate));
    }
    LOG.debug(
        "links took {} reports with no queue, have time for {}, and carried {} when last full",
        unqueued,
        (long) upperQuartile(),
        (long) carried);
    rowsBefore = rows - rowsAtPlan;
    rowsAtPlan = rows;
    unqueued = 0;
    calmBefore = calm;
    calm = !isMeasuring();
  }

  /** Scans and sealing slow copies for up to three quarters of the time. */
  private double upperQuartile() {
    return rates.doubleStream().sorted().skip(rates.size() * 3L / 4).findFirst().orElse(0);
  }

  long reports() {
    return reports;
  }
}
