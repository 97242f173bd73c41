package throng.proxy.wire;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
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

  /** A key is a tile, and then a plot. */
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

  /** Adds phones up. It is quickest if each tile's come together. */
  public static final class Builder {
    private static final int NOT_YET = Integer.MIN_VALUE;

    /** For each tile, the phones in each of its plots, and then those in none. */
    private final Int2ObjectMap<int[]> counts = new Int2ObjectOpenHashMap<>(0);

    private int lastTile = NOT_YET;
    private int[] ofLastTile = {};

    /** Takes a cell as {@link Grid#cellAt} gives it. */
    public void add(Grid grid, long cell, boolean still, int phones) {
      int plot = (int) ((cell * PLOTS) >> (2 * grid.topLevel())) & (PLOTS - 1);
      of(grid.tileOfCell(cell))[still ? plot : PLOTS] += phones;
    }

    /** Adds a phone that is in no known plot, and perhaps {@linkplain TileCounts#NO_TILE tile}. */
    public void addToTile(int tile) {
      of(tile)[PLOTS]++;
    }

    private int[] of(int tile) {
      if (tile != lastTile) {
        lastTile = tile;
        ofLastTile = counts.computeIfAbsent(tile, unused -> new int[PLOTS + 1]);
      }
      return ofLastTile;
    }

    public PlotCounts build() {
      if (counts.isEmpty()) {
        return NONE;
      }
      TileCounts byTile = byTile();
      int[] sizes = byTile.counts().clone();
      Arrays.sort(sizes);
      int tooSmall = sizes.length - Completeness.MAX_TILES - 1;
      int fewest = tooSmall < 0 ? 0 : sizes[tooSmall] + 1;
      LongList plots = new LongArrayList();
      for (int i = 0; i < sizes.length; i++) {
        if (byTile.counts()[i] >= fewest) {
          addPlots(byTile.tiles()[i], plots);
        }
      }
      return new PlotCounts(byTile, TileCounts.ofPacked(plots));
    }

    private TileCounts byTile() {
      LongList tiles = new LongArrayList(counts.size());
      for (Int2ObjectMap.Entry<int[]> tile : Int2ObjectMaps.fastIterable(counts)) {
        int phones = 0;
        for (int some : tile.getValue()) {
          phones += some;
        }
        if (phones != 0) {
          tiles.add(TileCounts.pack(tile.getIntKey(), phones));
        }
      }
      return TileCounts.ofPacked(tiles);
    }

    private void addPlots(int tile, LongList plots) {
      for (int plot = 0; plot < PLOTS; plot++) {
        if (of(tile)[plot] != 0) {
          plots.add(TileCounts.pack(tile << KEY_SHIFT | plot, of(tile)[plot]));
        }
      }
    }
  }
}
