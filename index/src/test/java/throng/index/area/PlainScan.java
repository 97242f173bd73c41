package throng.index.area;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Collection;
import throng.index.counts.Counts;
import throng.index.counts.Total;
import throng.index.geometry.MotionZone;
import throng.index.geometry.ReferenceFrame;
import throng.index.geometry.Shape;
import throng.index.geometry.Share;
import throng.model.Block;
import throng.model.Box;
import throng.model.CloakedObjects;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Partitions;

/** Counts by looking at every object in turn. This is what an index must equal, bit for bit. */
public final class PlainScan {
  /** The tiles of each partition that an area overlaps. Finding them looks at every tile. */
  private static final LoadingCache<Area, int[]> OVERLAPPED =
      CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(PlainScan::overlapped));

  private PlainScan() {}

  /** As {@link throng.index.history.History#count}, for one block. */
  public static void stored(Area area, Block block, Counts into) {
    moved(area, block, block.epoch(), into);
    Grid grid = area.frame().grid();
    CloakedObjects objects = block.objects();
    for (int i = 0; i < objects.size(); i++) {
      Box box = grid.servedBox(objects.region(i));
      int tile = grid.tile(objects.region(i));
      if (area.shape().share(box) == Share.WHOLE) {
        continue;
      }
      if (objects.motion(i) != Motions.STILL) {
        into.addInflow(
            block.epoch(), objects.weight(i) * area.flux(tile, box).rate(objects.motion(i)));
      } else if (grid.level(objects.region(i)) == grid.topLevel() && area.frame().mixes(tile)) {
        into.addDrift(block.epoch(), objects.weight(i) * area.flux(tile, box).driftRate());
      }
    }
  }

  /** As {@link throng.index.prediction.DualSpaceIndex#count}, for one block and one epoch. */
  public static void moved(Area area, Block block, long epoch, Counts into) {
    ReferenceFrame frame = area.frame();
    Grid grid = frame.grid();
    CloakedObjects objects = block.objects();
    IntSet occupied = new IntOpenHashSet();
    for (int i = 0; i < objects.size(); i++) {
      Box box = grid.servedBox(objects.region(i));
      int tile = grid.tile(objects.region(i));
      double dx = frame.zone(tile).stepEast(objects.motion(i)) * (epoch - block.epoch());
      double dy = frame.zone(tile).stepNorth(objects.motion(i)) * (epoch - block.epoch());
      long share =
          area.shape().share(box.west() + dx, box.south() + dy, box.east() + dx, box.north() + dy);
      into.addObject(epoch, objects.weight(i), share);
      occupied.add(tile);
    }
    into.addBlankTiles(epoch, OVERLAPPED.getUnchecked(area)[block.partition()]);
    for (int tile : occupied) {
      into.addBlankTiles(epoch, -Share.max(area.shape().share(grid.servedTileBox(tile))));
    }
  }

  private static int[] overlapped(Area area) {
    Grid grid = area.frame().grid();
    int[] tiles = new int[Partitions.CELLS_END];
    for (int tile = 0; tile < grid.tiles(); tile++) {
      tiles[Partitions.ofTile(grid, tile)] +=
          Share.max(area.shape().share(grid.servedTileBox(tile)));
    }
    return tiles;
  }

  /**
   * As {@link throng.index.prediction.DualSpaceIndex#people}, between two times in epochs after the
   * reference time.
   */
  public static Total people(Area area, Collection<Block> blocks, double from, double to) {
    ReferenceFrame frame = area.frame();
    Counts sum = new Counts(0, 1);
    Grid grid = frame.grid();
    Table<MotionZone, Integer, Shape> sweeps = HashBasedTable.create();
    for (Block block : blocks) {
      CloakedObjects objects = block.objects();
      for (int i = 0; i < objects.size(); i++) {
        MotionZone zone = frame.zone(grid.tile(objects.region(i)));
        Shape swept =
            sweeps
                .row(zone)
                .computeIfAbsent(objects.motion(i), motion -> area.swept(zone, motion, from, to));
        sum.addObject(0, objects.weight(i), swept.share(grid.servedBox(objects.region(i))));
      }
    }
    return sum.total(0);
  }
}
