package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.wire.Shedding;
import throng.cloak.Holdback;
import throng.model.Bounds;
import throng.model.Build;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.ClockSource;
import throng.model.Completeness;
import throng.model.Grid;
import throng.model.Parameters;
import throng.proxy.wire.PlotCounts;
import throng.proxy.wire.ScanCounts;
import throng.proxy.wire.TileCounts;

/** More tiles lack phones than the proxies keep plots for, and the first is at the cut. */
class LastPlotsTest {
  private static final int LACKING = 400;

  private final Parameters parameters =
      Parameters.defaults(new Bounds(8, 44, 11, 46), ClockSource.WALL);
  private final Grid grid = parameters.grid(parameters.initialRules());

  @Test
  @ExpectedToFail(
      value = "leak-51: one missing phone can decide whether a tile's spread is measured",
      withExceptions = AssertionError.class)
  void onePhoneSeldomChangesItsSpread() {
    assertThat(IntStream.range(0, 10).filter(at -> spread(at, LACKING) != spread(at, LACKING + 1)))
        .hasSizeLessThan(4);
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
            new ScanCounts(
                Map.of(),
                List.of(),
                List.of(),
                none,
                TileCounts.of(marked),
                PlotCounts.ofFullest(TileCounts.of(markedByPlot)),
                none,
                none,
                none,
                none,
                none,
                none,
                0,
                0,
                false),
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
