package throng.proxy.shedding;

import com.google.common.collect.EvictingQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * How many reports of one epoch a proxy can tally in time, going by its last tallies. Faults and
 * cold code only ever slow a tally down, so the best of them tells the most. See {@code
 * journal/overload.md}.
 */
final class Pace {
  static final long UNLIMITED = Long.MAX_VALUE;

  /** Of the 4 s between an epoch's close and the 15 s promise, the tally may take this. */
  private static final long IN_TIME_MILLIS = 2000;

  /** A fault or a cold start slows one or two tallies. */
  private static final int REMEMBERED = 3;

  /**
   * So much more than was shown is risked to keep an epoch whole, but not once it is shed, nor
   * where early scans would have spent it by then.
   */
  private static final double TRUST = 1.5;

  /** A phone that is new to a large table costs so many reports, with its fresh memory. */
  private static final double NEW_PHONE_COST = 3.5;

  private static final int TELLING_TIMES_FEW = 10;

  private final long fewReports;
  private final long inTimeMillis;

  /** Each shard is scanned twice, so with tallies of half an epoch the work piles up. */
  private final long overrunMillis;

  private final Queue<Tally> last = EvictingQueue.create(REMEMBERED);

  /** The most that has been tallied in time since the last overrun. */
  private long proved;

  private long lastReports;

  /** What it risks while its tallies are too few or too small to show more. */
  private long unprovedReports;

  /**
   * An epoch's reports on this proxy, and for how long it was busy tallying them.
   *
   * @param restMillis how long after the decision before it began
   * @param prepared whether some of its rows were applied before the close
   */
  record Tally(long reports, long millis, boolean shed, long restMillis, boolean prepared) {
    static final Tally NONE = new Tally(0, 0, false, 0, false);
  }

  /** A tally of {@code fewReports} is not slow because of its size, so the pace is never less. */
  Pace(long fewReports, long unprovedReports, long epochMillis) {
    this.unprovedReports = unprovedReports;
    this.fewReports = fewReports;
    overrunMillis = epochMillis / 2;
    inTimeMillis = Math.min(IN_TIME_MILLIS, overrunMillis / 2);
    last.add(Tally.NONE);
  }

  /** A proxy that joins a running cluster takes itself to be as fast, until it has tallied. */
  void assume(long anothersPace) {
    if (lastReports == 0) {
      unprovedReports = Math.max(unprovedReports, anothersPace);
    }
  }

  /** Takes a decided epoch's tally. One in a backlog counts only for what it shows either way. */
  void add(Tally tally) {
    if (tally.millis == 0) {
      return;
    }
    Tally steady = steady(tally);
    if (!inBacklog(tally) || steady.millis > inTimeMillis) {
      last.add(steady);
    } else if (reportsInTime(tally) > reports(Tally.NONE)) {
      last.add(tally);
    }
    if (overran(steady)) {
      proved = 0;
    } else if (tally.millis <= inTimeMillis) {
      proved = Math.max(proved, tally.reports);
    }
    lastReports = tally.reports;
  }

  /**
   * The tally in hand counts as soon as it overruns, since it may not end until the load falls. An
   * overrun also ends the trust in easy tallies, and all belief in those that promised as much.
   */
  long reports(Tally inHand) {
    List<Tally> tallies = new ArrayList<>(last);
    if (overran(steady(inHand))) {
      tallies.add(steady(inHand));
    }
    List<Tally> believed = new ArrayList<>();
    long trusted = 0;
    for (Tally tally : tallies) {
      if (overran(tally)) {
        believed.removeIf(earlier -> reportsInTime(earlier) >= tally.reports);
        trusted = 0;
      } else if (easy(tally)) {
        trusted =
            Math.max(trusted, reportsOnTrust(tally, inHand.shed || tally.prepared ? 1 : TRUST));
      }
      believed.add(tally);
    }
    return believed.stream()
        .mapToLong(this::reportsInTime)
        .reduce(Math.max(fewReports, trusted), Math::max);
  }

  /**
   * An easy tally has more overhead and fewer threads than a full one, so it understates the pace.
   * It still keeps out a leap that would take many epochs to work off.
   */
  private long reportsOnTrust(Tally easy, double trust) {
    long shown = Math.max(proved, (long) (easy.reports * room(easy)));
    boolean small = easy.reports / TELLING_TIMES_FEW < fewReports;
    return Math.max(small ? unprovedReports : 0, (long) (trust * shown));
  }

  /** More reports also take longer to come in, so past twice as many it rises with care. */
  private long reportsInTime(Tally tally) {
    double room = room(tally);
    return (long) (tally.reports * Math.min(room, Math.sqrt(2 * room)));
  }

  /** How many times its reports would be in time. */
  private double room(Tally tally) {
    double room = (double) inTimeMillis / Math.max(1, tally.millis);
    return tally.prepared ? Math.min(room, 1 + (room - 1) / NEW_PHONE_COST) : room;
  }

  /**
   * The tally as it would be under a steady load. A phone that is new to its table costs twice as
   * much, and in a backlog the cores also do the second scans of the epoch before. That excuses a
   * slow tally, but never makes it quick.
   */
  private Tally steady(Tally tally) {
    long work =
        tally.reports
            + (inBacklog(tally)
                ? Math.max(tally.reports, lastReports)
                : Math.max(0, tally.reports - lastReports));
    long millis =
        Math.max(
            Math.min(tally.millis, inTimeMillis), tally.millis * tally.reports / Math.max(1, work));
    return new Tally(tally.reports, millis, tally.shed, Long.MAX_VALUE, tally.prepared);
  }

  private boolean inBacklog(Tally tally) {
    return tally.restMillis < overrunMillis;
  }

  private boolean easy(Tally tally) {
    return !tally.shed && tally.millis < inTimeMillis / 2;
  }

  private boolean overran(Tally tally) {
    return tally.millis >= overrunMillis;
  }
}
