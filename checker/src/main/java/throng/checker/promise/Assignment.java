package throng.checker.promise;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import throng.checker.evidence.EpochPhones;
import throng.model.Block;
import throng.model.CloakedObjects;
import throng.model.Grid;
import throng.model.HoldbackSpec;
import throng.model.Motions;
import throng.model.Parameters;
import throng.model.Rules;

/**
 * Deals an epoch's phones out to its stored objects, pool by pool as {@code
 * docs/reference/counts.md} says. It knows no secret and runs no cloak: it takes each weight as
 * stored, and demands that the pool had so many users, and passed on no more than it may hold back.
 */
final class Assignment {
  private static final double SLOW_BELOW = 3;
  private static final int SLOW_FROM_METRES = 200;
  private static final int FAST_FROM_METRES = 400;

  /** The users of one region and class that smaller objects have not taken. */
  private static final class Pool {
    int fewest;
    int most;

    /** The same, of the positions in doubt that have yet to join a pool. */
    int fewestWaiting;

    int mostWaiting;

    /** The most positions in doubt whose own fixes are in the region too. */
    int witnesses;

    void admitWaiting(boolean surely) {
      fewest += surely ? fewestWaiting : 0;
      most += mostWaiting;
      fewestWaiting = 0;
      mostWaiting = 0;
    }

    void absorb(Pool other) {
      fewestWaiting += other.fewestWaiting;
      mostWaiting += other.mostWaiting;
      witnesses += other.witnesses;
      fewest += other.fewest;
      most += other.most;
    }
  }

  private final Grid grid;
  private final Rules rules;
  private final List<Double> speeds;
  private final int slowFrom;
  private final int fastFrom;
  private final long epoch;
  private final HoldbackCheck holdback;
  private final Findings findings;
  private final Long2IntMap weights = new Long2IntOpenHashMap();

  /** The slow classes that released something, by their widest regions. */
  private final LongSet marching = new LongOpenHashSet();

  /** The regions with a vector in them, or any object under them. They need no witnesses. */
  private final LongSet peopled = new LongOpenHashSet();

  /** In the order of their turns: for each level, those with a vector and then the others. */
  private final List<Long2ObjectMap<Pool>> pools = new ArrayList<>();

  Assignment(
      Parameters parameters,
      long epoch,
      List<Block> blocks,
      HoldbackCheck holdback,
      Findings findings) {
    rules = parameters.initialRules();
    grid = parameters.grid(rules);
    speeds = parameters.speeds();
    slowFrom = firstLevel(parameters.minCell(), SLOW_FROM_METRES);
    fastFrom = firstLevel(parameters.minCell(), FAST_FROM_METRES);
    this.epoch = epoch;
    this.holdback = holdback;
    this.findings = findings;
    while (pools.size() < 2 * (grid.topLevel() + 1)) {
      pools.add(new Long2ObjectOpenHashMap<>());
    }
    for (Block block : blocks) {
      CloakedObjects objects = block.objects();
      for (int i = 0; i < objects.size(); i++) {
        long region = objects.region(i);
        weights.put(objects.keys().get(i), objects.weight(i));
        pool(region, objects.motion(i));
        int above = grid.level(region) + (objects.motion(i) == Motions.STILL ? 1 : 0);
        for (int level = above; level <= grid.topLevel(); level++) {
          peopled.add(widen(region, level));
        }
        if (isSlow(objects.motion(i))) {
          marching.add(CloakedObjects.key(widen(region, fastFrom), objects.motion(i)));
        }
      }
    }
  }

  /** Adds a phone that is, or may be, in a cell. */
  void add(long cell, int motion, boolean surely) {
    long region = grid.regionOfCell(cell, 0);
    if (motion < 0) {
      addInDoubt(widen(region, Math.min(1, grid.topLevel())), EpochPhones.inDoubt(motion), surely);
      return;
    }
    Pool pool;
    if (isSlow(motion) && marching.contains(CloakedObjects.key(widen(region, fastFrom), motion))) {
      pool = pool(widen(region, slowFrom), motion);
    } else if (isSlow(motion) || motion == Motions.STILL) {
      pool = pool(region, Motions.STILL);
    } else {
      pool = fastPool(widen(region, fastFrom), motion);
    }
    pool.most++;
    pool.fewest += surely ? 1 : 0;
  }

  private void addInDoubt(long region, int witnessFrom, boolean surely) {
    Pool pool = pool(region, Motions.STILL);
    pool.mostWaiting++;
    pool.fewestWaiting += surely ? 1 : 0;
    if (witnessFrom <= grid.topLevel()) {
      pool(widen(region, witnessFrom), Motions.STILL).witnesses++;
    }
  }

  /** Call once, after every phone is added. */
  void check(int restWeight) {
    // A small rest may have taken a group back from any object.
    boolean tookBack = restWeight < 2 * rules.k();
    for (Long2ObjectMap<Pool> turn : pools) {
      for (Long2ObjectMap.Entry<Pool> entry : turn.long2ObjectEntrySet()) {
        release(entry.getLongKey(), entry.getValue(), tookBack);
      }
    }
  }

  private void release(long key, Pool pool, boolean tookBack) {
    long region = key >> Motions.BITS;
    int motion = (int) key & ((1 << Motions.BITS) - 1);
    int weight = weights.get(key);
    HoldbackSpec spec =
        (motion == Motions.STILL ? HoldbackSpec.STILL : HoldbackSpec.MOVING)
            .scaled(rules.holdback());
    if (peopled.contains(region)) {
      pool.admitWaiting(true);
    } else if (weight > 0 && (tookBack || pool.witnesses >= rules.k())) {
      pool.admitWaiting(pool.most < weight);
    }
    Promise broken = null;
    if (pool.most < weight) {
      broken = pool.most < rules.k() ? Promise.P5 : Promise.P3;
    } else if (pool.fewest - weight >= spec.most() + (tookBack ? 2 : 1) * rules.k()) {
      broken = Promise.P1;
    }
    if (broken != null) {
      findings.add(
          broken,
          "epoch %d: region %d of level %d, class %d, has %d to %d users, and weight %d",
          epoch,
          region,
          grid.level(region),
          motion,
          pool.fewest,
          pool.most,
          weight);
    }
    holdback.observe(key, spec, pool.fewest, pool.most, weight);
    pool.fewest = Math.max(0, pool.fewest - weight);
    pool.most = Math.max(0, pool.most - weight);
    passOn(region, motion, pool);
  }

  private void passOn(long region, int motion, Pool left) {
    int level = grid.level(region);
    if (motion != Motions.STILL && level >= (isSlow(motion) ? fastFrom : grid.topLevel())) {
      pool(region, Motions.STILL).absorb(left);
    } else if (level < grid.topLevel()) {
      boolean fast = motion != Motions.STILL && !isSlow(motion);
      (fast ? fastPool(grid.parent(region), motion) : pool(grid.parent(region), motion))
          .absorb(left);
    }
  }

  /** In a whole tile, each heading's fast classes share the middle one's pool. */
  private Pool fastPool(long region, int motion) {
    if (grid.level(region) < grid.topLevel()) {
      return pool(region, motion);
    }
    int slow = (int) speeds.stream().filter(speed -> speed < SLOW_BELOW).count();
    int middle = (slow + speeds.size()) / 2;
    return pool(region, 1 + middle * Motions.HEADINGS + (motion - 1) % Motions.HEADINGS);
  }

  private Pool pool(long region, int motion) {
    return pools
        .get(2 * grid.level(region) + (motion == Motions.STILL ? 1 : 0))
        .computeIfAbsent(CloakedObjects.key(region, motion), (long unused) -> new Pool());
  }

  private boolean isSlow(int motion) {
    return motion != Motions.STILL && speeds.get((motion - 1) / Motions.HEADINGS) < SLOW_BELOW;
  }

  private long widen(long region, int level) {
    return grid.level(region) >= level ? region : widen(grid.parent(region), level);
  }

  private int firstLevel(int minCell, int metres) {
    int level = 0;
    while (level < grid.topLevel() && minCell << level < metres) {
      level++;
    }
    return level;
  }
}
