package throng.proxy.phones;

import static throng.proxy.phones.PhoneTable.MISSING_MILLIS;
import static throng.proxy.phones.PhoneTable.MOTION;
import static throng.proxy.phones.PhoneTable.POSITION;
import static throng.proxy.phones.PhoneTable.RANK;
import static throng.proxy.phones.PhoneTable.TIMES;
import static throng.proxy.phones.PhoneTable.WORDS;
import static throng.proxy.phones.SortedReports.high;
import static throng.proxy.phones.SortedReports.pack;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.client.Verdict;
import throng.client.wire.Rows;
import throng.client.wire.Shedding;
import throng.cloak.CellTally;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.VaguePhones;
import throng.proxy.places.Visits;
import throng.proxy.wire.TileCounts;

/**
 * One pass over a shard's last table and its new reports, both in the order of their phones. For
 * each phone the newest report wins. The phone is then in a cell, or counted with no position, or
 * has run out.
 */
final class ShardScan {
  /** The position of a phone that has left. No service area holds it, however it is widened. */
  private static final long LEFT = pack(Rows.NO_POSITION, 0);

  /** The position of a phone that is in the service area, and not even roughly anywhere. */
  private static final long NOWHERE = pack(Rows.NO_POSITION, 1);

  /** In place of a position's time: no position stands, and the entry's is only a rough one. */
  private static final int NO_FIX = Integer.MIN_VALUE;

  /** In place of a position's time: it has run out, and is kept only as one of the sample. */
  private static final int GONE = Integer.MIN_VALUE + 1;

  /** In place of a position's time: it has run out, and its source may be to blame. */
  private static final int SILENT = Integer.MIN_VALUE + 2;

  /** One phone in so many is remembered after it has run out, to see whether it comes back. */
  private static final int SAMPLE = 16;

  private static final int NO_ROW = -1;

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

    /** Whether the table before had a standing report of it. */
    boolean stood;

    /** The time of its oldest new report, if it has any. */
    int firstTime;

    /** The rough position of its newest report that had no other. */
    int rough;

    int winner;

    void clear() {
      position = NOWHERE;
      velocity = 0;
      source = 0;
      fixTime = NO_FIX;
      heardTime = Integer.MIN_VALUE;
      stood = false;
      firstTime = Integer.MAX_VALUE;
      rough = Rows.NOT_EVEN_ROUGHLY;
      winner = NO_ROW;
    }

    void load(long[] table, int at, int ageMillis) {
      long times = table[at + TIMES];
      position = table[at + POSITION];
      source = high(table[at + MOTION]);
      velocity = (int) table[at + MOTION];
      fixTime = high(times) - (high(times) > SILENT ? ageMillis : 0);
      heardTime = (int) times - ageMillis;
      stood = fixTime != GONE && fixTime != SILENT;
    }

    boolean reported() {
      return firstTime != Integer.MAX_VALUE;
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
    parcels.forEach(
        parcel -> sources.addRows(parcel, context.epochs().startMillis(context.epoch())));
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
    Phone phone = new Phone();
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
        phone.load(table, old.at, ageMillis);
        old.advance();
      }
      if (reports[at + RANK] == rank) {
        noteReturn(rank, phone);
        int from = phone.source;
        boolean followed = phone.stood || phone.fixTime == SILENT;
        for (; reports[at + RANK] == rank; at += WORDS) {
          take(phone, reports, at);
        }
        if (followed && phone.source != from) {
          sources.of(from).moved++;
          sources.of(phone.source).moved--;
        }
      }
      settle(rank, phone);
    }
  }

  /** An absence is put down to the source that the phone left, whichever it comes back through. */
  private void noteReturn(long rank, Phone phone) {
    if (!phone.stood && phone.heardTime != Integer.MIN_VALUE && sampled(rank)) {
      SourceCounts.Counts counts = sources.of(phone.source);
      counts.returned += SAMPLE;
      counts.absentEpochs += (long) SAMPLE * window.epochsOut(phone.heardTime);
    }
  }

  private void take(Phone phone, long[] reports, int at) {
    int time = high(reports[at + TIMES]);
    int row = (int) reports[at + TIMES];
    boolean newest = time > phone.heardTime;
    phone.firstTime = Math.min(phone.firstTime, time);
    if (newest) {
      phone.heardTime = time;
      phone.source = high(reports[at + MOTION]);
    }
    if (high(reports[at + POSITION]) == Rows.NO_POSITION) {
      outcomes.refuse(row, Verdict.INACCURATE);
      phone.rough = newest ? (int) reports[at + POSITION] : phone.rough;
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

  private void settle(long rank, Phone phone) {
    long motion = pack(phone.source, phone.velocity);
    if (phone.fixTime >= window.oldest()) {
      boolean inside = locate(rank, phone);
      next.add(rank, inside ? phone.position : LEFT, motion, pack(phone.fixTime, phone.heardTime));
    } else if (phone.heardTime >= window.oldest() && (phone.stood || phone.reported())) {
      long rough = roughPosition(phone);
      int tile = nearestTile(rough);
      count(rank, phone, tile).unplaced.addTo(tile, 1);
      withoutPosition++;
      next.add(rank, rough, motion, pack(NO_FIX, phone.heardTime));
    } else {
      runOut(rank, phone);
    }
  }

  /** Counts a phone where its report puts it, and returns whether that is in the service area. */
  private boolean locate(long rank, Phone phone) {
    long reported = phone.position;
    int velocity = phone.velocity;
    int fixTime = phone.fixTime;
    int row = phone.winner;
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
    count(rank, phone, grid.tileOfCell(cell));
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

  /** Adds a phone to the epoch's total, and to its source's. */
  private SourceCounts.Counts count(long rank, Phone phone, int tile) {
    phones++;
    SourceCounts.Counts counts = sources.of(phone.source);
    counts.phones++;
    if (context.terms().census()) {
      counts.census.addTo(tile, 1);
    }
    counts.neverShed += window.neverShed(rank) ? 1 : 0;
    if (phone.reported()) {
      counts.reporting++;
      if (!phone.stood) {
        counts.newcomers++;
        counts.lateEpochs += window.epochsSince(phone.firstTime);
      }
    }
    return counts;
  }

  /** Where a phone with no standing position last said that it was. */
  private static long roughPosition(Phone phone) {
    if (phone.rough != Rows.NOT_EVEN_ROUGHLY) {
      return pack(Rows.roughLatitude(phone.rough), Rows.roughLongitude(phone.rough));
    }
    return phone.position == LEFT ? NOWHERE : phone.position;
  }

  private int nearestTile(long position) {
    return position == NOWHERE
        ? TileCounts.NO_TILE
        : grid.nearestTileTo((int) position, high(position));
  }

  /**
   * Remembers a phone for one epoch, and then for as long as its source is failing, since only the
   * sealer knows whether it is, and only after the scan. Its stay at a place is kept open
   * meanwhile.
   */
  private void runOut(long rank, Phone phone) {
    if (phone.position == LEFT || phone.heardTime < window.oldest() - MISSING_MILLIS) {
      return;
    }
    long motion = pack(phone.source, 0);
    if (phone.stood || (phone.fixTime == SILENT && isFailing(phone.source))) {
      SourceCounts.Counts counts = sources.of(phone.source);
      counts.ranOut += phone.stood ? 1 : 0;
      counts.absent.addTo(nearestTile(phone.position), 1);
      next.add(rank, phone.position, motion, pack(SILENT, phone.heardTime));
      visits.await(rank);
    } else if (sampled(rank)) {
      next.add(rank, NOWHERE, motion, pack(GONE, phone.heardTime));
    }
  }

  private boolean isFailing(int source) {
    return Arrays.binarySearch(failing, source) >= 0;
  }

  /** Shedding goes by a rank's high bits, so the two choices are independent. */
  private static boolean sampled(long rank) {
    return rank % SAMPLE == 0;
  }
}
