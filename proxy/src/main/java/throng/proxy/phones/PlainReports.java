package throng.proxy.phones;

import static throng.proxy.phones.Halves.high;
import static throng.proxy.phones.PhoneBatch.ROW_MOTION;
import static throng.proxy.phones.PhoneBatch.ROW_POSITION;
import static throng.proxy.phones.PhoneBatch.ROW_TIME;
import static throng.proxy.phones.PhoneEntries.MOTION;
import static throng.proxy.phones.PhoneEntries.STANDING;
import static throng.proxy.phones.PhoneEntries.TIMES;
import static throng.proxy.phones.PhoneEntries.WORDS;

import throng.client.wire.CoarseFix;
import throng.client.wire.Rows;
import throng.client.wire.Shedding;
import throng.cloak.CellTally;
import throng.cloak.Doubt;
import throng.model.Grid;
import throng.model.Motions;
import throng.proxy.places.Visits;
import throng.proxy.places.WatchedPhone;

/**
 * A short cut through {@link PhoneRule} for nine GPS rows in ten. A <em>plain</em> report is a
 * newer, fresh and fine fix, of a phone that stays in the cells and with its source, and that named
 * places take no note of. It replaces the last report, and changes at most the phone's key. The
 * loops have no branches, since the processor could not predict them.
 */
final class PlainReports {
  static final long NEWS = PhoneNews.REPORTING | PhoneNews.PLAIN;

  private static final long FLAGS = Standing.REMEMBERED | Standing.STANDS | Standing.IN_CELL;
  private static final int FULL_TURN = 36_000;

  private final Grid grid;
  private final Motions motions;
  private final PositionRule positions;
  private final ScanWindow window;
  private final Visits.Step visits;
  private final int tick;
  private final int epochMillis;
  private final int start;
  private final int seldomBefore;

  /** For so long, a fix stands and is fresh. */
  private final int freshMillis;

  PlainReports(ScanContext context, int tick, Visits.Step visits) {
    this.tick = tick;
    this.visits = visits;
    grid = context.geography().grid();
    motions = context.geography().motions();
    positions = context.positions();
    window = context.window();
    epochMillis = window.length();
    start = window.start();
    seldomBefore = window.seldomBefore();
    freshMillis = Math.min(-window.oldest(), Doubt.FRESH_MILLIS);
  }

  /**
   * Of a batch whose phones have one row each, lists those whose rows are plain as {@code chosen}
   * and the others as {@code others}, and gives how many are plain.
   */
  int choose(PhoneBatch batch) {
    findKeys(batch);
    visits.findNear(batch.seenAt, batch.size, batch.signs);
    for (int i = 0; i < batch.size; i++) {
      batch.signs[i] =
          WatchedPhone.isUnmoved(
              batch.entries, i * WORDS, batch.seenAt[i], isStill(batch.keys[i]), batch.signs[i]);
    }
    for (int i = 0; i < batch.size; i++) {
      batch.signs[i] &= isZero(differences(batch, i));
    }
    int plain = 0;
    for (int i = 0; i < batch.size; i++) {
      batch.chosen[plain] = i;
      batch.others[i - plain] = i;
      plain += batch.signs[i];
    }
    return plain;
  }

  /** Applies the chosen rows to their phones' entries. */
  void apply(PhoneBatch batch, int count, PhoneEntries entries) {
    long[] rows = batch.rows;
    for (int each = 0; each < count; each++) {
      int i = batch.chosen[each];
      int row = batch.firstRows[i];
      int time = high(rows[row + ROW_TIME]);
      long key = batch.keys[i];
      long flags = batch.entries[i * WORDS + STANDING] & Standing.FLAGS;
      entries.renew(
          batch.slots[i],
          batch.numbers[i],
          rows[row + ROW_POSITION],
          rows[row + ROW_MOTION],
          EntryTimes.of(time, time, false, 0),
          Standing.settledAt(tick, flags | key));
      batch.sleeps[each] =
          PhoneRule.epochsUntilDue((time + freshMillis) * isStill(key), epochMillis);
      PhoneBatch.setOutcome(rows, row, CellTally.tile(grid, key));
    }
    for (int each = 0; each < count; each++) {
      entries.alarms().set(batch.slots[batch.chosen[each]], tick + batch.sleeps[each]);
    }
  }

  /** Finds where each row would put its phone if it were plain. A key is negative for no cell. */
  void findKeys(PhoneBatch batch) {
    long[] rows = batch.rows;
    int movers = 0;
    for (int i = 0; i < batch.size; i++) {
      int row = batch.firstRows[i];
      batch.seenAt[i] = rows[row + ROW_POSITION];
      batch.chosen[movers] = i;
      movers += (Motions.STILL_BELOW_CM - 1 - ((int) rows[row + ROW_MOTION] >>> Short.SIZE)) >>> 31;
    }
    for (int i = 0; i < batch.size; i++) {
      batch.keys[i] = CellTally.key(positions.cellOf(batch.seenAt[i]), Motions.STILL);
    }
    for (int each = 0; each < movers; each++) {
      findMoversKey(batch, batch.chosen[each]);
    }
  }

  private void findMoversKey(PhoneBatch batch, int i) {
    int word = (int) batch.rows[batch.firstRows[i] + ROW_MOTION];
    if (batch.keys[i] >= 0 && !CoarseFix.is(word)) {
      int age = PhoneRule.ageOf(high(batch.rows[batch.firstRows[i] + ROW_TIME]), start);
      long cell = batch.keys[i] >>> Motions.BITS;
      if (age > 0) {
        batch.seenAt[i] = positions.at(0, batch.seenAt[i], word, age);
        cell = positions.cellOf(batch.seenAt[i]);
      }
      batch.keys[i] = CellTally.key(cell, motions.classify(word >>> Short.SIZE, (char) word));
    }
  }

  /** No bits, if nothing but named places could keep a row from being plain. */
  private long differences(PhoneBatch batch, int i) {
    int row = batch.firstRows[i];
    long motion = batch.rows[row + ROW_MOTION];
    long time = high(batch.rows[row + ROW_TIME]);
    long times = batch.entries[i * WORDS + TIMES];
    long standing = batch.entries[i * WORDS + STANDING];
    long slept = (long) ((tick - Standing.tick(standing)) & Alarms.TICK_MASK) * epochMillis;
    long heard = EntryTimes.heardTime(times) - slept;
    long noVelocity = -isZero((int) motion ^ Rows.NO_VELOCITY);
    long negative =
        batch.keys[i]
            | (int) motion
            | ((FULL_TURN - (char) motion) & ~noVelocity)
            | (time - 1 - heard)
            | (heard - seldomBefore)
            | (time + freshMillis);
    return ((standing & Standing.FLAGS)
            ^ FLAGS
            ^ onceShed(batch.entries[i * WORDS])
            ^ (noVelocity & Standing.WITHOUT_VELOCITY))
        | (noVelocity & CellTally.tile(grid, (standing & Standing.KEY) ^ batch.keys[i]))
        | (motion ^ batch.entries[i * WORDS + MOTION]) >>> Integer.SIZE
        | EntryTimes.expectedSeconds(times)
        | negative >>> 63;
  }

  private long onceShed(long first) {
    long margin =
        window.eases() ? window.leastAdmitted() - 1 - Shedding.level(WatchedPhone.phone(first)) : 0;
    return (margin >> 63) & Standing.ONCE_SHED;
  }

  private static int isStill(long key) {
    return isZero(key & ((1 << Motions.BITS) - 1));
  }

  private static int isZero(long value) {
    return Long.numberOfLeadingZeros(value) >>> 6;
  }
}
