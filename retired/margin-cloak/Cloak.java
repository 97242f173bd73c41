package throng.rivals.margin;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.model.Box;
import throng.model.CloakedObjects;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Parameters;
import throng.model.Rest;

/**
 * Widens one epoch's users into objects of at least k, as a pure function of how many users each
 * cell and motion class has, and of the previous release.
 *
 * <p>A tile with fewer than k users releases nothing. In the others, from the finest cells up, each
 * region and class releases the largest multiple of k that it holds and passes what is left to its
 * parent. The tile merges what is left of all classes, as still, and passes its own remainder to
 * the epoch's rest object. So every counted user is in exactly one object, and one more phone
 * seldom changes any weight but the rest's.
 *
 * <p>A group is dropped as soon as it lacks a user. But the still weight within a region, and the
 * whole weight within a tile, rise over the previous release's only with {@link Parameters#margin}
 * users to spare. Otherwise one phone on a boundary could switch a group on and off all night. A
 * moving group needs no margin, since nobody lingers in it.
 */
public final class Cloak {
  private final Grid grid;
  private final int k;
  private final int margin;
  private final int classes;
  private final CloakedObjects previous;

  /** The users of one tile who have no object yet, by {@link Tally#key} of index and class. */
  private final int[] waiting;

  /** For each index of {@link #waiting}, a bit for each class that may have users there. */
  private final long[] classesAt;

  /**
   * For each region of that tile, the weight with which its still total would be the previous
   * release's. The last is the tile's, whose total is over all classes.
   */
  private final int[] before;

  /** How many of the previous release's objects have been passed. */
  private int recalled;

  private final LongArrayList keys = new LongArrayList();
  private final IntArrayList weights = new IntArrayList();

  private Cloak(Parameters parameters, @Nullable CloakedObjects previous) {
    this.previous = previous == null ? CloakedObjects.NONE : previous;
    grid = parameters.grid();
    k = parameters.k();
    margin = previous == null ? 0 : parameters.margin();
    classes = parameters.motions().size();
    waiting = new int[1 << Tally.tileShift(grid)];
    classesAt = new long[grid.regionsPerTile(0)];
    before = new int[grid.regionsPerTile()];
  }

  /** Cloaks the sum of some tallies, for an epoch that follows no release. */
  public static Cloaked apply(Parameters parameters, List<Tally> tallies) {
    return apply(parameters, tallies, null);
  }

  /**
   * Cloaks the sum of some tallies.
   *
   * @param previous what was released for the epoch before; without it no margin is asked for
   */
  public static Cloaked apply(
      Parameters parameters, List<Tally> tallies, @Nullable CloakedObjects previous) {
    return new Cloak(parameters, previous).run(tallies.stream().map(Tally.Cursor::new).toList());
  }

  private Cloaked run(List<Tally.Cursor> cursors) {
    BitSet tiles = new BitSet();
    long counted = 0;
    long sparse = 0;
    int pool = 0;
    for (int key = lowestKey(cursors); key != Tally.Cursor.END; key = lowestKey(cursors)) {
      int tile = Tally.tile(grid, key);
      int users = load(tile, cursors);
      if (users < k) {
        sparse += users;
        Arrays.fill(waiting, 0);
      } else {
        counted += users;
        tiles.set(tile);
        recall(tile);
        pool += release(tile);
      }
      Arrays.fill(classesAt, 0);
    }
    Rest rest = rest(tiles, pool);
    CloakedObjects.Builder objects = new CloakedObjects.Builder();
    for (int i = 0; i < keys.size(); i++) {
      if (weights.getInt(i) > 0) {
        objects.add(keys.getLong(i), weights.getInt(i));
      }
    }
    return new Cloaked(objects.build(), rest, tiles, counted, sparse);
  }

  private static int lowestKey(List<Tally.Cursor> cursors) {
    int lowest = Tally.Cursor.END;
    for (Tally.Cursor cursor : cursors) {
      lowest = Math.min(lowest, cursor.key);
    }
    return lowest;
  }

  /** Sums one tile of every tally into {@link #waiting}, and returns its users. */
  private int load(int tile, List<Tally.Cursor> cursors) {
    int first = tile << Tally.tileShift(grid);
    int users = 0;
    for (Tally.Cursor cursor : cursors) {
      for (; cursor.key - first < waiting.length; cursor.advance()) {
        waiting[cursor.key - first] += cursor.users;
        classesAt[(cursor.key - first) >>> Motions.BITS] |= 1L << (cursor.key % Long.SIZE);
        users += cursor.users;
      }
    }
    return users;
  }

  /** Sums the previous release's objects in one tile into {@link #before}. */
  private void recall(int tile) {
    long first = grid.region(tile, 0, 0);
    Arrays.fill(before, 0);
    for (; recalled < previous.size(); recalled++) {
      int node = (int) (previous.region(recalled) - first);
      if (node >= before.length) {
        return;
      }
      if (node >= 0) {
        boolean still = previous.motion(recalled) == Motions.STILL;
        before[still ? node : before.length - 1] += previous.weight(recalled);
      }
    }
  }

  /** Releases a tile's objects in canonical order, and returns the users left over. */
  private int release(int tile) {
    int top = grid.topLevel();
    long first = grid.region(tile, 0, 0);
    int whole = before.length - 1;
    for (int level = 0; level < top; level++) {
      for (int index = 0; index < grid.regionsPerTile(level); index++) {
        int node = grid.node(level, index);
        long region = first + node;
        int still = steadyGroups(waiting[Tally.key(index, Motions.STILL)], before[node]);
        before[grid.node(level + 1, index / 4)] += before[node] - still;
        pass(region, index, Motions.STILL, still);
        long moving = classesAt[index] & ~(1L << Motions.STILL);
        classesAt[index] = 0;
        classesAt[index / 4] |= moving;
        for (; moving != 0; moving &= moving - 1) {
          int motion = Long.numberOfTrailingZeros(moving);
          int weight = groups(waiting[Tally.key(index, motion)]);
          before[whole] -= weight;
          pass(region, index, motion, weight);
        }
      }
    }
    return releaseWhole(first + whole);
  }

  /** Releases the objects as wide as the tile, where what is left of all classes is mixed. */
  private int releaseWhole(long region) {
    int whole = before.length - 1;
    for (int motion = Motions.STILL + 1; motion < classes; motion++) {
      int moving = groups(waiting[motion]);
      before[whole] -= moving;
      waiting[Motions.STILL] += waiting[motion] - moving;
      waiting[motion] = moving;
    }
    int mixed = waiting[Motions.STILL];
    waiting[Motions.STILL] = steadyGroups(mixed, before[whole]);
    for (int motion = 0; motion < classes; motion++) {
      add(CloakedObjects.key(region, motion), waiting[motion]);
    }
    int left = mixed - waiting[Motions.STILL];
    Arrays.fill(waiting, 0, classes, 0);
    return left;
  }

  /** Releases a weight from one region and class, and passes its other users to the parent. */
  private void pass(long region, int index, int motion, int weight) {
    add(CloakedObjects.key(region, motion), weight);
    int left = waiting[Tally.key(index, motion)] - weight;
    waiting[Tally.key(index, motion)] = 0;
    // A parent's place in the array is one that this level has already emptied.
    waiting[Tally.key(index / 4, motion)] += left;
  }

  /** The most users that make whole groups of k. */
  private int groups(int users) {
    return users < k ? 0 : users - users % k;
  }

  /** As {@link #groups}, but above {@code unchanged} only with the margin to spare. */
  private int steadyGroups(int users, int unchanged) {
    return Math.min(groups(users), Math.max(unchanged, groups(users - margin)));
  }

  private void add(long key, int weight) {
    if (weight > 0) {
      keys.add(key);
      weights.add(weight);
    }
  }

  private @Nullable Rest rest(BitSet tiles, int pool) {
    if (pool == 0) {
      return null;
    }
    Box box = tiles.stream().mapToObj(grid::tileBox).reduce(Box::union).orElseThrow();
    if (pool >= k) {
      return new Rest(box, pool);
    }
    // Too few to stand alone: take back a group, from where it costs the least sharpness.
    int coarsest = 0;
    for (int i = 1; i < keys.size(); i++) {
      if (level(i) > level(coarsest)) {
        coarsest = i;
      }
    }
    weights.set(coarsest, weights.getInt(coarsest) - k);
    return new Rest(box, pool + k);
  }

  private int level(int object) {
    return grid.level(keys.getLong(object) >>> Motions.BITS);
  }
}
