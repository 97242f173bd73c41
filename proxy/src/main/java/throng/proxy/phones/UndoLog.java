package throng.proxy.phones;

import static throng.proxy.phones.DraftRows.NAME_BITS;
import static throng.proxy.phones.DraftRows.NO_ROW;
import static throng.proxy.phones.PhoneEntries.POSITION;
import static throng.proxy.phones.PhoneEntries.WORDS;

import throng.proxy.places.WatchedPhone;

/**
 * The phones that a {@link Draft} has settled, by <em>number</em>. Each has its entry in the last
 * table, its slot, its last row and its {@link PhoneNews}.
 */
final class UndoLog {
  private final Pages entries;

  /** Two longs each: the slot and the row's name, and the news. */
  private final Pages notes;

  private int size;

  UndoLog(BufferPool pool) {
    entries = new Pages(pool);
    notes = new Pages(pool);
  }

  int size() {
    return size;
  }

  /** Numbers a batch's phones, which have one row each or none, and gives them all some news. */
  void add(PhoneBatch batch, long news) {
    for (int i = 0; i < batch.size; i++) {
      long row =
          batch.endRows[i] > 0 ? batch.rows[batch.firstRows[i] + PhoneBatch.ROW_NAME] : NO_ROW;
      batch.numbers[i] = size + i;
      batch.spare[2 * i] = (long) batch.slots[i] << NAME_BITS | row;
      batch.spare[2 * i + 1] = news;
    }
    entries.put(size * WORDS, batch.entries, batch.size * WORDS);
    notes.put(2 * size, batch.spare, 2 * batch.size);
    size += batch.size;
  }

  /** Reads the half of an entry that is the named places'. */
  void readWatch(int number, long[] into, int at) {
    entries.getFour(number * WORDS, into, at);
  }

  void read(int number, long[] into, int at) {
    readWatch(number, into, at);
    entries.getFour(number * WORDS + POSITION, into, at + POSITION);
  }

  /** Puts the old entries back, each due at some tick. */
  void undo(PhoneEntries changed, int due) {
    long[] entry = new long[WORDS];
    for (int number = 0; number < size; number++) {
      read(number, entry, 0);
      changed.writeWatch(slot(number), entry, 0);
      changed.writeReport(slot(number), entry, 0, due);
    }
  }

  long rank(int number) {
    return WatchedPhone.phone(entries.get(number * WORDS));
  }

  int source(int number) {
    return Halves.high(entries.get(number * WORDS + PhoneEntries.MOTION));
  }

  int slot(int number) {
    return (int) (notes.get(2 * number) >>> NAME_BITS);
  }

  long lastRow(int number) {
    return notes.get(2 * number) & NO_ROW;
  }

  void setLastRow(int number, long name) {
    notes.set(2 * number, (notes.get(2 * number) & ~NO_ROW) | name);
  }

  long news(int number) {
    return notes.get(2 * number + 1);
  }

  void setNews(int number, long news) {
    notes.set(2 * number + 1, news);
  }

  /** Brings all but the entries of so many phones into the cache. */
  void fetchNotes(int[] numbers, int count) {
    notes.fetch(numbers, count, 2);
  }

  void fetchEntries(int[] numbers, int count) {
    entries.fetch(numbers, count, WORDS);
  }

  void free() {
    entries.trim(0);
    notes.trim(0);
  }
}
