package throng.checker.promise;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.model.Block;
import throng.model.Box;
import throng.model.CloakedObjects;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Rest;

/**
 * Decides whether an epoch's reports can be dealt out to its objects: every released report to one
 * object whose region and vector fit it, and every object filled to its weight.
 *
 * <p>It does not run the cloak. The sets of reports that the objects may take are nested: a cell's
 * class within its parent's, those within the whole tile, and tiles within the rest object. So
 * going from the smallest set up, it is enough that no object is short of candidates and that no
 * released report is left over; by the Mendelsohn-Dulmage theorem one assignment then does both.
 */
final class Assignment {
  /** The reports of one region and class that smaller objects have not taken. */
  private static final class Pool {
    /** Those that were, or may have been, released. */
    int candidates;

    /** The fewest that were surely released and still need an object. */
    int homeless;

    void absorb(Pool other) {
      candidates += other.candidates;
      homeless += other.homeless;
    }
  }

  private final Grid grid;
  private final int k;
  private final long epoch;
  private final Findings findings;
  private Int2ObjectMap<Pool> pools = new Int2ObjectOpenHashMap<>();

  Assignment(Grid grid, int k, long epoch, Findings findings) {
    this.grid = grid;
    this.k = k;
    this.epoch = epoch;
    this.findings = findings;
  }

  /** Adds a report in a finest region. */
  void add(int region, int motion, boolean surelyReleased) {
    Pool pool = pool((int) CloakedObjects.key(region, motion));
    pool.candidates++;
    pool.homeless += surelyReleased ? 1 : 0;
  }

  /** Call once, after every report is added. */
  void check(List<Block> blocks, @Nullable Rest rest) {
    for (int level = 0; level <= grid.topLevel(); level++) {
      fill(blocks, level, false);
      widen(level);
    }
    fill(blocks, grid.topLevel(), true);
    Pool inRest = new Pool();
    Pool outside = new Pool();
    for (Int2ObjectMap.Entry<Pool> tile : pools.int2ObjectEntrySet()) {
      boolean held = rest != null && holds(rest.box(), grid.box(tile.getIntKey() >>> Motions.BITS));
      (held ? inRest : outside).absorb(tile.getValue());
    }
    if (rest != null) {
      take(inRest, rest.weight(), "the rest object");
    }
    int lost = inRest.homeless + outside.homeless;
    if (lost > 0) {
      findings.add(Promise.P1, "epoch %d: no stored object holds %d counted reports", epoch, lost);
    }
  }

  /** Fills a level's objects: either those that take any class in a tile, or all the others. */
  private void fill(List<Block> blocks, int level, boolean mixed) {
    for (Block block : blocks) {
      CloakedObjects objects = block.objects();
      for (int i = 0; i < objects.size(); i++) {
        boolean isMixed = level == grid.topLevel() && objects.motion(i) == Motions.STILL;
        if (grid.level(objects.region(i)) == level && isMixed == mixed) {
          String name = "region " + objects.region(i) + ", class " + objects.motion(i);
          take(pool((int) objects.keys().get(i)), objects.weight(i), name);
        }
      }
    }
  }

  private void take(Pool pool, int weight, String object) {
    if (pool.candidates < weight) {
      findings.add(
          pool.candidates < k ? Promise.P5 : Promise.P3,
          "epoch %d: %s has weight %d, and only %d reports can be in it",
          epoch,
          object,
          weight,
          pool.candidates);
    }
    pool.candidates = Math.max(0, pool.candidates - weight);
    pool.homeless = Math.max(0, pool.homeless - weight);
  }

  /** Passes what is left to the parent regions, or at the top merges each tile's classes. */
  private void widen(int level) {
    Int2ObjectMap<Pool> narrow = pools;
    pools = new Int2ObjectOpenHashMap<>();
    for (Int2ObjectMap.Entry<Pool> entry : narrow.int2ObjectEntrySet()) {
      int region = entry.getIntKey() >>> Motions.BITS;
      int motion = entry.getIntKey() & ((1 << Motions.BITS) - 1);
      long wider =
          level == grid.topLevel()
              ? CloakedObjects.key(region, Motions.STILL)
              : CloakedObjects.key(grid.parent(region), motion);
      pool((int) wider).absorb(entry.getValue());
    }
  }

  private Pool pool(int key) {
    return pools.computeIfAbsent(key, (int unused) -> new Pool());
  }

  private static boolean holds(Box outer, Box inner) {
    return outer.union(inner).equals(outer);
  }
}
