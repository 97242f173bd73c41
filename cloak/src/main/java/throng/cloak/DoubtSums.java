package throng.cloak;

import java.util.Arrays;
import java.util.List;
import throng.model.Grid;
import throng.model.VaguePhones;

/** Adds up one tile's positions in {@link Doubt}, and holds the sums back. */
final class DoubtSums {
  /** A sixteenth of a tile has sums of its own from this weight up. Noise would drown fewer. */
  private static final int CROWDED_WEIGHT = 400;

  private final Grid grid;
  private final int k;
  private final SmoothNoise noise;
  private final int level;

  /** By sixteenth, or by cell if the tile has fewer. The whole tile's come last. */
  private final Sum[] sums;

  private final Sum whole = new Sum();
  private boolean tileShows;

  private static final class Sum {
    int weight;
    int phones;
    int recent;
    int blurred;

    void add(int marks, int users) {
      phones += users;
      recent += (marks & Doubt.RECENT) == 0 ? 0 : users;
      blurred += (marks & Doubt.BLURRED) == 0 ? 0 : users;
    }

    void clear() {
      weight = 0;
      phones = 0;
      recent = 0;
      blurred = 0;
    }
  }

  DoubtSums(Grid grid, int k, Holdback holdback, long epoch) {
    this.grid = grid;
    this.k = k;
    noise = holdback.noise(Holdback.Stream.DOUBT_SUMS, VaguePhones.HOLDBACK, epoch);
    level = Math.max(Doubt.lowestLevel(grid), grid.topLevel() - 2);
    sums = new Sum[grid.regionsPerTile(level)];
    Arrays.setAll(sums, index -> new Sum());
  }

  void add(int cell, int tallyClass, int users) {
    int marks = Doubt.marks(grid, cell, tallyClass);
    whole.add(marks, users);
    sums[cell >> (2 * level)].add(marks, users);
  }

  boolean isEmpty() {
    return whole.phones == 0;
  }

  /** Takes what a region released, once the tile's positions have been added. */
  void addWeight(int itsLevel, int index, int weight) {
    whole.weight += weight;
    if (itsLevel <= level) {
      sums[index >> (2 * (level - itsLevel))].weight += weight;
    }
  }

  /** Adds those of the tile's regions that have enough positions in doubt to show. */
  void state(int tile, boolean withheld, List<DoubtedRegion> regions) {
    tileShows = state(grid.region(tile, grid.topLevel(), 0), whole, withheld, regions);
    for (int index = 0; index < sums.length && level < grid.topLevel(); index++) {
      if (sums[index].weight >= CROWDED_WEIGHT) {
        state(grid.region(tile, level, index), sums[index], false, regions);
      }
    }
  }

  /** Adds a square's thin tiles, if they have enough to show together. */
  void state(ThinTiles square, List<DoubtedRegion> regions) {
    int tile = Grid.tileOfPatch(square.patch());
    long key = grid.globalTile(tile);
    int part = 3 * grid.regionsPerTile();
    int shown = shown(square.phones(), key, part);
    if (shown > 0) {
      int blurred = (shown + lead(square.blurred(), square.phones(), key, part + 2)) / 2;
      long first = grid.region(tile, grid.topLevel(), 0);
      regions.add(new DoubtedRegion(first, square.weight(), shown, 0, blurred, false));
    }
  }

  /** Ends a tile, and adds it to the thin ones if it showed nothing. */
  void finish(int tile, List<ThinTiles> thin) {
    if (!tileShows) {
      thin.add(new ThinTiles(grid.quarterPatch(tile), whole.weight, whole.phones, whole.blurred));
    }
    tileShows = false;
    whole.clear();
    for (Sum sum : sums) {
      sum.clear();
    }
  }

  private boolean state(long region, Sum sum, boolean withheld, List<DoubtedRegion> regions) {
    long key = grid.globalTile(grid.tile(region));
    int part = 3 * (int) (region % grid.regionsPerTile());
    int shown = shown(sum.phones, key, part);
    if (shown > 0) {
      int recent = (shown + lead(sum.recent, sum.phones, key, part + 1)) / 2;
      int blurred = (shown + lead(sum.blurred, sum.phones, key, part + 2)) / 2;
      regions.add(new DoubtedRegion(region, sum.weight, shown, recent, blurred, withheld));
    }
    return shown > 0;
  }

  private int shown(int phones, long key, int part) {
    return phones < k ? 0 : VagueCloak.shown(phones - noise.draw(key, part), k, noise);
  }

  /**
   * The marked less the others. It has twice the noise, so it shows a quarter as much of a phone.
   */
  private int lead(int marked, int all, long key, int part) {
    return 2 * marked - all + (int) Math.round(2 * noise.spec().sd() * noise.deviations(key, part));
  }
}
