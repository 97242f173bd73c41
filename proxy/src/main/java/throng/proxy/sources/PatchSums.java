package throng.proxy.sources;

import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.ints.Int2DoubleMaps;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import java.util.List;
import java.util.function.ObjDoubleConsumer;
import throng.model.Grid;
import throng.proxy.sources.Patches.PatchId;
import throng.proxy.sources.Patches.PatchLevel;
import throng.proxy.wire.TileCounts;

/** Exact phones by patch, its children's included. A country has too many tiles to box them. */
final class PatchSums {
  private final Grid grid;
  private final Int2DoubleOpenHashMap tiles;
  private final Int2DoubleOpenHashMap squares = new Int2DoubleOpenHashMap();
  private final Int2DoubleOpenHashMap districts = new Int2DoubleOpenHashMap();
  private final Int2DoubleOpenHashMap whole = new Int2DoubleOpenHashMap();

  PatchSums(Grid grid, TileCounts counts) {
    this.grid = grid;
    tiles = new Int2DoubleOpenHashMap(counts.tiles().length);
    add(counts);
  }

  void add(TileCounts counts) {
    for (int i = 0; i < counts.tiles().length; i++) {
      add(counts.tiles()[i], counts.counts()[i]);
    }
  }

  /** Phones that are in no tile are only in the whole. */
  void add(int tile, double phones) {
    whole.addTo(Patches.WHOLE.id(), phones);
    if (tile != TileCounts.NO_TILE) {
      tiles.addTo(tile, phones);
      squares.addTo(Grid.tileOfPatch(grid.quarterPatch(tile)), phones);
      districts.addTo(grid.district(tile), phones);
    }
  }

  double of(PatchId key) {
    return at(key.level()).get(key.id());
  }

  /** Visits each patch that was added to, after its parent. */
  void forEach(ObjDoubleConsumer<PatchId> action) {
    for (PatchLevel level : Lists.reverse(List.of(PatchLevel.values()))) {
      Int2DoubleMaps.fastForEach(
          at(level),
          each -> action.accept(new PatchId(level, each.getIntKey()), each.getDoubleValue()));
    }
  }

  /** Adds to one patch, and leaves its parents as they are. */
  void addTo(PatchId key, double phones) {
    at(key.level()).addTo(key.id(), phones);
  }

  private Int2DoubleOpenHashMap at(PatchLevel level) {
    return switch (level) {
      case TILE -> tiles;
      case SQUARE -> squares;
      case DISTRICT -> districts;
      case WHOLE -> whole;
    };
  }
}
