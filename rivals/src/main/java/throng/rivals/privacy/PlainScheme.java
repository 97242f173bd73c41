package throng.rivals.privacy;

import it.unimi.dsi.fastutil.ints.Int2IntAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntSortedMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.cloak.Tally;
import throng.model.CloakedObjects;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Parameters;

/**
 * The textbook quadtree cloak, with exact weights. A region and class with k users releases them
 * all, and one with fewer passes them to its parent. The tile merges what is left of all classes,
 * and takes back its coarsest object if that is under k. It is k-anonymous in every epoch.
 */
record PlainScheme(Parameters parameters) implements Scheme {
  @Override
  public Release release(List<Tally> tallies, @Nullable Release previous) {
    Grid grid = parameters.grid();
    Int2IntOpenHashMap[] tiles = new Int2IntOpenHashMap[grid.tiles()];
    Arrays.setAll(tiles, tile -> new Int2IntOpenHashMap());
    int perTile = Tally.key(grid.regionsPerTile(0), 0);
    for (Tally tally : tallies) {
      tally.forEach((key, users) -> tiles[key / perTile].addTo(key % perTile, users));
    }
    CloakedObjects.Builder objects = new CloakedObjects.Builder();
    for (int tile = 0; tile < tiles.length; tile++) {
      if (tiles[tile].values().intStream().sum() >= parameters.k()) {
        objects(grid, tile, tiles[tile]).forEach(objects::add);
      }
    }
    return new Release(objects.build(), null);
  }

  @Override
  public boolean explains(int users, int before, int now) {
    return now == (users < parameters.k() ? 0 : users);
  }

  @Override
  public List<Integer> newSince(List<LongSet> slots) {
    LongSet visitors = new LongOpenHashSet(slots.get(slots.size() - 1));
    List<Integer> counts = new ArrayList<>(List.of(visitors.size()));
    for (int slot = slots.size() - 2; slot >= 0; slot--) {
      visitors.removeAll(slots.get(slot));
      counts.add(visitors.size());
    }
    return counts;
  }

  private Int2IntSortedMap objects(Grid grid, int tile, Int2IntMap cells) {
    Int2IntSortedMap objects = new Int2IntAVLTreeMap();
    Int2IntMap waiting = cells;
    for (int level = 0; level <= grid.topLevel(); level++) {
      Int2IntOpenHashMap parents = new Int2IntOpenHashMap(waiting.size());
      for (Int2IntMap.Entry users : Int2IntMaps.fastIterable(waiting)) {
        int index = users.getIntKey() >>> Motions.BITS;
        int motion = users.getIntKey() % (1 << Motions.BITS);
        if (users.getIntValue() >= parameters.k()) {
          objects.put(
              (int) CloakedObjects.key(grid.region(tile, level, index), motion),
              users.getIntValue());
        } else {
          parents.addTo(Tally.key(index / 4, motion), users.getIntValue());
        }
      }
      waiting = parents;
    }
    int mixed = (int) CloakedObjects.key(grid.region(tile, grid.topLevel(), 0), Motions.STILL);
    int left = waiting.values().intStream().sum() + objects.remove(mixed);
    if (left > 0) {
      objects.put(mixed, left + (left < parameters.k() ? objects.remove(objects.lastIntKey()) : 0));
    }
    return objects;
  }
}
