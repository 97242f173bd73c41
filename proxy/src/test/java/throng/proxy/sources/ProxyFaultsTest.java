package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.model.SourceRule;
import throng.proxy.ProxyCluster;
import throng.proxy.decisions.LedgerState;
import throng.proxy.sources.Scenario.Reading;
import throng.testkit.SimMachine;

/** The proxies lose their tables or their ledger, or shed, with or without a dead feed. */
class ProxyFaultsTest extends TwoTowns {
  @ParameterizedTest
  @CsvSource({"2, false", "3, false", "3, true"})
  void afterTablesAreLostItIsIncompleteForACarry(int proxies, boolean disksLost) {
    start(cluster.feed("east"));
    restart(proxies, disksLost);
    run(100_000);

    assertThat(sinceEverywhere()).filteredOn(each -> !each.whole()).hasSizeBetween(3, 5);
    assertWholeNow();
  }

  @ParameterizedTest
  @CsvSource({"false, 100, 0", "true, 100, 0", "false, 95, 0", "true, 95, 0", "false, 97, 10000"})
  void feedsThatRestartWithTheProxiesAreCompleteAgain(
      boolean disksLost, int percent, int laterMillis) {
    start(cluster.feed("east"));
    run(laterMillis);
    kill(east);
    restart(3, disksLost);
    east.phones = PHONES * percent / 100;
    east.feed = runOf("east");
    run(80_000);
    unseen = percent < 100 ? epochsSinceFault() : Set.of();

    assertThat(since(east)).noneMatch(each -> each.whole() && each.counted() < 1 - DOUBT);
    assertWholeNow();
  }

  @Test
  void soAreThoseThatSendInBatches() {
    build(cluster.feed("east"));
    east.polled = true;
    run(20_000);
    settle();
    restart(3, false);
    run(65_000);
    before = released().size();
    run(40_000);

    assertWholeThroughout();
  }

  @ParameterizedTest
  @CsvSource({"0, false, 60000", "2, false, 60000", "3, false, 0", "3, true, 0", "3, true, 60000"})
  void aDeadFeedsTownIsNeverWholeUntilItReports(int proxies, boolean disksLost, long deadMillis) {
    start(cluster.feed("east"));
    kill(east);
    run(deadMillis);
    restart(proxies, disksLost);
    run(30_000);
    close(west);
    west.feed = runOf("west");
    run(60_000);
    west.phones = PHONES / 10;
    run(HOUR_MILLIS + 60_000);
    // Lost tables leave no trace of where its phones were.
    assertThat(now(east).numbered()).isEqualTo(proxies == 0);
    assertThat(now(west).whole()).isEqualTo(proxies == 0);
    east.feed = runOf("east");
    run(70_000);

    assertWholeNow();
  }

  @Test
  void norIsASmallOnesThatDiesWithTheLedger() {
    west = town(Town.WEST, 10 * PHONES, cluster.feed("west"));
    east = town(Town.EAST, 50, cluster.feed("east"));
    settle();
    kill(east);
    restart(3, true);
    run(80_000);

    assertThat(failed("east")).containsExactly(SourceRule.SILENT);
  }

  @ParameterizedTest
  @CsvSource({"20000, true", "40000, true", "18000, false"})
  void aSecondOutageEndsLikeTheFirst(int millisBetween, boolean feedDiesAgain) {
    start(cluster.feed("east"));
    kill(east);
    restart(3, false);
    east.feed = runOf("east");
    run(millisBetween);
    if (feedDiesAgain) {
      kill(east);
    }
    restart(3, false);
    run(90_000);
    assertThat(now(east).whole()).isEqualTo(!feedDiesAgain);
    east.feed = feedDiesAgain ? runOf("east") : east.feed;
    run(60_000);

    assertWholeNow();
  }

  @ParameterizedTest
  @ValueSource(strings = {"third", "east"})
  void aFeedThatClosesForGoodMeanwhileIsWaitedForUntilItIsRetired(String source) {
    build(cluster.feed("east"));
    Town third = town(Town.WEST + 0.005, PHONES, runOf(source));
    settle();
    close(third);
    run(15_000);
    kill(east);
    restart(3, false);
    east.feed = runOf("east");
    run(80_000);
    assertThat(failed(source)).containsExactly(SourceRule.SILENT);
    third.phones = 0;
    run(40_000);
    unseen = lastEpochs(5);
    retire(source);
    run(60_000);

    assertWholeNow();
  }

  @Test
  void aSurgeThatIsShedHasACoverageAndIsCompleteACarryAfterIt() {
    use(ProxyCluster.inRacks(1, "   ", 2000));
    west = town(Town.WEST, 2 * PHONES, cluster.feed("west"));
    west.periodMillis = 10_000;
    settle();
    west.phones = 10 * PHONES;
    run(80_000);
    assertThat(failed("west")).containsExactly(SourceRule.SHED);
    assertThat(sinceEverywhere()).allMatch(Reading::numbered);
    west.phones = 2 * PHONES;
    run(20_000);
    unseen = lastEpochs(2);
    run(50_000);

    assertWholeNow();
  }

  @Test
  void sheddingIsRememberedForACarryOfMoreEpochsThanTheLedgerKeeps() {
    use(ProxyCluster.withLongCarry(150, 500));
    long epoch = cluster.parameters.epochMillis();
    Feed feed = cluster.feed("west");
    for (int each = 0; each < LedgerState.RECENT + 20; each++) {
      cluster.sendCrowd(feed, each < 3 ? 2000 : 20, cluster.world.nowMillis());
      run(epoch);
    }

    assertThat(failed("west")).contains(SourceRule.SHED);
  }

  @Test
  void refusedRowsAreRememberedThroughARollingRestartWithinALongCarry() {
    use(ProxyCluster.withLongCarry(30, Long.MAX_VALUE));
    build(cluster.feed("east"));
    east.periodMillis = 280_000;
    run(280_000);
    settle();
    east.spoil = Flaw.NO_PHONE;
    east.spoiledPercent = 100;
    run(40_000);
    east.spoiledPercent = 0;
    for (SimMachine<?> proxy : cluster.proxies) {
      proxy.restart();
      run(30_000);
    }
    run(260_000);

    assertThat(since(east)).anyMatch(each -> each.counted() < 0.9);
    assertWholeNow();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOverloadDoesNotMakeADeadFeedsPhonesFewer(boolean ebbsSlowly) {
    use(ProxyCluster.inRacks(1, "   ", 2000));
    build(cluster.feed("east"));
    east.phones = 3 * PHONES;
    settle();
    kill(east);
    run(50_000);
    west.phones = 12 * PHONES;
    run(40_000);
    while (ebbsSlowly && west.phones > 9 * PHONES) {
      west.phones -= west.phones / 160;
      run(10_000);
    }
    west.phones = PHONES;
    run(110_000);
    assertThat(now(east).said().share()).isZero();
    east.feed = runOf("east");
    run(80_000);

    assertWholeNow();
  }
}
