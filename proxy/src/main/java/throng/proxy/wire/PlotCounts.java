package throng.proxy.wire;

import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.util.StdConverter;
import com.google.common.collect.Comparators;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import throng.model.CloakedObjects;
import throng.model.Completeness;
import throng.model.Grid;

/**
 * Phones by tile, and how they lie within some tiles. A <em>plot</em> is a sixteenth of a tile, and
 * a <em>spot</em> a quarter of a plot. A phone counts in its plot, and with all of its tile's that
 * are in the same corner of theirs. So 20 counts tell any two spots apart.
 *
 * @param byPlot only the still phones, since a mover that falls silent has soon left its plot
 */
public record PlotCounts(
    @JsonSerialize(converter = PlotCounts.ToLists.class)
        @JsonDeserialize(converter = PlotCounts.FromLists.class)
        TileCounts byTile,
    @JsonSerialize(converter = PlotCounts.ToLists.class)
        @JsonDeserialize(converter = PlotCounts.FromLists.class)
        TileCounts byPlot) {
  public static final int PLOTS = 16;
  public static final int CORNERS = 4;
  public static final int COUNTS = PLOTS + CORNERS;

  private static final int SPOTS = PLOTS * CORNERS;

  /** A key is a tile, and then a plot or corner. */
  private static final int KEY_SHIFT = 5;

  /** Counts as release 0.6.0 sends them. */
  @SuppressWarnings("ArrayRecordComponent")
  record Lists(int[] tiles, int[] counts) {}

  static final class ToLists extends StdConverter<TileCounts, Lists> {
    @Override
    public Lists convert(TileCounts some) {
      return new Lists(some.tiles(), some.counts());
    }
  }

  static final class FromLists extends StdConverter<Lists, TileCounts> {
    @Override
    public TileCounts convert(Lists some) {
      return new TileCounts(some.tiles, some.counts);
    }
  }

  /** Which of its tile's spots holds a cell, as {@link Grid#cellAt} gives it. */
  public static int spot(Grid grid, long cell) {
    return (int) ((cell * SPOTS) >> (2 * grid.topLevel())) & (SPOTS - 1);
  }

  public static int plotKey(int tile, int spot) {
    return tile << KEY_SHIFT | spot / CORNERS;
  }

  public static int cornerKey(int tile, int spot) {
    return tile << KEY_SHIFT | (PLOTS + spot % CORNERS);
  }

  /** The still phones in each plot of a tile, and then in each corner. */
  public static int[] within(List<TileCounts> byPlot, int tile) {
    int[] phones = new int[COUNTS];
    for (TileCounts part : byPlot) {
      int[] keys = part.tiles();
      int found = Arrays.binarySearch(keys, tile << KEY_SHIFT);
      for (int at = found < 0 ? -found - 1 : found;
          at < keys.length && keys[at] >> KEY_SHIFT == tile;
          at++) {
        phones[keys[at] & ((1 << KEY_SHIFT) - 1)] += part.counts()[at];
      }
    }
    return phones;
  }

  /** Adds phones up. It is quickest if each tile's come together. */
  public static final class Builder {
    /** For each tile, the still phones in each plot and corner, and then all its phones. */
    private final Int2ObjectMap<int[]> counts = new Int2ObjectOpenHashMap<>();

    /** For each tile, the weight of its objects. */
    private final Int2IntOpenHashMap released = new Int2IntOpenHashMap();

    private int lastTile = TileCounts.NO_TILE;
    private int[] ofLastTile = {};

    /** Takes a cell as {@link Grid#cellAt} gives it. */
    public void add(Grid grid, long cell, boolean still, int phones) {
      int tile = grid.tileOfCell(cell);
      if (tile != lastTile) {
        lastTile = tile;
        ofLastTile = counts.computeIfAbsent(tile, unused -> new int[COUNTS + 1]);
      }
      ofLastTile[COUNTS] += phones;
      if (still) {
        int spot = spot(grid, cell);
        ofLastTile[spot / CORNERS] += phones;
        ofLastTile[PLOTS + spot % CORNERS] += phones;
      }
    }

    /** Notes what storage is told of some tiles. */
    public void addReleased(Grid grid, CloakedObjects objects) {
      for (int i = 0; i < objects.size(); i++) {
        released.addTo(grid.tile(objects.region(i)), objects.weight(i));
      }
    }

    /**
     * With the plots of as many tiles as an epoch can list, the heaviest as they were released. A
     * rank by exact counts would let one phone decide which tile is the last.
     */
    public PlotCounts build() {
      Comparator<Integer> byWeight =
          Comparator.comparingInt((Integer tile) -> released.get(tile.intValue()))
              .thenComparing(Comparator.reverseOrder());
      return withPlotsOf(
          released.keySet().stream()
              .collect(Comparators.greatest(Completeness.MAX_TILES, byWeight)));
    }

    /** With the plots of some tiles. */
    public PlotCounts withPlotsOf(Collection<Integer> plotted) {
      int[] tiles = counts.keySet().toIntArray();
      Arrays.sort(tiles);
      TileCounts byTile =
          new TileCounts(
              tiles, IntStream.of(tiles).map(each -> counts.get(each)[COUNTS]).toArray());
      int[] keys =
          plotted.stream()
              .mapToInt(Integer::intValue)
              .filter(counts::containsKey)
              .sorted()
              .flatMap(tile -> IntStream.range(0, COUNTS).map(at -> tile << KEY_SHIFT | at))
              .filter(key -> count(key) != 0)
              .toArray();
      return new PlotCounts(
          byTile, new TileCounts(keys, IntStream.of(keys).map(this::count).toArray()));
    }

    private int count(int key) {
      return counts.get(key >> KEY_SHIFT)[key & ((1 << KEY_SHIFT) - 1)];
    }
  }
}
