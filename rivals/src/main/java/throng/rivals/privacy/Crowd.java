package throng.rivals.privacy;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.SortedMap;
import throng.cloak.CellTally;
import throng.model.Grid;

/**
 * Some phones' reports in one epoch.
 *
 * @param users by key, for the observer
 * @param tallies by partition, for the proxies
 */
record Crowd(Long2IntMap users, SortedMap<Integer, CellTally> tallies) {
  /** Leaves out the phones that have no position. */
  static Crowd of(Grid grid, long... keys) {
    long[] placed = Arrays.stream(keys).filter(key -> key >= 0).toArray();
    Long2IntOpenHashMap users = new Long2IntOpenHashMap();
    for (long key : placed) {
      users.addTo(key, 1);
    }
    users.trim();
    return new Crowd(users, CellTally.byPartition(grid, placed, placed.length));
  }
}
