package throng.proxy.phones;

import static com.google.common.base.Preconditions.checkState;
import static throng.proxy.phones.PhoneEntries.STANDING;
import static throng.proxy.phones.PhoneEntries.TIMES;
import static throng.proxy.phones.PhoneEntries.WORDS;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.LongBuffer;
import java.util.List;
import throng.proxy.places.Visits;
import throng.proxy.places.WatchedPhone;

/**
 * Writes a decided epoch into a shard's entries, from its parcels and its tallier's {@link
 * Journal}. It finds no cells and sets no alarms, so a scan must first settle every phone.
 */
final class Redo {
  /** A redone table has no entry from over so many ticks ago. */
  private static final int RESTAMP_TICKS = 64;

  private final PhoneTable base;
  private final PhoneEntries entries;
  private final ScanContext context;
  private final ScanWindow window;
  private final PhoneBatch batch;
  private final TableAge age;
  private final int tick;
  private final Standing.Totals totals;

  Redo(PhoneTable base, PhoneEntries entries, ScanContext context, PhoneBatch batch) {
    this.base = base;
    this.entries = entries;
    this.context = context;
    this.batch = batch;
    window = context.window();
    age = new TableAge(base, context);
    tick = age.nextTick();
    totals = base.totals().copy();
  }

  /** Gives the next table's state. {@code again} says that the last was redone too. */
  PhoneTable.State apply(List<HeldParcel> ordered, Journal.Contents journal, boolean again) {
    if (!again || tick / RESTAMP_TICKS != base.tick() / RESTAMP_TICKS) {
      restamp();
    }
    int phones = entries.size();
    applyPlain(ordered, journal.marks());
    boolean allKnown = entries.size() == phones;
    applyOthers(journal.entries());
    checkState(
        allKnown && tick == journal.tick() && totals.of(Standing.REMEMBERED) == journal.size(),
        "the journal is of another table");
    Visits visits = context.stepFrom(base.visits()).finish(journal.visits());
    return new PhoneTable.State(context.epoch(), tick, totals, context.kept(visits));
  }

  /**
   * Dates every entry from this epoch. The tallier may have settled a phone later than this holder
   * last did, so its alarms alone don't keep ticks here from wrapping around.
   */
  private void restamp() {
    long[] entry = batch.entries;
    for (int slot = 0; slot < entries.size(); slot++) {
      entries.read(slot, entry, 0);
      if (entry[TIMES] != EntryTimes.NONE) {
        entry[TIMES] = age.now(entry[TIMES], entry[STANDING]);
      }
      entry[STANDING] = Standing.settledAt(tick, entry[STANDING] & Standing.FLAGS);
      entries.writeReport(slot, entry, 0, tick);
    }
  }

  private void applyPlain(List<HeldParcel> parcels, byte[] marks) {
    int count = 0;
    int mark = 0;
    for (HeldParcel parcel : parcels) {
      for (int row = 0; row < parcel.size(); ) {
        int some = Math.min(parcel.size() - row, PhoneBatch.SIZE - count);
        parcel.read(row, row + some, batch.spare);
        count = takeMarked(parcel.source(), marks, mark, some, count);
        row += some;
        mark += some;
        if (2 * count > PhoneBatch.SIZE) {
          renew(count);
          count = 0;
        }
      }
    }
    renew(count);
  }

  /** Adds the plain ones of so many rows that were just read to a batch, and gives its size. */
  private int takeMarked(int source, byte[] marks, int firstMark, int rows, int before) {
    int count = before;
    long[] read = batch.spare;
    for (int row = 0, at = 0; row < rows; row++, at += HeldParcel.WORDS) {
      batch.ranks[count] = HeldParcel.rank(read[at]);
      batch.rows[2 * count] = read[at + 1];
      batch.rows[2 * count + 1] = read[at + 2];
      batch.chosen[count] = source;
      count += (marks[firstMark + row] & Journal.PLAIN) / Journal.PLAIN;
    }
    return count;
  }

  private void renew(int count) {
    entries.findOrAdd(batch.ranks, count, batch.slots, 0);
    for (int i = 0; i < count; i++) {
      long third = batch.rows[2 * i + 1];
      int time = (int) window.fromMiddle(HeldParcel.timeOf(third));
      entries.renew(
          batch.slots[i],
          0,
          HeldParcel.positionOf(batch.rows[2 * i]),
          Halves.pack(batch.chosen[i], HeldParcel.velocityOf(third)),
          EntryTimes.of(time, time, false, 0),
          Standing.settledAt(tick, entries.word(batch.slots[i], STANDING) & Standing.FLAGS));
    }
  }

  private void applyOthers(LongBuffer others) {
    IntArrayList forgotten = new IntArrayList();
    long[] words = batch.entries;
    while (others.hasRemaining()) {
      int count = Math.min(PhoneBatch.SIZE, others.remaining() / WORDS);
      others.get(words, 0, count * WORDS);
      for (int i = 0; i < count; i++) {
        batch.ranks[i] = WatchedPhone.phone(words[i * WORDS]);
      }
      entries.findOrAdd(batch.ranks, count, batch.slots, 0);
      for (int i = 0, at = 0; i < count; i++, at += WORDS) {
        int slot = batch.slots[i];
        totals.change(entries.word(slot, STANDING), words[at + STANDING]);
        entries.writeWatch(slot, words, at);
        entries.writeReport(slot, words, at, tick);
        if (Draft.isForgotten(words[at], words[at + STANDING])) {
          forgotten.add(slot);
        }
      }
    }
    entries.removeIf(forgotten, slot -> true);
    entries.trim();
  }
}
