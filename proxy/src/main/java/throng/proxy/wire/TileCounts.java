package throng.proxy.wire;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** Phones by tile, in order of the tiles. A country has too many tiles to send them as a map. */
@SuppressWarnings("ArrayRecordComponent")
public record TileCounts(int[] tiles, int[] counts) {
  /** In place of the tile of phones that are not known to be in any. */
  public static final int NO_TILE = -1;

  public static final TileCounts NONE = of(Map.of());

  public static TileCounts of(Map<Integer, Integer> byTile) {
    int[] tiles = byTile.keySet().stream().mapToInt(Integer::intValue).sorted().toArray();
    return new TileCounts(tiles, Arrays.stream(tiles).map(byTile::get).toArray());
  }

  public static TileCounts sum(List<TileCounts> some) {
    if (some.size() == 1) {
      return some.get(0);
    }
    return of(byTile(some));
  }

  /** Their sum. */
  public static Map<Integer, Integer> byTile(List<TileCounts> some) {
    Int2IntOpenHashMap sums = new Int2IntOpenHashMap();
    for (TileCounts each : some) {
      for (int i = 0; i < each.tiles.length; i++) {
        sums.addTo(each.tiles[i], each.counts[i]);
      }
    }
    return sums;
  }

  public int in(int tile) {
    int at = Arrays.binarySearch(tiles, tile);
    return at < 0 ? 0 : counts[at];
  }

  public TileCounts only(IntPredicate tile) {
    int[] some = Arrays.stream(tiles).filter(tile).toArray();
    return new TileCounts(some, Arrays.stream(some).map(this::in).toArray());
  }

  public long total() {
    return Arrays.stream(counts).asLongStream().sum();
  }
}
