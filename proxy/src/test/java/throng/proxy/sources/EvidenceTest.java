package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.Feed;
import throng.model.Bounds;
import throng.model.Box;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Coverage;
import throng.model.Epochs;
import throng.model.Exclusion;
import throng.model.Grid;
import throng.model.Place;
import throng.model.RuleChange;
import throng.proxy.ProxyCluster;
import throng.testkit.World;

/** Healthy feeds are not enough for a count to be complete. Its phones must have been heard. */
class EvidenceTest {
  private static final int PHONES = TwoTowns.PHONES;
  private static final String EAST =
      "POLYGON((10.014 45, 10.016 45, 10.016 45.001, 10.014 45.001, 10.014 45))";

  private final TwoTowns towns = new TwoTowns() {};

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSourceThatIsLeftWithAFewPhonesIsNotKnownToBeComplete(boolean restarted) {
    towns.start(towns.cluster.feed("east"));
    towns.declare("east", towns.east);
    if (restarted) {
      towns.kill(towns.east);
      towns.run(40_000);
      towns.east.feed = towns.runOf("east");
    }
    towns.east.dropped = PHONES - 40;
    towns.run(1_200_000);
    towns.assertNoShortCountIsComplete(towns.east);
    assertThat(towns.now(towns.east).said().complete()).isEqualTo(restarted ? false : null);
    towns.assertCompleteThroughout(towns.west);

    towns.retire("east");
    towns.run(60_000);
    assertThat(towns.now(towns.east).said()).isEqualTo(Coverage.COMPLETE);
  }

  @Test
  void aQuarterThatSwitchesOffAtOnceIsInDoubtForMinutes() {
    towns.start(towns.cluster.feed("east"));
    towns.east.phones -= PHONES / 4;
    towns.run(300_000);
    assertThat(towns.now(towns.east).said()).isEqualTo(Coverage.FALLEN);

    towns.run(180_000);
    assertThat(towns.now(towns.east).said()).isEqualTo(Coverage.COMPLETE);
  }

  @Test
  void groundThatWasExcludedIsIncompleteForACarry() {
    excludeTheEastForOneSlot();
  }

  @Test
  @ExpectedToFail("test-25: an area beside newly served ground is incomplete if it shares a tile")
  void butNotTheGroundBesideIt() {
    excludeTheEastForOneSlot();
    Grid grid = towns.cluster.parameters.grid(towns.cluster.parameters.initialRules());
    Box tile = grid.servedTileBox(grid.nearestTile(grid.x(Town.EAST), grid.y(Town.LATITUDE)));
    Box beside = new Box(tile.west(), (int) grid.y(45.002), tile.east(), tile.north());
    assertThat(towns.afterFault())
        .allMatch(each -> towns.scenario.coverage(each, beside).equals(Coverage.COMPLETE));
  }

  private void excludeTheEastForOneSlot() {
    startWithASmallTownAt(Town.EAST);
    long slot = towns.cluster.parameters.epochs().slot(towns.newest().epoch()) + 1;
    Exclusion east = new Exclusion(1, "east", EAST, slot, Place.FOREVER);
    towns.change(catalog -> catalog.with(CatalogPart.EXCLUSIONS, List.of(east)));
    towns.run(slot * Epochs.SLOT_MILLIS + 40_000 - towns.cluster.world.nowMillis());
    towns.change(
        catalog -> catalog.with(CatalogPart.EXCLUSIONS, List.of(east.withSlots(slot, slot + 1))));

    assertIncompleteOnlyAtFirst((slot + 1) * Epochs.SLOT_MILLIS);
  }

  @Test
  void soIsGroundThatWasOutside() {
    towns.use(ProxyCluster.within(1, new Bounds(10, 45, 10.05, 45.02)));
    changeAtTheHour(new Bounds(10, 45, 10.1, 45.02), 30_000);
    startWithASmallTownAt(10.08);

    assertIncompleteOnlyAtFirst(World.START_MILLIS + TwoTowns.HOUR_MILLIS);
  }

  @Test
  void aShorterCarryThatLetsPhonesRunOutIsIncompleteAtOnce() {
    changeAtTheHour(towns.cluster.parameters.bounds(), 20_000);
    towns.build(towns.cluster.feed("east"));
    towns.west.periodMillis = 10_000;
    towns.east.periodMillis = 10_000;
    Town slow = towns.town(Town.EAST + 1e-5, PHONES / 2, towns.east.feed);
    slow.periodMillis = 30_000;
    towns.settle();
    towns.declare("east", towns.east);
    towns.run(World.START_MILLIS + TwoTowns.HOUR_MILLIS + 15_000 - towns.cluster.world.nowMillis());

    towns.assertNoShortCountIsComplete(towns.east);
    towns.assertCompleteThroughout(towns.west);
  }

  /** It is too small for its new phones to break a rule of their source. */
  private void startWithASmallTownAt(double longitude) {
    Feed feed = towns.cluster.feed("both");
    towns.west = towns.town(Town.WEST, 4 * PHONES, feed);
    towns.west.periodMillis = 10_000;
    towns.east = towns.town(longitude, 300, feed);
    towns.east.periodMillis = 30_000;
    towns.settle();
  }

  /** Leaves two minutes until then. */
  private void changeAtTheHour(Bounds bounds, long carryMillis) {
    long hour = towns.cluster.parameters.epochs().at(World.START_MILLIS + TwoTowns.HOUR_MILLIS);
    RuleChange was = RuleChange.initial(towns.cluster.parameters);
    List<RuleChange> changes =
        List.of(new RuleChange(hour, bounds, was.k(), carryMillis, was.retentionMillis()));
    towns.change(
        old ->
            new Catalog(
                old.version(),
                old.nodes(),
                old.places(),
                old.keys(),
                old.revoked(),
                old.gaps(),
                changes,
                old.parts()));
    towns.cluster.world.runFor(TwoTowns.HOUR_MILLIS - 120_000);
  }

  private void assertIncompleteOnlyAtFirst(long fromMillis) {
    towns.run(fromMillis + 5000 - towns.cluster.world.nowMillis());
    towns.before = towns.released().size();
    towns.run(40_000);

    towns.assertNoShortCountIsComplete(towns.east);
    assertThat(towns.now(towns.east).said()).isEqualTo(Coverage.COMPLETE);
    towns.assertCompleteThroughout(towns.west);
  }
}
