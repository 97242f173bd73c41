package throng.proxy.phones;

import static throng.proxy.phones.Halves.high;
import static throng.proxy.phones.Halves.pack;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * What one shard's table has of phones with no entry: those that have been missing for an hour, and
 * the last carry's rows that named none. It never changes. Each sum is kept by the middle of its
 * tile, which outlasts a change of the grid.
 */
final class TableSums {
  static final TableSums NONE = new TableSums(Map.of(), Map.of());

  /** A long carry's nameless rows expire in so many steps. */
  private static final int BUCKETS = 16;

  /** A sum is three longs: 1 if it is of rows, its key and its number, and its position. */
  private static final int SUM_LONGS = 3;

  /** Under a megabyte. */
  private static final int PIECE_LONGS = SUM_LONGS << 15;

  /** By sender. */
  private final Map<Integer, Long2IntMap> missing;

  /** By the low bits of the last epoch of each bucket. */
  private final Map<Integer, Long2IntMap> nameless;

  /** Takes a change to the count of some key and tile. */
  private interface Counter {
    void add(int key, int tile, int count);
  }

  private TableSums(Map<Integer, Long2IntMap> missing, Map<Integer, Long2IntMap> nameless) {
    this.missing = missing;
    this.nameless = nameless;
  }

  /** Undoes {@link #pieces}. */
  static TableSums of(List<long[]> pieces) {
    TableSums all = new TableSums(new HashMap<>(), new HashMap<>());
    for (long[] piece : pieces) {
      for (int at = 0; at < piece.length; at += SUM_LONGS) {
        (piece[at] == 0 ? all.missing : all.nameless)
            .computeIfAbsent(high(piece[at + 1]), unused -> new Long2IntOpenHashMap())
            .put(piece[at + 2], (int) piece[at + 1]);
      }
    }
    return all;
  }

  /** Writes what {@link #next} reads of an epoch's changes. */
  static void writeNews(ScanSums changes, Journal journal) {
    Map<Integer, Long2IntMap> summed = new HashMap<>();
    changes.senders().forEach(sum -> summed.put(sum.sender, sum.summed));
    LongArrayList all = new LongArrayList();
    write(0, summed, all);
    write(1, Map.of(0, changes.newNameless), all);
    journal.addCounted(all.elements(), all.size());
  }

  /** Undoes {@link #writeNews}. */
  static ScanSums readNews(Journal journal) {
    TableSums news = of(List.of(journal.nextCounted()));
    ScanSums changes = new ScanSums();
    news.missing.forEach((sender, sums) -> changes.of(sender).summed.putAll(sums));
    news.nameless.values().forEach(changes.newNameless::putAll);
    return changes;
  }

  List<long[]> pieces() {
    LongArrayList all = new LongArrayList();
    write(0, missing, all);
    write(1, nameless, all);
    return Lists.partition(all, PIECE_LONGS).stream().map(Longs::toArray).toList();
  }

  private static void write(int kind, Map<Integer, Long2IntMap> byKey, LongArrayList out) {
    byKey.forEach(
        (key, sums) ->
            sums.forEach(
                (position, count) ->
                    out.addAll(LongArrayList.of(kind, pack(key, count), position))));
  }

  /**
   * Those of an epoch that is closing: without old rows and the senders that vouch again, and with
   * what its changes have summed. It adds the difference to those changes.
   */
  TableSums next(ScanContext context, ScanSums changes) {
    ScanWindow window = context.window();
    PositionRule positions = context.positions();
    long hourAgo = window.middleMillis() - PhoneTable.MISSING_MILLIS;
    int carry = Math.max(1, -Math.floorDiv(window.oldest(), window.length()));
    int epoch = (int) context.epoch();
    IntPredicate vouches = sender -> context.terms().doubts().throughMillis(sender) > hourAgo;
    TableSums next =
        new TableSums(
            without(missing, vouches, positions, ofMissing(changes)),
            without(nameless, last -> epoch - last >= carry, positions, ofNameless(changes)));
    for (SenderSum sum : changes.senders()) {
      add(next.missing, sum.sender, sum.summed, positions, ofMissing(changes));
    }
    int last = epoch + Math.floorMod(-context.epoch(), Math.max(1, carry / BUCKETS));
    add(next.nameless, last, changes.newNameless, positions, ofNameless(changes));
    return next;
  }

  void addTo(ScanSums counts, PositionRule positions) {
    missing.forEach((key, sums) -> count(key, sums, 1, positions, ofMissing(counts)));
    nameless.forEach((key, sums) -> count(key, sums, 1, positions, ofNameless(counts)));
  }

  private static Counter ofMissing(ScanSums counts) {
    return (sender, tile, count) -> counts.of(sender).addMissing(tile, count);
  }

  private static Counter ofNameless(ScanSums counts) {
    return (bucket, tile, count) -> counts.nameless.addTo(tile, count);
  }

  private static Map<Integer, Long2IntMap> without(
      Map<Integer, Long2IntMap> byKey, IntPredicate goes, PositionRule positions, Counter counter) {
    Map<Integer, Long2IntMap> left = new HashMap<>();
    byKey.forEach(
        (key, sums) -> {
          if (goes.test(key)) {
            count(key, sums, -1, positions, counter);
          } else {
            left.put(key, sums);
          }
        });
    return left;
  }

  private static void add(
      Map<Integer, Long2IntMap> byKey,
      int key,
      Long2IntMap more,
      PositionRule positions,
      Counter counter) {
    more.values().removeIf(count -> count == 0);
    if (!more.isEmpty()) {
      Long2IntOpenHashMap sums =
          new Long2IntOpenHashMap(byKey.getOrDefault(key, Long2IntMaps.EMPTY_MAP));
      more.forEach(sums::addTo);
      count(key, more, 1, positions, counter);
      byKey.put(key, sums);
    }
  }

  private static void count(
      int key, Long2IntMap sums, int sign, PositionRule positions, Counter counter) {
    sums.forEach(
        (position, count) -> counter.add(key, positions.nearestTile(position), sign * count));
  }
}
