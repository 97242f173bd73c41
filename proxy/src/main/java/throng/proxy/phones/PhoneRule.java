package throng.proxy.phones;

import static throng.proxy.phones.EntryTimes.GONE;
import static throng.proxy.phones.EntryTimes.MISSING;
import static throng.proxy.phones.EntryTimes.NO_FIX;
import static throng.proxy.phones.EntryTimes.SAMPLED;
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
import static throng.proxy.phones.Standing.has;

import throng.client.Verdict;
import throng.client.wire.Rows;
import throng.cloak.Doubt;
import throng.model.Grid;
import throng.model.Motions;
import throng.proxy.places.WatchedPhone;
import throng.proxy.wire.PlotCounts;
import throng.proxy.wire.SenderCount;

/**
 * Settles phones for one epoch. After its new rows, a phone is in a cell, or counted with no
 * position, or has run out. That follows from its last entry and its rows alone. Each case also
 * says for how long it holds if no other row comes, and the phone is not looked at until then.
 */
final class PhoneRule {
  /**
   * For so long after it runs out, a missing phone is settled in every epoch. A sender that merely
   * lags vouches for it by then, so {@link DuePhones} need not look for such.
   */
  static final int WATCHED_MILLIS = 30_000;

  private static final long STANDS = Standing.REMEMBERED | Standing.STANDS;

  private static final long FOLLOWED = Standing.IN_CELL | Standing.UNPLACED | Standing.MISSING;

  private static final long SHED_AND_MISSING =
      Standing.REMEMBERED | Standing.MISSING | Standing.ONCE_SHED;

  private final Grid grid;
  private final PositionRule positions;
  private final Motions motions;
  private final ScanWindow window;
  private final RowRule rowRule;
  private final Vouching vouching;
  private final boolean keepsShed;
  private final boolean crowded;
  private final int shedSigns;
  private final TableAge tableAge;
  private final boolean forgetsAll;
  private final Eviction eviction;

  // The phone in hand, and what it comes to.
  private final ScannedPhone phone = new ScannedPhone();
  private long rank;
  private int quietMillis;
  private int signs;
  private long seenAt;

  // Where the last fix of one that has run out put it.
  private long lastSeenAt;
  private long lastCell;

  PhoneRule(ScanContext context, TableAge tableAge, Eviction eviction) {
    this.tableAge = tableAge;
    this.eviction = eviction;
    grid = context.geography().grid();
    positions = context.positions();
    motions = context.geography().motions();
    window = context.window();
    vouching = new Vouching(context);
    rowRule = new RowRule(window, positions, context.geography().flows().sweepsIn(context.slot()));
    keepsShed = context.terms().keepsShed();
    shedSigns = context.unwatchesShed() ? PhoneBatch.UNWATCHED : PhoneBatch.SHED;
    crowded = context.terms().crowding() > 0;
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
    batch.baseSenders[i] = high(entries[at + MOTION]);
    phone.clear();
    if (entries[at + TIMES] != EntryTimes.NONE && !forgetsAll) {
      phone.load(entries, at, tableAge.now(entries[at + TIMES], entries[at + STANDING]));
      phone.missing = phone.fixTime == MISSING && !isVouchedFor();
    } else if (batch.firstRows[i] == batch.endRows[i] && has(entries[at + STANDING], FOLLOWED)) {
      // Its times would overflow, and all that matters is that they are too old.
      int fixTime = has(entries[at + STANDING], Standing.MISSING) ? MISSING : NO_FIX;
      phone.load(entries, at, EntryTimes.of(fixTime, window.oldest() - MISSING_MILLIS - 1L));
      phone.missing = fixTime == MISSING && !isVouchedFor();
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

    boolean remembered = has(standing, Standing.REMEMBERED);
    entries[at + POSITION] =
        remembered || (phone.news & PhoneNews.SUMMED) != 0 ? phone.position : NOWHERE;
    entries[at + MOTION] = pack(phone.sender, phone.velocity);
    entries[at + TIMES] = remembered ? phone.times() : EntryTimes.NONE;
    entries[at + STANDING] = Standing.settledAt(tick, standing);
    batch.news[i] = phone.news;
    batch.sleeps[i] = epochsUntilDue(quietMillis, window.length());
    batch.signs[i] = signs;
    batch.seenAt[i] = seenAt;
  }

  /**
   * A shed phone may be kept for as long as its report stands, and a missing one is while there is
   * room. They are in no count meanwhile.
   */
  private long shed() {
    signs = shedSigns;
    if (phone.missing && !crowded && phone.heardTime >= window.oldest() - MISSING_MILLIS) {
      quietMillis = isWatched() ? 0 : phone.heardTime - window.oldest() + MISSING_MILLIS;
      return SHED_AND_MISSING;
    }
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
    if ((char) velocity == Rows.SHARED_POINT) {
      return atSharedPoint(rows);
    }
    int age = ageOf(phone.fixTime, window.start());
    seenAt = positions.at(rank, phone.position, velocity, age);
    long seenIn = seenAt == phone.position ? cell : positions.cellOf(seenAt);
    long key = positions.key(motions, rank, cell, seenIn, velocity, age);
    boolean still = Doubt.stillness(key) == 1;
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

  /** No cell or place counts it, but flows follow it as they would if it were alone there. */
  private long atSharedPoint(long[] rows) {
    seenAt = phone.position;
    signs = PhoneBatch.SEEN | PhoneBatch.WITHHELD;
    if (phone.winner != RowRule.NO_ROW) {
      PhoneBatch.refuse(rows, phone.winner, Verdict.INACCURATE);
      signs |= PhoneBatch.FRESH;
    }
    return count() | Standing.UNPLACED;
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

  /** Adds a phone to the epoch's total, and to its sender's. */
  private long count() {
    phone.news |= phone.reported() ? PhoneNews.REPORTING : 0;
    int lately = (int) -Math.max(SenderCount.LATELY_MILLIS, window.end());
    if (phone.heardTime < lately) {
      return STANDS | side() | Standing.STALE;
    }
    quietMillis = Math.min(quietMillis, phone.heardTime - lately);
    return STANDS | side();
  }

  private long side() {
    return window.neverShed(rank) ? 0 : Standing.ONCE_SHED;
  }

  private boolean isWatched() {
    return window.dueTime(phone.heardTime) >= -WATCHED_MILLIS;
  }

  private boolean isVouchedFor() {
    return vouching.covers(phone.sender, phone.heardTime);
  }

  /**
   * Takes a phone to be missing for one epoch, since the sealer judges its sender only after the
   * scan, and then until that sender vouches. Its stay at a place is kept open meanwhile.
   */
  private long runOut(long timesBefore) {
    if (phone.position == LEFT || phone.heardTime == Integer.MIN_VALUE) {
      return 0;
    }
    quietMillis =
        phone.isMarked()
            ? 1000 * (phone.markedSeconds - 1)
            : phone.heardTime - window.oldest() + MISSING_MILLIS;
    long stated = positions.cellOf(phone.position);
    if (stated == PositionRule.EXCLUDED) {
      // If it were forgotten, its next mark with no position would count against its sender.
      return phone.isMarked()
          ? remember(PositionRule.HIDDEN, GONE) | Standing.MARKED | Standing.HIDDEN
          : 0;
    }
    lastSeenAt =
        stated < 0 ? phone.position : positions.at(rank, phone.position, phone.velocity, 0);
    lastCell = lastSeenAt == phone.position ? stated : positions.cellOf(lastSeenAt);
    if (phone.stood || phone.missing) {
      return miss();
    } else if (phone.isMarked()) {
      return remember(phone.position, GONE) | Standing.MARKED | tileKey() | spotKey();
    }
    return quietMillis < 0 ? 0 : switchOff(timesBefore);
  }

  /** A phone is missed where its last fix put it. */
  private long miss() {
    long where = tileKey();
    phone.news |= phone.stood && !phone.isMarked() ? PhoneNews.RAN_OUT : 0;
    if (quietMillis < 0) {
      phone.news |= PhoneNews.SUMMED;
      phone.position = positions.middleOfTile(lastSeenAt);
      return 0;
    }
    quietMillis = phone.stood || isWatched() ? 0 : quietMillis;
    phone.fixTime = MISSING;
    boolean vouched = isVouchedFor();
    signs = vouched || vouching.merelyLags(phone.sender) ? PhoneBatch.AWAITED : PhoneBatch.MISSING;
    if (phone.isMarked()) {
      return Standing.REMEMBERED | Standing.MARKED | where | spotKey();
    }
    if (!window.neverShed(rank)) {
      // The sealer tells from the others how many of the once shed are out, whatever the cause.
      return SHED_AND_MISSING;
    }
    boolean lapsed = expectedMillis() > 0 && vouched;
    return Standing.REMEMBERED
        | Standing.MISSING
        | (lapsed ? Standing.LAPSED : 0)
        | where
        | (vouched ? 0 : spotKey());
  }

  /** A phone that is off is remembered while there is room, to see whether it comes back. */
  private long switchOff(long timesBefore) {
    int expectedMillis = expectedMillis();
    boolean sampled = phone.fixTime == SAMPLED;
    if (!sampled && eviction.evicts(timesBefore)) {
      sampled = true;
      phone.news |= expectedMillis > 0 || phone.youngSeconds > 0 ? PhoneNews.FORGOTTEN : 0;
    }
    if (sampled && !eviction.spares(rank)) {
      return 0;
    }
    long standing = sampled ? Standing.SAMPLED : 0;
    if (expectedMillis <= 0) {
      phone.expectedSeconds = 0;
      return standing | remember(NOWHERE, sampled ? SAMPLED : GONE);
    }
    quietMillis = Math.min(quietMillis, expectedMillis - 1);
    return standing
        | remember(phone.position, sampled ? SAMPLED : GONE)
        | Standing.LAPSED
        | tileKey();
  }

  /** For how much longer it is expected back. */
  private int expectedMillis() {
    return phone.expectedSeconds > 0
        ? phone.heardTime - window.oldest() + 1000 * phone.expectedSeconds
        : 0;
  }

  private long tileKey() {
    return Standing.ofTile(
        lastCell < 0 ? positions.nearestTile(lastSeenAt) : grid.tileOfCell(lastCell));
  }

  /** Nothing for a mover, which has soon left its spot. */
  private long spotKey() {
    long cell = lastCell;
    return cell >= 0
            && Doubt.stillness(positions.key(motions, rank, cell, cell, phone.velocity, 0)) == 1
        ? Standing.ofSpot(PlotCounts.spot(grid, cell))
        : 0;
  }

  private long remember(long position, int as) {
    phone.velocity = high(position) == Rows.NO_POSITION ? 0 : phone.velocity;
    phone.position = position;
    phone.fixTime = as;
    return Standing.REMEMBERED;
  }
}
