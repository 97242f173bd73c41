package throng.rivals.privacy;

import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import java.util.Collections;
import java.util.Map;
import java.util.SplittableRandom;
import throng.model.Grid;

/**
 * Finds one more phone, which turns up at another random resident's address in each epoch. It knows
 * every other report, and names the 400 m region that the epoch's weights make likeliest.
 */
final class NewcomerObserver {
  private static final int NEAR_LEVEL = 2;

  private NewcomerObserver() {}

  static void observe(Night night, Scores scores) {
    Grid grid = night.phones.grid;
    Proxies proxies = night.proxies(scores);
    PoolScanner scanner = new PoolScanner(0);
    SplittableRandom random = new SplittableRandom(night.phones.seed);
    boolean foundBefore = false;
    for (int step = 0; step < Night.STEPS; step++) {
      long key = night.homes[random.nextInt(night.homes.length)];
      Crowd others = night.crowds.get(step);
      Long2DoubleMap odds =
          scanner.odds(proxies.release(step, others, Crowd.of(grid, key)), others);
      boolean found = likeliest(night, odds) == night.phones.region(key, NEAR_LEVEL);
      scores.add(PrivacyMeasure.FOUND, found);
      scores.add(PrivacyMeasure.LINKED, found && foundBefore);
      foundBefore = found;
    }
  }

  private static long likeliest(Night night, Long2DoubleMap odds) {
    Long2DoubleOpenHashMap beliefs = new Long2DoubleOpenHashMap();
    night
        .crowds
        .get(0)
        .users()
        .forEach(
            (home, residents) -> {
              double belief = residents;
              for (int level = 0; level <= night.phones.grid.topLevel(); level++) {
                belief *= odds.get(night.phones.region(home, level));
              }
              beliefs.addTo(night.phones.region(home, NEAR_LEVEL), belief);
            });
    return Collections.max(beliefs.long2DoubleEntrySet(), Map.Entry.comparingByValue())
        .getLongKey();
  }
}
