package throng.rivals.privacy;

import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import throng.model.Motions;

/** Looks for one unknown phone in every pool without a vector, knowing all other reports. */
final class PoolScanner {
  /** What it allows, in learning a pool's noise, for the phone to be there. */
  private static final double CHANCE = 0.003;

  private final int lowestLevel;
  private final Long2ObjectMap<NoiseFilter> filters = new Long2ObjectOpenHashMap<>();

  PoolScanner(int lowestLevel) {
    this.lowestLevel = lowestLevel;
  }

  /** By region, how much likelier its weight is if the phone is there. Takes each epoch in turn. */
  Long2DoubleMap odds(Release release, Crowd others) {
    Long2DoubleMap odds = new Long2DoubleOpenHashMap();
    odds.defaultReturnValue(1);
    release
        .pools(others)
        .forEach(
            (pool, users) -> {
              long region = Release.region(pool);
              if (users + 1 >= release.rules().k()
                  && Phones.motion(pool) == Motions.STILL
                  && release.grid().level(region) >= lowestLevel) {
                NoiseFilter filter =
                    filters.computeIfAbsent(pool, key -> NoiseFilter.ofPool(key, release));
                filter.see(release.epoch(), users, CHANCE, release.weight(pool));
                odds.put(region, filter.odds());
              }
            });
    return odds;
  }
}
