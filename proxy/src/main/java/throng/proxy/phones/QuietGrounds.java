package throng.proxy.phones;

import static throng.proxy.phones.Halves.high;
import static throng.proxy.phones.PhoneEntries.MOTION;
import static throng.proxy.phones.PhoneEntries.POSITION;
import static throng.proxy.phones.Standing.has;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import throng.cloak.CellTally;
import throng.proxy.wire.Doubts.Doubt;
import throng.proxy.wire.ScanCounts.Ground;
import throng.proxy.wire.TileCounts;

/**
 * Finds where the counted phones of {@linkplain Doubt#quiet quiet} senders are, by reading every
 * entry. That is needed only for a carry after a sender stops, whereas counts by sender and tile
 * would cost every report a cache miss. See {@code journal/last-sender-in-the-tables.md}.
 */
final class QuietGrounds {
  private final PositionRule positions;
  private final List<Doubt> quiet;

  /** For the senders that have counted phones in some sums. */
  QuietGrounds(ScanContext context, ScanSums sums) {
    positions = context.positions();
    quiet =
        sums.senders().stream()
            .filter(sum -> sum.phones > 0)
            .flatMap(sum -> context.terms().doubts().find(sum.sender).stream())
            .filter(Doubt::quiet)
            .toList();
  }

  List<Ground> in(PhoneEntries entries) {
    if (quiet.isEmpty()) {
      return List.of();
    }
    Map<Integer, TileSum> byGroup = new HashMap<>();
    Int2ObjectMap<TileSum> bySender = new Int2ObjectOpenHashMap<>(quiet.size(), 0.25f);
    quiet.forEach(
        doubt ->
            bySender.put(
                doubt.sender(), byGroup.computeIfAbsent(doubt.group(), unused -> new TileSum())));
    for (int slot = 0; slot < entries.size(); slot++) {
      TileSum sum = bySender.get(high(entries.word(slot, MOTION)));
      long standing = entries.countedStanding(slot);
      if (sum != null && has(standing, Standing.IN_CELL)) {
        sum.addTo(CellTally.tile(positions.grid(), standing & Standing.KEY), 1);
      } else if (sum != null && has(standing, Standing.UNPLACED)) {
        sum.addTo(positions.nearestTile(entries.word(slot, POSITION)), 1);
      }
    }
    List<Ground> grounds = new ArrayList<>();
    byGroup.forEach(
        (group, sum) -> {
          sum.settle();
          grounds.add(new Ground(group, sum.counts(), TileCounts.NONE));
        });
    return grounds;
  }
}
