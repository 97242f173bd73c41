package throng.proxy.wire;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import throng.model.Completeness;
import throng.model.Grid;

/**
 * Phones by tile, and how they lie within the fullest tiles. A <em>plot</em> is a sixteenth of a
 * tile.
 *
 * @param byPlot only the still phones, since a mover that falls silent has soon left its plot
 */
public record PlotCounts(TileCounts byTile, TileCounts byPlot) {
  public static final int PLOTS = 16;
  public static final PlotCounts NONE = new PlotCounts(TileCounts.NONE, TileCounts.NONE);

  /** A key is a tile, and then a plot, or {@link #PLOTS} for none. */
  private static final int KEY_SHIFT = 5;

  public static PlotCounts sum(List<PlotCounts> some) {
    return new PlotCounts(
        TileCounts.sum(some.stream().map(PlotCounts::byTile).toList()),
        TileCounts.sum(some.stream().map(PlotCounts::byPlot).toList()));
  }

  /** The still phones in each plot of a tile. */
  public int[] within(int tile) {
    return IntStream.range(0, PLOTS).map(plot -> byPlot.in(tile << KEY_SHIFT | plot)).toArray();
  }

  /** Adds phones up. */
  public static final class Builder {
    private final Int2IntOpenHashMap counts = new Int2IntOpenHashMap(0);

    /** Takes a cell as {@link Grid#cellAt} gives it. */
    public void add(Grid grid, long cell, boolean still, int phones) {
      int plot = (int) ((cell * PLOTS) >> (2 * grid.topLevel())) & (PLOTS - 1);
      counts.addTo(grid.tileOfCell(cell) << KEY_SHIFT | (still ? plot : PLOTS), phones);
    }

    /** Adds a phone that is in no known plot, and perhaps {@linkplain TileCounts#NO_TILE tile}. */
    public void addToTile(int tile) {
      counts.addTo(tile << KEY_SHIFT | PLOTS, 1);
    }

    public PlotCounts build() {
      if (counts.isEmpty()) {
        return NONE;
      }
      Int2IntOpenHashMap tiles = new Int2IntOpenHashMap();
      Int2IntMaps.fastForEach(
          counts, each -> tiles.addTo(each.getIntKey() >> KEY_SHIFT, each.getIntValue()));
      int[] sizes = tiles.values().toIntArray();
      Arrays.sort(sizes);
      int tooSmall = sizes.length - Completeness.MAX_TILES - 1;
      int fewest = tooSmall < 0 ? 0 : sizes[tooSmall] + 1;
      Int2IntOpenHashMap plots = new Int2IntOpenHashMap();
      for (Int2IntMap.Entry each : Int2IntMaps.fastIterable(counts)) {
        int key = each.getIntKey();
        if ((key & PLOTS) == 0 && tiles.get(key >> KEY_SHIFT) >= fewest) {
          plots.put(key, each.getIntValue());
        }
      }
      return new PlotCounts(TileCounts.of(tiles), TileCounts.of(plots));
    }
  }
}
