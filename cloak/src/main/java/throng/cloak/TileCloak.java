package throng.cloak;

import static throng.model.Motions.STILL;

import java.util.ArrayList;
import java.util.List;
import throng.model.CloakedObjects;
import throng.model.Grid;
import throng.model.HoldbackSpec;
import throng.model.Motions;

/**
 * The cloak's rule, for one tile after another on one thread.
 *
 * <p>From the finest regions up, each <em>pool</em> of users with one region and class holds back a
 * secret number of them, releases the whole groups of k among the others, and passes on what is
 * left. Since weights are multiples of k, the weight in and under a region depends on the users
 * only through their number there less its holdback. docs/privacy.md builds on that.
 *
 * <ul>
 *   <li>The still pass up to the tile, and what the tile leaves goes to the rest object.
 *   <li>The fast pass up by class, are merged by heading in the tile, and then join its still.
 *   <li>The slow pass up by class to the fast ones' first level, and then join the still there. But
 *       if their class released nothing in or under that region, they count as still in their own
 *       cells: a walker's place is worth more than a vector that it can't have.
 *   <li>Positions in doubt join the still in the first region that has {@link Witnesses} for them,
 *       and then releases.
 * </ul>
 */
final class TileCloak {
  private final Grid grid;
  private final MotionRule rule;
  private final int k;
  private final SmoothNoise stillNoise;
  private final SmoothNoise movingNoise;

  /** By {@link #slot}: the users who have reached it, and the weight that it releases. */
  private final int[] pools;

  private final int[] weights;

  /** By node, a bit for each class that has users there. */
  private final long[] classesAt;

  /** By node, a bit for each moving class that released in or under it. */
  private final long[] releasing;

  private final Witnesses doubted;
  private final DoubtSums doubtSums;
  final List<DoubtedRegion> doubtedRegions = new ArrayList<>();
  private long globalTile;

  TileCloak(Grid grid, MotionRule rule, int k, Holdback holdback, long epoch) {
    this.grid = grid;
    this.rule = rule;
    this.k = k;
    Holdback.Stream stream = Holdback.Stream.CELLS;
    stillNoise = holdback.noise(stream, HoldbackSpec.STILL, Spectrum.STAYING, epoch);
    movingNoise = holdback.noise(stream, HoldbackSpec.MOVING, Spectrum.PASSING, epoch);
    doubted = new Witnesses(grid, k, holdback, epoch);
    doubtSums = new DoubtSums(grid, k, holdback, epoch);
    classesAt = new long[grid.regionsPerTile()];
    releasing = new long[classesAt.length];
    pools = new int[slot(classesAt.length, 0)];
    weights = new int[pools.length];
  }

  /** Adds users by the bits of a {@link CellTally#key} below the tile. */
  void add(int inTile, int users) {
    int motion = inTile % Long.SIZE;
    int cell = inTile >>> Motions.BITS;
    if (motion >= Doubt.FIRST_CLASS) {
      doubted.add(cell, motion, users);
      doubtSums.add(cell, motion, users);
    } else {
      join(cell, grid.topLevel() == 0 ? inTile(motion) : motion, users);
    }
  }

  /**
   * Adds the objects of the users given since the last call, in canonical order, and says whether
   * there are any.
   */
  boolean release(int tile, CloakedObjects.Builder objects) {
    globalTile = grid.globalTile(tile);
    for (int level = 0; level <= grid.topLevel(); level++) {
      releaseMoving(level);
    }
    for (int level = 0; level <= grid.topLevel(); level++) {
      releaseStill(level);
    }
    int weight = 0;
    for (int level = 0; level <= grid.topLevel(); level++) {
      for (int index = 0; index < grid.regionsPerTile(level); index++) {
        weight += drain(tile, level, index, objects);
      }
    }
    if (!doubtSums.isEmpty()) {
      doubtSums.state(tile, doubted.withheld, doubtedRegions);
    }
    forgetDoubted();
    return weight > 0;
  }

  /** As {@link #release}, for a tile that is too sparse to release anything. */
  void skip() {
    forgetDoubted();
    for (int cell = 0; cell < grid.regionsPerTile(0); cell++) {
      for (long left = classesAt[cell]; left != 0; left &= left - 1) {
        pools[slot(cell, Long.numberOfTrailingZeros(left))] = 0;
      }
      classesAt[cell] = 0;
    }
  }

  private void forgetDoubted() {
    if (!doubtSums.isEmpty()) {
      doubted.clear();
      doubtSums.clear();
    }
  }

  private void releaseMoving(int level) {
    long allowed =
        level < rule.slowLevel ? 0 : level < rule.fastLevel ? rule.slow : rule.slow | rule.fast;
    long passed =
        level == grid.topLevel() ? 0 : rule.fast | (level < rule.fastLevel ? rule.slow : 0);
    boolean underTile = level + 1 == grid.topLevel();
    for (int index = 0; index < grid.regionsPerTile(level); index++) {
      int node = grid.node(level, index);
      int parent = grid.node(level + 1, index / 4);
      for (long left = classesAt[node] & ~(1L << STILL); left != 0; left &= left - 1) {
        int motion = Long.numberOfTrailingZeros(left);
        long bit = 1L << motion;
        if ((allowed & bit) != 0 && releasePool(slot(node, motion), movingNoise)) {
          releasing[node] |= bit;
        }
        if ((passed & bit) != 0) {
          join(parent, underTile ? inTile(motion) : motion, leftOver(node, motion));
          releasing[parent] |= releasing[node] & bit;
        }
      }
    }
  }

  private void releaseStill(int level) {
    boolean anyInDoubt = !doubtSums.isEmpty();
    for (int index = 0; index < grid.regionsPerTile(level); index++) {
      int node = grid.node(level, index);
      if (classesAt[node] == 0 && (!anyInDoubt || level < Doubt.lowestLevel(grid))) {
        continue;
      }
      for (long left = classesAt[node] & joining(level, index); left != 0; left &= left - 1) {
        join(node, STILL, leftOver(node, Long.numberOfTrailingZeros(left)));
      }
      if (anyInDoubt) {
        releaseWithDoubted(level, index);
      } else {
        releasePool(slot(node, STILL), stillNoise);
      }
      if (level < grid.topLevel()) {
        join(grid.node(level + 1, index / 4), STILL, leftOver(node, STILL));
      }
    }
  }

  /** If the pool releases nothing with them, they wait for the next region. */
  private void releaseWithDoubted(int level, int index) {
    int node = grid.node(level, index);
    int slot = slot(node, STILL);
    boolean hasVectors = releasing[node] != 0;
    int admitted = doubted.admitted(globalTile, node, pools[slot], hasVectors);
    join(node, STILL, admitted);
    boolean released = releasePool(slot, stillNoise);
    pools[slot] -= released ? 0 : admitted;
    if (level < grid.topLevel()) {
      doubted.passUp(
          node, grid.node(level + 1, index / 4), released ? admitted : 0, released || hasVectors);
    }
  }

  /** The moving classes whose leftover users join the still in a region. */
  private long joining(int level, int index) {
    long classes = level == grid.topLevel() ? rule.fast : 0;
    if (level == 0) {
      classes |= rule.slow & ~releasing[grid.node(rule.fastLevel, index >> (2 * rule.fastLevel))];
    }
    if (level == rule.fastLevel) {
      classes |= rule.slow & releasing[grid.node(level, index)];
    }
    return classes;
  }

  /** Whether it released anything. A pool under k can't, whatever is held back. */
  private boolean releasePool(int slot, SmoothNoise noise) {
    int shown = pools[slot] < k ? 0 : pools[slot] - noise.draw(globalTile, slot);
    weights[slot] = Math.max(0, shown) / k * k;
    return shown >= k;
  }

  private int drain(int tile, int level, int index, CloakedObjects.Builder objects) {
    int weight = 0;
    int node = grid.node(level, index);
    for (long left = classesAt[node]; left != 0; left &= left - 1) {
      int motion = Long.numberOfTrailingZeros(left);
      int slot = slot(node, motion);
      if (weights[slot] > 0) {
        objects.add(CloakedObjects.key(grid.region(tile, level, index), motion), weights[slot]);
        weight += weights[slot];
      }
      pools[slot] = 0;
      weights[slot] = 0;
    }
    classesAt[node] = 0;
    releasing[node] = 0;
    if (weight > 0 && !doubtSums.isEmpty()) {
      doubtSums.addWeight(level, index, weight);
    }
    return weight;
  }

  /** The class that a user has in the pools as wide as the tile. */
  private int inTile(int motion) {
    return (rule.fast >>> motion & 1) == 0 ? motion : rule.merged(motion);
  }

  private void join(int node, int motion, int users) {
    pools[slot(node, motion)] += users;
    classesAt[node] |= 1L << motion;
  }

  private int leftOver(int node, int motion) {
    return pools[slot(node, motion)] - weights[slot(node, motion)];
  }

  private static int slot(int node, int motion) {
    return node << Motions.BITS | motion;
  }
}
