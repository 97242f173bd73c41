package throng.proxy.coverage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.Report;
import throng.model.Box;
import throng.model.Grid;
import throng.proxy.ProxyCluster;

/** A loss shows where it is: in its own cell, or in the total alone if it has no position. */
class PlaceOfLossTest extends TwoTowns {
  private static final UnaryOperator<Report> POOR_FIX =
      each -> new Report(each.phone(), each.timeMillis(), each.lat(), each.lon(), 0, 0, 5000);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLossShowsInItsOwnPartOfATile(boolean lagging) {
    startInOneTile(0.002);
    if (lagging) {
      east.lagMillis = 60_000;
    } else {
      killEast();
    }
    run(100_000);

    assertThat(east.coverageOfCell(newest())).isLessThan(DOUBT);
    assertThat(west.coverageOfCell(newest())).isGreaterThan(1 - DOUBT);
    assertThat(east.coverage(newest())).isCloseTo(0.5, within(DOUBT));
  }

  @Test
  void onlyAManifestThatListsALossHasFineCoverage() {
    startInOneTile(0.002);
    assertThat(ProxyCluster.coverage(newest()).fine()).isFalse();
    killEast();
    run(50_000);

    assertThat(ProxyCluster.coverage(newest()).fine()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 100})
  void phonesWithNoPositionAreMissingFromTheWholeServiceArea(int percent) {
    west = new Town(cluster, Town.WEST, PHONES, cluster.feed("west"));
    east = new Town(cluster, Town.EAST, PHONES, cluster.feed("east"));
    east.spoil = POOR_FIX;
    east.spoiledPercent = percent;
    run(60_000);
    before = released().size();
    killEast();
    run(80_000);

    afterFault().forEach(this::assertOverall);
    assertThat(newest().coverage()).isCloseTo(0.5, within(DOUBT));
    assertThat(west.coverage(newest())).isGreaterThan(1 - DOUBT);
  }

  @Test
  void countedPhonesWithNoPositionAreInTheWholeServiceAreasCoverage() {
    west = new Town(cluster, Town.WEST, PHONES, cluster.feed("west"));
    east = new Town(cluster, Town.EAST, PHONES, cluster.feed("east"));
    west.spoil = POOR_FIX;
    west.spoiledPercent = 50;
    run(60_000);
    killEast();
    run(50_000);

    assertThat(newest().coverage()).isCloseTo(0.5, within(DOUBT));
  }

  @Test
  void phonesWithNoPositionThatSwitchOffAreNotMissing() {
    start(cluster.feed("east"));
    Town poor = new Town(cluster, Town.EAST + 1e-5, PHONES, east.feed);
    poor.spoil = POOR_FIX;
    poor.spoiledPercent = 100;
    Town.run(60_000, west, east, poor);
    run(60_000);

    assertThat(afterFault()).allMatch(each -> each.coverage() == 1);
  }

  @Test
  @ExpectedToFail(
      value = "cover-4: a loss is spread over its cell",
      withExceptions = AssertionError.class)
  void aLossShowsInItsOwnPartOfACell() {
    startInOneTile(0.0002);
    killEast();
    run(50_000);
    Grid grid = cluster.parameters.grid(cluster.parameters.initialRules());
    int x = (int) grid.x(Town.EAST);
    Box strip = new Box(x - 500, 0, x + 500, grid.extent().north());

    assertThat(Town.coverage(ProxyCluster.coverage(newest()), 0, grid, strip)).isLessThan(DOUBT);
  }

  @Test
  @ExpectedToFail(
      value = "cover-8: a phone with no position is in no town",
      withExceptions = AssertionError.class)
  void phonesWithNoPositionAreMissingFromTheirTown() {
    west = new Town(cluster, Town.EAST + 1e-5, PHONES, cluster.feed("west"));
    east = new Town(cluster, Town.EAST, PHONES, cluster.feed("east"));
    east.spoil = POOR_FIX;
    east.spoiledPercent = 100;
    run(60_000);
    killEast();
    run(50_000);

    assertThat(east.coverage(newest())).isLessThan(0.6);
  }

  private void startInOneTile(double degreesApart) {
    west = new Town(cluster, Town.EAST - degreesApart, PHONES, cluster.feed("west"));
    east = new Town(cluster, Town.EAST, PHONES, cluster.feed("east"));
    run(40_000);
  }
}
