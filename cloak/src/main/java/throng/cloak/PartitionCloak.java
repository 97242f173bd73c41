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
 */
public final class PartitionCloak {
  private PartitionCloak() {}

  /** Cloaks the sum of some tallies, which must all be of the partition. */
  public static CloakedPartition apply(
      Parameters parameters,
      Rules rules,
      Grid grid,
      Holdback holdback,
      long epoch,
      int partition,
      List<CellTally> tallies) {
    return apply(
        parameters, rules, grid, holdback, epoch, partition, tallies, (cell, motion, users) -> {});
  }

  /** The same, and shows every entry of the tallies to a visitor, a tile at a time. */
  public static CloakedPartition apply(
      Parameters parameters,
      Rules rules,
      Grid grid,
      Holdback holdback,
      long epoch,
      int partition,
      List<CellTally> tallies,
      CellTally.Visitor visitor) {
    Preconditions.checkArgument(
        holdback.scale() == rules.holdback(), "the holdback is not the one that the rules name");
    TileCloak cloak =
        new TileCloak(grid, new MotionRule(parameters, grid), rules.k(), holdback, epoch);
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
      int users = load(grid, tile, cursors, cloak, visitor);
      phones += users;
      if (users >= rules.k()) {
        denseTiles.add(tile);
        inBlankTiles += cloak.release(tile, objects) ? 0 : users;
      } else {
        cloak.skip(tile);
        inBlankTiles += users;
      }
    }
    return CloakedPartition.of(
        grid,
        objects.build(),
        phones,
        inBlankTiles,
        denseTiles.build(),
        cloak.doubtedRegions,
        cloak.thinTiles);
  }

  private static long lowestKey(CellTally.Cursor[] cursors) {
    long lowest = CellTally.Cursor.END;
    for (CellTally.Cursor cursor : cursors) {
      lowest = Math.min(lowest, cursor.key);
    }
    return lowest;
  }

  /** Gives the cloak one tile of every tally, and returns its users. */
  private static int load(
      Grid grid, int tile, CellTally.Cursor[] cursors, TileCloak cloak, CellTally.Visitor visitor) {
    long first = (long) tile << CellTally.tileShift(grid);
    long end = (tile + 1L) << CellTally.tileShift(grid);
    int users = 0;
    for (CellTally.Cursor cursor : cursors) {
      for (; cursor.key < end; cursor.advance()) {
        cloak.add((int) (cursor.key - first), cursor.users);
        cursor.show(visitor);
        users += cursor.users;
      }
    }
    return users;
  }
}
