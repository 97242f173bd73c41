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
import throng.model.Input;
import throng.model.Output;

/**
 * The verdicts of one shard and epoch. They are kept for nine epochs, so each row that does not
 * count takes a byte or two, and all rows at most one each. A {@link Ruling} takes twelve, and few
 * are asked for twice or of a standby, so each is made when it is.
 */
public final class FeedRulings {
  private static final int END_OF_PARCEL = 0;

  private FeedRulings() {}

  /**
   * One feed's.
   *
   * @param rows for each that does not count, how far it is from the last, and then its code
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Packed(int shard, int[] sequences, byte[] rows) {}

  /**
   * A view by feed, which any thread may read. It keeps no parcel.
   *
   * @param parcels in their order
   * @param uncounted each row that does not count, in order: its number, and then its code
   * @param totals by a verdict's code; each row adds one
   */
  static Map<Long, Ruling> of(int shard, List<HeldParcel> parcels, int[] uncounted, long[] totals) {
    Map<Long, Packed> byFeed = new HashMap<>();
    long[] byCode = new long[NO_CODE + 1];
    IntArrayList sequences = new IntArrayList();
    Output out = new Output();
    int first = 0;
    for (int i = 0, next = 0; i < parcels.size(); i++) {
      HeldParcel parcel = parcels.get(i);
      int from = next;
      int end = first + parcel.size();
      for (; next < uncounted.length && uncounted[next] >>> CODE_BITS < end; next++) {
        byCode[uncounted[next] & NO_CODE]++;
      }
      sequences.add(parcel.sequence());
      write(uncounted, from, next, first, out);
      first = end;
      if (i + 1 == parcels.size() || parcels.get(i + 1).feed() != parcel.feed()) {
        byFeed.put(parcel.feed(), new Packed(shard, sequences.toIntArray(), out.toByteArray()));
        sequences.clear();
        out.clear();
      }
    }
    byCode[Verdict.COUNTED.code()] += first - uncounted.length;
    Arrays.setAll(totals, code -> totals[code] + byCode[code]);
    return Maps.transformValues(byFeed, FeedRulings::unpack);
  }

  /** The same view of some that another proxy has sent. */
  public static Map<Long, Ruling> packed(Map<Long, Ruling> byFeed) {
    return Maps.transformValues(
        new HashMap<>(Maps.transformValues(byFeed, FeedRulings::pack)), FeedRulings::unpack);
  }

  private static Packed pack(Ruling ruling) {
    int[] exceptions = ruling.exceptions();
    IntArrayList rows = new IntArrayList();
    Output out = new Output();
    for (int parcel = 0, next = 0; parcel < ruling.included().length; parcel++) {
      for (; next < exceptions.length && exceptions[next] == ruling.included()[parcel]; next += 3) {
        rows.add(exceptions[next + 1] << CODE_BITS | exceptions[next + 2]);
      }
      ruling
          .overloadedRows(parcel)
          .forEach(row -> rows.add(row << CODE_BITS | Verdict.OVERLOADED.code()));
      Arrays.sort(rows.elements(), 0, rows.size());
      write(rows.elements(), 0, rows.size(), 0, out);
      rows.clear();
    }
    return new Packed(ruling.shard(), ruling.included(), out.toByteArray());
  }

  /** Writes some uncounted rows, which are those of a parcel whose first row has some number. */
  private static void write(int[] uncounted, int from, int until, int first, Output out) {
    int last = first - 1;
    for (int at = from; at < until; at++) {
      out.unsigned(uncounted[at] - (last << CODE_BITS));
      last = uncounted[at] >>> CODE_BITS;
    }
    out.unsigned(END_OF_PARCEL);
  }

  private static Ruling unpack(Packed packed) {
    Input in = new Input(packed.rows);
    IntArrayList exceptions = new IntArrayList();
    List<byte[]> overloaded = new ArrayList<>();
    for (int sequence : packed.sequences) {
      BitSet shed = new BitSet(0);
      int row = -1;
      for (int step = (int) in.unsigned(); step != END_OF_PARCEL; step = (int) in.unsigned()) {
        row += step >>> CODE_BITS;
        int code = step & NO_CODE;
        if (code == Verdict.OVERLOADED.code()) {
          shed.set(row);
        } else if (code != NO_CODE) {
          exceptions.add(sequence);
          exceptions.add(row);
          exceptions.add(code);
        }
      }
      overloaded.add(shed.toByteArray());
    }
    boolean any = overloaded.stream().anyMatch(bitmap -> bitmap.length > 0);
    return new Ruling(
        packed.shard,
        packed.sequences,
        exceptions.toIntArray(),
        any ? List.copyOf(overloaded) : List.of());
  }
}
