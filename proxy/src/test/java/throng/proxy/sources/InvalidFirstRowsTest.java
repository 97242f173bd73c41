package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Report;
import throng.model.Bounds;
import throng.model.Coverage;
import throng.proxy.ProxyCluster;

/** A row that can't be counted is missed for as long as it would have stood. */
class InvalidFirstRowsTest extends TwoTowns {
  /** They are 1.5% of their source, and 12% of their town. */
  @Test
  void phonesThatNeverHadAPositionMayAllBeInOneTown() {
    west = town(Town.WEST, 7 * PHONES / 2, cluster.feed("city"));
    east = town(Town.EAST, PHONES / 2, west.feed);
    east.spoil = Flaw.NO_PLACE;
    east.spoiledPercent = 12;
    run(90_000);

    assertNoShortCountIsComplete(east);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRowWithNoIdIsALossThoughItsPositionIsSwappedOrHalfUnset(boolean swapped) {
    west = town(Town.WEST, PHONES, cluster.feed("city"));
    west.spoil =
        good -> new Report("NULL", good.timeMillis(), swapped ? good.lon() : 0, good.lat(), 0, 0);
    west.spoiledPercent = 101;
    east = town(Town.WEST + 1e-5, 9 * PHONES, west.feed);
    run(90_000);

    assertThat(sinceEverywhere()).hasSizeGreaterThan(5).noneMatch(Scenario.Reading::whole);
  }

  @Test
  void rowsThatShareAPlaceholderIdAreNotOnePhone() {
    west = town(Town.WEST, PHONES, cluster.feed("city"));
    west.spoil = good -> new Report("unknown-0", good.timeMillis(), Double.NaN, Double.NaN, 0, 0);
    west.spoiledPercent = 101;
    east = town(Town.WEST + 1e-5, 9 * PHONES, west.feed);
    run(90_000);

    assertThat(sinceEverywhere()).hasSizeGreaterThan(5).noneMatch(Scenario.Reading::whole);
  }

  /** Each kind is under 1% of the rows, and together they keep out 2.7% of the phones. */
  @ParameterizedTest
  @CsvSource({"81, 81, 81", "135, 27, 81", "160, 0, 81"})
  void allKindsOfThemAreOneLoss(int noId, int noPosition, int neither) {
    use(ProxyCluster.lifeSize(1, new Bounds(10, 45, 10.2, 45.01), Long.MAX_VALUE));
    west = town(Town.WEST, 9000 - noId - noPosition - neither, cluster.feed("city"));
    spoiled(noId, Flaw.NO_PHONE);
    spoiled(noPosition, Flaw.NO_PLACE);
    spoiled(neither, good -> Flaw.NO_PHONE.apply(Flaw.NO_PLACE.apply(good)));
    run(180_000);

    assertThat(sinceEverywhere()).hasSizeGreaterThan(10).noneMatch(Scenario.Reading::whole);
  }

  private void spoiled(int phones, UnaryOperator<Report> flaw) {
    east = town(Town.WEST + 1e-5 * scenario.towns.size(), phones, west.feed);
    east.spoil = flaw;
    east.spoiledPercent = 101;
  }

  /** A tenth more phones arrive, and only their second reports can be read. */
  @ParameterizedTest
  @CsvSource({"true, false, true", "true, true, false", "false, false, true", "false, true, true"})
  void aBurstOfThemIsNotForgottenAtOnce(boolean named, boolean placed, boolean timed) {
    use(ProxyCluster.withCarry(600_000, 30, Long.MAX_VALUE));
    west = town(Town.WEST, PHONES, cluster.feed("city"));
    west.periodMillis = 300_000;
    run(600_000);
    settle();
    east = town(Town.WEST + 1e-5, PHONES / 10, west.feed);
    east.spoiledPercent = 101;
    east.spoil =
        good ->
            new Report(
                named ? good.phone() : "NULL",
                timed ? good.timeMillis() : Long.MAX_VALUE,
                placed ? good.lat() : Double.NaN,
                good.lon(),
                0,
                0);
    run(20_000);
    east.feed = null;
    run(280_000);

    assertThat(sinceEverywhere())
        .filteredOn(each -> each.counted() < 1 - DOUBT)
        .hasSizeGreaterThan(10)
        .noneMatch(Scenario.Reading::whole);
    east.spoiledPercent = 0;
    east.feed = west.feed;
    run(named ? 60_000 : 400_000);
    assertThat(scenario.everywhere(newest()).said()).isEqualTo(Coverage.COMPLETE);
  }
}
