package throng.proxy.phones;

import static throng.proxy.phones.PhoneTable.MISSING_MILLIS;
import static throng.proxy.phones.PhoneTable.MOTION;
import static throng.proxy.phones.PhoneTable.POSITION;
import static throng.proxy.phones.PhoneTable.RANK;
import static throng.proxy.phones.PhoneTable.TIMES;
import static throng.proxy.phones.PhoneTable.WORDS;
import static throng.proxy.phones.SortedReports.high;
import static throng.proxy.phones.SortedReports.pack;

import com.google.common.base.Suppliers;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import throng.client.Verdict;
import throng.client.wire.Rows;
import throng.client.wire.Shedding;
import throng.cloak.CellTally;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.VaguePhones;
import throng.proxy.places.Visits;

/**
 * One pass over a shard's last table and its new reports, both in the order of their phones. For
 * each phone the newest report wins. The phone is then in a cell, or nowhere, or has fallen silent,
 * or is on but kept out: its reports run out before the next come, or its feed has given
 * {@linkplain Rows notice} that they are too late. A copy of a report that was heard before keeps
 * nobody out.
 */
final class ShardScan {
  /** The position of a phone that has left. No service area holds it, however it is widened. */
  private static final long LEFT = pack(Rows.NO_POSITION, 0);

  /** The position of a phone that has had none for an hour. It is only in the total. */
  private static final long NOWHERE = pack(Rows.NO_POSITION, 1);

  /** In place of a position's time: it has had no position for an hour. */
  private static final int NO_FIX = Integer.MIN_VALUE;

  /**
   * In place of a position's time: it has switched off, and only its last time and source are kept.
   */
  private static final int GONE = Integer.MIN_VALUE + 1;

  /** In place of a position's time: it was already silent in the epoch before. */
  private static final int SILENT = Integer.MIN_VALUE + 2;

  private static final int NO_ROW = -1;

  /** The low bits of an entry's times say in how many epochs a notice of it holds. */
  private static final int NOTICE_BITS = 9;

  private final ScanContext context;
  private final EpochScanner.Input input;
  private final Grid grid;
  private final Motions motions;
  private final ScanWindow window;
  private final int[] failing;
  private final RowOutcomes outcomes;
  private final SourceCounts sources;
  private final @Nullable LongArrayList keys;
  private final Visits.Step visits;
  private final PhoneTable.Builder next;
  private int phones;
  private int withoutPosition;
  private int withoutVelocity;

  /** The phone that the scan has come to. */
  private static final class Phone {
    long position;
    int velocity;
    int source;
    int fixTime;
    int heardTime;

    /** Its last time in the table, even if it has gone; and then also that of a new notice. */
    int newest;

    int noticed;
    boolean known;
    boolean reported;
    boolean repeated;
    int notice;
    int winner;

    void clear() {
      position = 0;
      velocity = 0;
      source = 0;
      fixTime = NO_FIX;
      heardTime = Integer.MIN_VALUE;
      newest = Integer.MIN_VALUE;
      noticed = 0;
      known = false;
      reported = false;
      repeated = false;
      notice = NO_ROW;
      winner = NO_ROW;
    }

    void load(long[] table, int at, int ageMillis, int ageEpochs) {
      long times = table[at + TIMES];
      newest = ((int) times >> NOTICE_BITS) - ageMillis;
      known = high(times) != GONE;
      source = high(table[at + MOTION]);
      if (known) {
        position = table[at + POSITION];
        velocity = (int) table[at + MOTION];
        fixTime = high(times) - (high(times) > SILENT ? ageMillis : 0);
        heardTime = newest;
        noticed = Math.max(0, ((int) times & ((1 << NOTICE_BITS) - 1)) - ageEpochs);
      }
    }
  }

  /**
   * Adds to {@code sources}, and to {@code keys} if given: one for each phone that is in a cell.
   */
  ShardScan(
      ScanContext context,
      EpochScanner.Input input,
      RowOutcomes outcomes,
      BufferPool pool,
      SourceCounts sources,
      @Nullable LongArrayList keys) {
    this.context = context;
    this.input = input;
    PhoneTable base = input.base();
    this.outcomes = outcomes;
    this.sources = sources;
    this.keys = keys;
    grid = context.geography().grid();
    motions = context.geography().motions();
    long carryMillis = context.terms().rules().carryMillis();
    window = ScanWindow.of(context.terms(), context.epochs().lengthMillis(), context.past());
    failing = context.terms().failing();
    Visits before = base == null ? Visits.NONE : base.visits();
    visits = before.step(context.epoch(), context.geography().places(), carryMillis, window::sheds);
    if (failing.length > 0 || window.admitted() < Shedding.ALL) {
      visits.noteFault();
    }
    next = new PhoneTable.Builder(pool, outcomes.size() + (base == null ? 0 : base.size()));
  }

  EpochScanner.Scanned run(List<HeldParcel> parcels, SortedReports reports) {
    PhoneTable base = input.base();
    parcels.forEach(parcel -> sources.addRows(parcel, window.length()));
    reports.sort(input.shard(), parcels, window, outcomes);
    long age =
        base == null
            ? Long.MAX_VALUE
            : context.epochs().startMillis(context.epoch() - base.epoch());
    if (base == null || age > MISSING_MILLIS) {
      merge(new PhoneTable.Cursor(List.of()), 0, reports.words);
    } else {
      merge(base.cursor(), (int) age, reports.words);
    }
    return new EpochScanner.Scanned(
        next.build(context.epoch(), visits.finish()),
        outcomes,
        new VaguePhones(phones, withoutPosition, withoutVelocity));
  }

  private void merge(PhoneTable.Cursor old, int ageMillis, long[] reports) {
    long[] table = old.words;
    int ageEpochs = ageMillis / window.length();
    Phone phone = new Phone();
    Supplier<Copies> copies = Suppliers.memoize(() -> new Copies(reports));
    int at = 0;
    for (long rank;
        (rank = Math.min(table[old.at + RANK], reports[at + RANK])) != PhoneTable.Cursor.END; ) {
      if (window.sheds(rank)) {
        // Its new reports were not sorted, so this is the table's entry. Dropping it frees memory.
        old.advance();
        continue;
      }
      phone.clear();
      if (table[old.at + RANK] == rank) {
        phone.load(table, old.at, ageMillis, ageEpochs);
        old.advance();
      }
      for (; reports[at + RANK] == rank; at += WORDS) {
        take(phone, reports, at);
      }
      weighLateness(phone, reports, copies);
      settle(rank, phone, reports);
    }
  }

  private void take(Phone phone, long[] reports, int at) {
    int time = high(reports[at + TIMES]);
    int row = (int) reports[at + TIMES];
    int source = high(reports[at + MOTION]);
    if (Rows.isNotice(time)) {
      outcomes.refuse(row, Verdict.LATE);
      sources.addNotice(source);
      phone.notice = at;
      return;
    }
    if (!phone.known) {
      sources.addNewPhone(source);
      phone.known = true;
    }
    phone.reported = true;
    phone.repeated |= time == phone.newest;
    phone.noticed = Math.max(phone.noticed, window.epochsOfReport(time, phone.heardTime));
    if (time > phone.heardTime) {
      phone.heardTime = time;
      phone.source = source;
    }
    if (high(reports[at + POSITION]) == Rows.NO_POSITION) {
      outcomes.refuse(row, Verdict.INACCURATE);
    } else if (time <= phone.fixTime) {
      outcomes.refuse(row, Verdict.DUPLICATE);
    } else {
      if (phone.winner != NO_ROW) {
        outcomes.refuse(phone.winner, Verdict.DUPLICATE);
      }
      phone.winner = row;
      phone.fixTime = time;
      phone.position = reports[at + POSITION];
      phone.velocity = (int) reports[at + MOTION];
    }
  }

  /** Works out for how long a phone's late reports show it to be on. */
  private void weighLateness(Phone phone, long[] reports, Supplier<Copies> copies) {
    boolean onlyRepeated = phone.repeated && phone.heardTime == phone.newest;
    phone.newest = Math.max(phone.newest, phone.heardTime);
    if (phone.heardTime >= window.start() || onlyRepeated) {
      // It reports in time, or a copy has come as far as its last report. So it does not lag.
      phone.noticed = 0;
    } else if (phone.notice != NO_ROW) {
      int rowTime = high(reports[phone.notice + TIMES]);
      int time = window.timeOfNoticed(rowTime, (int) reports[phone.notice + MOTION]);
      // An older report may be a copy's, but also the first of a phone that has fallen behind.
      if (time > phone.newest
          || phone.noticed > 0
          || phone.heardTime >= window.oldest()
          || !copies.get().isCopy(high(reports[phone.notice + MOTION]), phone.source)) {
        phone.noticed = Math.max(phone.noticed, window.epochsOfNotice(rowTime));
        phone.newest = Math.max(phone.newest, time);
      }
    }
  }

  private void settle(long rank, Phone phone, long[] reports) {
    long motion = pack(phone.source, phone.velocity);
    int fixTime = phone.fixTime;
    long last = fixTime == NO_FIX ? NOWHERE : phone.position;
    if (fixTime >= window.oldest()) {
      sources.addPhone(phone.source);
      boolean inside = locate(rank, phone.position, phone.velocity, fixTime, phone.winner);
      long times = times(fixTime, phone.heardTime, phone.noticed);
      next.add(rank, inside ? phone.position : LEFT, motion, times);
    } else if (phone.heardTime >= window.oldest() && (fixTime != SILENT || phone.reported)) {
      countNowhere(rank, phone.position, motion, fixTime, phone.heardTime, phone.noticed);
    } else if (phone.noticed > 0
        && phone.notice != NO_ROW
        && high(reports[phone.notice + POSITION]) != Rows.NO_POSITION) {
      // A late copy must not take a failing source's phones over. Whether it fails shows only
      // after the scan in which they run out.
      boolean stays = phone.known && (fixTime != SILENT || isFailing(phone.source));
      int owner = stays ? phone.source : high(reports[phone.notice + MOTION]);
      keepOut(rank, reports[phone.notice + POSITION], owner, phone.newest, phone.noticed);
    } else if (phone.known && phone.noticed > 0) {
      keepOut(rank, last, phone.source, phone.newest, phone.noticed);
    } else if (phone.known && (fixTime != SILENT || isFailing(phone.source))) {
      miss(rank, last, phone.source, phone.heardTime);
    } else {
      keepTime(rank, phone.source, phone.newest);
    }
  }

  /**
   * Counts a phone where its report puts it, and returns whether that is in the service area.
   * {@code row} is that report's, if it is a new one.
   */
  private boolean locate(long rank, long reported, int velocity, int fixTime, int row) {
    long position = reported;
    long cell = grid.cellAt((int) position, high(position));
    if (cell < 0) {
      if (row != NO_ROW) {
        outcomes.refuse(row, Verdict.OUTSIDE);
      }
      return false;
    }
    int speed = velocity >>> Short.SIZE;
    int heading = (char) velocity;
    int motion = motions.classify(speed, heading);
    if (fixTime < window.start() && motion != Motions.STILL) {
      long moved = DeadReckoning.move(reported, speed, heading, -fixTime);
      long movedCell = grid.cellAt((int) moved, high(moved));
      // Only a report takes a phone out of the service area, or the total would show its edge.
      if (movedCell >= 0) {
        position = moved;
        cell = movedCell;
      }
    }
    phones++;
    withoutVelocity += velocity == Rows.NO_VELOCITY ? 1 : 0;
    if (row != NO_ROW) {
      outcomes.place(row, grid.tileOfCell(cell));
    }
    if (keys != null) {
      keys.add(CellTally.key(cell, motion));
    }
    visits.see(rank, (int) position, high(position), motion != Motions.STILL, row != NO_ROW);
    return true;
  }

  /** Counts a phone whose only standing report has no position. */
  private void countNowhere(
      long rank, long position, long motion, int fixTime, int heardTime, int noticed) {
    phones++;
    withoutPosition++;
    sources.addPhone(high(motion));
    // Its last position no longer counts, but says where it is missing if its source fails.
    boolean placed = fixTime >= -MISSING_MILLIS;
    next.add(
        rank, placed ? position : 0, motion, times(placed ? fixTime : NO_FIX, heardTime, noticed));
  }

  private boolean isFailing(int source) {
    return Arrays.binarySearch(failing, source) >= 0;
  }

  private static long times(int fixTime, int heardTime, int noticed) {
    return pack(fixTime, heardTime << NOTICE_BITS | noticed);
  }

  /** Misses a phone that is known to be on, however its source fares. */
  private void keepOut(long rank, long position, int source, int heardTime, int noticed) {
    long cell = grid.cellAt((int) position, high(position));
    if (cell < 0 && position != NOWHERE) {
      keepTime(rank, source, heardTime);
    } else {
      sources.addRefusedPhone(source, cell);
      next.add(rank, position, pack(source, 0), times(SILENT, heardTime, noticed));
    }
  }

  /**
   * Remembers a silent phone for one epoch, and then for as long as its source is failing. Only the
   * sealer knows whether it is, and only after the scan.
   */
  private void miss(long rank, long position, int source, int heardTime) {
    long cell = grid.cellAt((int) position, high(position));
    if (cell < 0 && position != NOWHERE) {
      keepTime(rank, source, heardTime);
      return;
    }
    sources.addAbsentPhone(source, cell);
    if (heardTime < -MISSING_MILLIS) {
      sources.addExpiredPhone(source);
    } else {
      next.add(rank, position, pack(source, 0), times(SILENT, heardTime, 0));
      visits.await(rank);
    }
  }

  /** Keeps of a phone only what tells a late copy of its reports from a new one. */
  private void keepTime(long rank, int source, int heardTime) {
    if (context.terms().keepsGone() && heardTime >= window.oldestNoticed()) {
      next.add(rank, 0, pack(source, 0), times(GONE, heardTime, 0));
    }
  }
}
