package throng.rivals.privacy;

import static throng.model.Motions.HEADINGS;
import static throng.model.Motions.STILL;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.function.LongConsumer;
import throng.model.CloakedObjects;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Rules;

/**
 * One epoch's stored objects, and what follows from them by the cloak's rule at default settings.
 *
 * <p>A <em>pool</em> is named like its object. Each passes those whom it does not release to one
 * other, so a report goes along a chain of pools. Whoever knows the reports and the objects knows
 * each pool's size, and so its holdback to within k. The rest object's weight and the number of
 * tiles that released follow from the objects and the total, and tell nothing more.
 *
 * @param weights by pool
 */
record Release(Grid grid, Rules rules, long epoch, Long2IntMap weights) {
  private static final long END = -1;
  private static final int SLOW_LEVEL = 1;
  private static final int FAST_LEVEL = 2;

  /** The first class of 12 m/s, which the fast have in a whole tile. */
  private static final int MERGED = 1 + 2 * HEADINGS;

  static long region(long pool) {
    return pool >>> Motions.BITS;
  }

  static long still(long region) {
    return CloakedObjects.key(region, STILL);
  }

  int weight(long pool) {
    return weights.get(pool);
  }

  /** Gives each pool that a report with this key is offered to. */
  void chain(long key, LongConsumer pools) {
    int motion = Phones.motion(key);
    int level = motion == STILL ? 0 : slow(motion) ? SLOW_LEVEL : FAST_LEVEL;
    long first = CloakedObjects.key(grid.regionOfCell(Phones.cell(key), level), motion);
    if (slow(motion) && !released(next(first))) {
      pools.accept(first);
      pools.accept(next(first));
      first = still(grid.regionOfCell(Phones.cell(key), 0));
    }
    for (long pool = first; pool != END; pool = next(pool)) {
      pools.accept(pool);
    }
  }

  /** Each pool's size, if these were all the reports. */
  Long2IntMap pools(Crowd... crowds) {
    Long2IntOpenHashMap pools = new Long2IntOpenHashMap(2 * crowds[0].users().size());
    for (Crowd crowd : crowds) {
      for (Long2IntMap.Entry entry : Long2IntMaps.fastIterable(crowd.users())) {
        int users = entry.getIntValue();
        chain(entry.getLongKey(), pool -> pools.addTo(pool, users));
      }
    }
    for (Long2IntMap.Entry object : Long2IntMaps.fastIterable(weights)) {
      for (long pool = next(object.getLongKey()); pool != END; pool = next(pool)) {
        pools.addTo(pool, -object.getIntValue());
      }
    }
    return pools;
  }

  /** By region, the weight in and under it. */
  Long2IntMap sums() {
    Long2IntOpenHashMap sums = new Long2IntOpenHashMap();
    for (Long2IntMap.Entry object : Long2IntMaps.fastIterable(weights)) {
      long region = region(object.getLongKey());
      sums.addTo(region, object.getIntValue());
      while (grid.level(region) < grid.topLevel()) {
        region = grid.parent(region);
        sums.addTo(region, object.getIntValue());
      }
    }
    return sums;
  }

  private long next(long pool) {
    long region = region(pool);
    int motion = Phones.motion(pool);
    int level = grid.level(region);
    if (level == grid.topLevel()) {
      return motion == STILL ? END : still(region);
    }
    if (slow(motion) && level == FAST_LEVEL) {
      return still(region);
    }
    boolean merges = motion > HEADINGS && level + 1 == grid.topLevel();
    return CloakedObjects.key(
        grid.parent(region), merges ? MERGED + (motion - 1) % HEADINGS : motion);
  }

  /** Whether a slow class's last pool released anything, or one under it. */
  private boolean released(long pool) {
    long region = region(pool);
    long firstChild = grid.region(grid.tile(region), SLOW_LEVEL, 4 * grid.index(region));
    int weight = weight(pool);
    for (int i = 0; i < 4; i++) {
      weight += weight(CloakedObjects.key(firstChild + i, Phones.motion(pool)));
    }
    return weight > 0;
  }

  private static boolean slow(int motion) {
    return motion != STILL && motion <= HEADINGS;
  }
}
