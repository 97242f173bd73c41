package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.client.wire.Shedding;
import throng.cloak.Holdback;
import throng.index.area.PatchCover;
import throng.model.Bounds;
import throng.model.Box;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.ClockSource;
import throng.model.Completeness;
import throng.model.Coverage;
import throng.model.Grid;
import throng.model.Parameters;
import throng.model.Rules;
import throng.model.Source;
import throng.proxy.sources.Patches.PatchId;

/**
 * A large cluster takes a census only now and then. Its feed dies as the proxies' tables are lost,
 * so nobody knows where its phones had got to. So many phones are too slow to simulate.
 */
class StaleCensusTest {
  private static final long PHONES = 10_000_000;
  private static final long EPOCH = 180_000_000;

  private final Parameters parameters =
      Parameters.defaults(new Bounds(10, 45, 12, 45.1), ClockSource.WALL);
  private final Rules rules = parameters.initialRules();
  private final Grid grid = parameters.grid(rules);
  private final Patches patches =
      new Patches(grid, new SourceNoise(Holdback.NONE, rules.k(), EPOCH));

  /** In nine epochs, a fast train goes 9 km. */
  @ParameterizedTest
  @CsvSource({"0, false", "9, true"})
  void groundThatThePhonesCouldHaveReachedSinceIsInDoubt(int epochsSinceCensus, boolean doubt) {
    Box district = grid.districtBox(0);
    int y = district.south() + 10;
    int town = grid.nearestTile(district.east() - 10, y);

    Completeness said = afterTheLoss(town, epochsSinceCensus);

    assertThat(in(town, said).complete()).isFalse();
    assertThat(in(grid.nearestTile(district.east() + 10, y), said))
        .isEqualTo(doubt ? Coverage.FALLEN : Coverage.COMPLETE);
    assertThat(in(grid.nearestTile(grid.extent().east() - 10, y), said))
        .isEqualTo(Coverage.COMPLETE);
  }

  private Completeness afterTheLoss(int town, int epochsSinceCensus) {
    Catalog catalog =
        new Catalog(1, List.of(), List.of(), List.of(), List.of())
            .with(CatalogPart.CLUSTER_VERSION, 6)
            .withSource(Source.named("city", null));
    EpochFacts facts =
        new EpochFacts(
            EPOCH,
            EPOCH - 1,
            parameters,
            rules,
            catalog,
            Shedding.ALL,
            Shedding.ALL,
            false,
            List.of(),
            List.of(),
            false,
            EpochFacts.Tally.TABLE_LOST);
    SourceMemory memory =
        new SourceMemory(List.of(completeIn(town, epochsSinceCensus)), List.of(), List.of(), 0);
    return new Shortfall(new Judgement(memory, facts, patches)).state(List.of(), 0).completeness();
  }

  private SourceState completeIn(int town, int epochsSinceCensus) {
    Shares census =
        new Shares(
            EPOCH - 1 - epochsSinceCensus,
            rules,
            patches.upFrom(Patches.tile(town)).map(StaleCensusTest::all).toList());
    long end = parameters.epochs().startMillis(EPOCH);
    return new SourceState(
        "city",
        null,
        true,
        PHONES,
        List.of(),
        false,
        SourceState.Marks.NONE,
        List.of(),
        new Rhythm(end, end, List.of(new Rhythm.Sample(PHONES, 0, 0, 0))),
        null,
        LostRows.NONE,
        Attrition.NONE,
        Absences.NONE,
        new Baseline(EPOCH - 1, PHONES, 0, true, true, Shedding.ALL, 0, census, null, null));
  }

  private static Shares.Share all(PatchId patch) {
    return new Shares.Share(patch.level(), patch.id(), PHONES, 0, 0);
  }

  private Coverage in(int tile, Completeness said) {
    Box area = grid.servedTileBox(tile);
    return new PatchCover(grid, box -> Scenario.shareOf(box, area)).coverage(said, 0);
  }
}
