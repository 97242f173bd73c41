package throng.proxy.phones;

import static throng.proxy.phones.RowOutcomes.CODE_BITS;
import static throng.proxy.phones.RowOutcomes.NO_CODE;

import com.google.common.collect.Maps;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import throng.client.Verdict;
import throng.client.wire.FeedProtocol.Ruling;

/**
 * The verdicts of one shard and epoch, at four bytes for each row that does not count. A {@link
 * Ruling} takes twelve, and few are asked for twice or of a standby, so each is made when it is.
 */
final class FeedRulings {
  private final int shard;

  /** Each row that does not count, in order: its number, and then its code. */
  private final int[] uncounted;

  /** Of each parcel. */
  private final int[] sequences;

  /** The number of each parcel's first row, and then of all rows. */
  private final int[] firsts;

  private final Map<Long, Parcels> byFeed = new HashMap<>();

  /** The indexes of one feed's. */
  private record Parcels(int from, int until) {}

  /** The parcels are in their order, and it keeps none. */
  FeedRulings(int shard, List<HeldParcel> parcels, int[] uncounted) {
    this.shard = shard;
    this.uncounted = uncounted;
    sequences = new int[parcels.size()];
    firsts = new int[parcels.size() + 1];
    for (int i = 0, from = 0; i < parcels.size(); i++) {
      HeldParcel parcel = parcels.get(i);
      sequences[i] = parcel.sequence();
      firsts[i + 1] = firsts[i] + parcel.size();
      if (i + 1 == parcels.size() || parcels.get(i + 1).feed() != parcel.feed()) {
        byFeed.put(parcel.feed(), new Parcels(from, i + 1));
        from = i + 1;
      }
    }
  }

  /** Adds one for each row, by its verdict's code. */
  void addTo(long[] totals) {
    long[] byCode = new long[NO_CODE + 1];
    for (int row : uncounted) {
      byCode[row & NO_CODE]++;
    }
    byCode[Verdict.COUNTED.code()] += firsts[sequences.length] - uncounted.length;
    Arrays.setAll(totals, code -> totals[code] + byCode[code]);
  }

  /** A view, which any thread may read. */
  Map<Long, Ruling> asMap() {
    return Maps.transformValues(byFeed, this::ruling);
  }

  private Ruling ruling(Parcels parcels) {
    int next = indexOfRow(firsts[parcels.from]);
    IntArrayList exceptions = new IntArrayList(3 * (indexOfRow(firsts[parcels.until]) - next));
    List<byte[]> overloaded = new ArrayList<>();
    for (int parcel = parcels.from; parcel < parcels.until; parcel++) {
      BitSet shed = new BitSet(0);
      for (int end = indexOfRow(firsts[parcel + 1]); next < end; next++) {
        int row = (uncounted[next] >>> CODE_BITS) - firsts[parcel];
        int code = uncounted[next] & NO_CODE;
        if (code == Verdict.OVERLOADED.code()) {
          shed.set(row);
        } else if (code != NO_CODE) {
          exceptions.add(sequences[parcel]);
          exceptions.add(row);
          exceptions.add(code);
        }
      }
      overloaded.add(shed.toByteArray());
    }
    boolean any = overloaded.stream().anyMatch(bitmap -> bitmap.length > 0);
    return new Ruling(
        shard,
        Arrays.copyOfRange(sequences, parcels.from, parcels.until),
        exceptions.toIntArray(),
        any ? List.copyOf(overloaded) : List.of());
  }

  /** Among the uncounted, of the first with a number or a higher one. */
  private int indexOfRow(int number) {
    int at = Arrays.binarySearch(uncounted, number << CODE_BITS);
    return at < 0 ? ~at : at;
  }
}
