package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import throng.client.wire.Shedding;
import throng.cloak.Holdback;
import throng.model.Bounds;
import throng.model.Build;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.CloakedObjects;
import throng.model.ClockSource;
import throng.model.Completeness;
import throng.model.Grid;
import throng.model.Parameters;
import throng.proxy.wire.PlotCounts;
import throng.proxy.wire.ScanCounts;
import throng.proxy.wire.TileCounts;

/** More tiles have phones than an epoch can list, and the first is at the cut. */
class LastPlotsTest {
  private static final int LACKING = 400;

  private final Parameters parameters =
      Parameters.defaults(new Bounds(8, 44, 11, 46), ClockSource.WALL);
  private final Grid grid = parameters.grid(parameters.initialRules());

  @Test
  void onePhoneSeldomChangesItsSpread() {
    assertThat(IntStream.range(0, 10).filter(at -> spread(at, LACKING) != spread(at, LACKING + 1)))
        .hasSizeLessThan(4);
  }

  @Test
  void whichTilesHavePlotsDependsOnlyOnWhatIsReleased() {
    assertThat(plotted(399, 400))
        .hasSize(Completeness.MAX_TILES)
        .isEqualTo(plotted(400, 399))
        .isEqualTo(plotted(401, 400));
  }

  /** The first tile and the last release the same, and less than the others. */
  private Set<Integer> plotted(int inFirst, int inLast) {
    PlotCounts.Builder counts = new PlotCounts.Builder();
    CloakedObjects.Builder objects = new CloakedObjects.Builder();
    for (int tile = 0; tile <= Completeness.MAX_TILES; tile++) {
      int phones = tile == 0 ? inFirst : tile == Completeness.MAX_TILES ? inLast : 500;
      counts.addTile(tile, phones);
      counts.addStill(grid, tile, Arrays.copyOf(new int[] {phones}, grid.regionsPerTile(0)));
      objects.add(CloakedObjects.key(grid.region(tile, 0, 0), 0), phones < 500 ? 300 : 400);
    }
    counts.addReleased(grid, objects.build());
    List<TileCounts> byPlot = List.of(counts.build().byPlot());
    return IntStream.rangeClosed(0, Completeness.MAX_TILES)
        .filter(tile -> PlotCounts.within(byPlot, tile)[0] > 0)
        .boxed()
        .collect(Collectors.toSet());
  }

  /** The last tile lacks one phone fewer when the first lacks one more. */
  private int spread(int secret, int lackingInFirst) {
    Map<Integer, Integer> present = new HashMap<>();
    Map<Integer, Integer> marked = new HashMap<>();
    Map<Integer, Integer> markedByPlot = new HashMap<>();
    for (int tile = 0; tile <= Completeness.MAX_TILES; tile++) {
      int last = 2 * LACKING + 1 - lackingInFirst;
      int lacking = tile == 0 ? lackingInFirst : tile == Completeness.MAX_TILES ? last : 500;
      present.put(tile, tile == 0 ? 4000 : 2000);
      marked.put(tile, lacking);
      markedByPlot.put(PlotCounts.plotKey(tile, 0), lacking);
    }
    TileCounts none = TileCounts.NONE;
    TileCounts byPlot = TileCounts.of(Map.of(PlotCounts.plotKey(0, PlotCounts.CORNERS), 2000));
    EpochFacts facts =
        new EpochFacts(
            1,
            0,
            parameters,
            parameters.initialRules(),
            new Catalog(1, List.of(), List.of(), List.of(), List.of())
                .with(CatalogPart.CLUSTER_VERSION, Build.VERSION_8),
            Shedding.ALL,
            Shedding.ALL,
            false,
            List.of(),
            ScanCounts.sum(
                List.of(
                    new ScanCounts(
                        Map.of(),
                        List.of(),
                        List.of(),
                        none,
                        TileCounts.of(marked),
                        TileCounts.of(markedByPlot),
                        none,
                        none,
                        none,
                        none,
                        none,
                        none,
                        0,
                        0,
                        false))),
            Map.of(),
            TileCounts.of(present),
            List.of(byPlot),
            TileCounts.of(present).total(),
            EpochFacts.Tally.WHOLE);
    SourceNoise noise =
        new SourceNoise(new Holdback(new byte[] {(byte) secret}, 1), parameters.k(), 1);
    return Judgement.of(SourceMemory.NONE, facts, new Patches(grid, noise))
        .completeness()
        .tiles()
        .get(0)
        .spread();
  }
}
