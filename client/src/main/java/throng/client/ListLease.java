package throng.client;

import java.util.function.LongSupplier;

/**
 * For how long a list that was read may stand for its file. It runs out by itself, so a pause, a
 * disk that hangs and a faulty file all stop reports alike. One thread polls, and any may ask.
 *
 * <p>It goes by the wall clock, which also counts the time that a machine was suspended.
 */
final class ListLease {
  /** From a look at the file: two polls. */
  private static final long MILLIS = 2 * OptOutList.POLL_MILLIS;

  /** The old list stands while a new one is read, unless the reading stops for this long. */
  private static final long READING_MILLIS = 3000;

  private final LongSupplier clock;
  private volatile Term term = Term.NONE;
  private volatile long progressAt;
  private boolean unbroken;

  private record Term(long from, long millis) {
    static final Term NONE = new Term(0, -1);

    /** A clock that was set far back ends it too. */
    boolean covers(long now) {
      return Math.abs(now - from) <= millis;
    }
  }

  ListLease(LongSupplier clock) {
    this.clock = clock;
  }

  boolean holds() {
    return term.covers(clock.getAsLong());
  }

  /** When the polling thread last showed that it runs. */
  long progressAt() {
    return progressAt;
  }

  /** Comes before a poll's look at the file. */
  void begin() {
    progressAt = clock.getAsLong();
    unbroken = true;
  }

  /** A reading has got further. That prolongs a lease, but brings none back. */
  void progress() {
    long now = clock.getAsLong();
    unbroken &= new Term(progressAt, READING_MILLIS).covers(now);
    progressAt = now;
    prolong(now, READING_MILLIS);
  }

  /** The file has changed, and the next poll will read it. */
  void awaitReading() {
    prolong(progressAt, MILLIS);
  }

  /** The list is as this poll found the file. */
  void renew() {
    if (unbroken) {
      term = new Term(progressAt, MILLIS);
    }
  }

  void end() {
    term = Term.NONE;
  }

  private void prolong(long from, long millis) {
    if (term.covers(from)) {
      term = new Term(from, millis);
    }
  }
}
