package throng.rivals.privacy;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import throng.cloak.Holdback;
import throng.cloak.SmoothNoise;
import throng.model.Grid;
import throng.model.HoldbackSpec;

/**
 * A rule for the tiles whose positions are dropped, before named places and the carry see them. All
 * but the first make a {@code sparse} verdict true, and lost: see the journal's bug leak-7.
 */
enum Refusal {
  SHIPPED("Shipped: refused under k, and the position is kept", 0),
  EXACT("Dropped under k", 0),
  QUARTER("Dropped under k + 20 ± 4", 0.25),
  HALF("Dropped under k + 40 ± 8", 0.5),
  WHOLE("Dropped under k + 80 ± 15", 1),
  BLANK("Dropped if the tile releases nothing", 1);

  final String label;
  private final double scale;

  Refusal(String label, double scale) {
    this.label = label;
    this.scale = scale;
  }

  /** The secret number of phones that a tile needs beyond k. */
  HoldbackSpec margin() {
    return HoldbackSpec.STILL.scaled(scale);
  }

  /** The tiles whose reports are refused, given what the whole crowd would release. */
  IntSet refusedTiles(Crowd crowd, Release release, long secret) {
    Grid grid = release.grid();
    Int2IntOpenHashMap users = new Int2IntOpenHashMap();
    crowd.users().forEach((key, some) -> users.addTo(grid.tileOfCell(Phones.cell(key)), some));
    IntSet refused = new IntOpenHashSet(users.keySet());
    if (this == BLANK) {
      release.weights().keySet().forEach(pool -> refused.remove(grid.tile(Release.region(pool))));
      return refused;
    }
    SmoothNoise noise =
        new Holdback(Longs.toByteArray(~secret), 1)
            .noise(Holdback.Stream.CELLS, margin(), release.epoch());
    for (Int2IntMap.Entry tile : users.int2IntEntrySet()) {
      int needed = release.rules().k() + noise.draw(grid.globalTile(tile.getIntKey()));
      if (tile.getIntValue() >= needed) {
        refused.remove(tile.getIntKey());
      }
    }
    return refused;
  }
}
