package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.FeedSource;
import throng.client.Report;
import throng.client.wire.FeedProtocol;
import throng.client.wire.FeedProtocol.Due;
import throng.client.wire.FeedProtocol.Progress;
import throng.client.wire.Origin;
import throng.model.ClockSource;
import throng.model.Completeness;
import throng.model.Coverage;
import throng.model.Role;
import throng.net.rpc.Network;
import throng.proxy.ProxyCluster;
import throng.proxy.sources.Scenario.Reading;
import throng.testkit.SimMachine;

/** Phones that switch off or move on while their feeds are well make no area incomplete. */
class SwitchedOffPhonesTest extends TwoTowns {
  @ParameterizedTest
  @ValueSource(ints = {0, 1000})
  void howeverFastTheyGo(int graceMillis) {
    use(ProxyCluster.withGrace(1, graceMillis));
    start(cluster.feed("east"));
    long first = cluster.parameters.epochs().at(cluster.world.nowMillis());
    for (int epoch = 0; epoch < 10; epoch++) {
      east.phones = east.phones * 94 / 100;
      run(10_000);
    }
    east.phones /= 2;
    run(70_000);

    assertCompleteUntilFallen(east, "east");
    // The third step takes them past 15%, once most of its phones have run out, two epochs later.
    assertThat(since(east))
        .filteredOn(each -> each.epoch() < first + 4)
        .allMatch(each -> each.said().equals(Coverage.COMPLETE));
  }

  /** The caller's thread goes on giving it reports. */
  @Test
  void evenJustAfterAFeedsOwnThreadWasShortOfACore() {
    start(cluster.feed("east"));
    east.phones -= PHONES / 20;
    run(3000);
    cluster.world.machine("east").pause();
    run(1500);
    cluster.world.machine("east").resume();
    run(60_000);

    assertCompleteThroughout(east);
  }

  @ParameterizedTest
  @CsvSource({"false, 500", "true, 500", "false, 3000"})
  void andFourteenPercentAtOnceLeaveNoDoubt(boolean polled, int batchMillis) {
    build(cluster.feed("east"));
    east.phones = 5 * PHONES;
    east.polled = polled;
    east.batchMillis = batchMillis;
    run(40_000);
    settle();
    east.phones = east.phones * 86 / 100;
    run(100_000);

    assertCompleteThroughout(east);
  }

  @ParameterizedTest
  @CsvSource({"true, 20000, 500", "true, 10000, 500", "true, 7000, 500", "false, 20000, 3000"})
  void evenBetweenBatches(boolean polled, int periodMillis, int batchMillis) {
    build(cluster.feed("east"));
    east.polled = polled;
    east.periodMillis = periodMillis;
    east.batchMillis = batchMillis;
    east.churn = 6;
    run(40_000);
    settle();
    run(100_000);
    assertCompleteThroughout(east);
    east.phones /= 2;
    run(100_000);

    assertCompleteUntilFallen(east, "east");
  }

  @Test
  @ExpectedToFail(
      value = "cover-71: a crowd that goes while a long batch is due reads false for two epochs",
      withExceptions = AssertionError.class)
  void evenBetweenBatchesThatAreOverAnEpochApart() {
    try {
      evenBetweenBatches(false, 10_000, 13_000);
    } finally {
      // The needless false has a coverage, which is not right either.
      unseen = epochsSinceFault();
    }
  }

  @Test
  void evenIfTheFeedStandsStillThroughAnEpochsEnd() {
    build(cluster.feed("east"));
    east.periodMillis = 10_000;
    east.churn = 24;
    settle();
    run(9500);
    east.heldUntil = cluster.world.nowMillis() + 2000;
    cluster.world.machine("east").pause();
    run(2000);
    cluster.world.machine("east").resume();
    run(70_000);

    assertCompleteThroughout(east);
  }

  @Test
  void evenIfAFewOfItsRowsAreLost() {
    start(cluster.feed("east"));
    east.phones = PHONES / 2;
    run(10_000);
    // Another run of its source says that it sent three rows, which never came.
    Network network = cluster.world.client("other", Role.FEED).network();
    long epoch = cluster.parameters.epochs().at(cluster.world.nowMillis());
    Origin origin = FeedSource.named("east").origin("other");
    Progress told =
        new Progress(
            origin.feed(1), 1, epoch + 1, false, origin, List.of(new Due(epoch, 3, 0)), List.of());
    cluster.world.await(
        network.call(cluster.proxies.get(0).node(), FeedProtocol.PROGRESS, told, 5000));
    run(60_000);

    assertCompleteUntilFallen(east, "east");
  }

  @Test
  void evenIfAFewComeBackMuchLater() {
    start(cluster.feed("east"));
    east.phones = PHONES * 98 / 100;
    run(1_200_000);
    east.phones = PHONES;
    run(120_000);

    assertCompleteThroughout(east);
  }

  @Test
  void evenIfATownThatWasOffBeforeSwitchesOffAgain() {
    switchATownOffTwice(300_000);
  }

  @Test
  @ExpectedToFail(
      value = "cover-71: a town that switches off twice in four minutes reads as lapsed",
      withExceptions = AssertionError.class)
  void andIfItWasOnForOnlyTwoMinutes() {
    switchATownOffTwice(120_000);
  }

  private void switchATownOffTwice(long onMillis) {
    west = town(Town.WEST, 3 * PHONES, cluster.feed("west"));
    east = town(Town.EAST, 60, west.feed);
    east.periodMillis = 10_000;
    settle();
    for (int phones : new int[] {0, 60, 0}) {
      east.phones = phones;
      run(phones == 0 ? 120_000 : onMillis);
    }

    assertCompleteThroughout(east);
  }

  @Test
  void evenIfTheyHadNoPosition() {
    start(cluster.feed("east"));
    Town poor = town(Town.EAST + 1e-5, PHONES, east.feed);
    poor.spoil = Flaw.POOR_FIX;
    poor.spoiledPercent = 101;
    run(60_000);
    assertThat(now(east).whole()).isFalse();
    poor.phones = 0;
    run(50_000);

    assertThat(now(east).said()).isEqualTo(Coverage.COMPLETE);
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void evenThroughARollingRestart(long seed) {
    use(ProxyCluster.withDefaults(seed, seed % 2 == 0 ? 3 : 5, 10_000, ClockSource.WALL));
    build(cluster.feed("east"));
    east.periodMillis = 10_000;
    east.lagMillis = 2000;
    east.churn = 24;
    settle();
    for (SimMachine<?> proxy : cluster.proxies) {
      run(Town.STEP_MILLIS * cluster.world.random().nextInt(20));
      if (seed % 4 < 2) {
        proxy.crash();
        run(3000);
        proxy.start();
      } else {
        proxy.pause();
        run(3000);
        proxy.resume();
      }
      run(25_000);
    }

    assertCompleteThroughout(east);
    assertCompleteThroughout(west);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aCrowdThatMovesOnIsNotMissedWhenAnotherFeedIsReplaced(int proxiesRestarted) {
    start(cluster.feed("east"));
    for (int step = 0; step < 16; step++) {
      if (step == 2) {
        kill(east);
        east.feed = runOf("east");
        restart(proxiesRestarted, false);
      }
      for (int phone = 0; phone < 10; phone++) {
        double longitude = 10.001 + 0.005 * (step % 4);
        double latitude = step < 2 ? 45.0098 : 45.005;
        cluster.send(
            west.feed,
            new Report("t" + phone, cluster.world.nowMillis(), latitude, longitude, 0, 0));
      }
      run(10_000);
    }

    assertThat(since(west).subList(8, 15)).allMatch(Reading::whole);
    assertThat(newest().totals().completeness()).contains(Completeness.COMPLETE);
  }
}
