package throng.proxy.coverage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import throng.model.EpochCoverage;
import throng.model.EpochCoverage.District;
import throng.model.Grid;
import throng.net.loop.Loop;
import throng.proxy.peers.PeerClient;
import throng.proxy.sealing.EpochDraft;
import throng.proxy.sealing.Futures;
import throng.proxy.sealing.TalliedEpoch;
import throng.proxy.wire.CellProtocol;
import throng.proxy.wire.CellProtocol.CellRequest;
import throng.proxy.wire.CellProtocol.Cells;

/** Makes an epoch's coverage. If phones are missing, it asks the holders for their cells. */
public record CoverageBuilder(
    Loop loop,
    PeerClient peers,
    EpochDraft draft,
    Grid grid,
    TalliedEpoch tallied,
    MissingPhones missing) {
  /** Takes the counted phones by tile, and the total that the epoch stores. */
  public CompletableFuture<EpochCoverage> build(
      TileNoise noise, Map<Integer, Integer> present, DarkTiles dark, long stored) {
    if (!missing.known()) {
      return completedFuture(EpochCoverage.unknown(draft.admitted()));
    }
    // An older proxy could neither give cells nor read the ledger's entry.
    boolean fine = !peers.anyOlder();
    int nowhere = fine ? noise.shownNowhere(missing.nowhere()) : 0;
    if (!CoverageCloak.shows(grid, noise, dark.missingByTile())) {
      return completedFuture(nowhere == 0 ? coarse(List.of()) : fine(List.of(), stored, nowhere));
    }
    return loop.offload(() -> new CoverageCloak(grid, noise, present, dark.missingByTile()))
        .thenCompose(
            cloak ->
                fine
                    ? byCells(cloak, dark.tiles()).thenApply(all -> fine(all, stored, nowhere))
                    : loop.offload(cloak::byTiles).thenApply(this::coarse));
  }

  /** No table knows the cells of a dark tile's phones, so it stays whole. */
  private CompletableFuture<List<District>> byCells(CoverageCloak cloak, Set<Integer> dark) {
    List<Integer> tiles =
        cloak.tiles().stream()
            .filter(tile -> !dark.contains(tile))
            .limit(CellProtocol.MAX_CELLS / grid.regionsPerTile(0))
            .toList();
    List<CompletableFuture<Cells>> calls =
        tallied.tallies().entrySet().stream()
            .map(
                held ->
                    peers.call(
                        held.getKey(),
                        CellProtocol.FETCH_CELLS,
                        new CellRequest(draft.epoch(), held.getValue(), tiles, missing.shares())))
            .toList();
    return Futures.all(calls)
        .thenCompose(some -> loop.offload(() -> cloak.byCells(Set.copyOf(tiles), sum(some))));
  }

  private EpochCoverage coarse(List<District> districts) {
    return new EpochCoverage(draft.admitted(), EpochCoverage.WHOLE, districts);
  }

  /**
   * The counted phones that are in no district follow from stored numbers, and show nothing new.
   */
  private EpochCoverage fine(List<District> districts, long stored, int missingNowhere) {
    long elsewhere = stored - districts.stream().mapToLong(District::present).sum();
    District nowhere = new District(Grid.NOWHERE, (int) Math.max(0, elsewhere), missingNowhere);
    List<District> all = Stream.concat(districts.stream(), Stream.of(nowhere)).toList();
    return new EpochCoverage(draft.admitted(), EpochCoverage.WHOLE, all, true);
  }

  private static NavigableMap<Long, Phones> sum(List<Cells> replies) {
    NavigableMap<Long, Phones> sums = new TreeMap<>();
    for (Cells reply : replies) {
      for (int i = 0; i < reply.cells().length; i++) {
        sums.merge(
            reply.cells()[i], new Phones(reply.present()[i], reply.missing()[i]), Phones::plus);
      }
    }
    return sums;
  }
}
