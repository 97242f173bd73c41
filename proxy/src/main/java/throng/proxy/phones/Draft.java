package throng.proxy.phones;

import static throng.proxy.phones.DraftRows.NO_ROW;
import static throng.proxy.phones.Halves.high;
import static throng.proxy.phones.PhoneBatch.ROW_NAME;
import static throng.proxy.phones.PhoneBatch.ROW_TIME;
import static throng.proxy.phones.PhoneBatch.ROW_WORDS;
import static throng.proxy.phones.PhoneEntries.STANDING;
import static throng.proxy.phones.PhoneEntries.WORDS;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.stream.IntStream;
import throng.client.Verdict;
import throng.proxy.places.Visits;
import throng.proxy.places.WatchedPhone;

/**
 * One epoch's changes to a shard's entries, made in place as its rows come. It settles only the
 * phones that have a row or are due, and keeps their old entries. A phone that gets another row is
 * settled again from there, and an attempt that loses is undone. See {@code
 * journal/tables-in-place.md}.
 */
final class Draft {
  /** A phone with more rows waits for the close, or each pass would take them all again. */
  private static final int FEW_ROWS = 3;

  /** Beside a phone's news: it is in a queue to be settled again. */
  private static final long QUEUED = Long.MIN_VALUE;

  /** Beside a phone's news: its step among the named places is put off until the close. */
  private static final long PUT_OFF = 1L << 61;

  private final PhoneTable base;
  private final ScanContext context;
  private final PhoneEntries entries;
  private final int baseSize;
  private final int tick;
  private final TableAge age;
  private final Eviction eviction;
  private DuePhones due;
  private PhoneRule rule;
  private final PlainReports plain;
  private final Visits.Step visits;
  private final PlaceSteps places;
  private final DraftRows rows;
  private final Standing.Totals totals;
  private final CountChanges changes;
  private final UndoLog log;

  /** The numbers of the phones to settle again at the end of this pass. */
  private final IntArrayList repeated = new IntArrayList();

  /** Those to settle again at the close. */
  private final IntArrayList waiting = new IntArrayList();

  /** The slots of the phones that were forgotten when they were settled, once or more. */
  private final IntArrayList forgotten = new IntArrayList();

  private boolean settledDue;
  private boolean closed;

  Draft(PhoneTable base, PhoneEntries entries, ScanContext context, int shard, BufferPool pool) {
    this.base = base;
    this.context = context;
    this.entries = entries;
    baseSize = entries.size();
    age = new TableAge(base, context);
    eviction = Eviction.of(base.totals(), entries, age);
    tick = age.nextTick();
    due = new DuePhones(base, context, age, eviction);
    rule = new PhoneRule(context, age, eviction);
    visits = context.stepFrom(base.visits());
    plain = new PlainReports(context, tick, visits);
    places = new PlaceSteps(visits);
    rows = new DraftRows(shard, context.window(), pool);
    totals = base.totals().copy();
    changes = new CountChanges(context, base.sumsFor(context) != null, pool);
    log = new UndoLog(pool);
  }

  /** Takes any new parcels, unless it was begun for other terms or parcels, or is closed. */
  boolean extendTo(ScanContext wanted, List<HeldParcel> parcels) {
    return !closed && context.leadsTo(wanted) && rows.extendTo(parcels);
  }

  /** See {@link EpochScanner#prepare}. */
  void prepare(PhoneBatch batch, boolean ending) {
    visits.prepare(base.sumsFor(context) != null);
    settleRows(batch);
    if (ending) {
      settleDue(batch);
    }
  }

  /** Settles the phones of the new rows. */
  private void settleRows(PhoneBatch batch) {
    for (int count; (count = rows.readNew(batch)) > 0; ) {
      entries.findOrAdd(batch.ranks, count, batch.slots, Standing.settledAt(base.tick(), 0));
      int repeats = takeFirstRows(batch, count);
      queue(batch, supersede(batch, repeats));
    }
    settleAgain(batch, repeated);
  }

  /** Settles the phones that are due and have had no row. */
  private void settleDue(PhoneBatch batch) {
    for (int from = 0; from < baseSize && !settledDue; ) {
      from = due.find(entries, from, baseSize, batch);
      entries.fetch(batch.slots, batch.size);
      int size = 0;
      for (int i = 0; i < batch.size; i++) {
        entries.read(batch.slots[i], batch.entries, size * WORDS);
        if (Standing.tick(batch.entries[size * WORDS + STANDING]) != tick) {
          batch.firstRows[size] = 0;
          batch.endRows[size] = 0;
          batch.slots[size++] = batch.slots[i];
        }
      }
      batch.size = size;
      log.add(batch, 0);
      batch.noteCounted();
      settle(batch);
    }
    settledDue = true;
  }

  /** Settles all that is left, and gives the table that the entries now hold. */
  PhoneTable close(PhoneBatch batch, ScanContext closing, EpochScanner.Input input) {
    if (closing.terms().admitted() < context.terms().admitted()) {
      shedMore(closing);
    }
    settleRows(batch);
    closed = true;
    visits.startCounting();
    while (places.resume(batch)) {
      takePutOff(batch);
    }
    settleAgain(batch, waiting);
    settleDue(batch);
    Visits next = visits.finish();
    return base.next(
        closing,
        input,
        new PhoneTable.State(
            closing.epoch(),
            tick,
            totals,
            closing.terms().forgetsVisitors() ? next.afresh() : next),
        due.leavesPlacesStale());
  }

  /** Goes over to a lower share. The phones that it sheds lose their rows, and are queued. */
  private void shedMore(ScanContext lower) {
    rule = new PhoneRule(lower, age, eviction);
    due = new DuePhones(base, lower, age, eviction);
    settledDue = false;
    visits.noteFault();
    ScanWindow window = lower.window();
    rows.refuseBy(window);
    for (int number = 0; number < log.size(); number++) {
      if (window.sheds(log.rank(number))) {
        log.setLastRow(number, NO_ROW);
        enqueue(number, waiting);
      }
    }
  }

  RowOutcomes outcomes() {
    return rows.outcomes();
  }

  CountChanges changes() {
    return changes;
  }

  /** How many entries the last table has. */
  int baseSize() {
    return baseSize;
  }

  UndoLog log() {
    return log;
  }

  /** Makes a closed draft's changes final. */
  void commit() {
    entries.removeIf(
        forgotten, slot -> isForgotten(entries.word(slot, 0), entries.word(slot, STANDING)));
    free();
  }

  /** Puts the last table's entries back, each due in the next epoch. */
  void rollBack() {
    log.undo(entries, base.tick() + 1);
    entries.removeIf(IntArrayList.toList(IntStream.range(baseSize, entries.size())), slot -> true);
    free();
  }

  void free() {
    entries.trim();
    log.free();
    rows.free();
    changes.free();
  }

  /**
   * Settles the phones for which a batch has the first row. The slots and rows of the others take
   * the place of its ranks, and it gives how many those are.
   */
  private int takeFirstRows(PhoneBatch batch, int count) {
    int size = 0;
    int repeats = 0;
    for (int i = 0; i < count; i++) {
      int slot = batch.slots[i];
      entries.read(slot, batch.entries, size * WORDS);
      if (Standing.tick(batch.entries[size * WORDS + STANDING]) == tick) {
        batch.ranks[repeats++] = Halves.pack(slot, i * ROW_WORDS);
      } else {
        // Its next row may be in this very batch.
        entries.setStanding(slot, Standing.settledAt(tick, 0));
        batch.setRow(size, i * ROW_WORDS);
        batch.slots[size++] = slot;
      }
    }
    batch.size = size;
    log.add(batch, PlainReports.NEWS);
    if (due.allowsPlainReports()) {
      int plainRows = plain.choose(batch);
      changes.addPlain(batch, plainRows, true);
      plain.apply(batch, plainRows, entries);
      batch.retain(batch.others, size - plainRows);
    }
    batch.noteCounted();
    settle(batch);
    for (int at = 0; at < count * ROW_WORDS; at += ROW_WORDS) {
      rows.link(batch.rows[at + ROW_NAME], NO_ROW, (int) batch.rows[at + ROW_TIME]);
    }
    return repeats;
  }

  /** Applies plain reports that follow others. It leaves the other rows, and gives how many. */
  private int supersede(PhoneBatch batch, int repeats) {
    for (int i = 0; i < repeats; i++) {
      batch.numbers[i] = entries.number(high(batch.ranks[i]));
    }
    log.fetchNotes(batch.numbers, repeats);
    int size = 0;
    int left = 0;
    for (int i = 0; i < repeats; i++) {
      int number = batch.numbers[i];
      if (log.news(number) == PlainReports.NEWS) {
        // Yet another row of it in this batch must be queued.
        log.setNews(number, PhoneNews.REPORTING);
        batch.spare[size] = log.lastRow(number);
        batch.numbers[size] = number;
        batch.slots[size] = high(batch.ranks[i]);
        entries.read(batch.slots[size], batch.entries, size * WORDS);
        batch.setRow(size++, (int) batch.ranks[i]);
      } else {
        batch.ranks[left++] = batch.ranks[i];
      }
    }
    batch.size = size;
    rows.fetch(batch.spare, size, batch.chosen);
    int plainRows = plain.choose(batch);
    changes.addPlain(batch, plainRows, false);
    plain.apply(batch, plainRows, entries);
    for (int each = 0; each < plainRows; each++) {
      int number = batch.numbers[batch.chosen[each]];
      rows.setOutcome(log.lastRow(number), RowOutcomes.of(Verdict.DUPLICATE));
      addRow(number, batch.rows, batch.firstRows[batch.chosen[each]]);
      log.setNews(number, PlainReports.NEWS);
    }
    for (int each = 0; each < size - plainRows; each++) {
      int i = batch.others[each];
      batch.ranks[left++] = Halves.pack(batch.slots[i], batch.firstRows[i]);
    }
    return left;
  }

  private void queue(PhoneBatch batch, int repeats) {
    for (int i = 0; i < repeats; i++) {
      int number = entries.number(high(batch.ranks[i]));
      addRow(number, batch.rows, (int) batch.ranks[i]);
      enqueue(number, (log.news(number) & PUT_OFF) == 0 ? repeated : waiting);
    }
  }

  private void enqueue(int number, IntArrayList queue) {
    if ((log.news(number) & QUEUED) == 0) {
      log.setNews(number, log.news(number) | QUEUED);
      queue.add(number);
    }
  }

  private void addRow(int number, long[] read, int at) {
    rows.link(read[at + ROW_NAME], log.lastRow(number), (int) read[at + ROW_TIME]);
    log.setLastRow(number, read[at + ROW_NAME]);
  }

  private void settleAgain(PhoneBatch batch, IntArrayList queue) {
    for (int from = 0; from < queue.size(); from += PhoneBatch.SIZE) {
      int count = Math.min(PhoneBatch.SIZE, queue.size() - from);
      queue.getElements(from, batch.numbers, 0, count);
      for (int i = 0; i < count; i++) {
        batch.spare[i] = log.lastRow(batch.numbers[i]);
      }
      rows.fetch(batch.spare, count, batch.chosen);
      batch.size = 0;
      for (int i = 0; i < count; i++) {
        int number = batch.numbers[i];
        if (!closed && rows.exceeds(batch.spare[i], FEW_ROWS)) {
          waiting.add(number);
        } else {
          batch.numbers[batch.size] = number;
          batch.slots[batch.size] = log.slot(number);
          batch.spare[batch.size++] = batch.spare[i];
        }
      }
      rows.readAll(batch, batch.spare);
      settleAgain(batch);
    }
    queue.clear();
  }

  private void settleAgain(PhoneBatch batch) {
    entries.fetch(batch.slots, batch.size);
    log.fetchEntries(batch.numbers, batch.size);
    for (int i = 0; i < batch.size; i++) {
      int number = batch.numbers[i];
      entries.read(batch.slots[i], batch.entries, i * WORDS);
      changes.addNews(
          log.news(number) & ~(QUEUED | PUT_OFF), log.source(number), batch.entries, i * WORDS, -1);
    }
    batch.noteCounted();
    for (int i = 0; i < batch.size; i++) {
      log.read(batch.numbers[i], batch.entries, i * WORDS);
      entries.writeWatch(batch.slots[i], batch.entries, i * WORDS);
    }
    settle(batch);
    for (int i = 0; i < batch.size; i++) {
      for (int at = batch.firstRows[i]; at < batch.endRows[i]; at += ROW_WORDS) {
        rows.setOutcome(batch.rows[at + ROW_NAME], (int) batch.rows[at + ROW_TIME]);
      }
    }
  }

  /** A phone that would change a named place's counts waits for the close, since that is final. */
  private void settle(PhoneBatch batch) {
    rule.settle(batch);
    changes.add(batch);
    for (int each = 0, count = places.choose(batch); each < count; each++) {
      takeStep(batch, batch.chosen[each]);
    }
    store(batch);
  }

  private void takeStep(PhoneBatch batch, int i) {
    int sleep = places.take(batch, i);
    if (sleep == Visits.Step.NOT_YET) {
      batch.news[i] |= PUT_OFF;
      places.putOff(batch, i);
    } else {
      batch.sleeps[i] = Math.min(batch.sleeps[i], sleep);
      entries.writeWatch(batch.slots[i], batch.entries, i * WORDS);
    }
  }

  /** Those that have had another row since are left to their queue. */
  private void takePutOff(PhoneBatch batch) {
    for (int i = 0; i < batch.size; i++) {
      batch.slots[i] = log.slot(batch.numbers[i]);
    }
    log.fetchEntries(batch.numbers, batch.size);
    entries.fetch(batch.slots, batch.size);
    for (int i = 0; i < batch.size; i++) {
      if ((log.news(batch.numbers[i]) & QUEUED) == 0) {
        entries.read(batch.slots[i], batch.entries, i * WORDS);
        log.readWatch(batch.numbers[i], batch.entries, i * WORDS);
        takeStep(batch, i);
        write(batch, i);
      }
    }
  }

  private void store(PhoneBatch batch) {
    for (int i = 0; i < batch.size; i++) {
      totals.change(batch.oldStandings[i], batch.entries[i * WORDS + STANDING]);
      write(batch, i);
      if (!closed) {
        entries.setNumber(batch.slots[i], batch.numbers[i]);
        log.setNews(batch.numbers[i], batch.news[i]);
      }
    }
  }

  private void write(PhoneBatch batch, int i) {
    if (isForgotten(batch.entries[i * WORDS], batch.entries[i * WORDS + STANDING])) {
      forgotten.add(batch.slots[i]);
    }
    entries.writeReport(batch.slots[i], batch.entries, i * WORDS, tick + batch.sleeps[i]);
  }

  private static boolean isForgotten(long first, long standing) {
    return !Standing.has(standing, Standing.REMEMBERED) && WatchedPhone.watched(first) == 0;
  }
}
