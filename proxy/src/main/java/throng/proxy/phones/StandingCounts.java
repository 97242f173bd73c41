package throng.proxy.phones;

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
  final List<TileSum> unplaced = List.of(new TileSum(), new TileSum());
  final TileSum withoutVelocity = new TileSum();
  final TileSum lapsed = new TileSum();
  final TileSum fixless = new TileSum();
  final TileSum absentByTile = new TileSum();
  final Long2IntOpenHashMap absentByKey = new Long2IntOpenHashMap(0);
  final long[] excluded = new long[2];
  long gone;

  void add(StandingCounts other) {
    for (int side = 0; side < phones.length; side++) {
      phones[side] += other.phones[side];
      excluded[side] += other.excluded[side];
      unplaced.get(side).add(other.unplaced.get(side));
    }
    withoutVelocity.add(other.withoutVelocity);
    lapsed.add(other.lapsed);
    fixless.add(other.fixless);
    absentByTile.add(other.absentByTile);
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

  /** {@linkplain TileSum#settle Settles} its counts by tile. */
  void settle() {
    unplaced.forEach(TileSum::settle);
    List.of(withoutVelocity, lapsed, fixless, absentByTile).forEach(TileSum::settle);
  }

  boolean isEmpty() {
    return (counted() | excluded[NEVER_SHED] | excluded[ONCE_SHED] | gone) == 0;
  }

  long counted() {
    return phones[NEVER_SHED] + phones[ONCE_SHED];
  }
}
