package throng.proxy.shedding;

import java.util.ArrayDeque;
import java.util.Deque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How many reports of an epoch a proxy's loop and links carry with room to spare. That shows only
 * while they are full. It is measured only in an overload, since a fault fills them for a moment
 * too.
 *
 * <p>A queue may also stand because some host has stalled. Links that are full carry the same
 * whenever they are, which is no more than is asked of them, and no less than they have carried
 * before. So a limit lasts only once they have shown that twice. Any other is soon doubled, until
 * they fill again, but never past what single calls have shown that a link can carry. See {@code
 * journal/stalls-and-thin-links.md}.
 */
final class LinkPace {
  /** Batches that wait so long for their turn are in a queue that stands. */
  private static final long STANDING_MILLIS = 300;

  private static final long TELLING_MILLIS = 500;

  /** Two sends of each feed. */
  private static final long PEAK_MILLIS = 1000;

  /** The rest is for tallies, journals, the ledger, and the share of a proxy that is slow. */
  private static final double USED = 0.4;

  /** The load before the leap was carried, and may have grown so much. */
  private static final double USUAL_ROOM = 1.2;

  /** Links that carry so many times their epoch's load are catching up after a stall. */
  private static final double CATCHING_UP = 1.5;

  /** Rates that differ by less are the same. */
  private static final double ALIKE = 1.25;

  /** A limit is doubled only up to this part of what a link has shown, so thin ones stay clear. */
  private static final double TRIED = 0.6;

  /** Past that, it tries so much more in each epoch. */
  private static final double PROBE = 1.01;

  /** After so many epochs with no queue, a limit is doubled in each. */
  private static final int HELD_EPOCHS = 2;

  /** The same, for links that have proved thin. Each try cuts one epoch's share as it runs. */
  private static final int THIN_HELD_EPOCHS = 18;

  private static final Logger LOG = LoggerFactory.getLogger(LinkPace.class);

  private final long epochMillis;
  private final Deque<Taken> lately = new ArrayDeque<>();
  private long rows;
  private long fullSince = Long.MAX_VALUE;
  private long rowsWhenFull;
  private boolean backedUp;

  /** Or 0, if it is not known. */
  private double reports;

  /** The reports of an epoch that one link has been seen to have room for. */
  private double shownReports = Double.POSITIVE_INFINITY;

  /** The epochs that are left until it tries more. */
  private int heldEpochs;

  private Queueing queueing = new Queueing();

  /** The rate at which the links last filled, and the epochs since they first did at that rate. */
  private double filledAt;

  private int epochsAlike;
  private int wholeEpochs;
  private double lastHeld;
  private double lastWhole;
  private double mostHeld;

  private record Taken(long at, long rows) {}

  /** What a queue has shown since the last decision. Rates are in reports an epoch. */
  private static final class Queueing {
    boolean stood;
    double reportsBefore;

    /** The load that the epoch was to have. That of a leap is not known. */
    double asked;

    double measured;

    /** The rate of the best second. */
    double peak;
  }

  LinkPace(long epochMillis) {
    this.epochMillis = epochMillis;
  }

  void took(int more) {
    rows += more;
  }

  /** Takes the rows a millisecond that a link has been seen to carry. */
  void shown(double rate) {
    shownReports = rate * (double) epochMillis;
  }

  /** Takes for how long batches now wait. */
  void waiting(long millis, long now) {
    if (millis < STANDING_MILLIS) {
      fullSince = Long.MAX_VALUE;
    } else if (fullSince > now) {
      fullSince = now;
      rowsWhenFull = rows;
    }
    backedUp = now - TELLING_MILLIS >= fullSince;

    lately.add(new Taken(now, rows));
    while (lately.getFirst().at <= now - PEAK_MILLIS) {
      Taken then = lately.remove();
      if (queueing.stood) {
        queueing.peak = Math.max(queueing.peak, rate(then.rows, now - then.at));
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

  /** Whether it has a limit, so that even a whole epoch may be only a try at more. */
  boolean filledLately() {
    return reports > 0;
  }

  /** While it is backed up, in an epoch that was to have so many reports, unless they leapt. */
  void measure(long now, double usual, boolean leap) {
    if (!queueing.stood) {
      queueing.stood = true;
      queueing.reportsBefore = reports;
      if (reports == 0) {
        reports = USUAL_ROOM * usual;
      } else if (heldEpochs == 0) {
        reports = Math.min(reports, lastHeld);
      }
    }
    queueing.asked = Math.max(queueing.asked, leap ? Double.POSITIVE_INFINITY : usual);
    queueing.measured = Math.max(queueing.measured, USED * rate(rowsWhenFull, now - fullSince));
    reports = Math.max(reports, queueing.measured);
  }

  /** Takes an epoch in which this proxy held so many reports. */
  void decided(boolean shed, double held) {
    Queueing seen = queueing;
    queueing = new Queueing();
    epochsAlike++;
    if (!seen.stood) {
      tryMore();
    } else if (seen.peak > CATCHING_UP * seen.asked) {
      LOG.info("a queue of reports stood for a stall, and not for full links");
      reports = seen.reportsBefore;
      tryMore();
    } else {
      hold(seen);
    }

    wholeEpochs = shed || seen.stood ? 0 : wholeEpochs + 1;
    lastHeld = held;
    lastWhole = wholeEpochs > 0 ? held : lastWhole;
    mostHeld = Math.max(mostHeld, held);
    if (wholeEpochs >= Pace.REMEMBERED) {
      reports = 0;
      filledAt = 0;
      mostHeld = held;
    }
  }

  private void tryMore() {
    heldEpochs = Math.max(0, heldEpochs - 1);
    if (heldEpochs == 0 && reports > 0) {
      reports = Math.max(PROBE * reports, Math.min(2 * reports, TRIED * shownReports));
    }
  }

  private void hold(Queueing seen) {
    if (seen.peak > ALIKE * filledAt || filledAt > ALIKE * seen.peak) {
      filledAt = seen.peak;
      epochsAlike = 0;
    }
    boolean thin = epochsAlike >= Pace.REMEMBERED && ALIKE * seen.peak >= mostHeld;
    if (thin) {
      reports = Math.max(seen.measured, USUAL_ROOM * lastWhole);
    }
    heldEpochs = thin ? THIN_HELD_EPOCHS : HELD_EPOCHS;
    LOG.info(
        "its links {} full at {} reports an epoch; it takes {}, and tries more after {} epochs",
        thin ? "are" : "seem",
        (long) seen.peak,
        (long) reports,
        heldEpochs);
  }

  long reports() {
    return reports == 0 ? Pace.UNLIMITED : (long) reports;
  }
}
