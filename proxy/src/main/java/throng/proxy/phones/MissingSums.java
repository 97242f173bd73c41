package throng.proxy.phones;

import static throng.proxy.phones.Halves.high;
import static throng.proxy.phones.Halves.pack;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import throng.proxy.wire.TileCounts;

/**
 * One shard's phones that have been missing for so long that their entries are gone. It never
 * changes. They are summed by sender and by the middle of their tile, which outlasts a change of
 * the grid.
 */
final class MissingSums {
  static final MissingSums NONE = new MissingSums(Map.of());

  /** A megabyte, of whole sums. */
  private static final int PIECE_LONGS = 1 << 17;

  private final Map<Integer, Long2IntMap> bySender;

  private MissingSums(Map<Integer, Long2IntMap> bySender) {
    this.bySender = bySender;
  }

  /** Undoes {@link #pieces}. */
  static MissingSums of(List<long[]> pieces) {
    Map<Integer, Long2IntMap> bySender = new HashMap<>();
    for (long[] piece : pieces) {
      for (int at = 0; at < piece.length; at += 2) {
        bySender
            .computeIfAbsent(high(piece[at]), unused -> new Long2IntOpenHashMap())
            .put(piece[at + 1], (int) piece[at]);
      }
    }
    return new MissingSums(bySender);
  }

  /** Each sum is two longs: its sender and its phones, and then its position. */
  List<long[]> pieces() {
    LongArrayList all = new LongArrayList();
    bySender.forEach(
        (sender, sums) ->
            sums.forEach(
                (position, phones) -> {
                  all.add(pack(sender, phones));
                  all.add(position);
                }));
    return Lists.partition(all, PIECE_LONGS).stream().map(Longs::toArray).toList();
  }

  /**
   * Those of an epoch that is closing: without the senders that vouch again, and with the phones
   * that its changes have summed. It adds the difference to those changes.
   */
  MissingSums next(ScanContext context, ScanSums changes) {
    PositionRule positions = context.positions();
    long hourAgo = context.window().middleMillis() - PhoneTable.MISSING_MILLIS;
    Map<Integer, Long2IntMap> next = new HashMap<>();
    bySender.forEach(
        (sender, sums) -> {
          if (context.terms().doubts().throughMillis(sender) > hourAgo) {
            add(sums, positions, changes.of(sender), -1);
          } else {
            next.put(sender, sums);
          }
        });
    for (SenderSum sum : changes.senders()) {
      sum.summed.settle();
      TileCounts summed = sum.summed.counts();
      if (summed.tiles().length > 0) {
        Long2IntOpenHashMap sums =
            new Long2IntOpenHashMap(next.getOrDefault(sum.sender, new Long2IntOpenHashMap()));
        for (int i = 0; i < summed.tiles().length; i++) {
          sums.addTo(positions.middleOf(summed.tiles()[i]), summed.counts()[i]);
          sum.addMissing(summed.tiles()[i], summed.counts()[i]);
        }
        next.put(sum.sender, sums);
      }
    }
    return new MissingSums(next);
  }

  void addTo(ScanSums counts, PositionRule positions) {
    bySender.forEach((sender, sums) -> add(sums, positions, counts.of(sender), 1));
  }

  private static void add(Long2IntMap sums, PositionRule positions, SenderSum to, int sign) {
    sums.forEach(
        (position, phones) -> to.addMissing(positions.nearestTile(position), sign * phones));
  }
}
