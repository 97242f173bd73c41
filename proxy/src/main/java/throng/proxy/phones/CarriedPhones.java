package throng.proxy.phones;

import static throng.proxy.phones.PhoneEntries.POSITION;
import static throng.proxy.phones.PhoneEntries.TIMES;
import static throng.proxy.phones.Standing.has;

import it.unimi.dsi.fastutil.longs.LongArrays;
import throng.cloak.CellTally;

/**
 * While shedding eases, the sealer needs to know where the counted phones are that have no new
 * report. They are the few, so it finds them by reading every entry once. See {@code
 * journal/a-hundred-million-phones.md}.
 */
final class CarriedPhones {
  private final boolean easing;
  private final PositionRule positions;

  /** An older report is not new for this purpose, since a phone that was shed has it refused. */
  private final int newFrom;

  /** A bit for each slot whose phone has reported in this epoch, and is counted. */
  private long[] reporting = LongArrays.EMPTY_ARRAY;

  CarriedPhones(ScanContext context) {
    easing = context.window().eases();
    positions = context.positions();
    newFrom = context.window().takenOfAllFrom();
  }

  /** Takes the {@link PlainReports} among some rows. */
  void notePlain(NewRows rows) {
    for (int i = 0; easing && i < rows.size; i++) {
      int slot = rows.slots[i];
      reserve(slot);
      reporting[slot >>> 6] |= ~rows.masks[i] >>> 63 << slot;
    }
  }

  /** Takes some phones that have been settled, perhaps again. */
  void note(PhoneBatch batch) {
    for (int i = 0; easing && i < batch.size; i++) {
      int slot = batch.slots[i];
      reserve(slot);
      reporting[slot >>> 6] &= ~(1L << slot);
      reporting[slot >>> 6] |= (batch.news[i] & PhoneNews.REPORTING) << slot;
    }
  }

  /** Adds them up, once the epoch's every phone is settled. */
  void addTo(ScanSums sums, PhoneEntries entries, PhoneBatch batch) {
    for (int first = 0; easing && first < entries.size(); first += PhoneBatch.SIZE) {
      int end = Math.min(entries.size(), first + PhoneBatch.SIZE);
      reserve(end);
      int count = 0;
      for (int slot = first; slot < end; slot++) {
        long old = (EntryTimes.wideHeardTime(entries.word(slot, TIMES)) - newFrom) >>> 63;
        batch.slots[count] = slot;
        count += (int) ((old | ~reporting[slot >>> 6] >>> slot) & 1);
      }
      for (int i = 0; i < count; i++) {
        add(sums, entries, batch.slots[i]);
      }
    }
    sums.carried.forEach(TileSum::settle);
  }

  private void add(ScanSums sums, PhoneEntries entries, int slot) {
    long standing = entries.countedStanding(slot);
    TileSum side = sums.carried.get(ScanSums.side(standing));
    if (has(standing, Standing.IN_CELL)) {
      side.addTo(CellTally.tile(positions.grid(), standing & Standing.KEY), 1);
    } else if (has(standing, Standing.UNPLACED)) {
      side.addTo(positions.nearestTile(entries.word(slot, POSITION)), 1);
    }
  }

  private void reserve(int slot) {
    if (slot >>> 6 >= reporting.length) {
      reporting = LongArrays.grow(reporting, (slot >>> 6) + 1);
    }
  }
}
