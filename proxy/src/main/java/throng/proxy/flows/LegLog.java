package throng.proxy.flows;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongLongBiConsumer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One shard's legs of one day, which never changes. It is both what is counted and what each phone
 * has spent, so it outlasts the phone's entry. A leg takes 16 bytes.
 *
 * @param runs each is at least twice as long as the next, so there are few
 */
record LegLog(List<Run> runs) {
  static final LegLog EMPTY = new LegLog(List.of());

  /** Phones in rising order, each with a {@link LegRecord}. */
  @SuppressWarnings("ArrayRecordComponent")
  record Run(long[] phones, long[] records) {
    /** Takes over two arrays in any order. */
    static Run sorting(long[] phones, long[] records) {
      LongArrays.radixSort(phones, records);
      return new Run(phones, records);
    }

    Run merged(Run other) {
      int size = phones.length + other.phones.length;
      Run both = new Run(new long[size], new long[size]);
      for (int to = 0, own = 0, its = 0; to < size; to++) {
        boolean first =
            its == other.phones.length || (own < phones.length && phones[own] <= other.phones[its]);
        both.phones[to] = first ? phones[own] : other.phones[its];
        both.records[to] = first ? records[own++] : other.records[its++];
      }
      return both;
    }
  }

  LegLog with(Run added) {
    List<Run> next = new ArrayList<>(runs);
    Run last = added;
    while (!next.isEmpty() && next.get(next.size() - 1).phones.length < 2 * last.phones.length) {
      last = next.remove(next.size() - 1).merged(last);
    }
    next.add(last);
    return new LegLog(List.copyOf(next));
  }

  /** In no order. */
  LongArrayList of(long phone) {
    LongArrayList found = new LongArrayList();
    for (Run run : runs) {
      int at = Arrays.binarySearch(run.phones, phone);
      while (at > 0 && run.phones[at - 1] == phone) {
        at--;
      }
      for (; at >= 0 && at < run.phones.length && run.phones[at] == phone; at++) {
        found.add(run.records[at]);
      }
    }
    return found;
  }

  /** Gives each phone and record. */
  void forEach(LongLongBiConsumer action) {
    for (Run run : runs) {
      for (int i = 0; i < run.phones.length; i++) {
        action.accept(run.phones[i], run.records[i]);
      }
    }
  }

  long size() {
    return runs.stream().mapToLong(run -> run.phones.length).sum();
  }
}
