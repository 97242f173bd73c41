package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.Feed;
import throng.model.ClockSource;
import throng.proxy.ProxyCluster;
import throng.proxy.sources.Scenario.Reading;
import throng.testkit.SimMachine;

/** Proxies are split, paused or killed, so that reports never reach a tally. */
class LostReportsTest extends TwoTowns {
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
  void aSplitThatMayHideNewPhonesOfAClientThatDeclaresNothingLeavesNoCoverage() {
    startWithNoCarry(1, 5, 10_000);
    Feed brief = cluster.mute("brief");
    for (SimMachine<?> proxy : cluster.proxies.subList(0, 2)) {
      sever("west", proxy.name());
      sever("east", proxy.name());
    }
    split();
    run(2000);
    long epoch = sendOnce(brief, 2 * PHONES);
    run(25_000);

    assertThat(sinceEverywhere())
        .filteredOn(each -> each.epoch() == epoch)
        .singleElement()
        .matches(each -> each.counted() < 0.85 && !each.whole() && !each.numbered());
  }

  /** These faults are beyond the budget and lose tables, so the epoch need not be complete. */
  @Test
  void oneReportOfSuchAClientPutsNoLaterEpochInDoubt() {
    long epoch = sendOneReportAmidFaults();

    assertThat(sinceEverywhere())
        .filteredOn(each -> each.epoch() > epoch)
        .isNotEmpty()
        .allMatch(each -> each.said().share() == 1);
  }

  @Test
  @ExpectedToFail(
      value = "cover-72: lost tables leave no coverage, even with no carry",
      withExceptions = AssertionError.class)
  void norTheCoverageOfItsOwn() {
    long epoch = sendOneReportAmidFaults();

    assertThat(sinceEverywhere())
        .filteredOn(each -> each.epoch() == epoch)
        .singleElement()
        .matches(each -> each.said().share() > 0.999);
  }

  private long sendOneReportAmidFaults() {
    startWithNoCarry(1, 3, 10_000);
    long epoch = sendOnce(cluster.mute("brief"), 1);
    run(1500);
    cluster.proxies.subList(0, 2).forEach(SimMachine::restart);
    run(5000);
    cluster.proxies.get(2).pause();
    cluster.world.schedule(3500, cluster.proxies.get(2)::resume);
    run(25_000);
    return epoch;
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

  /** Has some new phones report once, through a feed that then ends, and gives their epoch. */
  private long sendOnce(Feed feed, int phones) {
    Town passing = town(Town.EAST + 1e-5, phones, feed);
    passing.periodMillis = Town.STEP_MILLIS;
    run(Town.STEP_MILLIS);
    passing.phones = 0;
    close(passing);
    return cluster.parameters.epochs().at(cluster.world.nowMillis());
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
