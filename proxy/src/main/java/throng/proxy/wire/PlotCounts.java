package throng.proxy.wire;

import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.util.StdConverter;
import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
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

  /** Adds phones up. */
  public static final class Builder {
    private final LongList phones = new LongArrayList();

    /** For some tiles, the still phones in each plot and corner. */
    private final Int2ObjectMap<int[]> still = new Int2ObjectOpenHashMap<>();

    /** For each tile, the weight of its objects. */
    private final Int2IntOpenHashMap released = new Int2IntOpenHashMap();

    /** Each tile is added once. */
    public void addTile(int tile, int all) {
      phones.add(TileCounts.pack(tile, all));
    }

    /** Says where the still ones among a tile's phones are, by its cells. */
    public void addStill(Grid grid, int tile, int[] byCell) {
      int[] counts = still.computeIfAbsent(tile, unused -> new int[COUNTS]);
      int cellsOfSpot = Math.max(1, byCell.length / SPOTS);
      for (int first = 0; first < byCell.length; first += cellsOfSpot) {
        int sum = 0;
        for (int cell = first; cell < first + cellsOfSpot; cell++) {
          sum += byCell[cell];
        }
        int spot = spot(grid, first);
        counts[spot / CORNERS] += sum;
        counts[PLOTS + spot % CORNERS] += sum;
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
      long[] ranked =
          released
              .keySet()
              .intStream()
              .mapToLong(tile -> (long) -released.get(tile) << Integer.SIZE | tile)
              .toArray();
      Arrays.sort(ranked);
      int[] heaviest = new int[Math.min(ranked.length, Completeness.MAX_TILES)];
      Arrays.setAll(heaviest, at -> (int) ranked[at]);
      return withPlotsOf(Ints.asList(heaviest));
    }

    /** With the plots of some tiles. */
    public PlotCounts withPlotsOf(Collection<Integer> plotted) {
      IntList keys = new IntArrayList();
      IntList counts = new IntArrayList();
      for (int tile : plotted.stream().mapToInt(Integer::intValue).sorted().toArray()) {
        int[] own = still.getOrDefault(tile, new int[0]);
        for (int at = 0; at < own.length; at++) {
          if (own[at] != 0) {
            keys.add(tile << KEY_SHIFT | at);
            counts.add(own[at]);
          }
        }
      }
      return new PlotCounts(
          TileCounts.ofPacked(phones), new TileCounts(keys.toIntArray(), counts.toIntArray()));
    }
  }
}
