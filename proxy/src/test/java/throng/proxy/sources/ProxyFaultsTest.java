package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.ClockSource;
import throng.model.SourceRule;
import throng.proxy.ProxyCluster;
import throng.proxy.sources.Scenario.Reading;
import throng.testkit.SimMachine;

/** The proxies lose reports, tables or their ledger, or shed, with or without a dead feed. */
class ProxyFaultsTest extends TwoTowns {
  @ParameterizedTest
  @CsvSource({"2, false", "3, false", "3, true"})
  void afterTablesAreLostItIsIncompleteForACarry(int proxies, boolean disksLost) {
    start(cluster.feed("east"));
    restart(proxies, disksLost);
    run(100_000);

    assertThat(sinceEverywhere()).filteredOn(each -> !each.whole()).hasSizeBetween(3, 5);
    assertThat(sinceEverywhere()).allMatch(each -> disksLost || each.numbered());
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
    assertThat(now(east).numbered()).isEqualTo(!disksLost);
    assertThat(now(west).whole()).isEqualTo(!disksLost);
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

  /** The two go on giving receipts for their shards, which the others never get. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shardsThatStayCutOffAreNotTakenToHaveComeBack(boolean library) {
    use(ProxyCluster.withDefaults(1, 5, 10_000, ClockSource.WALL));
    start(eastern(library));
    split();
    run(150_000);

    assertThat(sinceEverywhere()).hasSizeGreaterThan(10).anyMatch(each -> each.counted() < 0.9);
  }

  @ParameterizedTest
  @MethodSource("fewSeeds")
  void aSplitShowsInTheEpochInWhichItBegins(long seed) {
    startWithNoCarry(seed, 5, 10_000);
    cluster.world.schedule(cluster.world.random().nextInt(10_000), this::split);
    run(40_000);

    assertThat(sinceEverywhere()).anyMatch(each -> each.counted() < 0.7);
  }

  @Test
  void aFeedOnTheFarSideOfASplitIsMissed() {
    startWithNoCarry(1, 5, 10_000);
    split();
    cluster.proxies.subList(0, 2).forEach(proxy -> sever("west", proxy.name()));
    cluster.proxies.subList(2, 5).forEach(proxy -> sever("east", proxy.name()));
    run(50_000);

    assertThat(now(east).whole()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"1000, true", "60000, true", "60000, false"})
  void soIsOneThatDoesNotOutliveEveryProxy(int downMillis, boolean disksLost) {
    startWithNoCarry(1, 3, 10_000);
    kill(east);
    cluster.proxies.forEach(SimMachine::crash);
    if (disksLost) {
      cluster.ledger.wipe();
    }
    run(downMillis);
    before = released().size();
    cluster.proxies.forEach(SimMachine::start);
    run(50_000);

    assertThat(since(east)).hasSizeGreaterThan(2).noneMatch(Reading::whole);
  }

  @ParameterizedTest
  @MethodSource("manySeeds")
  void noFaultsOfTheProxiesHideALoss(long seed) {
    startWithNoCarry(seed, seed % 3 == 0 ? 3 : 5, 2000);
    for (int faults = 1 + cluster.world.random().nextInt(6); faults > 0; faults--) {
      cluster.world.schedule(cluster.world.random().nextInt(6000), this::failSome);
    }
    run(26_000);

    assertWholeNow();
  }

  @Test
  void twoProxiesThatAreOnlyDownCostNothing() {
    use(new ProxyCluster(1, 5, 10_000, ClockSource.WALL));
    cluster.proxies.subList(0, 2).forEach(SimMachine::crash);
    build(cluster.mute("east"));
    scenario.towns.forEach(town -> town.periodMillis = 10_000);
    settle();
    run(40_000);

    assertWholeThroughout();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 5})
  void proxiesThatStandStillThroughAnEpochsEndHideNothing(int paused) {
    startWithNoCarry(1, 5, 10_000);
    run(5000);
    for (SimMachine<?> proxy : cluster.proxies.subList(0, paused)) {
      proxy.pause();
      cluster.world.schedule(9_000, proxy::resume);
    }
    run(45_000);

    assertWholeNow();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFeedThatIsHeldUpDoesNotVouchForTheLittleThatItSent(boolean cutOff) {
    startWithNoCarry(1, 3, 10_000);
    run(2000);
    if (cutOff) {
      cluster.world.isolate(List.of("east"));
      run(12_000);
      cluster.world.heal();
    } else {
      cluster.world.machine("east").pause();
      silence(8000);
      cluster.world.machine("east").resume();
    }
    run(35_000);

    assertShortAndNumbered();
  }

  static LongStream fewSeeds() {
    return LongStream.range(0, 20);
  }

  static LongStream manySeeds() {
    return LongStream.range(0, Long.getLong("seeds", 150));
  }

  /** Each phone then counts only in the epoch of its report, so every lost report shows. */
  private void startWithNoCarry(long seed, int proxies, long epochMillis) {
    use(new ProxyCluster(seed, proxies, epochMillis, ClockSource.WALL));
    build(cluster.feed("east"));
    for (Town town : scenario.towns) {
      town.periodMillis = epochMillis;
      town.phones = epochMillis < 10_000 ? 200 : PHONES;
    }
    run(4 * epochMillis - cluster.world.nowMillis() % epochMillis);
    assertWholeNow();
    before = released().size();
  }

  /** Cuts two proxies off from the other three. Feeds still reach them all. */
  private void split() {
    for (SimMachine<?> minor : cluster.proxies.subList(0, 2)) {
      cluster.ledger.cutOff().add(minor.name());
      cluster.proxies.subList(2, 5).forEach(major -> sever(minor.name(), major.name()));
    }
  }

  /** Kills, pauses or cuts off some proxies together, for up to 6 s. */
  private void failSome() {
    RandomGenerator random = cluster.world.random();
    List<? extends SimMachine<?>> some =
        cluster.proxies.stream().filter(each -> each.isUp() && random.nextBoolean()).toList();
    int millis = random.nextInt(6000);
    switch (random.nextInt(3)) {
      case 0 -> {
        some.forEach(SimMachine::crash);
        cluster.world.schedule(
            millis, () -> some.stream().filter(each -> !each.isUp()).forEach(SimMachine::start));
      }
      case 1 -> {
        some.forEach(SimMachine::pause);
        cluster.world.schedule(
            millis, () -> some.stream().filter(SimMachine::isUp).forEach(SimMachine::resume));
      }
      default -> {
        for (SimMachine<?> other : cluster.proxies) {
          if (!some.contains(other)) {
            some.forEach(one -> sever(one.name(), other.name()));
          }
        }
        cluster.world.schedule(millis, cluster.world::heal);
      }
    }
  }

  private void sever(String one, String other) {
    cluster.world.cut(one, other);
    cluster.world.cut(other, one);
  }
}
