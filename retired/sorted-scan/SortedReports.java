package throng.rivals.tables;

import static it.unimi.dsi.fastutil.Arrays.mergeSort;
import static throng.proxy.phones.Halves.pack;
import static throng.proxy.phones.HeldParcel.RANK_BITS;
import static throng.proxy.phones.HeldParcel.rank;
import static throng.rivals.tables.SortedTable.MOTION;
import static throng.rivals.tables.SortedTable.POSITION;
import static throng.rivals.tables.SortedTable.RANK;
import static throng.rivals.tables.SortedTable.TIMES;
import static throng.rivals.tables.SortedTable.WORDS;

import java.util.Arrays;
import java.util.List;
import throng.client.Verdict;
import throng.proxy.phones.HeldParcel;
import throng.proxy.phones.ScanWindow;

/**
 * One shard's new reports, in the order of a {@link SortedTable} and nearly in its layout: the low
 * half of the last word is the report's number. A phone's reports stay in the order given. One
 * instance serves shard after shard, on one thread.
 */
final class SortedReports {

  /** Reports are first dealt into runs of about this many, each of which is sorted in the cache. */
  private static final int RUN_REPORTS = 4096;

  /** Ranks are hashes, so a bucket has a few reports unless some phone sent many. */
  private static final int MAX_INSERTED = 32;

  /** The reports, and after them one whose rank is {@link SortedTable.Cursor#END}. */
  long[] words = new long[WORDS];

  private int[] ends = new int[0];
  private long[] run = new long[0];
  private int[] bucketEnds = new int[0];

  /** Sorts the rows that may count, and notes why the others don't. */
  void sort(int shard, List<HeldParcel> parcels, ScanWindow window, Outcomes outcomes) {
    int bits = bitsFor(outcomes.size() / RUN_REPORTS);
    int shift = RANK_BITS - bits;
    int runs = 1 << bits;
    ends = cleared(ends, runs);
    int number = 0;
    for (HeldParcel parcel : parcels) {
      count(shard, parcel, number, shift, window, outcomes);
      number += parcel.size();
    }
    accumulate(ends, runs);
    int size = ends[runs];
    words = words.length > size * WORDS ? words : new long[(size + size / 8 + 1) * WORDS];
    words[size * WORDS + RANK] = SortedTable.Cursor.END;
    number = 0;
    for (HeldParcel parcel : parcels) {
      scatter(parcel, number, shift, window, outcomes);
      number += parcel.size();
    }
    for (int each = 0, from = 0; each < runs; from = ends[each++]) {
      sortRun(from, ends[each], shift);
    }
  }

  /** Sorts reports whose ranks differ only below {@code runShift}. */
  private void sortRun(int from, int to, int runShift) {
    int bits = bitsFor(to - from);
    int shift = runShift - bits;
    int mask = (1 << bits) - 1;
    int length = (to - from) * WORDS;
    run = run.length >= length ? run : new long[2 * length];
    System.arraycopy(words, from * WORDS, run, 0, length);
    bucketEnds = cleared(bucketEnds, mask + 1);
    for (int at = 0; at < length; at += WORDS) {
      bucketEnds[((int) (run[at] >>> shift) & mask) + 1]++;
    }
    bucketEnds[0] = from;
    accumulate(bucketEnds, mask + 1);
    for (int at = 0; at < length; at += WORDS) {
      int place = WORDS * bucketEnds[(int) (run[at] >>> shift) & mask]++;
      for (int word = 0; word < WORDS; word++) {
        words[place + word] = run[at + word];
      }
    }
    for (int bucket = 0, first = from; bucket <= mask; first = bucketEnds[bucket++]) {
      if (bucketEnds[bucket] - first > 1) {
        sortBucket(first, bucketEnds[bucket]);
      }
    }
  }

  private static int bitsFor(int buckets) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(buckets);
  }

  private static int[] cleared(int[] counts, int buckets) {
    if (counts.length <= buckets) {
      return new int[buckets + 1];
    }
    Arrays.fill(counts, 0, buckets + 1, 0);
    return counts;
  }

  private static void accumulate(int[] counts, int buckets) {
    for (int bucket = 0; bucket < buckets; bucket++) {
      counts[bucket + 1] += counts[bucket];
    }
  }

  private void count(
      int shard, HeldParcel parcel, int first, int shift, ScanWindow window, Outcomes outcomes) {
    for (int row = 0, size = parcel.size(); row < size; row++) {
      long phone = parcel.word(row, 0);
      long time = window.fromMiddle(parcel.time(row));
      Verdict refusal = window.refusal(shard, phone, time);
      if (refusal != null) {
        outcomes.refuse(first + row, refusal);
      } else {
        ends[(int) (rank(phone) >>> shift) + 1]++;
      }
    }
  }

  private void scatter(
      HeldParcel parcel, int first, int shift, ScanWindow window, Outcomes outcomes) {
    long source = (long) parcel.source() << Integer.SIZE;
    for (int row = 0, size = parcel.size(); row < size; row++) {
      if (!outcomes.refused(first + row)) {
        long rank = rank(parcel.word(row, 0));
        int at = WORDS * ends[(int) (rank >>> shift)]++;
        words[at + RANK] = rank;
        words[at + POSITION] = HeldParcel.positionOf(parcel.word(row, 1));
        words[at + MOTION] =
            source | Integer.toUnsignedLong(HeldParcel.velocityOf(parcel.word(row, 2)));
        words[at + TIMES] = pack((int) window.fromMiddle(parcel.time(row)), first + row);
      }
    }
  }

  private void sortBucket(int from, int to) {
    if (to - from > MAX_INSERTED) {
      mergeSort(from, to, (a, b) -> Long.compare(words[a * WORDS], words[b * WORDS]), this::swap);
      return;
    }
    for (int next = from + 1; next < to; next++) {
      for (int i = next; i > from && words[(i - 1) * WORDS] > words[i * WORDS]; i--) {
        swap(i - 1, i);
      }
    }
  }

  private void swap(int a, int b) {
    for (int word = 0; word < WORDS; word++) {
      long kept = words[a * WORDS + word];
      words[a * WORDS + word] = words[b * WORDS + word];
      words[b * WORDS + word] = kept;
    }
  }
}
