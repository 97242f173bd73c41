package throng.proxy.phones;

import static com.google.common.base.Preconditions.checkState;
import static throng.proxy.phones.JournalWriter.UNWATCHED_WORDS;
import static throng.proxy.phones.PhoneEntries.MOTION;
import static throng.proxy.phones.PhoneEntries.POSITION;
import static throng.proxy.phones.PhoneEntries.STANDING;
import static throng.proxy.phones.PhoneEntries.TIMES;
import static throng.proxy.phones.PhoneEntries.WORDS;

import java.util.BitSet;
import throng.proxy.memory.BufferPool;
import throng.proxy.memory.MemoryAccount.Use;
import throng.proxy.memory.Pages;
import throng.proxy.places.WatchedPhone;

/**
 * The plain reports that a <em>resting</em> standby has not written into a shard's entries. Nearly
 * all are replaced within an epoch or two, so it looks their phones up only if it must {@link
 * #wake}. A phone has at most one. They take less memory than the undo log of the scan that they
 * save. See {@code journal/resting-standby.md}.
 *
 * <pre>
 * A report is four longs: the rank | the position | the motion | its time (high half), note and tick
 * </pre>
 *
 * The entries' keys, alarms and {@link Standing#ONCE_SHED} are not kept up, so the next scan must
 * settle every phone.
 */
final class PendingReports {
  private static final int REPORT_WORDS = 4;

  private final PhoneEntries entries;

  /** The last of those that the {@link JournalWriter} has as live, in its order. */
  private final Pages reports;

  private int size;

  /** No entry or report is of a tick more than so many before the table's. */
  private int oldestTicks = Alarms.LONGEST;

  private boolean resting;

  PendingReports(PhoneEntries entries, BufferPool pool) {
    this.entries = entries;
    reports = new Pages(pool, Use.TABLES);
  }

  /** Takes what a {@link JournalWriter} wrote of some parcels, which are in their order. */
  void follow(
      ScanContext context,
      TableAge age,
      EpochScanner.Input ordered,
      Journal journal,
      Standing.Totals totals,
      PhoneBatch batch) {
    int older = (int) journal.next();
    // Shards take turns, or all would pay for this in one epoch.
    boolean tooOld = oldestTicks + age.ticks() > Alarms.LONGEST - ordered.shard() / 2;
    if (tooOld || older < size) {
      writeAll(batch);
    }
    if (tooOld) {
      age.bringUp(entries);
      oldestTicks = 0;
    }
    oldestTicks += age.ticks();
    resting = true;
    takeEntries(journal, age.nextTick(), totals, batch);
    keepOlder(journal.nextCounted(), older - size, batch);
    int firstNew = size;
    addNew(journal.nextCounted(), ordered, context.window().start(), age.nextTick(), batch);
    addNotes(journal, firstNew, batch.spare);
    reports.trim(size * REPORT_WORDS);
  }

  boolean isResting() {
    return resting;
  }

  /** Writes the reports into their entries. */
  void wake() {
    if (resting) {
      writeAll(new PhoneBatch());
      oldestTicks = Alarms.LONGEST;
      resting = false;
    }
  }

  /** As {@link #wake}, for a standby that only reads its entries, and goes on resting. */
  void writeAll() {
    if (size > 0) {
      writeAll(new PhoneBatch());
    }
  }

  void free() {
    size = 0;
    reports.trim(0);
  }

  private void writeAll(PhoneBatch batch) {
    NewRows rows = batch.newRows();
    long[] block = batch.entries;
    int phones = entries.size();
    for (int first = 0; first < size; first += PhoneBatch.SIZE) {
      rows.size = Math.min(PhoneBatch.SIZE, size - first);
      reports.copyOut(first * REPORT_WORDS, block, 0, rows.size * REPORT_WORDS);
      for (int i = 0; i < rows.size; i++) {
        rows.ranks[i] = block[i * REPORT_WORDS];
      }
      entries.findOrAdd(rows, 0);
      write(rows, block);
    }
    checkState(entries.size() == phones, "a pending report is of no phone");
    free();
  }

  private static void write(NewRows rows, long[] block) {
    for (int i = 0, at = 0; i < rows.size; i++, at += REPORT_WORDS) {
      long entry = rows.addresses[i];
      long time = Halves.high(block[at + 3]);
      long kept = Pages.load(entry, STANDING) & (Standing.FLAGS | Standing.KEY);
      Pages.store(entry, POSITION, block[at + 1]);
      Pages.store(entry, MOTION, block[at + 2]);
      Pages.store(entry, TIMES, EntryTimes.of(time, time) | (int) block[at + 3] >>> Byte.SIZE);
      Pages.store(
          entry, STANDING, Standing.settledAt((int) block[at + 3] & Alarms.TICK_MASK, kept));
    }
  }

  private void takeEntries(Journal journal, int tick, Standing.Totals totals, PhoneBatch batch) {
    BitSet forgotten = new BitSet(0);
    NewRows rows = batch.newRows();
    long[] block = batch.entries;
    for (int length; (length = journal.nextCounted(block)) > 0; ) {
      rows.size = 0;
      for (int at = 0; at < length; at += JournalWriter.length(block[at])) {
        rows.indexes[rows.size] = at;
        rows.ranks[rows.size++] = WatchedPhone.phone(block[at]);
      }
      entries.findOrAdd(rows, 0);
      for (int i = 0; i < rows.size; i++) {
        int at = rows.indexes[i];
        long entry = rows.addresses[i];
        long standing = block[at + 1 + STANDING - POSITION] & (Standing.FLAGS | Standing.KEY);
        totals.change(Pages.load(entry, STANDING), standing);
        long watched = -WatchedPhone.watched(block[at]);
        Pages.store(entry, 0, block[at]);
        for (int word = 1; word < WORDS - POSITION; word++) {
          Pages.store(entry, word, block[at + UNWATCHED_WORDS + word - 1] & watched);
          Pages.store(entry, POSITION + word - 1, block[at + word]);
        }
        Pages.store(entry, STANDING, Standing.settledAt(tick, standing));
        if (PhoneEntries.isForgotten(block[at], standing)) {
          forgotten.set(rows.slots[i]);
        }
      }
    }
    entries.removeForgotten(forgotten);
    entries.trim();
  }

  /** Keeps the reports whose bits are set, from one bit on. */
  private void keepOlder(long[] bits, int firstBit, PhoneBatch batch) {
    long[] block = batch.entries;
    int kept = 0;
    int count = 0;
    for (int word = firstBit >>> 6; word < bits.length; word++) {
      long left = word == firstBit >>> 6 ? bits[word] & (-1L << firstBit) : bits[word];
      for (; left != 0; left &= left - 1) {
        int report = word * Long.SIZE + Long.numberOfTrailingZeros(left) - firstBit;
        reports.getFour(report * REPORT_WORDS, block, count++ * REPORT_WORDS);
      }
      if (count >= PhoneBatch.SIZE || word == bits.length - 1) {
        reports.put(kept * REPORT_WORDS, block, count * REPORT_WORDS);
        kept += count;
        count = 0;
      }
    }
    size = kept;
  }

  private void addNew(
      long[] bits, EpochScanner.Input ordered, int start, int tick, PhoneBatch batch) {
    long[] raw = batch.newRows().raw;
    int number = 0;
    for (HeldParcel parcel : ordered.parcels()) {
      for (int first = 0; first < parcel.size(); first += PhoneBatch.SIZE) {
        int rows = Math.min(PhoneBatch.SIZE, parcel.size() - first);
        parcel.read(first, first + rows, raw);
        int longs = pack(parcel, raw, rows, bits, number, Halves.pack(start, tick), batch.entries);
        reports.put(size * REPORT_WORDS, batch.entries, longs);
        size += longs / REPORT_WORDS;
        number += rows;
      }
    }
  }

  /** Gives the reports from one on their phones' notes. */
  private void addNotes(Journal journal, int first, long[] block) {
    for (int count; (count = journal.nextCounted(block)) > 0; ) {
      for (int i = 0; i < count; i++) {
        int at = (first + Halves.high(block[i])) * REPORT_WORDS + 3;
        reports.set(at, reports.get(at) | (int) block[i] << Byte.SIZE);
      }
    }
  }

  /**
   * Makes reports of those of so many rows whose bits are set, from one bit on, and gives their
   * longs.
   *
   * @param stamp the last long of a report from the start of the epoch
   */
  private static int pack(
      HeldParcel parcel,
      long[] raw,
      int rows,
      long[] bits,
      int firstBit,
      long stamp,
      long[] block) {
    int at = 0;
    for (int i = 0; i < rows; i++) {
      long third = raw[HeldParcel.WORDS * i + 2];
      block[at] = HeldParcel.rank(raw[HeldParcel.WORDS * i]);
      block[at + 1] = HeldParcel.positionOf(raw[HeldParcel.WORDS * i + 1]);
      block[at + 2] = parcel.motionOf(third);
      block[at + 3] = stamp + ((long) parcel.timeOf(third) << Integer.SIZE);
      at += REPORT_WORDS * ((int) (bits[(firstBit + i) >>> 6] >>> (firstBit + i)) & 1);
    }
    return at;
  }
}
