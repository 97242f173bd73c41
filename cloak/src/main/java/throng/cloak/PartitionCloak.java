package throng.cloak;

import com.google.common.base.Preconditions;
import com.google.common.primitives.ImmutableIntArray;
import java.util.List;
import throng.model.CloakedObjects;
import throng.model.Grid;
import throng.model.Parameters;
import throng.model.Partitions;
import throng.model.Rules;

/**
 * Widens one partition's users in one epoch into objects of at least k. It is a pure function of
 * the secret and of how many users each cell and motion class has. {@link TileCloak} has the rule.
 * One thread may use it for one partition after another.
 */
public final class PartitionCloak {
  /** Is shown each tile that has users. */
  @FunctionalInterface
  public interface TileVisitor {
    /** {@code unmoving} has those with no vector, by cell, until this returns. */
    void visit(int tile, int users, boolean released, int[] unmoving);
  }

  private final Grid grid;
  private final int k;
  private final TileCloak cloak;

  public PartitionCloak(
      Parameters parameters, Rules rules, Grid grid, Holdback holdback, long epoch) {
    Preconditions.checkArgument(
        holdback.scale() == rules.holdback(), "the holdback is not the one that the rules name");
    this.grid = grid;
    k = rules.k();
    cloak = new TileCloak(grid, new MotionRule(parameters, grid), k, holdback, epoch);
  }

  /** Cloaks the sum of some tallies, which must all be of the partition. */
  public static CloakedPartition apply(
      Parameters parameters,
      Rules rules,
      Grid grid,
      Holdback holdback,
      long epoch,
      int partition,
      List<CellTally> tallies) {
    return new PartitionCloak(parameters, rules, grid, holdback, epoch)
        .apply(partition, tallies, (tile, users, released, unmoving) -> {});
  }

  /** The same, and shows its tiles to a visitor, in order. */
  public CloakedPartition apply(int partition, List<CellTally> tallies, TileVisitor visitor) {
    CellTally.Cursor[] cursors =
        tallies.stream().map(CellTally.Cursor::new).toArray(CellTally.Cursor[]::new);
    CloakedObjects.Builder objects = new CloakedObjects.Builder();
    ImmutableIntArray.Builder denseTiles = ImmutableIntArray.builder();
    long phones = 0;
    int inBlankTiles = 0;
    for (long key = lowestKey(cursors); key != CellTally.Cursor.END; key = lowestKey(cursors)) {
      int tile = CellTally.tile(grid, key);
      Preconditions.checkArgument(
          tile < grid.tiles() && Partitions.ofTile(grid, tile) == partition,
          "a tally has a tile of another partition");
      int users = load(tile, cursors);
      phones += users;
      if (users >= k) {
        denseTiles.add(tile);
      }
      boolean released = users >= k && cloak.release(tile, objects);
      inBlankTiles += released ? 0 : users;
      visitor.visit(tile, users, released, cloak.unmoving);
      cloak.finish(tile);
    }
    CloakedPartition cloaked =
        CloakedPartition.of(
            grid,
            objects.build(),
            phones,
            inBlankTiles,
            denseTiles.build(),
            List.copyOf(cloak.doubtedRegions),
            List.copyOf(cloak.thinTiles));
    cloak.doubtedRegions.clear();
    cloak.thinTiles.clear();
    return cloaked;
  }

  private static long lowestKey(CellTally.Cursor[] cursors) {
    long lowest = CellTally.Cursor.END;
    for (CellTally.Cursor cursor : cursors) {
      lowest = Math.min(lowest, cursor.key);
    }
    return lowest;
  }

  /** Gives the cloak one tile of every tally, and returns its users. */
  private int load(int tile, CellTally.Cursor[] cursors) {
    long first = (long) tile << CellTally.tileShift(grid);
    long end = (tile + 1L) << CellTally.tileShift(grid);
    int users = 0;
    for (CellTally.Cursor cursor : cursors) {
      for (; cursor.key < end; cursor.advance()) {
        cloak.add((int) (cursor.key - first), cursor.users);
        users += cursor.users;
      }
    }
    return users;
  }
}
