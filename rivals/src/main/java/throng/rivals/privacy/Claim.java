package throng.rivals.privacy;

import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleMaps;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import throng.cloak.CellTally;
import throng.model.Motions;

/**
 * A claim about where one phone was, against its being in no region at those times. The observer
 * knows every other report, and watches each pool that the claim puts the phone in. Watching from
 * before and until after tells it the slow part of that pool's noise.
 */
final class Claim {
  /** Odds of 20 to 1, at which an observer says that it is sure. */
  static final double SURE = Math.log(20);

  /** A cell with a smaller share of a phone's reports is not worth watching. */
  private static final double RARE = 0.02;

  /** One pool, with what the observer believes of its noise if the claim is true, and if not. */
  private static final class Watch {
    int from = Integer.MAX_VALUE;
    int until = Integer.MIN_VALUE;
    @Nullable NoiseFilter ifTrue;
    @Nullable NoiseFilter ifFalse;
  }

  private final IntFunction<Long2DoubleMap> claimed;
  private final IntToLongFunction truth;
  private final Long2ObjectMap<Watch> watches = new Long2ObjectOpenHashMap<>();
  private int from = Integer.MAX_VALUE;
  private int until = Integer.MIN_VALUE;
  private double logOdds;

  /**
   * Reads the claim through once, to know what to watch.
   *
   * @param claimed by step, the chance of each key; empty while the claim says nothing
   * @param truth by step, the phone's key, which is kept from the observer
   * @param around the steps to watch a pool for, before the phone is first in it and after the last
   */
  Claim(
      Phones phones,
      int steps,
      int around,
      IntFunction<Long2DoubleMap> claimed,
      IntToLongFunction truth) {
    this.claimed = claimed;
    this.truth = truth;
    // Where nothing is released, a report's chain is at its longest.
    Release blank =
        new Release(phones.grid, phones.parameters.initialRules(), 0, Long2IntMaps.EMPTY_MAP);
    for (int step = 0; step < steps; step++) {
      int now = step;
      for (long key : claimed.apply(step).keySet()) {
        blank.chain(
            key,
            pool -> {
              Watch watch = watches.computeIfAbsent(pool, unused -> new Watch());
              watch.from = Math.min(watch.from, now - around);
              watch.until = now + around;
            });
        from = Math.min(from, step - around);
        until = step + around;
      }
    }
  }

  /** What is known of a phone's reports from its address alone: how often each key comes. */
  static Long2DoubleMap shares(long[] trail) {
    long[] heard = Arrays.stream(trail).filter(key -> key != Phones.SILENT).toArray();
    Long2DoubleOpenHashMap shares = new Long2DoubleOpenHashMap();
    for (long key : heard) {
      if (key >= 0) {
        // A resting phone's false speed never gets it a vector, so it ends up in its own cell.
        shares.addTo(CellTally.key(Phones.cell(key), Motions.STILL), 1.0 / heard.length);
      }
    }
    shares.values().removeIf((double share) -> share < RARE);
    return shares;
  }

  /** The natural logarithm of how much likelier all that it saw is if the claim is true. */
  double logOdds() {
    return logOdds;
  }

  boolean sure() {
    return logOdds > SURE;
  }

  /**
   * Takes each step in turn.
   *
   * @param pools of all reports, the phone's included
   */
  void see(int step, Release release, Long2IntMap pools) {
    if (step < from || step > until) {
      return;
    }
    LongSet hidden = new LongArraySet();
    long key = truth.applyAsLong(step);
    if (key >= 0) {
      release.chain(key, hidden::add);
    }
    Long2DoubleOpenHashMap chances = new Long2DoubleOpenHashMap();
    for (Long2DoubleMap.Entry entry : Long2DoubleMaps.fastIterable(claimed.apply(step))) {
      double chance = entry.getDoubleValue();
      release.chain(entry.getLongKey(), pool -> chances.addTo(pool, chance));
    }
    watches.forEach(
        (pool, watch) -> {
          if (step > watch.until) {
            watch.ifTrue = null;
            watch.ifFalse = null;
          } else if (step >= watch.from) {
            int others = pools.get(pool) - (hidden.contains(pool) ? 1 : 0);
            see(watch, pool, release, others, Math.min(1, chances.get(pool)));
          }
        });
  }

  private void see(Watch watch, long pool, Release release, int others, double chance) {
    if (others + 1 < release.rules().k()) {
      return;
    }
    if (watch.ifTrue == null || watch.ifFalse == null) {
      watch.ifTrue = NoiseFilter.ofPool(pool, release);
      watch.ifFalse = NoiseFilter.ofPool(pool, release);
    }
    logOdds +=
        watch.ifTrue.see(release.epoch(), others, chance, release.weight(pool))
            - watch.ifFalse.see(release.epoch(), others, 0, release.weight(pool));
  }
}
