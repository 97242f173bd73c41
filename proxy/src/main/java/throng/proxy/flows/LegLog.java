package throng.proxy.flows;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongLongBiConsumer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import throng.proxy.memory.BufferPool;
import throng.proxy.memory.PairRun;

/**
 * One shard's legs of one day, which never changes. It is both what is counted and what each phone
 * has spent, so it outlasts the phone's entry. A leg takes 16 bytes.
 *
 * @param runs phones in rising order, each with a {@link LegRecord}. Each run is at least twice as
 *     long as the next, so there are few.
 */
record LegLog(List<PairRun> runs) {
  static final LegLog EMPTY = new LegLog(List.of());

  /** A run of two arrays in any order, which it sorts. */
  static PairRun sorting(long[] phones, long[] records) {
    LongArrays.radixSort(phones, records);
    return runOf(phones, records);
  }

  static PairRun runOf(long[] phones, long[] records) {
    long[] pairs = new long[2 * phones.length];
    Arrays.setAll(pairs, i -> i % 2 == 0 ? phones[i / 2] : records[i / 2]);
    return PairRun.of(pairs);
  }

  /** With a run, which may be empty. The result is a user of its runs, until it is released. */
  LegLog with(PairRun added, BufferPool pool) {
    List<PairRun> next = new ArrayList<>();
    int kept = runs.size();
    PairRun last = added.share(pool);
    while (kept > 0 && runs.get(kept - 1).size() < 2 * last.size()) {
      PairRun newer = last;
      last = merged(runs.get(--kept), newer, pool);
      newer.release();
    }
    runs.subList(0, kept).forEach(run -> next.add(run.share(pool)));
    if (last.size() > 0) {
      next.add(last);
    }
    return new LegLog(List.copyOf(next));
  }

  private static PairRun merged(PairRun older, PairRun newer, BufferPool pool) {
    int size = older.size() + newer.size();
    PairRun.Builder both = new PairRun.Builder(pool, size);
    for (int old = 0, at = 0; old + at < size; ) {
      if (at == newer.size() || (old < older.size() && older.phone(old) <= newer.phone(at))) {
        both.add(older.phone(old), older.record(old));
        old++;
      } else {
        both.add(newer.phone(at), newer.record(at));
        at++;
      }
    }
    return both.build();
  }

  /** In no order. */
  LongArrayList of(long phone) {
    LongArrayList found = new LongArrayList();
    for (PairRun run : runs) {
      int at = 0;
      for (int end = run.size(); at < end; ) {
        int middle = (at + end) >>> 1;
        if (run.phone(middle) < phone) {
          at = middle + 1;
        } else {
          end = middle;
        }
      }
      for (; at < run.size() && run.phone(at) == phone; at++) {
        found.add(run.record(at));
      }
    }
    return found;
  }

  /** Gives each phone and record. */
  void forEach(LongLongBiConsumer action) {
    for (PairRun run : runs) {
      for (int i = 0; i < run.size(); i++) {
        action.accept(run.phone(i), run.record(i));
      }
    }
  }
}
