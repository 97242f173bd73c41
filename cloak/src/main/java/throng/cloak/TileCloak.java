package throng.cloak;

import static throng.model.Motions.STILL;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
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
 * only through their number there less its holdback. docs/reference/privacy.md builds on that.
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

  /** By class and node: the users who have reached it, less those that it has released. */
  private final int[][] pools = new int[Doubt.FIRST_CLASS][];

  private final Start[] starts = new Start[pools.length];

  /** A bit for each class whose pools have users. */
  private long classes;

  /** The regions of the fast classes' first level, in or under which a class has released. */
  private final BitSet releasing = new BitSet();

  /** By node: whether any class has released in or under it. */
  private final boolean[] releasedUnder;

  /** By cell: the users that have no vector. */
  final int[] unmoving;

  /** Each object's {@link #slot}, and then its weight. */
  private final LongArrayList released = new LongArrayList();

  private final Witnesses doubted;
  private final DoubtSums doubtSums;
  final List<DoubtedRegion> doubtedRegions = new ArrayList<>();
  final List<ThinTiles> thinTiles = new ArrayList<>();
  private long globalTile;

  /** Where a class's users start: the pools of some class, and their first node of some level. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Start(int[] pools, long bit, int node, int shift) {}

  TileCloak(Grid grid, MotionRule rule, int k, Holdback holdback, long epoch) {
    this.grid = grid;
    this.rule = rule;
    this.k = k;
    releasedUnder = new boolean[grid.regionsPerTile()];
    unmoving = new int[grid.regionsPerTile(0)];
    Holdback.Stream stream = Holdback.Stream.CELLS;
    stillNoise = holdback.noise(stream, HoldbackSpec.STILL, Spectrum.STAYING, epoch);
    movingNoise = holdback.noise(stream, HoldbackSpec.MOVING, Spectrum.PASSING, epoch);
    doubted = new Witnesses(grid, k, holdback, epoch);
    doubtSums = new DoubtSums(grid, k, holdback, epoch);
    for (long left = rule.slow | rule.fast | 1L << STILL; left != 0; left &= left - 1) {
      int motion = Long.numberOfTrailingZeros(left);
      pools[motion] = new int[grid.regionsPerTile()];
    }
    for (int motion = 0; motion < pools.length; motion++) {
      boolean fast = (rule.fast >>> motion & 1) != 0;
      int level = fast ? rule.fastLevel : 0;
      int first = fast && level == grid.topLevel() ? rule.merged(motion) : motion;
      starts[motion] = new Start(pools[first], 1L << first, grid.node(level, 0), 2 * level);
    }
  }

  /** Adds users by the bits of a {@link CellTally#key} below the tile. */
  void add(int inTile, int users) {
    int motion = inTile % Long.SIZE;
    int cell = inTile >>> Motions.BITS;
    unmoving[cell] += users * Doubt.stillness(inTile);
    if (motion >= Doubt.FIRST_CLASS) {
      doubted.add(cell, motion, users);
      doubtSums.add(cell, motion, users);
    } else {
      Start start = starts[motion];
      start.pools[start.node + (cell >> start.shift)] += users;
      classes |= start.bit;
    }
  }

  /**
   * Adds the objects of the users given since the last tile, in canonical order, and says whether
   * there are any.
   */
  boolean release(int tile, CloakedObjects.Builder objects) {
    globalTile = grid.globalTile(tile);
    classes |= 1L << STILL;
    for (long left = classes & rule.slow; left != 0; left &= left - 1) {
      releaseSlow(Long.numberOfTrailingZeros(left));
    }
    releaseFast();
    releaseStill();
    boolean any = !released.isEmpty();
    int weight = drain(tile, objects);
    if (!doubtSums.isEmpty()) {
      doubtSums.state(tile, doubted.withheld, doubtedRegions);
    } else if (any) {
      // Or its square's weight would show whether the tile has one position in doubt.
      thinTiles.add(new ThinTiles(grid.quarterPatch(tile), weight, 0, 0));
    }
    return any;
  }

  /** Ends a tile, whether or not it had users enough to {@link #release}. */
  void finish(int tile) {
    for (; classes != 0; classes &= classes - 1) {
      int motion = Long.numberOfTrailingZeros(classes);
      Arrays.fill(pools[motion], starts[motion].node, pools[motion].length, 0);
    }
    if (!released.isEmpty()) {
      Arrays.fill(releasedUnder, false);
      released.clear();
    }
    Arrays.fill(unmoving, 0);
    if (!doubtSums.isEmpty()) {
      doubted.clear();
      doubtSums.finish(tile, thinTiles);
    }
  }

  private void releaseSlow(int motion) {
    releasing.clear();
    for (int level = 0; level < rule.fastLevel; level++) {
      if (level >= rule.slowLevel) {
        releaseLevel(motion, level);
      }
      passUp(grid, level, pools[motion], pools[motion]);
    }
    releaseLevel(motion, rule.fastLevel);
    int[] own = pools[motion];
    int[] still = pools[STILL];
    int cells = 1 << (2 * rule.fastLevel);
    for (int index = 0; index < grid.regionsPerTile(rule.fastLevel); index++) {
      int node = grid.node(rule.fastLevel, index);
      if (releasing.get(index)) {
        still[node] += own[node];
        Arrays.fill(own, index * cells, (index + 1) * cells, 0);
      }
    }
    for (int cell = 0, end = grid.regionsPerTile(0); cell < end; cell++) {
      still[cell] += own[cell];
    }
  }

  private void releaseFast() {
    int top = grid.topLevel();
    long merged = 0;
    for (long left = classes & rule.fast; left != 0; left &= left - 1) {
      int motion = Long.numberOfTrailingZeros(left);
      merged |= 1L << rule.merged(motion);
      for (int level = rule.fastLevel; level < top; level++) {
        releaseLevel(motion, level);
        passUp(grid, level, pools[motion], pools[level + 1 == top ? rule.merged(motion) : motion]);
      }
    }
    classes |= merged;
    for (long left = merged; left != 0; left &= left - 1) {
      int motion = Long.numberOfTrailingZeros(left);
      releaseLevel(motion, top);
      pools[STILL][grid.node(top, 0)] += pools[motion][grid.node(top, 0)];
    }
  }

  private void releaseStill() {
    int[] still = pools[STILL];
    int[] waiting = doubted.waiting;
    for (int level = 0; level <= grid.topLevel(); level++) {
      int first = grid.node(level, 0);
      for (int index = 0, end = grid.regionsPerTile(level); index < end; index++) {
        if (still[first + index] + waiting[first + index] >= k) {
          releaseStill(level, index);
        }
      }
      if (level < grid.topLevel()) {
        passUp(grid, level, still, still);
        if (!doubtSums.isEmpty()) {
          doubted.passUp(level);
        }
      }
    }
  }

  /** If the pool releases nothing with the positions in doubt, they wait for the next region. */
  private void releaseStill(int level, int index) {
    int node = grid.node(level, index);
    int[] still = pools[STILL];
    int admitted = doubted.admitted(globalTile, node, releasedUnder[node]);
    still[node] += admitted;
    if (still[node] >= k && releasePool(STILL, level, index)) {
      doubted.joined(node, admitted);
    } else {
      still[node] -= admitted;
    }
  }

  /** A pool under k can't release, whatever is held back. */
  private void releaseLevel(int motion, int level) {
    int[] own = pools[motion];
    int first = grid.node(level, 0);
    for (int index = 0, end = grid.regionsPerTile(level); index < end; index++) {
      if (own[first + index] >= k && releasePool(motion, level, index) && level <= rule.fastLevel) {
        releasing.set(index >> (2 * (rule.fastLevel - level)));
      }
    }
  }

  /** Whether it released anything. */
  private boolean releasePool(int motion, int level, int index) {
    int node = grid.node(level, index);
    int slot = slot(node, motion);
    SmoothNoise noise = motion == STILL ? stillNoise : movingNoise;
    int weight = k * noise.groupsLeft(globalTile, slot, pools[motion][node], k);
    if (weight > 0) {
      pools[motion][node] -= weight;
      released.add((long) slot << Integer.SIZE | weight);
      for (int above = level; above <= grid.topLevel(); above++) {
        releasedUnder[grid.node(above, index >> (2 * (above - level)))] = true;
      }
    }
    return weight > 0;
  }

  /** Adds a level's numbers, which are by node, to their parents'. */
  static void passUp(Grid grid, int level, int[] from, int[] to) {
    int end = grid.node(level + 1, 0);
    for (int node = grid.node(level, 0), parent = end; node < end; node += 4) {
      to[parent++] += from[node] + from[node + 1] + from[node + 2] + from[node + 3];
    }
  }

  /** Returns their weight. */
  private int drain(int tile, CloakedObjects.Builder objects) {
    int all = 0;
    Arrays.sort(released.elements(), 0, released.size());
    for (int i = 0; i < released.size(); i++) {
      int slot = (int) (released.getLong(i) >>> Integer.SIZE);
      int weight = (int) released.getLong(i);
      long region = grid.region(tile, 0, 0) + (slot >>> Motions.BITS);
      objects.add(CloakedObjects.key(region, slot % Long.SIZE), weight);
      all += weight;
      if (!doubtSums.isEmpty()) {
        doubtSums.addWeight(grid.level(region), grid.index(region), weight);
      }
    }
    return all;
  }

  private static int slot(int node, int motion) {
    return node << Motions.BITS | motion;
  }
}
