package throng.proxy.phones;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.List;

/**
 * One source's counts that follow from its phones' {@link Standing}s, but for its cells; or changes
 * to them. The names are those of {@link SourceCount}.
 */
final class StandingCounts {
  // The two sides that phones are on, by whether an epoch of the last carry shed them.
  static final int NEVER_SHED = 0;
  static final int ONCE_SHED = 1;

  final long[] phones = new long[2];
  final List<Int2IntOpenHashMap> unplaced = List.of(byTile(), byTile());
  final Int2IntOpenHashMap withoutVelocity = byTile();
  final Int2IntOpenHashMap lapsed = byTile();
  final Int2IntOpenHashMap fixless = byTile();
  final Int2IntOpenHashMap absentByTile = byTile();
  final Long2IntOpenHashMap absentByKey = new Long2IntOpenHashMap(0);
  final long[] excluded = new long[2];
  long gone;

  static Int2IntOpenHashMap byTile() {
    return new Int2IntOpenHashMap(0);
  }

  void add(StandingCounts other) {
    for (int side = 0; side < phones.length; side++) {
      phones[side] += other.phones[side];
      excluded[side] += other.excluded[side];
      add(unplaced.get(side), other.unplaced.get(side), 1);
    }
    add(withoutVelocity, other.withoutVelocity, 1);
    add(lapsed, other.lapsed, 1);
    add(fixless, other.fixless, 1);
    add(absentByTile, other.absentByTile, 1);
    absentByKey.ensureCapacity(absentByKey.size() + other.absentByKey.size());
    other
        .absentByKey
        .long2IntEntrySet()
        .fastForEach(
            each -> {
              if (absentByKey.addTo(each.getLongKey(), each.getIntValue()) == -each.getIntValue()) {
                absentByKey.remove(each.getLongKey());
              }
            });
    gone += other.gone;
  }

  /** Adds some counts to others, or takes them away, and keeps no zero. */
  static void add(Int2IntOpenHashMap sum, Int2IntOpenHashMap more, int sign) {
    if (more.isEmpty()) {
      return;
    }
    // Keys that come in the order of their hashes would pile up in a map that grows meanwhile.
    sum.ensureCapacity(sum.size() + more.size());
    more.int2IntEntrySet()
        .fastForEach(
            each -> {
              int count = sign * each.getIntValue();
              if (sum.addTo(each.getIntKey(), count) == -count) {
                sum.remove(each.getIntKey());
              }
            });
  }

  boolean isEmpty() {
    return (counted() | excluded[NEVER_SHED] | excluded[ONCE_SHED] | gone) == 0;
  }

  long counted() {
    return phones[NEVER_SHED] + phones[ONCE_SHED];
  }
}
