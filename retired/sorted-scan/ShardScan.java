package throng.rivals.tables;

import static throng.proxy.phones.EntryTimes.GONE;
import static throng.proxy.phones.EntryTimes.NO_FIX;
import static throng.proxy.phones.EntryTimes.SAMPLED;
import static throng.proxy.phones.EntryTimes.SILENT;
import static throng.proxy.phones.Halves.high;
import static throng.proxy.phones.Halves.pack;
import static throng.proxy.phones.PhoneTable.MISSING_MILLIS;
import static throng.proxy.phones.PositionRule.LEFT;
import static throng.proxy.phones.PositionRule.NOWHERE;
import static throng.proxy.phones.PositionRule.poorFix;
import static throng.rivals.tables.SortedTable.MOTION;
import static throng.rivals.tables.SortedTable.POSITION;
import static throng.rivals.tables.SortedTable.RANK;
import static throng.rivals.tables.SortedTable.TIMES;
import static throng.rivals.tables.SortedTable.WORDS;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import throng.client.Verdict;
import throng.client.wire.CoarseFix;
import throng.client.wire.Rows;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.VaguePhones;
import throng.proxy.phones.BufferPool;
import throng.proxy.phones.Eviction;
import throng.proxy.phones.HeldParcel;
import throng.proxy.phones.PositionRule;
import throng.proxy.phones.Renewal;
import throng.proxy.phones.RowOutcomes;
import throng.proxy.phones.ScanContext;
import throng.proxy.phones.ScanWindow;
import throng.proxy.wire.CarrySteps;
import throng.proxy.wire.PlotCounts;

/**
 * One pass over a shard's last table and its new reports, both in the order of their phones. For
 * each phone the newest report wins. The phone is then in a cell, or counted with no position, or
 * has run out.
 */
final class ShardScan {
  private static final long WITHOUT_FIX = pack(Rows.NO_POSITION, Rows.NO_FIX);

  /** One phone in so many escapes {@link Eviction}. */
  private static final int SAMPLE = 16;

  /** A phone that comes back after running out is expected again for so many such silences. */
  private static final int EXPECTED_SILENCES = 4;

  /** Each epoch in which it reports in good time leaves this share of that. */
  private static final double STILL_EXPECTED = 0.75;

  static final int NO_ROW = -1;

  private final ScanContext context;
  private final SortedScanner.Input input;
  private final Grid grid;
  private final PositionRule positions;
  private final Motions motions;
  private final ScanWindow window;
  private final int[] failing;
  private final Eviction eviction;
  private final Outcomes outcomes;
  private final SourceSums sources;
  private final @Nullable LongArrayList keys;
  private final SortedVisits.Step visits;
  private final SortedTable.Builder next;
  private int phones;
  private int withoutPosition;
  private int withoutVelocity;

  /**
   * Adds to {@code sources}, and to {@code keys} if given: one for each phone that is in a cell.
   */
  ShardScan(
      ScanContext context,
      SortedScanner.Input input,
      Outcomes outcomes,
      BufferPool pool,
      SourceSums sources,
      @Nullable LongArrayList keys) {
    this.context = context;
    this.input = input;
    SortedTable base = input.base();
    this.outcomes = outcomes;
    this.sources = sources;
    this.keys = keys;
    grid = context.geography().grid();
    positions = context.positions();
    motions = context.geography().motions();
    window = ScanWindow.of(context.terms(), context.epochs().lengthMillis(), context.past());
    failing = context.terms().failing();
    eviction = base == null ? Eviction.of(0, LongStream.empty()) : base.eviction();
    visits = (base == null ? SortedVisits.NONE : base.visits()).step(context);
    next = new SortedTable.Builder(pool, outcomes.size() + (base == null ? 0 : base.size()));
  }

  SortedScanner.Scanned run(List<HeldParcel> parcels, SortedReports reports) {
    SortedTable base = input.base();
    parcels.forEach(
        parcel -> sources.addRows(parcel, context.epochs().startMillis(context.epoch())));
    reports.sort(input.shard(), parcels, window, outcomes);
    long age = base == null ? 0 : context.epochs().startMillis(context.epoch() - base.epoch());
    if (base == null || age > MISSING_MILLIS - window.oldest()) {
      merge(new SortedTable.Cursor(List.of()), 0, reports.words);
    } else {
      merge(base.cursor(), (int) age, reports.words);
    }
    return new SortedScanner.Scanned(
        next.build(context.epoch(), visits.finish()),
        new RowOutcomes(input.shard(), parcels, outcomes.byRow()),
        new VaguePhones(phones, withoutPosition, withoutVelocity));
  }

  private void merge(SortedTable.Cursor old, int ageMillis, long[] reports) {
    long[] table = old.words;
    long now = context.epochs().startMillis(context.epoch());
    int ageSeconds = (int) (now / 1000 - (now - ageMillis) / 1000);
    MergedPhone phone = new MergedPhone();
    int at = 0;
    for (long rank;
        (rank = Math.min(table[old.at + RANK], reports[at + RANK])) != SortedTable.Cursor.END; ) {
      if (window.sheds(rank)) {
        // Its new reports were not sorted, so this is the table's entry.
        if (context.terms().keepsShed()) {
          phone.load(table, old.at, ageMillis, ageSeconds);
          keepShed(rank, phone);
        }
        old.advance();
        continue;
      }
      phone.clear();
      if (table[old.at + RANK] == rank) {
        phone.load(table, old.at, ageMillis, ageSeconds);
        old.advance();
      }
      if (reports[at + RANK] == rank) {
        at = takeAll(rank, phone, reports, at);
      }
      settle(rank, phone);
    }
  }

  /** Keeps a shed phone for as long as its report stands. It is in no count meanwhile. */
  private void keepShed(long rank, MergedPhone phone) {
    if (phone.stood && phone.heardTime >= window.oldest()) {
      next.add(
          rank, phone.position, pack(phone.source, phone.velocity), phone.times(phone.fixTime));
    }
  }

  /** Takes a phone's new rows, and returns where the next phone's begin. */
  private int takeAll(long rank, MergedPhone phone, long[] reports, int first) {
    int from = phone.source;
    boolean followed = phone.stood || phone.fixTime == SILENT;
    int stoodFrom = phone.standsFrom;
    int at = first;
    for (; reports[at + RANK] == rank; at += WORDS) {
      if (reports[at + POSITION] == WITHOUT_FIX) {
        takeWithoutFix(phone, reports, at);
        continue;
      }
      if (!phone.reported()) {
        noteReturn(phone);
      }
      take(phone, stoodFrom, reports, at);
    }
    if (phone.coarseTime > phone.fixTime) {
      takeCoarse(phone, Math.max(stoodFrom, phone.fixTime) >= window.oldest());
    }
    if (followed && phone.source != from) {
      sources.of(from).moved++;
      sources.of(phone.source).moved--;
    }
    return at;
  }

  /** Such a row is no report, since its phone may be anywhere. It only shows that it is on. */
  private void takeWithoutFix(MergedPhone phone, long[] reports, int at) {
    int time = high(reports[at + TIMES]);
    outcomes.refuse((int) reports[at + TIMES], Verdict.INACCURATE);
    if (time <= phone.heardTime) {
      return;
    }
    int seconds = (time - window.oldest()) / 1000 + 1;
    phone.expectedSeconds = Math.max(phone.fixless ? phone.expectedSeconds : 0, seconds);
    phone.fixless = true;
    phone.heardTime = Math.max(phone.heardTime, window.oldest() - 1);
    if (!phone.stood && !phone.reported() && phone.fixTime != SILENT) {
      phone.fixTime = GONE;
      phone.source = high(reports[at + MOTION]);
    }
  }

  /** An absence is put down to the source that the phone left, whichever it comes back through. */
  private void noteReturn(MergedPhone phone) {
    if (phone.fixless) {
      return;
    }
    if (phone.stood) {
      sources.noteSilence(phone, window);
      phone.expectedSeconds = (int) (STILL_EXPECTED * phone.expectedSeconds);
    } else if (phone.heardTime != Integer.MIN_VALUE) {
      SourceSums.Counts counts = sources.of(phone.source);
      long weight = phone.fixTime == SAMPLED ? SAMPLE : 1;
      counts.returned += weight;
      counts.absentEpochs[CarrySteps.covering(-phone.heardTime - window.length())] +=
          weight * window.epochsOut(phone.heardTime);
      // Its source's outage says nothing of how often a phone reports.
      if (phone.expectedSeconds > 0 || !awaited(phone)) {
        phone.expectedSeconds =
            Math.max(phone.expectedSeconds, EXPECTED_SILENCES * -phone.heardTime / 1000);
      }
    }
  }

  private void take(MergedPhone phone, int stoodFrom, long[] reports, int at) {
    int time = high(reports[at + TIMES]);
    int row = (int) reports[at + TIMES];
    boolean newest = time > phone.heardTime;
    phone.firstTime = Math.min(phone.firstTime, time);
    if (newest) {
      phone.heardTime = time;
      phone.expectedSeconds = phone.fixless ? 0 : phone.expectedSeconds;
      phone.fixless = false;
      phone.source = high(reports[at + MOTION]);
    }
    if (high(reports[at + POSITION]) == Rows.NO_POSITION) {
      outcomes.refuse(row, Verdict.INACCURATE);
      phone.rough =
          newest ? poorFix((int) reports[at + POSITION], (int) reports[at + MOTION]) : phone.rough;
      return;
    }
    boolean wins = time > phone.standsFrom;
    int loser = wins ? phone.winner : row;
    if (loser != NO_ROW) {
      outcomes.refuse(loser, Verdict.DUPLICATE);
    }
    if (wins) {
      phone.winner = row;
      phone.standsFrom = time;
    }
    int word = (int) reports[at + MOTION] & ~Renewal.EXTENDED;
    if (!CoarseFix.is(word)) {
      // A fine fix that loses to a coarse one of this epoch is what that one renews.
      if (time > Math.max(phone.fixTime, stoodFrom)) {
        phone.fixTime = time;
        phone.position = reports[at + POSITION];
        phone.velocity = word;
      }
    } else if (wins) {
      phone.coarseTime = time;
      phone.coarsePoint = reports[at + POSITION];
      phone.coarseWord = word;
    }
  }

  private void takeCoarse(MergedPhone phone, boolean positionStands) {
    int since = phone.coarseTime - phone.fixTime;
    Renewal renewal =
        positionStands
            ? Renewal.of(
                positions,
                phone.position,
                phone.velocity,
                since,
                phone.coarsePoint,
                phone.coarseWord)
            : Renewal.REPLACES;
    switch (renewal) {
      case EXTENDS -> phone.velocity |= Renewal.EXTENDED;
      case CONFIRMS -> {
        phone.position =
            Renewal.confirmedPosition(positions, phone.position, phone.velocity, since);
        phone.velocity = Renewal.confirmedWord(phone.velocity, phone.coarseWord);
        phone.fixTime = phone.coarseTime;
      }
      case REPLACES -> {
        phone.position = phone.coarsePoint;
        phone.velocity = phone.coarseWord;
        phone.fixTime = phone.coarseTime;
      }
    }
  }

  private void settle(long rank, MergedPhone phone) {
    long motion = pack(phone.source, phone.velocity);
    if (phone.standsFrom >= window.oldest()) {
      next.add(rank, locate(rank, phone), motion, phone.times(phone.fixTime));
    } else if (phone.heardTime >= window.oldest() && (phone.stood || phone.reported())) {
      long rough = roughPosition(phone);
      if (positions.cellOf(rough) == PositionRule.EXCLUDED) {
        rough = exclude(rank, phone);
      } else {
        phone.cell = -1;
        count(rank, phone, rough).unplaced.addTo(positions.nearestTile(rough), 1);
        withoutPosition++;
      }
      next.add(rank, rough, motion, phone.times(NO_FIX));
    } else {
      runOut(rank, phone);
    }
  }

  /** Counts a phone where its report puts it, and returns the position that the table keeps. */
  private long locate(long rank, MergedPhone phone) {
    int velocity = phone.velocity;
    int row = phone.winner;
    long position = phone.position;
    long cell = positions.cellOf(position);
    if (cell < 0) {
      boolean excluded = cell == PositionRule.EXCLUDED;
      if (row != NO_ROW) {
        outcomes.refuse(row, excluded ? Verdict.EXCLUDED : Verdict.OUTSIDE);
      }
      return excluded ? exclude(rank, phone) : LEFT;
    }
    int age = phone.fixTime < window.start() ? -phone.fixTime : 0;
    position = positions.at(rank, position, velocity, age);
    long stated = cell;
    cell = position == phone.position ? cell : positions.cellOf(position);
    long key = positions.key(motions, rank, stated, cell, velocity, age);
    phone.countAs(key);
    int known =
        PositionRule.inDoubt(velocity, age) ? Rows.NO_VELOCITY : velocity & ~Renewal.EXTENDED;
    count(rank, phone, position).addVelocity(known, grid.tileOfCell(cell));
    withoutVelocity += known == Rows.NO_VELOCITY ? 1 : 0;
    if (row != NO_ROW) {
      outcomes.place(row, grid.tileOfCell(cell));
    }
    if (keys != null) {
      keys.add(key);
    }
    visits.see(rank, (int) position, high(position), !phone.still, row != NO_ROW);
    return phone.position;
  }

  /** Adds a phone to the epoch's total alone. Any count by tile or by kind would show the crowd. */
  private long exclude(long rank, MergedPhone phone) {
    phones++;
    sources.of(phone.source).excluded += window.neverShed(rank) ? 1 : 0;
    visits.remove(rank);
    return PositionRule.HIDDEN;
  }

  /** Adds a phone to the epoch's total, and to its source's. */
  private SourceSums.Counts count(long rank, MergedPhone phone, long position) {
    phones++;
    SourceSums.Counts counts = sources.of(phone.source);
    counts.phones++;
    if (context.terms().census()) {
      addTo(counts.census, phone, position);
    }
    counts.neverShed += window.neverShed(rank) ? 1 : 0;
    if (phone.reported()) {
      counts.reporting++;
      if (!phone.stood) {
        counts.newcomers++;
        counts.lateEpochs += window.epochsSince(phone.firstTime);
      }
    }
    if (window.eases() && (!phone.reported() || phone.heardTime < window.takenOfAllFrom())) {
      addTo(window.neverShed(rank) ? counts.carriedUnshed : counts.carriedBack, phone, position);
    }
    return counts;
  }

  private void addTo(PlotCounts.Builder counts, MergedPhone phone, long position) {
    if (phone.cell < 0) {
      counts.addToTile(positions.nearestTile(position));
    } else {
      counts.add(grid, phone.cell, phone.still, 1);
    }
  }

  /** Where a phone with no standing position last said that it was. */
  private static long roughPosition(MergedPhone phone) {
    if (phone.rough != NOWHERE) {
      return phone.rough;
    }
    return phone.position == LEFT ? NOWHERE : phone.position;
  }

  /**
   * Takes a phone to be silent for one epoch, and then for as long as its source is failing, since
   * only the sealer knows whether it is, and only after the scan. Its stay at a place is kept open
   * meanwhile.
   */
  private void runOut(long rank, MergedPhone phone) {
    if (phone.position == LEFT || phone.heardTime < window.oldest() - MISSING_MILLIS) {
      return;
    }
    if (positions.cellOf(phone.position) == PositionRule.EXCLUDED) {
      // If it were forgotten, its next report with no fix would count against its source.
      if (phone.fixless) {
        next.add(rank, PositionRule.HIDDEN, pack(phone.source, 0), phone.times(GONE));
      }
      return;
    }
    boolean silent = phone.stood || awaited(phone);
    boolean evicted =
        !silent && !phone.fixless && (phone.fixTime == SAMPLED || eviction.evicts(phone.oldTimes));
    if (evicted && !sampled(rank)) {
      return;
    }
    SourceSums.Counts counts = sources.of(phone.source);
    counts.gone += evicted ? SAMPLE : 1;
    boolean expected = phone.expectedSeconds > 0;
    if (expected) {
      (phone.fixless ? counts.fixless : counts.lapsed)
          .addTo(positions.nearestTile(phone.position), 1);
    }
    if (silent) {
      counts.ranOut += phone.stood ? 1 : 0;
      placeAsReported(rank, phone);
      addTo(counts.absent, phone, phone.position);
      next.add(rank, phone.position, pack(phone.source, phone.velocity), phone.times(SILENT));
      visits.await(rank);
    } else {
      long times = phone.times(evicted ? SAMPLED : GONE);
      next.add(rank, expected ? phone.position : NOWHERE, pack(phone.source, 0), times);
    }
  }

  /** A missing phone is missed where its last fix put it. */
  private void placeAsReported(long rank, MergedPhone phone) {
    phone.cell = positions.cellOf(phone.position);
    if (phone.cell >= 0) {
      long cell = positions.cellOf(positions.at(rank, phone.position, phone.velocity, 0));
      phone.countAs(positions.key(motions, rank, phone.cell, cell, phone.velocity, 0));
    }
  }

  /** Whether it has run out while its source is failing. */
  private boolean awaited(MergedPhone phone) {
    return phone.fixTime == SILENT && Arrays.binarySearch(failing, phone.source) >= 0;
  }

  /** Shedding goes by a rank's high bits, so the two choices are independent. */
  private static boolean sampled(long rank) {
    return rank % SAMPLE == 0;
  }
}
