package throng.proxy.places;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.model.VisitorLadder;
import throng.proxy.memory.BufferPool;
import throng.proxy.memory.PairRun;

/**
 * A shard's {@link VisitorRecord} for each phone and place, as far back as the ladder reaches. It
 * never changes. As in a log-structured merge tree, changes go into a new sorted run, and runs of
 * like size are merged: the next log shares the large runs, and a change is copied a few times in
 * all. A run is pairs of longs, phone and record, by phone and place; so a record takes 16 bytes.
 * Merging waits until the epoch is decided, so no tally pays for it, and only one shard at a time
 * has a run twice.
 */
final class VisitorLog {
  private static final long NO_SLOT = Long.MIN_VALUE;

  static final VisitorLog EMPTY = new VisitorLog(List.of());

  /** A run is at least so many times as long as the next newer one. */
  private static final int GROWTH = 4;

  private static final int USUAL_GUESSES = 3;
  private static final int MOST_GUESSES = 8;

  /** The newest first. */
  private final List<PairRun> runs;

  /** So many of the newest runs are to become one. */
  private final int toMerge;

  /** That drops the phones that were last present before this slot. */
  private final long oldestSlot;

  @FunctionalInterface
  interface Visitor {
    void accept(long phone, long record);
  }

  VisitorLog(List<PairRun> runs) {
    this(runs, 0, NO_SLOT);
  }

  private VisitorLog(List<PairRun> runs, int toMerge, long oldestSlot) {
    this.runs = runs;
    this.toMerge = toMerge;
    this.oldestSlot = oldestSlot;
  }

  boolean isEmpty() {
    return runs.isEmpty();
  }

  List<PairRun> runs() {
    return runs;
  }

  /** The newest record, or {@link VisitorRecord#NONE}. */
  long find(long phone, int place) {
    for (PairRun run : runs) {
      int low = 0;
      int high = run.size() - 1;
      // Phones are hashes, so each guess tells how far off the phone is. That takes three cache
      // misses where halving takes twenty, and halving takes over if they are not evenly spread.
      double perPhone = perPhone(run);
      long guess = (long) (phone * perPhone);
      int guesses = 0;
      while (low <= high) {
        int middle =
            guesses++ < MOST_GUESSES
                ? (int) Math.max(low, Math.min(high, guess))
                : (low + high) >>> 1;
        guess = middle + (long) ((phone - run.phone(middle)) * perPhone);
        int order = compare(run, middle, phone, place);
        if (order == 0) {
          return run.record(middle);
        } else if (order < 0) {
          low = middle + 1;
        } else {
          high = middle - 1;
        }
      }
    }
    return VisitorRecord.NONE;
  }

  /** Brings the first guesses of {@link #find} for so many phones into the cache. */
  void fetch(long[] phones, int count, int[] guesses) {
    for (PairRun run : runs) {
      int high = run.size() - 1;
      double perPhone = perPhone(run);
      for (int i = 0; i < count; i++) {
        guesses[i] = (int) (phones[i] * perPhone);
      }
      for (int round = 0; round < USUAL_GUESSES; round++) {
        for (int i = 0; i < count; i++) {
          int guess = Math.max(0, Math.min(high, guesses[i]));
          guesses[i] = guess + (int) ((phones[i] - run.phone(guess)) * perPhone);
        }
      }
    }
  }

  private static double perPhone(PairRun run) {
    return run.size() / (run.phone(run.size() - 1) + 1.0);
  }

  /** A run of some pairs. A record's highest bits are its place, so they sort by that, unsigned. */
  static long[] runOf(LongArrayList pairs) {
    int size = pairs.size() / 2;
    long[] phones = new long[size];
    long[] records = new long[size];
    Arrays.setAll(phones, i -> pairs.getLong(2 * i));
    Arrays.setAll(records, i -> pairs.getLong(2 * i + 1) ^ Long.MIN_VALUE);
    LongArrays.radixSort(phones, records);
    long[] run = new long[2 * size];
    Arrays.setAll(run, i -> i % 2 == 0 ? phones[i / 2] : records[i / 2] ^ Long.MIN_VALUE);
    return run;
  }

  /** Of a log that is {@link #merged}, with a run of new or changed records. It borrows runs. */
  VisitorLog with(long[] pairs) {
    if (pairs.length == 0) {
      return this;
    }
    List<PairRun> next = new ArrayList<>(runs);
    next.add(0, PairRun.of(pairs));
    int merged = 1;
    for (long size = pairs.length / 2;
        merged < next.size() && size * GROWTH > next.get(merged).size();
        merged++) {
      size += next.get(merged).size();
    }
    return new VisitorLog(next, merged, NO_SLOT);
  }

  /** To be merged without the phones that left before any ladder from this slot on starts. */
  VisitorLog expired(long slot) {
    return new VisitorLog(runs, runs.size(), slot - VisitorLadder.REACH);
  }

  /** On the heap. */
  VisitorLog onlyPresent() {
    PairRun.Builder present =
        new PairRun.Builder(null, runs.stream().mapToInt(PairRun::size).sum());
    forEach(
        (phone, record) -> {
          if (VisitorRecord.isPresent(record)) {
            present.add(phone, record);
          }
        });
    PairRun run = present.build();
    return run.size() == 0 ? EMPTY : new VisitorLog(List.of(run));
  }

  boolean isMerged() {
    return toMerge == 0;
  }

  /** Does the merge that is due. The result is a user of its runs, until it is released. */
  VisitorLog merged(@Nullable BufferPool pool) {
    PairRun joined = PairRun.EMPTY;
    for (int i = 0; i < toMerge; i++) {
      PairRun newer = joined;
      long oldest = i == toMerge - 1 ? oldestSlot : NO_SLOT;
      joined =
          newer.size() == 0 && oldest == NO_SLOT
              ? runs.get(i).share(pool)
              : merge(newer, runs.get(i), oldest, pool);
      newer.release();
    }
    List<PairRun> next = new ArrayList<>(joined.size() == 0 ? List.of() : List.of(joined));
    runs.subList(toMerge, runs.size()).forEach(run -> next.add(run.share(pool)));
    return new VisitorLog(next);
  }

  void release() {
    runs.forEach(PairRun::release);
  }

  /** Of the phones that are present, or were in or after a slot. */
  private static PairRun merge(
      PairRun newer, PairRun older, long oldestSlot, @Nullable BufferPool pool) {
    PairRun.Builder both = new PairRun.Builder(pool, newer.size() + older.size());
    int old = 0;
    for (int at = 0; at < newer.size(); at++) {
      long phone = newer.phone(at);
      long record = newer.record(at);
      int place = VisitorRecord.place(record);
      for (int order;
          old < older.size() && (order = compare(older, old, phone, place)) <= 0;
          old++) {
        if (order < 0) {
          addRecent(older.phone(old), older.record(old), oldestSlot, both);
        }
      }
      addRecent(phone, record, oldestSlot, both);
    }
    for (; old < older.size(); old++) {
      addRecent(older.phone(old), older.record(old), oldestSlot, both);
    }
    return both.build();
  }

  private static void addRecent(long phone, long record, long oldestSlot, PairRun.Builder to) {
    if (VisitorRecord.lastSlot(record, oldestSlot) >= oldestSlot) {
      to.add(phone, record);
    }
  }

  /** Gives the newest record of each phone and place, in their order. */
  void forEach(Visitor visitor) {
    PairRun[] all = runs.toArray(PairRun[]::new);
    int[] next = new int[all.length];
    while (true) {
      long phone = Long.MAX_VALUE;
      long record = VisitorRecord.NONE;
      for (int i = 0; i < all.length; i++) {
        if (next[i] < all[i].size()
            && compare(all[i], next[i], phone, VisitorRecord.place(record)) < 0) {
          phone = all[i].phone(next[i]);
          record = all[i].record(next[i]);
        }
      }
      if (record == VisitorRecord.NONE) {
        return;
      }
      for (int i = 0; i < all.length; i++) {
        if (next[i] < all[i].size()
            && compare(all[i], next[i], phone, VisitorRecord.place(record)) == 0) {
          next[i]++;
        }
      }
      visitor.accept(phone, record);
    }
  }

  private static int compare(PairRun run, int at, long phone, int place) {
    long own = run.phone(at);
    return own != phone
        ? Long.compare(own, phone)
        : Integer.compare(VisitorRecord.place(run.record(at)), place);
  }
}
