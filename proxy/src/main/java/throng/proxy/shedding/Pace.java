package throng.proxy.shedding;

import static com.google.common.collect.Iterables.getLast;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;

/**
 * How many reports of one epoch a proxy can scan in time: as many as the best of its last epochs
 * shows. Faults, cold code and new phones only ever slow a scan down, and they pass. See {@code
 * journal/overload.md}.
 */
final class Pace {
  static final long UNLIMITED = Long.MAX_VALUE;

  /** Of the 4 s between an epoch's close and the 15 s promise, the tally may take this. */
  private static final long TALLY_MILLIS = 2000;

  /** The part of the time that all scans may take. The rest is for the cloak and the decision. */
  static final double BUSY = 0.75;

  /** Scans of so many epochs' length leave a backlog that the next few can't work off. */
  private static final double OVERRUN = 2;

  /** An overload's epoch that is behind shows at most this part of its reports, so backlogs end. */
  private static final double IN_BACKLOG = 0.92;

  /** A fault or a cold start slows one or two epochs. */
  static final int REMEMBERED = 3;

  /** So many times what was scanned in time is risked to keep an epoch whole. */
  static final double TRUST = 1.5;

  /** Past so many times an epoch's reports, the pace rises only by the root of the spare time. */
  private static final double PROPORTIONAL_RISE = 2.5;

  /** Epochs of one size differ by less. */
  private static final double RISE = 1.1;

  private static final int TELLING_TIMES_FEW = 10;

  private final long fewReports;
  private final long epochMillis;

  /** Oldest first. */
  private final List<Work> last = new ArrayList<>(List.of(Work.NONE));

  /** The most that has been scanned in time, since scans last proved slow. */
  private long proved;

  /** What it risks while its scans are too few or too small to show more. */
  private long unprovedReports;

  /**
   * An epoch's reports on this proxy, and their time.
   *
   * @param tallyMillis for how long the epoch waited for this proxy's tallies
   * @param busyMillis of all its scans: early and late, as tallier and as standby
   * @param behind whether it was in a backlog
   * @param rising whether its reports allow for the many phones that it added
   */
  record Work(
      long reports,
      long tallyMillis,
      long busyMillis,
      boolean shed,
      boolean behind,
      boolean rising) {
    static final Work NONE = new Work(0, 0, 0, false, false);

    Work(long reports, long tallyMillis, long busyMillis, boolean shed, boolean behind) {
      this(reports, tallyMillis, busyMillis, shed, behind, false);
    }

    boolean inBacklog() {
      return shed && behind;
    }
  }

  /** A tally of {@code fewReports} is not slow because of its size, so the pace is never less. */
  Pace(long fewReports, long unprovedReports, long epochMillis) {
    this.unprovedReports = unprovedReports;
    this.fewReports = fewReports;
    this.epochMillis = epochMillis;
  }

  /** The time that an epoch's tally may take. */
  static long tallyMillis(long epochMillis) {
    return Math.min(TALLY_MILLIS, epochMillis / 4);
  }

  /** A proxy that joins a running cluster takes itself to be as fast, until it has scanned. */
  void assume(long anothersPace) {
    if (getLast(last).reports == 0) {
      unprovedReports = Math.max(unprovedReports, anothersPace);
    }
  }

  /** Takes an epoch whose scans have all ended. */
  void add(Work done) {
    if (done.busyMillis == 0) {
      return;
    }
    last.add(steady(done, getLast(last)));
    if (last.size() > REMEMBERED) {
      last.remove(0);
    }
    if (room(done) >= 1) {
      proved = Math.max(proved, done.reports);
    } else if (overran(getLast(last)) || last.stream().allMatch(work -> room(work) < 1)) {
      proved = 0;
    }
  }

  /**
   * Scans that are under way count as soon as they overrun, since they may not end until the load
   * falls. An overrun also ends all trust, and all belief in epochs that promised as much.
   *
   * @param underWay the later epochs, oldest first
   */
  long reports(List<Work> underWay) {
    List<Work> all = new ArrayList<>(last);
    Work before = getLast(last);
    for (Work work : underWay) {
      if (overran(steady(work, before)) || roseTooFar(steady(work, before), before)) {
        all.add(steady(work, before));
      }
      before = work;
    }
    double trust = underWay.stream().anyMatch(Work::shed) ? 1 : TRUST;
    List<Work> believed = new ArrayList<>();
    long trusted = 0;
    for (Work work : all) {
      if (overran(work)) {
        believed.removeIf(
            earlier -> reportsInTime(earlier) >= work.reports || supersedes(work, earlier));
        trusted = 0;
      } else if (believed.removeIf(earlier -> supersedes(work, earlier))) {
        trusted = 0;
      } else if (work.shed && !isSmall(work)) {
        trusted = room(work) > 1 && !work.inBacklog() ? (long) (trust * proved) : 0;
      } else if (room(work) > 1 && !work.inBacklog()) {
        trusted =
            Longs.max(trusted, (long) (trust * proved), tellsLittle(work) ? unprovedReports : 0);
      }
      believed.add(work);
    }
    return believed.stream()
        .mapToLong(this::reportsInTime)
        .reduce(Math.max(fewReports, trusted), Math::max);
  }

  /** Larger epochs leave scans less of the cores, so a smaller one's promise yields to them. */
  private boolean supersedes(Work work, Work earlier) {
    return roseTooFar(work, earlier) || (work.rising && rose(work, earlier));
  }

  private boolean roseTooFar(Work work, Work earlier) {
    return rose(work, earlier) && room(work) < BUSY;
  }

  private boolean rose(Work work, Work earlier) {
    return earlier.shed && !isSmall(work) && work.reports > RISE * earlier.reports;
  }

  /** A quick and small epoch is mostly overhead, so it understates the pace. */
  private boolean tellsLittle(Work work) {
    return !work.shed && room(work) > 2 && isSmall(work);
  }

  private boolean isSmall(Work work) {
    return work.reports / TELLING_TIMES_FEW < fewReports;
  }

  /** Short scans have the cores to themselves, but long ones share them with the intake. */
  private long reportsInTime(Work work) {
    double room = work.inBacklog() ? Math.min(IN_BACKLOG, room(work)) : room(work);
    return (long) (work.reports * Math.min(room, Math.sqrt(PROPORTIONAL_RISE * room)));
  }

  /** How many times its reports would be in time. */
  private double room(Work work) {
    return Math.min(
        (double) tallyMillis(epochMillis) / Math.max(1, work.tallyMillis),
        BUSY * epochMillis / Math.max(1, work.busyMillis));
  }

  /**
   * The work as it would be under a steady load, since a phone that is new to its table costs at
   * least twice as much. That excuses slow scans, but never makes them quick.
   */
  private Work steady(Work work, Work before) {
    double withNewPhones = Math.max(work.reports, 2 * work.reports - before.reports);
    double part = Math.max(Math.min(1, room(work)), work.reports / Math.max(1, withNewPhones));
    return new Work(
        work.reports,
        Math.round(part * work.tallyMillis),
        Math.round(part * work.busyMillis),
        work.shed,
        work.behind,
        work.rising);
  }

  private boolean overran(Work work) {
    return work.tallyMillis >= epochMillis / 2 || work.busyMillis >= OVERRUN * epochMillis;
  }
}
