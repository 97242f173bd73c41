package throng.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Parcel;
import throng.client.wire.Shards;
import throng.model.Epochs;
import throng.net.loop.Loop;

/**
 * Where the callers' threads meet the feed's loop. It packs rows into parcels, and keeps the
 * accounts that back-pressure rests on.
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
  private final boolean feedClock;
  private final Runnable flush;

  private final Map<Long, PendingParcel[]> filling = new HashMap<>();
  private final TreeMap<Long, Integer> unansweredParcels = new TreeMap<>();
  private List<PendingParcel> parcels = new ArrayList<>();
  private long lastEpoch = Epochs.NONE;
  private PendingParcel[] lastFilling = new PendingParcel[0];
  private int capacity = 16;
  private int buffered;
  private long unreceipted;
  private long unanswered;
  private long position = Epochs.NONE;
  private long newest = Epochs.NONE;
  private boolean ended;

  /**
   * All that was added since the last time.
   *
   * @param position no later row will be of an earlier epoch
   * @param ended there will be no later row
   */
  record Contents(List<PendingParcel> parcels, long position, boolean ended) {}

  ReportAccumulator(Loop loop, boolean feedClock, Runnable flush) {
    this.loop = loop;
    this.feedClock = feedClock;
    this.flush = flush;
  }

  /** Adds a row and returns null, or returns why the feed clock refuses it. */
  synchronized @Nullable Verdict add(
      long tag,
      long phone,
      long epoch,
      int latitude,
      int longitude,
      int speed,
      int heading,
      int time) {
    if (ended) {
      throw new IllegalStateException("the feed is closed");
    }
    if (feedClock) {
      position = position == Epochs.NONE ? epoch : position;
      if (epoch < position || epoch > position + 1) {
        return epoch < position ? Verdict.LATE : Verdict.FUTURE;
      }
    }
    if (epoch != lastEpoch) {
      lastFilling = filling.computeIfAbsent(epoch, unused -> new PendingParcel[Shards.COUNT]);
      lastEpoch = epoch;
      newest = Math.max(newest, epoch);
    }
    int shard = Shards.of(phone);
    PendingParcel parcel = lastFilling[shard];
    if (parcel == null || parcel.size() == Parcel.MAX_ROWS) {
      parcel = new PendingParcel(epoch, shard, loop.wallMillis(), capacity);
      lastFilling[shard] = parcel;
      parcels.add(parcel);
      unansweredParcels.merge(epoch, 1, Integer::sum);
    }
    parcel.add(tag, phone, latitude, longitude, speed, heading, time);
    unreceipted++;
    unanswered++;
    if (++buffered == FLUSH_ROWS) {
      loop.execute(flush);
    }
    return null;
  }

  synchronized void advanceTo(long epoch) {
    if (epoch > position) {
      position = epoch;
      loop.execute(flush);
    }
  }

  synchronized void end() {
    ended = true;
    advanceTo(newest + (newest == Epochs.NONE ? 0 : 1));
    loop.execute(flush);
  }

  /** Whether a row that has not been taken is of an earlier epoch. */
  synchronized boolean holdsRowsBefore(long epoch) {
    return filling.keySet().stream().anyMatch(each -> each < epoch);
  }

  synchronized Contents take() {
    Contents contents = new Contents(parcels, position, ended);
    // The next parcels will be about as large as these, so most never have to grow.
    capacity = Math.min(Parcel.MAX_ROWS, 16 + buffered / Shards.COUNT * 5 / 4);
    parcels = new ArrayList<>();
    filling.clear();
    lastEpoch = Epochs.NONE;
    buffered = 0;
    return contents;
  }

  synchronized boolean hasRoom() {
    if (unreceipted >= MAX_UNRECEIPTED_ROWS) {
      return false;
    }
    if (!feedClock) {
      return unanswered < MAX_UNANSWERED_ROWS;
    }
    // Waiting for an epoch that only this feed's own progress can close would never end.
    int most = maxEpochsBehind();
    return unansweredParcels.size() <= most || unansweredParcels.headMap(position).size() <= most;
  }

  private int maxEpochsBehind() {
    if (unanswered >= MAX_UNANSWERED_ROWS) {
      return 0;
    }
    return unanswered < MANY_ROWS ? MAX_EPOCHS_BEHIND : MAX_LARGE_EPOCHS_BEHIND;
  }

  synchronized void awaitRoom() throws InterruptedException {
    while (!hasRoom()) {
      wait();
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
