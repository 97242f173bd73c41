package throng.client;

import com.google.common.math.LongMath;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Account;
import throng.client.wire.Account.Reread;
import throng.client.wire.Account.Span;
import throng.model.Epochs;
import throng.model.Source;

/**
 * Keeps the {@link Account}s of one part of a source. Its caller holds a lock, and says when each
 * row arrived: at {@link #NEVER} while the feed does not know the time.
 */
final class PartAccounts {
  static final long NEVER = Long.MIN_VALUE;

  /** Rows come out of order, so among a run's first the newest time jumps with no hole. */
  private static final int FIRST_ROWS = 50;

  /** A part may lack one row in so many, as it may drop them. */
  private static final int GAP_ONE_IN = 100;

  final int part;
  private final Epochs epochs;
  private final LongConsumer onChange;
  private final TreeMap<Long, Entry> entries = new TreeMap<>();

  /** The rows that came before the feed knew the time. They go into its first epoch. */
  private @Nullable Entry untimed;

  /** The entry that the last row went into, which saves nearly every row a look-up. */
  private Entry last = new Entry();

  private long lastFrom = Long.MAX_VALUE;
  private long lastUntil = NEVER;
  private long newestTime = NEVER;
  private long newestGoodTime = NEVER;
  private long timedRows;

  /** The part was taken over, and has had no fresh row since. */
  private boolean catchingUp;

  private boolean awaited;
  private boolean scattered;
  private boolean used;
  private @Nullable Reread reread;
  private long maxDelayMillis = Source.DEFAULT_MAX_DELAY_MILLIS;

  private static final class Range {
    long first = Long.MAX_VALUE;
    long last = NEVER;

    void add(long millis) {
      first = Math.min(first, millis);
      last = Math.max(last, millis);
    }

    @Nullable Span span() {
      return last == NEVER ? null : new Span(first, last);
    }
  }

  private static final class Entry {
    final Range arrivals = new Range();
    final Range times = new Range();
    final Stretches stretches = new Stretches();

    long received;
    long refused;
    long skipped;
    long delayed;
    long silenceMillis;
    long holeMillis;
    long leftOut;
    boolean awaited;
    boolean scattered;
    boolean used;
    long nameless;
    long unread;
    @Nullable Reread reread;

    long epoch;

    /** Whether its epoch is known to have changed, since its account was last taken. */
    boolean noted;

    Account take(int part) {
      noted = false;
      return new Account(
          epoch,
          part,
          received,
          refused,
          skipped,
          delayed,
          nameless,
          leftOut,
          arrivals.span(),
          stretches.list(),
          unread > (received + leftOut) / GAP_ONE_IN,
          awaited,
          scattered,
          used,
          times.span(),
          holeMillis,
          silenceMillis,
          reread);
    }
  }

  /** {@code onChange} hears the epoch of each account that is no longer as it was last taken. */
  PartAccounts(int part, Epochs epochs, LongConsumer onChange) {
    this.onChange = onChange;
    this.part = part;
    this.epochs = epochs;
  }

  void follow(long maxDelay) {
    maxDelayMillis = maxDelay;
  }

  /** Forgets the rows' times, since another feed has read the part meanwhile. */
  void restart() {
    newestTime = NEVER;
    newestGoodTime = NEVER;
    timedRows = 0;
    catchingUp = true;
    reread = null;
  }

  /** Declares that the feed holds the part in an epoch, whether or not a row comes. */
  void hold(long epoch) {
    if (epoch != Epochs.NONE) {
      entryAt(epochs.startMillis(epoch));
    }
  }

  /** Sets {@link Account#awaited} and {@link Account#scattered}, from the newest epoch on. */
  void describe(boolean nowAwaited, boolean nowScattered) {
    awaited = nowAwaited;
    scattered = nowScattered;
    if (!entries.isEmpty()) {
      described(entries.lastEntry().getValue());
    }
  }

  /** Sets {@link Account#used}. */
  void noteUsed() {
    used = true;
    describe(awaited, scattered);
  }

  /** Sets {@link Account#reread}, from the newest epoch on. */
  void noteReread(@Nullable Reread whole) {
    reread = whole;
    describe(awaited, scattered);
  }

  private Entry described(Entry entry) {
    if (entry.awaited != awaited
        || entry.scattered != scattered
        || entry.used != used
        || !Objects.equals(entry.reread, reread)) {
      entry.reread = reread;
      entry.used = used;
      entry.awaited = awaited;
      entry.scattered = scattered;
      changed(entry);
    }
    return entry;
  }

  /**
   * Enters a row that came in time, even if it is shed: bad ones are entered whichever phones they
   * are of. One with no fix vouches for nothing.
   */
  void sent(long arrivalMillis, long timeMillis, boolean hasFix) {
    Entry entry = arrived(arrivalMillis, timeMillis);
    if (hasFix) {
      vouch(entry, arrivalMillis, timeMillis);
    }
    entry.received++;
    entry.delayed += arrivalMillis != NEVER && arrivalMillis - timeMillis > maxDelayMillis ? 1 : 0;
    // A new reader starts at the last commit. If it is back in the present by the epoch's end, its
    // old rows have kept nobody out. Half leaves room for rows that are out of order.
    if (catchingUp && arrivalMillis != NEVER && arrivalMillis - timeMillis <= maxDelayMillis / 2) {
      catchingUp = false;
      entry.delayed = 0;
    }
  }

  /** A row that is outside or excluded is no loss of the part's, but shows that it is alive. */
  void leftOut(long arrivalMillis, long timeMillis) {
    Entry entry = arrived(arrivalMillis, timeMillis);
    entry.leftOut++;
    vouch(entry, arrivalMillis, timeMillis);
  }

  /**
   * Enters a row that was not sent as a report.
   *
   * @param lateMillis its time if it was refused as late, and otherwise {@link #NEVER}
   */
  void refused(long arrivalMillis, long lateMillis, boolean marked) {
    Entry entry = arrived(arrivalMillis, lateMillis);
    boolean backlog = lateMillis != NEVER && newestTime - lateMillis <= maxDelayMillis;
    entry.received++;
    entry.delayed += backlog ? 1 : 0;
    entry.refused += backlog ? 0 : 1;
    entry.nameless += marked ? 0 : 1;
  }

  /** A log's reader skips a stretch of it, which is a gap. Any other feed may skip any rows. */
  void skipped(long arrivalMillis, long rows, boolean ofLog) {
    Entry entry = arrived(arrivalMillis, NEVER);
    entry.received += rows;
    entry.skipped += rows;
    entry.nameless += ofLog ? 0 : rows;
    entry.unread = LongMath.saturatedAdd(entry.unread, ofLog ? rows : 0);
  }

  void gap(long arrivalMillis, long records) {
    Entry entry = arrived(arrivalMillis, NEVER);
    entry.unread = LongMath.saturatedAdd(entry.unread, records);
  }

  /** The account of an epoch, if it has one. */
  @Nullable Account take(long epoch) {
    Entry entry = entries.get(epoch);
    return entry == null ? null : entry.take(part);
  }

  /** Forgets the epochs up to one, and says whether none is left. */
  boolean forgetThrough(long epoch) {
    entries.headMap(epoch, true).clear();
    lastUntil = NEVER;
    return entries.isEmpty();
  }

  private Entry arrived(long arrivalMillis, long timeMillis) {
    Entry entry;
    if (arrivalMillis == NEVER) {
      untimed = untimed == null ? new Entry() : untimed;
      entry = untimed;
    } else {
      entry = entryAt(arrivalMillis);
      entry.silenceMillis = Math.max(entry.silenceMillis, jump(entry.arrivals.last, arrivalMillis));
      entry.arrivals.add(arrivalMillis);
    }
    if (timeMillis != NEVER) {
      long time = arrivalMillis == NEVER ? timeMillis : Math.min(timeMillis, arrivalMillis);
      if (++timedRows > FIRST_ROWS) {
        entry.holeMillis = Math.max(entry.holeMillis, jump(newestTime, time));
      }
      entry.times.add(time);
      newestTime = Math.max(newestTime, time);
    }
    changed(entry);
    return entry;
  }

  private void changed(Entry entry) {
    if (!entry.noted && !entry.equals(untimed)) {
      entry.noted = true;
      onChange.accept(entry.epoch);
    }
  }

  /** A row that comes while the feed does not know the time may be from next year. */
  private void vouch(Entry entry, long arrivalMillis, long timeMillis) {
    long time = Math.min(timeMillis, arrivalMillis);
    if (time > newestGoodTime) {
      newestGoodTime = time;
      entry.stretches.add(time);
    }
  }

  private static long jump(long from, long to) {
    return from == NEVER ? 0 : to - from;
  }

  private Entry entryAt(long millis) {
    if (millis < lastFrom || millis >= lastUntil) {
      long epoch = epochs.at(millis);
      last = entries.computeIfAbsent(epoch, unused -> described(newEntry(millis)));
      lastFrom = epochs.startMillis(epoch);
      lastUntil = epochs.endMillis(epoch);
    }
    return last;
  }

  private Entry newEntry(long millis) {
    Entry entry = untimed == null ? new Entry() : untimed;
    if (untimed != null) {
      untimed = null;
      entry.arrivals.add(millis);
    }
    entry.epoch = epochs.at(millis);
    changed(entry);
    return entry;
  }
}
