package throng.proxy.phones;

import static throng.proxy.phones.PhoneEntries.MOTION;
import static throng.proxy.phones.PhoneEntries.POSITION;
import static throng.proxy.phones.PhoneEntries.STANDING;
import static throng.proxy.phones.PhoneEntries.TIMES;
import static throng.proxy.phones.PhoneEntries.WORDS;

import java.util.BitSet;
import throng.proxy.places.Visits;
import throng.proxy.places.WatchedPhone;

/**
 * Takes batches of a {@link Draft}'s phones through the {@link PhoneRule} and the named places, and
 * writes what they come to: their entries, their changes to the counts, and their news in the log.
 */
final class BatchSettler {
  /** Beside a phone's news: its step among the named places is put off until the close. */
  private static final long PUT_OFF = 1L << 61;

  private final PhoneEntries entries;
  private final UndoLog log;
  private final CountChanges changes;
  private final Standing.Totals totals;
  private final PlaceSteps places;
  private final TableAge age;

  /** The slots of the phones that were forgotten when they were settled, once or more. */
  private final BitSet forgotten = new BitSet(0);

  private boolean closed;
  private int aged;

  BatchSettler(
      PhoneEntries entries,
      UndoLog log,
      CountChanges changes,
      Standing.Totals totals,
      PlaceSteps places,
      TableAge age) {
    this.entries = entries;
    this.log = log;
    this.changes = changes;
    this.totals = totals;
    this.places = places;
    this.age = age;
  }

  /** Of phones that have one row each, and are as the last table has them. */
  void settleFirst(PhoneBatch batch, PhoneRule rule) {
    log.detail(batch);
    batch.noteCounted();
    settle(batch, rule);
  }

  /** The same with no rows. */
  void settleSilent(PhoneBatch batch, PhoneRule rule) {
    log.addSilent(batch);
    log.detail(batch);
    batch.noteCounted();
    long[] old = batch.stepping().entries;
    System.arraycopy(batch.entries, 0, old, 0, batch.size * WORDS);
    settle(batch, rule);
    for (int i = 0; i < batch.size; i++) {
      if ((batch.news[i] & PUT_OFF) == 0 && hasOnlyAged(old, batch.entries, i * WORDS)) {
        log.setNews(batch.numbers[i], batch.news[i] | UndoLog.ONLY_AGED);
        aged++;
      }
    }
  }

  /** How many of those had done nothing but age. */
  int aged() {
    return aged;
  }

  private boolean hasOnlyAged(long[] old, long[] now, int at) {
    long times = old[at + TIMES];
    return old[at + POSITION] == now[at + POSITION]
        && old[at + MOTION] == now[at + MOTION]
        && ((old[at + STANDING] ^ now[at + STANDING]) & Standing.FLAGS) == 0
        && now[at + TIMES]
            == (times == EntryTimes.NONE ? times : age.now(times, old[at + STANDING]))
        && WatchedPhone.isAlike(old, now, at);
  }

  /** Of phones that were settled in this epoch, with all of their rows. */
  void settleAgain(PhoneBatch batch, PhoneRule rule) {
    entries.fetch(batch.slots, batch.size);
    log.fetchReports(batch.numbers, batch.size, batch.spare);
    for (int i = 0; i < batch.size; i++) {
      entries.read(batch.slots[i], batch.entries, i * WORDS);
    }
    log.detail(batch);
    batch.noteCounted();
    for (int i = 0; i < batch.size; i++) {
      int number = batch.numbers[i];
      changes.addNews(
          log.news(number) & ~(PUT_OFF | UndoLog.ONLY_AGED),
          log.sender(number),
          batch.entries,
          i * WORDS,
          -1);
      log.setQueued(number, false);
      log.restore(number, batch.entries, i * WORDS);
      entries.writeWatch(batch.slots[i], batch.entries, i * WORDS);
    }
    settle(batch, rule);
  }

  /** Of phones whose reports were plain. */
  void takeSteps(PhoneBatch batch) {
    log.detail(batch);
    places.locate(batch);
    for (int i = 0; i < batch.size; i++) {
      batch.news[i] = UndoLog.PLAIN_NEWS;
      takeStep(batch, i);
      entries.setNumber(batch.slots[i], batch.numbers[i]);
      entries.alarms().set(batch.slots[i], age.nextTick() + batch.sleeps[i]);
      log.setNews(batch.numbers[i], batch.news[i]);
    }
    batch.size = 0;
  }

  boolean isPutOff(int number) {
    return (log.news(number) & PUT_OFF) != 0;
  }

  /** Takes the steps that were put off. From now on no phone may be settled twice. */
  void close(PhoneBatch batch) {
    closed = true;
    places.startCounting();
    while (places.resume(batch)) {
      takePutOff(batch);
    }
  }

  /** Those that have had another row since are left to their queue. */
  private void takePutOff(PhoneBatch batch) {
    log.fetch(batch);
    entries.fetch(batch.slots, batch.size);
    for (int i = 0; i < batch.size; i++) {
      batch.ranks[i] = entries.rank(batch.slots[i]);
    }
    places.fetchToCount(batch);
    for (int i = 0; i < batch.size; i++) {
      if (!log.isQueued(batch.numbers[i])) {
        entries.read(batch.slots[i], batch.entries, i * WORDS);
        log.restoreWatch(batch.numbers[i], batch.entries, i * WORDS);
        takeStep(batch, i);
        write(batch, i);
      }
    }
  }

  /** A phone that would change a named place's counts waits for the close, since that is final. */
  private void settle(PhoneBatch batch, PhoneRule rule) {
    rule.settle(batch);
    changes.add(batch);
    for (int each = 0, count = places.choose(batch); each < count; each++) {
      takeStep(batch, batch.chosen[each]);
    }
    for (int i = 0; i < batch.size; i++) {
      totals.change(batch.oldStandings[i], batch.entries[i * WORDS + STANDING]);
      write(batch, i);
      log.setNews(batch.numbers[i], batch.news[i]);
      if (!closed) {
        entries.setNumber(batch.slots[i], batch.numbers[i]);
      }
    }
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

  /** Writes the report of one of a batch's entries, and its alarm. */
  void write(PhoneBatch batch, int i) {
    if (PhoneEntries.isForgotten(batch.entries[i * WORDS], batch.entries[i * WORDS + STANDING])) {
      forgotten.set(batch.slots[i]);
    }
    entries.writeReport(batch.slots[i], batch.entries, i * WORDS, age.nextTick() + batch.sleeps[i]);
  }

  /** Gives what {@link PhoneEntries#removeForgotten} does. */
  int[] removeForgotten() {
    return entries.removeForgotten(forgotten);
  }
}
