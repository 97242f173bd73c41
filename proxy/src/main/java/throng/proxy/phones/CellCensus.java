package throng.proxy.phones;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.stream.Stream;
import throng.cloak.CellTally;
import throng.model.Grid;
import throng.model.Partitions;
import throng.proxy.wire.CellProtocol.CellRequest;
import throng.proxy.wire.CellProtocol.Cells;

/** The cells of a scan's silent phones. A sealer asks for some, if those prove to be missing. */
public final class CellCensus {
  private final Grid grid;
  private final Int2ObjectMap<LongArrayList> absentBySource = new Int2ObjectOpenHashMap<>();
  private final LongArrayList refused = new LongArrayList();

  CellCensus(Grid grid) {
    this.grid = grid;
  }

  /** Gives the cell's tile. */
  int addAbsent(int source, long cell) {
    absentBySource.computeIfAbsent(source, (int unused) -> new LongArrayList()).add(cell);
    return grid.tileOfCell(cell);
  }

  /** Gives the cell's tile. */
  int addRefused(long cell) {
    refused.add(cell);
    return grid.tileOfCell(cell);
  }

  /** Adds up the counted and the missing phones of some scans. */
  public static Cells answer(CellRequest request, List<EpochScanner.Output> scans) {
    IntSet tiles = new IntOpenHashSet(request.tiles());
    Long2IntOpenHashMap present = new Long2IntOpenHashMap();
    Long2DoubleOpenHashMap missing = new Long2DoubleOpenHashMap();
    for (EpochScanner.Output scan : scans) {
      CellCensus census = scan.cells();
      request.tiles().stream()
          .map(tile -> Partitions.ofTile(census.grid, tile))
          .distinct()
          .flatMap(partition -> Stream.ofNullable(scan.tallies().get(partition)))
          .forEach(tally -> new CellTally(tally).addCellsTo(present, census.grid, tiles));
      census.add(census.refused, 1, tiles, missing);
      census.absentBySource.forEach(
          (source, cells) ->
              census.add(cells, request.missing().getOrDefault(source, 0.0), tiles, missing));
    }
    LongSet all = new LongOpenHashSet(present.keySet());
    all.addAll(missing.keySet());
    Cells cells = new Cells(all.toLongArray(), new int[all.size()], new double[all.size()]);
    for (int i = 0; i < all.size(); i++) {
      cells.present()[i] = present.get(cells.cells()[i]);
      cells.missing()[i] = missing.get(cells.cells()[i]);
    }
    return cells;
  }

  private void add(LongArrayList cells, double share, IntSet tiles, Long2DoubleOpenHashMap sums) {
    for (int i = 0; share > 0 && i < cells.size(); i++) {
      if (tiles.contains(grid.tileOfCell(cells.getLong(i)))) {
        sums.addTo(cells.getLong(i), share);
      }
    }
  }
}
