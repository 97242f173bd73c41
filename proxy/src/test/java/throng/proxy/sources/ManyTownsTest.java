package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import throng.client.wire.Shedding;
import throng.cloak.Holdback;
import throng.model.Bounds;
import throng.model.Build;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.ClockSource;
import throng.model.Completeness;
import throng.model.Completeness.State;
import throng.model.Grid;
import throng.model.Parameters;
import throng.proxy.sources.Patches.PatchLevel;
import throng.proxy.sources.ShortTown.Kind;
import throng.proxy.wire.ScanCounts;
import throng.proxy.wire.TileCounts;

/** What the ledger keeps of towns is bounded, and none is lost by that. */
class ManyTownsTest {
  private final Parameters parameters =
      Parameters.defaults(new Bounds(0, 40, 14, 49), ClockSource.WALL);
  private final Grid grid = parameters.grid(parameters.initialRules());

  @Test
  void theCensusLeavesTheEmptiestTilesToTheirSquares() {
    Patches patches = patches(1);
    Census census = judge(SourceMemory.NONE, 1, grid.tiles(), 1000).memory().census();

    PatchSums numbers = census.numbers(patches);

    assertThat(grid.tiles()).isGreaterThan(Census.MOST_PATCHES);
    assertThat(numbers.at(PatchLevel.TILE)).hasSize(Census.MOST_PATCHES);
    assertThat(IntStream.range(0, grid.tiles()))
        .allMatch(tile -> numbers.of(patches.tile(tile).parent()) > 800);
  }

  @Test
  void tooManyAreAwaitedInTheirSquaresUntilAllAreBack() {
    int tiles = 2 * Completeness.MAX_TILES;
    List<ShortTown> towns = IntStream.range(0, tiles).mapToObj(this::awaited).toList();
    SourceMemory memory =
        new SourceMemory(
            List.of(), List.of(), List.of(), 0, List.of(), List.of(), null, towns, List.of());

    Judgement merged = judge(memory, 1, tiles, 500);
    Judgement later = judge(merged.memory(), 2, tiles, 800);
    Judgement back = judge(later.memory(), 3, tiles, 1200);

    assertThat(later.memory().towns())
        .hasSizeLessThanOrEqualTo(Completeness.MAX_TILES)
        .hasSameSizeAs(merged.memory().towns())
        .allMatch(each -> each.level() == PatchLevel.SQUARE);
    assertThat(later.completeness().squares())
        .hasSameSizeAs(later.memory().towns())
        .allMatch(each -> each.state() == State.UNKNOWN);
    assertThat(back.completeness().squares()).isEmpty();
    assertThat(judge(back.memory(), 33, tiles, 1200).memory().towns()).isEmpty();
  }

  /** While phones are shed, every other tile has a fifth too few by chance, and is awaited. */
  @Test
  void theirSquaresAreNotAwaitedAtMoreThanTheyEverHad() {
    int tiles = 6 * Completeness.MAX_TILES;
    Census census = judge(SourceMemory.NONE, 1, tiles, 1000).memory().census();
    List<ShortTown> towns = IntStream.range(0, tiles / 2).mapToObj(at -> awaited(2 * at)).toList();
    SourceMemory memory =
        new SourceMemory(
            List.of(), List.of(), List.of(), 0, List.of(), List.of(), census, towns, List.of());

    Judgement shed = judge(memory, 2, tiles, tile -> tile % 2 == 0 ? 400 : 600, Shedding.ALL / 2);
    Judgement later = judge(shed.memory(), 3, tiles, 1000);

    assertThat(shed.memory().towns()).isNotEmpty();
    assertThat(later.completeness().squares()).isEmpty();
  }

  private ShortTown awaited(int tile) {
    return ShortTown.in(
        grid, PatchLevel.TILE, grid.servedTileBox(tile), "", Kind.LOST, 900, 0, 1000, 500);
  }

  private Judgement judge(SourceMemory memory, long epoch, int tiles, int phonesOfEach) {
    return judge(memory, epoch, tiles, tile -> phonesOfEach, Shedding.ALL);
  }

  private Judgement judge(
      SourceMemory memory, long epoch, int tiles, IntUnaryOperator phones, int admitted) {
    int[] ids = IntStream.range(0, tiles).toArray();
    TileCounts present = new TileCounts(ids, IntStream.of(ids).map(phones).toArray());
    Catalog catalog =
        new Catalog(1, List.of(), List.of(), List.of(), List.of())
            .with(CatalogPart.CLUSTER_VERSION, Build.VERSION_7);
    EpochFacts facts =
        new EpochFacts(
            epoch,
            epoch - 1,
            parameters,
            parameters.initialRules(),
            catalog,
            admitted,
            admitted,
            false,
            List.of(),
            ScanCounts.NONE,
            Map.of(),
            present,
            List.of(),
            present.total(),
            EpochFacts.Tally.WHOLE);
    return Judgement.of(memory, facts, patches(epoch));
  }

  private Patches patches(long epoch) {
    Holdback holdback = new Holdback(new byte[] {1}, 1);
    return new Patches(grid, new SourceNoise(holdback, Parameters.DEFAULT_K, epoch));
  }
}
