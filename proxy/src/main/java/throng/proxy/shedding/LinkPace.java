package throng.proxy.shedding;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How many reports of an epoch a proxy's loop and links carry with room to spare. That shows only
 * while they are full. It is measured only in an overload, or once a queue has lasted, since a
 * fault fills them for a moment too.
 *
 * <p>A queue also stands while a host stalls. But full links carry all that they can, so a measure
 * is taken back if they are seen to carry far more, before or after. They are never filled just to
 * find out. See {@code journal/stalls-and-thin-links.md}.
 */
final class LinkPace {
  /** A queue that has not been empty for so long stands. */
  private static final long STANDING_MILLIS = 300;

  private static final long TELLING_MILLIS = 500;

  /** A queue that stands so long has made reports late, whatever its cause. */
  private static final long LASTING_MILLIS = 8000;

  /** The rest is for tallies, journals, the ledger, and the share of a proxy that is slow. */
  private static final double USED = 0.4;

  /** While it sheds, it tries so much more in each epoch. */
  private static final double PROBE = 1.01;

  /** The same, while its measure is of a loop that had carried no such load, and so was cold. */
  private static final double COLD_PROBE = 1.15;

  /** A loop is warm once it has carried a whole epoch of this part of what it is measured at. */
  private static final double WARMING = 0.1;

  /** The load before the leap was carried, and may have grown so much. */
  private static final double USUAL_ROOM = 1.2;

  /** Two sends of each feed. */
  private static final long PEAK_MILLIS = 1000;

  /** Links that carry so many times their load in a second are catching up after a stall. */
  private static final double CATCHING_UP = 1.5;

  /** A host is slow if its queue moves at under this part of an earlier epoch's rate. */
  private static final double SLOWED = 0.8;

  /** The second decision after a queue shows that a whole epoch has passed without one. */
  private static final int CALM_EPOCHS = 2;

  private static final Logger LOG = LoggerFactory.getLogger(LinkPace.class);

  private final long epochMillis;
  private final Deque<Taken> lately = new ArrayDeque<>();
  private long rows;
  private long fullSince = Long.MAX_VALUE;
  private long rowsWhenFull;
  private boolean backedUp;
  private boolean outgrown;

  /** Or 0, if it is not known. */
  private double reports;

  private int wholeEpochs;
  private double largestWhole;
  private boolean cold;

  /** The epochs that have been decided since it was last measured. */
  private int calmEpochs;

  /** The largest epoch since the load was last whole. */
  private double mostHeld;

  private @Nullable Spell spell;

  private record Taken(long at, long rows) {}

  /** The queues that have stood since the last calm epoch. Its rates are in reports an epoch. */
  private static final class Spell {
    final double reportsBefore;
    final boolean coldBefore;

    /** The load that its epochs were to have. That of a leap is not known. */
    double asked;

    /** The best that was kept up while a queue stood. */
    double carried;

    /** The best of any one second. */
    double peak;

    Spell(double reportsBefore, boolean coldBefore) {
      this.reportsBefore = reportsBefore;
      this.coldBefore = coldBefore;
    }
  }

  LinkPace(long epochMillis) {
    this.epochMillis = epochMillis;
  }

  void took(int more) {
    rows += more;
  }

  /** Takes for how long batches have been waiting. */
  void waiting(long millis, long now) {
    if (millis < STANDING_MILLIS) {
      fullSince = Long.MAX_VALUE;
    } else if (fullSince > now) {
      fullSince = now;
      rowsWhenFull = rows;
    }
    backedUp = now - TELLING_MILLIS >= fullSince;
    outgrown = now - LASTING_MILLIS >= fullSince;

    lately.add(new Taken(now, rows));
    while (lately.getFirst().at <= now - PEAK_MILLIS) {
      Taken then = lately.remove();
      if (spell != null) {
        spell.peak = Math.max(spell.peak, rate(then.rows, now - then.at));
      }
    }
  }

  private double rate(long rowsBefore, long millis) {
    return (double) (rows - rowsBefore) / (double) millis * (double) epochMillis;
  }

  /** Whether feeds are being held back, so that they may have far more than has come. */
  boolean isBackedUp() {
    return backedUp;
  }

  /** Whether that has lasted, so that even the usual load does not fit. */
  boolean isOutgrown() {
    return outgrown;
  }

  /** While it is backed up, in an epoch that was to have so many reports, unless they leapt. */
  void measure(long now, double usual, boolean leap) {
    double carried = rate(rowsWhenFull, now - fullSince);
    if (spell == null) {
      spell = new Spell(reports, cold);
    }
    spell.asked = Math.max(spell.asked, leap ? Double.POSITIVE_INFINITY : usual);
    spell.carried = Math.max(spell.carried, carried);
    double measured = USED * carried;
    if (reports == 0) {
      cold = largestWhole < WARMING * measured;
      reports = outgrown ? 0 : USUAL_ROOM * usual;
    } else if (cold && calmEpochs >= Pace.REMEMBERED) {
      cold = false;
      reports = 0;
    }
    reports = Math.max(reports, measured);
    wholeEpochs = 0;
    calmEpochs = 0;
  }

  /** Takes an epoch in which this proxy held so many reports. */
  void decided(boolean shed, double held) {
    wholeEpochs = shed ? 0 : wholeEpochs + 1;
    largestWhole = Math.max(largestWhole, shed ? 0 : held);
    calmEpochs++;
    if (spell != null) {
      judge(spell);
    }
    boolean over = wholeEpochs >= Pace.REMEMBERED;
    mostHeld = Math.max(over ? 0 : mostHeld, held);
    reports = over ? 0 : (cold ? COLD_PROBE : PROBE) * reports;
  }

  private void judge(Spell seen) {
    boolean calm = calmEpochs >= CALM_EPOCHS;
    boolean stall =
        seen.peak > CATCHING_UP * Math.max(seen.asked, seen.carried)
            || (calm && seen.carried < SLOWED * mostHeld);
    if (stall) {
      reports = seen.reportsBefore;
      cold = seen.coldBefore;
    }
    if (stall || calm) {
      spell = null;
      LOG.info(
          "reports queued for {}: {} an epoch came through, {} in the best second, and {} before",
          stall ? "a stall" : "full links",
          (long) seen.carried,
          (long) seen.peak,
          (long) mostHeld);
    }
  }

  long reports() {
    return reports == 0 ? Pace.UNLIMITED : (long) reports;
  }
}
