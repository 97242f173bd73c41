package throng.proxy.phones;

import static throng.proxy.phones.EntryTimes.GONE;
import static throng.proxy.phones.EntryTimes.NO_FIX;
import static throng.proxy.phones.EntryTimes.SAMPLED;
import static throng.proxy.phones.EntryTimes.SILENT;
import static throng.proxy.phones.Halves.high;
import static throng.proxy.phones.Halves.pack;
import static throng.proxy.phones.PhoneEntries.MOTION;
import static throng.proxy.phones.PhoneEntries.POSITION;
import static throng.proxy.phones.PhoneEntries.STANDING;
import static throng.proxy.phones.PhoneEntries.TIMES;
import static throng.proxy.phones.PhoneEntries.WORDS;
import static throng.proxy.phones.PhoneTable.MISSING_MILLIS;
import static throng.proxy.phones.PositionRule.LEFT;
import static throng.proxy.phones.PositionRule.NOWHERE;

import throng.client.Verdict;
import throng.client.wire.Rows;
import throng.cloak.Doubt;
import throng.model.Grid;
import throng.model.Motions;
import throng.proxy.places.WatchedPhone;

/**
 * Settles phones for one epoch. After its new rows, a phone is in a cell, or counted with no
 * position, or has run out. That follows from its last entry and its rows alone. Each case also
 * says for how long it holds if no other row comes, and the phone is not looked at until then.
 */
final class PhoneRule {
  /** One phone in so many escapes {@link Eviction}. */
  static final int SAMPLE = 16;

  private static final long STANDS = Standing.REMEMBERED | Standing.STANDS;

  private final Grid grid;
  private final PositionRule positions;
  private final Motions motions;
  private final ScanWindow window;
  private final RowRule rowRule;
  private final int[] failing;
  private final boolean keepsShed;
  private final TableAge tableAge;
  private final boolean forgetsAll;
  private final Eviction eviction;

  // The phone in hand, and what it comes to.
  private final ScannedPhone phone = new ScannedPhone();
  private long rank;
  private int quietMillis;
  private int signs;
  private long seenAt;

  PhoneRule(ScanContext context, TableAge tableAge, Eviction eviction) {
    this.tableAge = tableAge;
    this.eviction = eviction;
    grid = context.geography().grid();
    positions = context.positions();
    motions = context.geography().motions();
    window = context.window();
    failing = context.terms().failing();
    rowRule = new RowRule(window, positions, failing);
    keepsShed = context.terms().keepsShed();
    forgetsAll = window.forgetsAfter(tableAge.millis());
  }

  /** For a phone to which nothing happens within so long of this epoch. */
  static int epochsUntilDue(int quietMillis, int epochMillis) {
    return Math.min(Alarms.LONGEST - 1, quietMillis / epochMillis) + 1;
  }

  /** A fix from the start of the epoch on has no age. */
  static int ageOf(int fixTime, int start) {
    return fixTime < start ? -fixTime : 0;
  }

  static boolean isStill(long key) {
    return Doubt.isStill((int) key & ((1 << Motions.BITS) - 1));
  }

  /** Turns a batch's entries into the next table's, but for what named places remember. */
  void settle(PhoneBatch batch) {
    int tick = tableAge.nextTick();
    for (int i = 0; i < batch.size; i++) {
      settle(batch, i, tick);
    }
  }

  private void settle(PhoneBatch batch, int i, int tick) {
    long[] entries = batch.entries;
    int at = i * WORDS;
    rank = WatchedPhone.phone(entries[at]);
    quietMillis = Integer.MAX_VALUE;
    signs = 0;
    batch.baseSources[i] = high(entries[at + MOTION]);
    phone.clear();
    if (entries[at + TIMES] != EntryTimes.NONE && !forgetsAll) {
      phone.load(entries, at, tableAge.now(entries[at + TIMES], entries[at + STANDING]));
    }
    rowRule.takeAll(phone, batch.rows, batch.firstRows[i], batch.endRows[i]);

    long standing;
    if (window.sheds(rank)) {
      standing = shed();
    } else if (phone.standsFrom >= window.oldest()) {
      standing = locate(batch.rows);
    } else if (phone.heardTime >= window.oldest() && (phone.stood || phone.reported())) {
      standing = countRoughly();
    } else {
      standing = runOut(tableAge.before(entries[at + TIMES], entries[at + STANDING]));
    }

    boolean remembered = standing != 0;
    entries[at + POSITION] = remembered ? phone.position : NOWHERE;
    entries[at + MOTION] = pack(phone.source, phone.velocity);
    entries[at + TIMES] = remembered ? phone.times() : EntryTimes.NONE;
    entries[at + STANDING] = Standing.settledAt(tick, standing);
    batch.news[i] = phone.news;
    batch.sleeps[i] = epochsUntilDue(quietMillis, window.length());
    batch.signs[i] = signs;
    batch.seenAt[i] = seenAt;
  }

  /** A shed phone may be kept for as long as its report stands. It is in no count meanwhile. */
  private long shed() {
    signs = PhoneBatch.SHED;
    if (!keepsShed || !phone.stood || phone.heardTime < window.oldest()) {
      return 0;
    }
    quietMillis = phone.heardTime - window.oldest();
    return STANDS;
  }

  /** Counts a phone where its report puts it. */
  private long locate(long[] rows) {
    long cell = positions.cellOf(phone.position);
    quietMillis = phone.standsFrom - window.oldest();
    if (cell < 0) {
      return inNoCell(rows, cell == PositionRule.EXCLUDED);
    }
    int velocity = phone.velocity;
    int age = ageOf(phone.fixTime, window.start());
    seenAt = positions.at(rank, phone.position, velocity, age);
    long seenIn = seenAt == phone.position ? cell : positions.cellOf(seenAt);
    long key = positions.key(motions, rank, cell, seenIn, velocity, age);
    boolean still = isStill(key);
    long untilOlder = Math.max(0, (long) Doubt.nextStepMillis(age) + phone.fixTime - 1);
    quietMillis = still ? (int) Math.min(quietMillis, untilOlder) : 0;
    signs = PhoneBatch.SEEN | (still ? 0 : PhoneBatch.MOVING);
    if (phone.winner != RowRule.NO_ROW) {
      PhoneBatch.setOutcome(rows, phone.winner, grid.tileOfCell(seenIn));
      signs |= PhoneBatch.FRESH;
    }
    boolean withoutVelocity =
        PositionRule.inDoubt(velocity, age) || (velocity & ~Renewal.EXTENDED) == Rows.NO_VELOCITY;
    return count() | Standing.IN_CELL | (withoutVelocity ? Standing.WITHOUT_VELOCITY : 0) | key;
  }

  private long inNoCell(long[] rows, boolean excluded) {
    if (phone.winner != RowRule.NO_ROW) {
      PhoneBatch.refuse(rows, phone.winner, excluded ? Verdict.EXCLUDED : Verdict.OUTSIDE);
    }
    phone.position = LEFT;
    return excluded ? exclude() : STANDS;
  }

  /** Counts a phone with no standing position where it last said that it was. */
  private long countRoughly() {
    quietMillis = phone.heardTime - window.oldest();
    phone.fixTime = NO_FIX;
    if (phone.rough != NOWHERE || phone.position == LEFT) {
      phone.position = phone.rough;
    }
    return positions.cellOf(phone.position) == PositionRule.EXCLUDED
        ? exclude()
        : count() | Standing.UNPLACED;
  }

  /** Adds a phone to the epoch's total alone. Any count by tile or by kind would show the crowd. */
  private long exclude() {
    phone.position = PositionRule.HIDDEN;
    signs = PhoneBatch.REMOVED;
    return STANDS | Standing.EXCLUDED | side();
  }

  /** Adds a phone to the epoch's total, and to its source's. */
  private long count() {
    if (phone.reported()) {
      phone.news |= PhoneNews.REPORTING;
      if (!phone.stood) {
        phone.news |= PhoneNews.newcomer(window.epochsSince(phone.firstTime));
      }
    }
    return STANDS | side();
  }

  private long side() {
    return window.neverShed(rank) ? 0 : Standing.ONCE_SHED;
  }

  /**
   * Takes a phone to be silent for one epoch, and then for as long as its source is failing, since
   * only the sealer knows whether it is, and only after the scan. Its stay at a place is kept open
   * meanwhile.
   */
  private long runOut(long timesBefore) {
    if (phone.position == LEFT || phone.heardTime < window.oldest() - MISSING_MILLIS) {
      return 0;
    }
    boolean expected = phone.expectedSeconds > 0;
    quietMillis = phone.heardTime - window.oldest() + MISSING_MILLIS;
    if (expected) {
      quietMillis = Math.min(quietMillis, 1000 * (phone.expectedSeconds - 1));
    }
    if (positions.cellOf(phone.position) == PositionRule.EXCLUDED) {
      // If it were forgotten, its next report with no fix would count against its source.
      return phone.fixless ? remember(PositionRule.HIDDEN, GONE) : 0;
    }
    boolean silent = phone.stood || phone.isAwaited(failing);
    boolean evicted =
        !silent && !phone.fixless && (phone.fixTime == SAMPLED || eviction.evicts(timesBefore));
    // Shedding goes by a rank's high bits, so the two choices are independent.
    if (evicted && rank % SAMPLE != 0) {
      return 0;
    }
    long gone = Standing.GONE | (evicted ? Standing.SAMPLED : 0);
    if (expected) {
      gone |= phone.fixless ? Standing.FIXLESS : Standing.LAPSED;
    }
    return gone
        | (silent
            ? miss()
            : remember(expected ? phone.position : NOWHERE, evicted ? SAMPLED : GONE));
  }

  /** A silent phone is missed where its last fix put it. */
  private long miss() {
    phone.news |= phone.stood ? PhoneNews.RAN_OUT : 0;
    phone.fixTime = SILENT;
    quietMillis = phone.isAwaited(failing) ? quietMillis : 0;
    signs = PhoneBatch.AWAITED;
    long key = Standing.KEY;
    long stated = positions.cellOf(phone.position);
    if (stated >= 0) {
      long cell = positions.cellOf(positions.at(rank, phone.position, phone.velocity, 0));
      key = positions.key(motions, rank, stated, cell, phone.velocity, 0);
    }
    return Standing.REMEMBERED | Standing.ABSENT | key;
  }

  private long remember(long position, int as) {
    phone.position = position;
    phone.velocity = 0;
    phone.fixTime = as;
    return Standing.REMEMBERED;
  }
}
