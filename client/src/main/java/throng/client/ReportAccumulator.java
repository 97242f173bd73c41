package throng.client;

import com.google.common.base.Preconditions;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import throng.client.OpenParcels.Lane;
import throng.client.wire.FeedProtocol.View;
import throng.client.wire.Rows;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.Parameters;
import throng.net.loop.Loop;

/**
 * Where the callers' threads meet the feed's loop. It packs rows into parcels, and keeps the counts
 * that back-pressure and the feed's declarations rest on.
 */
final class ReportAccumulator {
  /** So many buffered rows are sent without waiting for the next tick. */
  private static final int FLUSH_ROWS = 128 * 1024;

  private static final int MAX_UNRECEIPTED_ROWS = 1024 * 1024;

  /** Rows are kept until their verdicts, at 32 bytes each, in up to about half of the heap. */
  private static final long MAX_UNANSWERED_ROWS = Runtime.getRuntime().maxMemory() / 64;

  /** Under the feed clock, how many finished epochs may wait for verdicts. */
  private static final int MAX_EPOCHS_BEHIND = 4;

  /** Fewer may once this many rows wait: more would fill the proxies' room and gain nothing. */
  private static final int MANY_ROWS = 1024 * 1024;

  private static final int MAX_LARGE_EPOCHS_BEHIND = 2;

  private final Loop loop;
  private final Epochs epochs;
  private final boolean feedClock;
  private final LongPredicate early;
  private final Runnable flush;
  private final HeldParts parts;
  private final ExclusionFollower exclusions;
  private final OpenParcels parcels;
  private final Marks marks;
  private final RepeatedPhones invalid = new RepeatedPhones();

  private final TreeMap<Long, Integer> unansweredParcels = new TreeMap<>();
  private OpenEpochs open = OpenEpochs.UNKNOWN;
  private ArrivalClock clock = new ArrivalClock(View.NO_TIME, () -> View.NO_TIME);
  private long moved;
  private int buffered;
  private long unreceipted;
  private long unanswered;
  private long position = Epochs.NONE;
  private final NewestEpochs newest = new NewestEpochs();
  private boolean ended;
  private boolean abandoned;

  /** Whether a row has left no room. It saves a caller taking the lock twice for each report. */
  private volatile boolean filled;

  /**
   * All that was added since the last time.
   *
   * @param moved how many of the rows were late, and went into a later epoch than their own
   * @param position no later row will be of an earlier epoch
   * @param ended the caller will add no more
   */
  record Contents(List<PendingParcel> parcels, long moved, long position, boolean ended) {}

  /** {@code early} says whether an epoch is too far off for its reports to wait for it. */
  ReportAccumulator(
      Loop loop,
      Parameters parameters,
      HeldParts parts,
      ExclusionFollower exclusions,
      LongPredicate early,
      Runnable flush) {
    this.exclusions = exclusions;
    this.early = early;
    this.loop = loop;
    this.parts = parts;
    this.flush = flush;
    epochs = parameters.epochs();
    feedClock = parameters.clock() == ClockSource.FEED;
    parcels = new OpenParcels(loop::wallMillis, () -> parts.origin().series(), this::opened);
    marks = new Marks(epochs, parcels, this::epochOfMarks, this::added);
  }

  synchronized void follow(OpenEpochs now, ArrivalClock arrivals, long maxDelayMillis) {
    open = now;
    clock = arrivals;
    parcels.follow(now);
    parts.follow(maxDelayMillis);
    marks.follow();
    if (!ended && !feedClock && now.nowMillis() != View.NO_TIME) {
      // Rows that come now may still go into the epoch that has just ended.
      parts.hold(now.first());
      parts.hold(epochs.at(now.nowMillis()));
    }
  }

  /**
   * Adds a row to its own epoch or, if it is late or early for that, to the open one. Returns null,
   * or why it is refused. One that is late or future leaves a mark.
   *
   * @param future its epoch is too far ahead for the wall clock
   * @param inside it is in the service area
   */
  synchronized @Nullable Verdict add(
      long tag,
      long phone,
      long timeMillis,
      int latitude,
      int longitude,
      int word,
      boolean future,
      boolean inside) {
    Preconditions.checkState(!ended, "the feed is closed");
    Verdict refusal =
        future ? Verdict.FUTURE : pack(tag, phone, timeMillis, latitude, longitude, word);
    long believed = refusal == Verdict.FUTURE ? PartAccounts.NEVER : timeMillis;
    PartAccounts part = parts.current();
    if (!inside) {
      part.leftOut(arrival(believed), believed);
    } else if (refusal == null || refusal == Verdict.OVERLOADED) {
      boolean hasFix = latitude != Rows.NO_POSITION || longitude != Rows.NO_FIX;
      part.sent(arrival(believed), believed, hasFix);
    } else if (isExcluded(latitude, longitude)) {
      // The service area's total has such phones, though no source's count does.
      marks.add(phone, PartAccounts.NEVER, latitude, longitude, word, part.part);
      part.leftOut(arrival(believed), believed);
    } else {
      boolean marked = marks.add(phone, PartAccounts.NEVER, latitude, longitude, word, part.part);
      part.refused(arrival(believed), believed, marked);
    }
    return refusal;
  }

  /** See {@link Feed#mark}. Its position and its word of velocity are as in {@link Rows}. */
  synchronized void addMark(long phone, long timeMillis, int latitude, int longitude, int word) {
    Preconditions.checkState(!ended, "the feed is closed");
    if (!marks.add(phone, timeMillis, latitude, longitude, word, parts.current().part)) {
      parts.current().refused(arrival(PartAccounts.NEVER), PartAccounts.NEVER, false);
    }
  }

  /** Enters a row whose position can't be believed, and marks its phone where it may be. */
  synchronized void addMisread(long phone, int latitude, int longitude, int word) {
    add(0, phone, PartAccounts.NEVER, latitude, longitude, word, true, true);
  }

  /**
   * Whether an invalid row's id has had another in this epoch, and so may stand for many phones.
   */
  synchronized boolean repeatsInvalid(long phone) {
    return invalid.repeats(
        phone, Math.floorDiv(arrival(PartAccounts.NEVER), epochs.lengthMillis()));
  }

  /** Enters a row that names no phone, or can't be trusted to. */
  synchronized void addNameless(int latitude, int longitude) {
    PartAccounts part = parts.current();
    if (isExcluded(latitude, longitude)) {
      part.leftOut(arrival(PartAccounts.NEVER), PartAccounts.NEVER);
      return;
    }
    part.refused(arrival(PartAccounts.NEVER), PartAccounts.NEVER, false);
    if (latitude != Rows.NO_POSITION && !ended) {
      marks.addNameless(latitude, longitude, part.part);
    }
  }

  private boolean isExcluded(int latitude, int longitude) {
    return latitude != Rows.NO_POSITION && exclusions.excludes(latitude, longitude);
  }

  private long epochOfMarks() {
    return open.marks() && (!feedClock || position != Epochs.NONE) ? firstOpen() : Epochs.NONE;
  }

  /**
   * Marks the phones of a parcel that missed its epoch, but for some rows. That is needless if the
   * parcel was due, since the proxies then know that it was lost.
   */
  synchronized void markUnheard(PendingParcel missed, BitSet except) {
    if (!missed.due && missed.hasReports() && !(feedClock && ended)) {
      marks.addAll(missed, except);
    }
  }

  /** Enters a row that is no loss. In a replay, a time far ahead must not open an account. */
  synchronized void addLeftOut(long timeMillis) {
    if (!feedClock || epochs.at(timeMillis) <= firstOpen() + 1) {
      parts.current().leftOut(arrival(timeMillis), timeMillis);
    }
  }

  synchronized void addSkipped(long rows) {
    parts.current().skipped(arrival(PartAccounts.NEVER), rows, parts.origin().log() != 0);
  }

  synchronized void addGap(int part, long records) {
    parts.of(part).gap(arrival(PartAccounts.NEVER), records);
  }

  synchronized void changeParts(Consumer<HeldParts> change) {
    change.accept(parts);
  }

  synchronized <T> T readParts(Function<HeldParts, T> read) {
    return read.apply(parts);
  }

  /** When a row of some time is received. A replay's rows go by their recorded times. */
  private long arrival(long timeMillis) {
    if (!feedClock) {
      return clock.of(timeMillis);
    }
    return position == Epochs.NONE
        ? PartAccounts.NEVER
        : Math.max(timeMillis, epochs.startMillis(firstOpen()));
  }

  private @Nullable Verdict pack(
      long tag, long phone, long timeMillis, int latitude, int longitude, int word) {
    long own = epochs.at(timeMillis);
    long first = firstOpen();
    long epoch = epochFor(own, timeMillis, first);
    if (epoch < first && (feedClock || own <= open.closedThrough())) {
      return Verdict.LATE;
    }
    if (feedClock) {
      position = position == Epochs.NONE ? epoch : first;
      if (epoch > position + 1) {
        return Verdict.FUTURE;
      }
    }
    if (!parcels.admits(phone, epoch)) {
      return Verdict.OVERLOADED;
    }
    int stamp = Rows.stamp((int) (timeMillis - epochs.startMillis(epoch)), parts.current().part);
    parcels
        .of(phone, epoch, isLastChance(timeMillis, epoch) ? Lane.URGENT : Lane.USUAL)
        .add(tag, phone, latitude, longitude, word, stamp);
    moved += epoch > own ? 1 : 0;
    newest.addRow(epoch);
    added();
    return null;
  }

  /** The rows of a missed parcel that a later epoch took, and those that it shed. */
  record SecondTry(long epoch, BitSet taken, BitSet shed) {}

  /**
   * Adds the rows of a parcel that missed its epoch to the open one, if they are recent enough.
   * Under the feed clock, a feed that has ended opens no further epoch. Marks get one more try.
   */
  synchronized SecondTry addAgain(PendingParcel missed) {
    long epoch = epochAfter(missed);
    SecondTry result = new SecondTry(epoch, new BitSet(), new BitSet());
    if ((feedClock && ended) || (missed.again && !missed.hasReports())) {
      return result;
    }
    Rows rows = missed.rows();
    PendingParcel parcel = null;
    for (int row = 0; row < missed.size(); row++) {
      long timeMillis = epochs.startMillis(missed.epoch) + missed.time(row);
      if (missed.listed.get(row) || !carried(timeMillis, epoch)) {
        continue;
      }
      if (!parcels.admits(rows.phone(row), epoch)) {
        result.shed.set(row);
      } else {
        parcel = parcel == null ? parcels.again(missed, epoch) : parcel;
        parcel.add(
            missed.tag(row),
            rows.phone(row),
            rows.latitude(row),
            rows.longitude(row),
            missed.word(row),
            Rows.stamp((int) (timeMillis - epochs.startMillis(epoch)), missed.part(row)));
        moved += missed.time(row) < 0 || !missed.hasReports() ? 0 : 1;
        added();
        result.taken.set(row);
      }
    }
    return result;
  }

  /** Takes a parcel that the loop has made of another's rows. */
  synchronized void adopt(PendingParcel parcel) {
    opened(parcel);
    unreceipted += parcel.size();
    unanswered += parcel.size();
  }

  /**
   * Whether a row of a parcel that missed its epoch is too old to be {@linkplain #addAgain added
   * again}.
   */
  synchronized boolean tooOld(PendingParcel missed, int row) {
    return !carried(epochs.startMillis(missed.epoch) + missed.time(row), epochAfter(missed));
  }

  synchronized boolean hasLastChanceRow(PendingParcel parcel) {
    return isLastChance(epochs.startMillis(parcel.epoch) + parcel.oldestTime, parcel.epoch);
  }

  /** Whether a report can count in no later epoch, and has no time for a detour in this one. */
  private boolean isLastChance(long timeMillis, long epoch) {
    return epoch <= open.closing() && !carried(timeMillis, epoch + 1);
  }

  private long epochAfter(PendingParcel missed) {
    return Math.max(firstOpen(), missed.epoch + 1);
  }

  /** The epoch that a refusal by {@link #add} is about: a late report is shed by the open one. */
  synchronized long epochOf(Verdict refusal, long own, long timeMillis) {
    return refusal == Verdict.OVERLOADED ? epochFor(own, timeMillis, firstOpen()) : own;
  }

  private long epochFor(long own, long timeMillis, long first) {
    // Should the earlier epoch turn out to be closed, it takes a carry to send the row again.
    if (own > first
        && first != Epochs.NONE
        && carried(epochs.startMillis(own), own)
        && timeMillis - epochs.startMillis(own - 1) <= Rows.NEWEST_TIME
        && early.test(own)) {
      return own - 1;
    }
    return own < first && carried(timeMillis, first) ? first : own;
  }

  private long firstOpen() {
    return feedClock ? Math.max(position, open.first()) : open.first();
  }

  private boolean carried(long timeMillis, long epoch) {
    return timeMillis >= open.oldestMillis(epochs, epoch);
  }

  private void opened(PendingParcel parcel) {
    unansweredParcels.merge(parcel.epoch, 1, Integer::sum);
    if (parcel.hasReports()) {
      newest.open(parcel.epoch);
    }
  }

  private void added() {
    unreceipted++;
    unanswered++;
    if (isFull()) {
      filled = true;
    }
    if (++buffered == FLUSH_ROWS) {
      loop.execute(flush);
    }
  }

  synchronized void advanceTo(long epoch) {
    if (epoch > position && !abandoned) {
      if (feedClock) {
        parts.hold(position);
      }
      position = epoch;
      loop.execute(flush);
    }
  }

  /**
   * Closes the newest epoch, unless the caller has not advanced to it and its rows may be of a few
   * fast clocks.
   */
  synchronized void end(int k) {
    if (!ended) {
      ended = true;
      advanceTo(newest.firstLeftOpen(position, k));
      loop.execute(flush);
    }
  }

  synchronized void abandon() {
    if (!ended) {
      ended = true;
      abandoned = true;
      loop.execute(flush);
    }
  }

  /** Whether the feed has ended without meaning to. */
  synchronized boolean abandoned() {
    return abandoned;
  }

  /** Whether a row that has not been taken is of an earlier epoch. */
  synchronized boolean holdsRowsBefore(long epoch) {
    return parcels.hasEpochBefore(epoch);
  }

  synchronized Contents take() {
    Contents contents = new Contents(parcels.take(buffered), moved, position, ended);
    buffered = 0;
    moved = 0;
    return contents;
  }

  synchronized boolean full() {
    return isFull();
  }

  /** For each row, since taking a lock that is held costs as much as taking a free one. */
  private boolean isFull() {
    if (unreceipted >= MAX_UNRECEIPTED_ROWS) {
      return true;
    }
    if (!feedClock) {
      return unanswered >= MAX_UNANSWERED_ROWS;
    }
    // Waiting for an epoch that only this feed's own progress can close would never end.
    int most = maxEpochsBehind();
    return unansweredParcels.size() > most && unansweredParcels.headMap(position).size() > most;
  }

  /** How many rows the epoch has that late ones go into. */
  synchronized long rowsOfFirstOpen() {
    return newest.rowsOf(firstOpen());
  }

  private int maxEpochsBehind() {
    if (unanswered >= MAX_UNANSWERED_ROWS) {
      return 0;
    }
    return unanswered < MANY_ROWS ? MAX_EPOCHS_BEHIND : MAX_LARGE_EPOCHS_BEHIND;
  }

  void awaitRoom() throws InterruptedException {
    if (filled) {
      synchronized (this) {
        while (full()) {
          wait();
        }
        filled = false;
      }
    }
  }

  /** Marks a parcel as needing a receipt, or as needing none. */
  synchronized void setUnreceipted(PendingParcel parcel, boolean value) {
    if (parcel.unreceipted != value) {
      parcel.unreceipted = value;
      unreceipted += value ? parcel.size() : -parcel.size();
      notifyAll();
    }
  }

  synchronized void answered(PendingParcel parcel) {
    setUnreceipted(parcel, false);
    parcel.answered = true;
    unanswered -= parcel.size();
    unansweredParcels.computeIfPresent(parcel.epoch, (epoch, n) -> n == 1 ? null : n - 1);
    notifyAll();
  }

  /** Whether the feed has ended, and every row has its verdict. */
  synchronized boolean finished() {
    return ended && unanswered == 0;
  }
}
