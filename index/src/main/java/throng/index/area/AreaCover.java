package throng.index.area;

import com.google.common.base.Suppliers;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import throng.index.geometry.Rectangle;
import throng.index.geometry.Share;
import throng.model.Box;
import throng.model.Grid;
import throng.model.Partitions;

/**
 * The tiles that matter to an area: those that it overlaps, and those people enter it from. Each
 * row of tiles is halved until its parts are wholly inside or outside, so time and memory follow
 * the outline.
 */
public final class AreaCover {
  private static final PartitionCover NONE = new PartitionCover(new TileRuns());

  private final Area area;
  private final Grid grid;
  private final TileRuns whole = new TileRuns();
  private final Supplier<Int2DoubleMap> districtShares = Suppliers.memoize(this::measureDistricts);
  private final Supplier<PatchCover> patches;
  private final Supplier<List<TileCover>> cutTiles = Suppliers.memoize(this::findCutTiles);
  private final Map<Long, Double> measuredPatches = new ConcurrentHashMap<>();
  private final Int2ObjectSortedMap<PartitionCover> byPartition = new Int2ObjectAVLTreeMap<>();
  private final List<Integer> partitions;
  private int overlappedTiles;
  private long tileShares;

  AreaCover(Area area) {
    this.area = area;
    grid = area.frame().grid();
    patches =
        Suppliers.memoize(
            () -> new PatchCover(grid, area.shape().envelope().outerBox(), this::measure));
    Rectangle around = area.shape().envelope();
    int lastRow = grid.tileRowAt(around.north());
    for (int row = grid.tileRowAt(around.south() - 1); row <= lastRow; row++) {
      add(grid.tileInRow(row, around.west() - 1), grid.tileInRow(row, around.east()) + 1);
    }
    partitions = List.copyOf(byPartition.keySet());
  }

  public PartitionCover of(int partition) {
    return byPartition.getOrDefault(partition, NONE);
  }

  /** Visits the tiles that are wholly inside. */
  public void forEachWhole(IntConsumer visitor) {
    whole.forEach(visitor);
  }

  /** The tiles that are partly inside. */
  public List<TileCover> cutTiles() {
    return cutTiles.get();
  }

  private List<TileCover> findCutTiles() {
    return byPartition.values().stream()
        .flatMap(partition -> partition.outline().stream())
        .filter(tile -> tile.share() != Share.OUTSIDE)
        .toList();
  }

  PatchCover patches() {
    return patches.get();
  }

  /** The part of a district that is in the area; at least 2<sup>-32</sup> if they overlap. */
  public double shareOfDistrict(int district) {
    return districtShares.get().get(district);
  }

  /** The same, of a patch. */
  double shareOfPatch(long patch) {
    return measuredPatches.computeIfAbsent(patch, unused -> measure(grid.patchBox(patch)));
  }

  private Int2DoubleMap measureDistricts() {
    Int2DoubleMap shares = new Int2DoubleOpenHashMap();
    shares.put(Grid.NOWHERE, measure(grid.extent()));
    grid.districtsAround(area.shape().envelope().outerBox())
        .forEach(district -> shares.put(district, measure(grid.districtBox(district))));
    return shares;
  }

  private double measure(Box box) {
    long share = area.shape().share(box);
    return (double) Math.max(Share.count(share), Share.max(share)) / Share.WHOLE;
  }

  /** The sum of the area's shares of all tiles, as {@link Share#count}. */
  long tileShares() {
    return tileShares;
  }

  List<Integer> partitions() {
    return partitions;
  }

  int overlappedTiles() {
    return overlappedTiles;
  }

  /** Sorts out the tiles {@code [from, to)} of one row. */
  private void add(int from, int to) {
    Box box = grid.servedTileBox(from).union(grid.servedTileBox(to - 1));
    long share = area.shape().share(box);
    if (share == Share.WHOLE) {
      whole.add(from, to);
      tileShares += (to - from) * Share.WHOLE;
      overlappedTiles += to - from;
      Partitions.count(grid, from, to, (partition, tiles) -> part(partition).addWhole(tiles));
    } else if (share != Share.OUTSIDE || area.flux(from, box).open()) {
      if (to - from > 1) {
        int middle = (from + to) >>> 1;
        add(from, middle);
        add(middle, to);
        return;
      }
      if (share != Share.OUTSIDE) {
        overlappedTiles += to - from;
      }
      tileShares += Share.count(share);
      part(Partitions.ofTile(grid, from)).addOutline(new TileCover(area, from, share));
    }
  }

  private PartitionCover part(int partition) {
    return byPartition.computeIfAbsent(partition, unused -> new PartitionCover(whole));
  }
}
