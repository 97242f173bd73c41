package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.model.SourceRule;
import throng.proxy.ProxyCluster;
import throng.proxy.sources.Scenario.Reading;

/** A feed refuses the bad rows of all phones, and sends the good rows of only some of them. */
class ShedBadRowsTest extends TwoTowns {
  private static final int SURGE = 20 * PHONES;

  @ParameterizedTest
  @EnumSource(names = {"LATE", "FUTURE", "NO_PHONE"})
  void halfAPercentOfBadRowsStaysWithinTheSlack(Flaw flaw) {
    use(ProxyCluster.inRacks(1, "   ", 2000));
    west = town(Town.WEST, 2 * PHONES, cluster.feed("west"));
    east = town(Town.WEST + 1e-5, 0, west.feed);
    scenario.towns.forEach(each -> each.periodMillis = 10_000);
    east.spoil = flaw;
    east.spoiledPercent = 101;
    settle();
    west.phones = SURGE;
    east.phones = SURGE / 200;
    run(20_000);

    for (int epoch = 0; epoch < 5; epoch++) {
      run(10_000);
      assertThat(failed("west")).containsExactly(SourceRule.SHED);
    }
    assertThat(now(west).counted()).isLessThan(0.2);
    assertThat(sinceEverywhere()).allMatch(Reading::numbered);

    east.phones = SURGE / 50;
    run(40_000);
    assertThat(failed("west")).contains(SourceRule.REFUSED);
  }

  @Test
  void refusedPhonesAreMissingWhileOthersAreShed() {
    refuseSomeWhileOthersAreShed();

    assertThat(failed("east")).contains(SourceRule.REFUSED);
    assertThat(now(west).whole()).isFalse();
    assertThat(now(west).counted()).isLessThan(now(east).counted() - 2 * DOUBT);
  }

  @Test
  @ExpectedToFail(
      value = "cover-72: refused phones have no coverage while others are shed",
      withExceptions = AssertionError.class)
  void butOnlyAsFarAsTheyWouldHaveBeenTaken() {
    refuseSomeWhileOthersAreShed();

    assertThat(now(west)).matches(Reading::numbered);
  }

  private void refuseSomeWhileOthersAreShed() {
    use(ProxyCluster.inRacks(1, "   ", 4000));
    start(cluster.feed("east"));
    for (Town town : scenario.towns) {
      town.periodMillis = 10_000;
      town.phones = SURGE / 2;
    }
    run(40_000);
    Town refused = town(Town.WEST + 1e-5, 2 * PHONES, east.feed);
    refused.periodMillis = east.periodMillis;
    refused.spoil = Flaw.FUTURE;
    refused.spoiledPercent = 101;
    run(35_000);
    // For a carry, the rows of phones that were never counted might be copies.
    unseen = lastEpochs(3);
    run(30_000);
  }
}
