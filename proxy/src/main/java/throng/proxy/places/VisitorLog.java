package throng.proxy.places;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import throng.model.VisitorLadder;

/**
 * A shard's {@link VisitorRecord} for each phone and place, as far back as the ladder reaches. It
 * never changes. As in a log-structured merge tree, changes go into a new sorted run, and runs of
 * like size are merged: the next log shares the large runs, and a change is copied a few times in
 * all. A run is pairs of longs, phone and record, by phone and place; so a record takes 16 bytes.
 */
final class VisitorLog {
  static final VisitorLog EMPTY = new VisitorLog(List.of());

  /** A run is at least so many times as long as the next newer one. */
  private static final int GROWTH = 4;

  private static final int USUAL_GUESSES = 3;
  private static final int MOST_GUESSES = 8;

  /** The newest first. */
  private final List<long[]> runs;

  @FunctionalInterface
  interface Visitor {
    void accept(long phone, long record);
  }

  VisitorLog(List<long[]> runs) {
    this.runs = runs;
  }

  boolean isEmpty() {
    return runs.isEmpty();
  }

  List<long[]> runs() {
    return runs;
  }

  /** The newest record, or {@link VisitorRecord#NONE}. */
  long find(long phone, int place) {
    for (long[] run : runs) {
      int low = 0;
      int high = run.length / 2 - 1;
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
        guess = middle + (long) ((phone - run[2 * middle]) * perPhone);
        int order = compare(run, 2 * middle, phone, place);
        if (order == 0) {
          return run[2 * middle + 1];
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
    for (long[] run : runs) {
      int high = run.length / 2 - 1;
      double perPhone = perPhone(run);
      for (int i = 0; i < count; i++) {
        guesses[i] = (int) (phones[i] * perPhone);
      }
      for (int round = 0; round < USUAL_GUESSES; round++) {
        for (int i = 0; i < count; i++) {
          int guess = Math.max(0, Math.min(high, guesses[i]));
          guesses[i] = guess + (int) ((phones[i] - run[2 * guess]) * perPhone);
        }
      }
    }
  }

  private static double perPhone(long[] run) {
    return run.length / 2.0 / (run[run.length - 2] + 1.0);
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

  /** With a run of new or changed records. */
  VisitorLog with(long[] run) {
    if (run.length == 0) {
      return this;
    }
    List<long[]> next = new ArrayList<>(runs);
    next.add(0, run);
    int merged = 1;
    for (long length = run.length;
        merged < next.size() && length * GROWTH > next.get(merged).length;
        merged++) {
      length += next.get(merged).length;
    }
    List<long[]> newest = next.subList(0, merged);
    long[] joined = merged == 1 ? run : new VisitorLog(newest).toRun(Long.MIN_VALUE);
    newest.clear();
    next.add(0, joined);
    return new VisitorLog(next);
  }

  /** Without the phones that left before any ladder from this slot on starts. */
  VisitorLog expired(long slot) {
    return EMPTY.with(toRun(slot - VisitorLadder.REACH));
  }

  VisitorLog onlyPresent() {
    return EMPTY.with(toRun(Long.MAX_VALUE));
  }

  /** As one run, of the phones that are present or were in or after a slot. */
  private long[] toRun(long oldestSlot) {
    LongArrayList all = new LongArrayList(runs.stream().mapToInt(run -> run.length).sum());
    forEach(
        (phone, record) -> {
          if (VisitorRecord.lastSlot(record, oldestSlot) >= oldestSlot) {
            all.add(phone);
            all.add(record);
          }
        });
    all.trim();
    return all.elements();
  }

  /** Gives the newest record of each phone and place, in their order. */
  void forEach(Visitor visitor) {
    long[][] all = runs.toArray(long[][]::new);
    int[] next = new int[all.length];
    while (true) {
      long phone = Long.MAX_VALUE;
      long record = VisitorRecord.NONE;
      for (int i = 0; i < all.length; i++) {
        if (next[i] < all[i].length
            && compare(all[i], next[i], phone, VisitorRecord.place(record)) < 0) {
          phone = all[i][next[i]];
          record = all[i][next[i] + 1];
        }
      }
      if (record == VisitorRecord.NONE) {
        return;
      }
      for (int i = 0; i < all.length; i++) {
        if (next[i] < all[i].length
            && compare(all[i], next[i], phone, VisitorRecord.place(record)) == 0) {
          next[i] += 2;
        }
      }
      visitor.accept(phone, record);
    }
  }

  private static int compare(long[] run, int at, long phone, int place) {
    return run[at] != phone
        ? Long.compare(run[at], phone)
        : Integer.compare(VisitorRecord.place(run[at + 1]), place);
  }
}
