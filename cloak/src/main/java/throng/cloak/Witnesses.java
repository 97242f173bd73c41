package throng.cloak;

import java.util.Arrays;
import throng.model.Grid;
import throng.model.HoldbackSpec;

/**
 * One tile's positions in {@link Doubt}, on their way up to a region that may hold them.
 *
 * <p>Enough such positions can fill a region that really holds nobody. So they count only where
 * something is released already, or where several times k of them are <em>witnesses</em>: their own
 * fix is in the region, and is recent and accurate enough for its size. How many it takes is
 * secret, like a holdback.
 */
final class Witnesses {
  /** It takes so many times k on average, however small the holdback is. */
  private static final int GROUPS = 3;

  private final Grid grid;
  private final int k;
  private final SmoothNoise noise;

  /** By node: those that are in no pool yet, and the witnesses, which may be. */
  final int[] waiting;

  private final int[] witnesses;

  /** Whether the last region had too few witnesses for those that wait there. */
  boolean withheld;

  Witnesses(Grid grid, int k, Holdback holdback, long epoch) {
    this.grid = grid;
    this.k = k;
    noise = holdback.noise(Holdback.Stream.WITNESSES, HoldbackSpec.STILL, epoch);
    waiting = new int[grid.regionsPerTile()];
    witnesses = new int[waiting.length];
  }

  void add(int cell, int tallyClass, int users) {
    int lowest = Doubt.lowestLevel(grid);
    waiting[nodeOf(cell, lowest)] += users;
    if (tallyClass != Doubt.NO_WITNESS) {
      witnesses[nodeOf(cell, lowest + tallyClass - Doubt.FIRST_CLASS)] += users;
    }
  }

  /**
   * How many may join a region's pool, which has k or more with them: all that wait there, or none.
   */
  int admitted(long globalTile, int node, boolean releasedUnder) {
    withheld = waiting[node] > 0 && !releasedUnder && !vouch(globalTile, node);
    return withheld ? 0 : waiting[node];
  }

  /** Notes that a region's pool has kept so many. */
  void joined(int node, int users) {
    waiting[node] -= users;
  }

  /** Ends a level under the tile's. */
  void passUp(int level) {
    withheld = false;
    if (level >= Doubt.lowestLevel(grid)) {
      TileCloak.passUp(grid, level, waiting, waiting);
      TileCloak.passUp(grid, level, witnesses, witnesses);
    }
  }

  void clear() {
    Arrays.fill(waiting, 0);
    Arrays.fill(witnesses, 0);
    withheld = false;
  }

  private boolean vouch(long globalTile, int node) {
    double fewest = Math.max(k, GROUPS * k - noise.spec().mean());
    return witnesses[node] >= fewest && witnesses[node] - noise.draw(globalTile, node) >= fewest;
  }

  private int nodeOf(int cell, int level) {
    return grid.node(level, cell >> (2 * level));
  }
}
