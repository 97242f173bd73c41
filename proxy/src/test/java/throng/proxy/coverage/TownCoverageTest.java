package throng.proxy.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.client.Report;
import throng.client.wire.FeedProtocol;
import throng.client.wire.FeedProtocol.Due;
import throng.client.wire.FeedProtocol.Progress;
import throng.client.wire.Origin;
import throng.model.ClockSource;
import throng.model.EpochCoverage;
import throng.model.Role;
import throng.net.node.NodeContext;
import throng.net.rpc.Network;
import throng.proxy.ProxyCluster;
import throng.proxy.clock.FeedLeases;
import throng.testkit.SimMachine;

/** Holds each town's coverage to its own truth, through faults of its feed and of the proxies. */
class TownCoverageTest extends TwoTowns {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSourceThatReturnsLateInAnEpochLacksThePhonesThatHaveYetToReport(boolean library) {
    start(library ? cluster.feed("east") : cluster.mute("east"));
    Feed feed = east.feed;
    east.feed = null;
    cluster.world.machine("east").pause();
    run(48_000);
    cluster.world.machine("east").resume();
    east.feed = feed;
    run(60_000);

    assertTrueThroughout();
    assertThat(newest().coverage()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"true, 40000", "true, 33000", "false, 33000", "true, -3600000"})
  void aFeedThatRunsBehindOrAheadLacksThePhonesThatItRefuses(boolean library, long lagMillis) {
    start(library ? cluster.feed("east") : cluster.mute("east"));
    east.lagMillis = lagMillis;
    run(80_000);
    assertThat(newest().coverage()).isLessThan(0.7);
    east.lagMillis = 0;
    run(60_000);

    assertTrueThroughout();
    assertThat(newest().coverage()).isOne();
  }

  @Test
  void aDeadFeedShowsInItsOwnTownAndNotInTheOther() {
    start(cluster.feed("east"));
    killEast();
    run(60_000);

    assertThat(east.coverage(newest())).isLessThan(DOUBT);
    assertThat(west.coverage(newest())).isGreaterThan(1 - DOUBT);
  }

  @ParameterizedTest
  @CsvSource({"2, false", "3, false", "3, true"})
  void afterTablesAreLostItIsUnknownForAtMostTwoCarries(int proxies, boolean disksLost) {
    start(cluster.feed("east"));
    restart(proxies, disksLost);
    run(100_000);

    assertTrueOrUnknown();
    assertThat(afterFault()).filteredOn(each -> Double.isNaN(each.coverage())).hasSizeBetween(3, 6);
    assertThat(newest().coverage()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void feedsThatRestartWithTheProxiesEndTheUnknown(boolean disksLost) {
    start(cluster.feed("east"));
    killEast();
    restart(3, disksLost);
    east.feed = cluster.feed("again");
    run(100_000);

    assertTrueOrUnknown();
    assertThat(newest().coverage()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"0, false, 60000", "2, false, 60000", "3, false, 0", "3, true, 60000"})
  void aDeadFeedsTownIsNeverEmptyAndWholeButIsWholeOnceItReports(
      int proxies, boolean disksLost, long deadMillis) {
    start(cluster.feed("east"));
    killEast();
    run(deadMillis);
    restart(proxies, disksLost);
    run(HOUR_MILLIS + 120_000);
    assertThat(east.coverage(newest())).isLessThan(DOUBT);
    east.feed = cluster.feed("again");
    run(70_000);

    assertTrueOrUnknown();
    assertThat(newest().coverage()).isOne();
  }

  @Test
  void aFeedThatDiesWithTheWholeLedgerLeavesItsTownMissing() {
    start(cluster.feed("east"));
    killEast();
    restart(3, true);
    west.phones = PHONES / 10;
    run(HOUR_MILLIS + 120_000);

    assertThat(east.coverage(newest())).isLessThan(DOUBT);
    assertThat(west.coverage(newest())).isGreaterThan(1 - DOUBT);
    assertThat(afterFault()).noneMatch(each -> east.coverage(each) > DOUBT);
  }

  @Test
  void phonesThatSwitchedOffWhileTheirFeedWasRestartedAreMissedOnlyForACarry() {
    start(cluster.feed("east"));
    killEast();
    run(40_000);
    east.phones = PHONES * 2 / 3;
    east.feed = cluster.feed("again");
    run(80_000);

    assertThat(newest().coverage()).isOne();
  }

  @Test
  void aFeedThatLosesAFewReportsIsNotShortOfAllWhoSwitchOff() {
    Origin origin = FeedSource.DEFAULT.origin("east");
    NodeContext context = cluster.world.client("east", Role.FEED).context();
    start(
        new Feed(
            0,
            FeedSource.DEFAULT,
            context.settings(),
            new byte[16],
            context.loop(),
            context.network(),
            (tag, epoch, verdict, sent, answered) -> {}));
    east.phones = PHONES / 2;
    run(10_000);
    // Another feed of its source says that it sent three rows, which never came.
    Network network = cluster.world.client("other", Role.FEED).network();
    long epoch = cluster.parameters.epochs().at(cluster.world.nowMillis());
    Progress told =
        new Progress(
            origin.feed(1), 1, epoch + 1, false, origin, List.of(new Due(epoch, 3)), List.of());
    cluster.world.await(
        network.call(cluster.proxies.get(0).node(), FeedProtocol.PROGRESS, told, 5000));
    run(60_000);

    assertThat(afterFault()).allMatch(each -> each.coverage() > 1 - DOUBT);
  }

  @Test
  void aSuccessorThatLacksATownDoesNotEmptyIt() {
    start(null);
    cluster.world.machine("west").crash();
    west.feed = cluster.feed("again");
    east.feed = null;
    run(150_000);

    assertThat(east.coverage(newest())).isLessThan(DOUBT);
    assertThat(west.coverage(newest())).isGreaterThan(1 - DOUBT);
  }

  @Test
  void phonesThatRanOutDuringGapsAreMissing() {
    start(cluster.feed("east"));
    Feed[] feeds = {west.feed, east.feed};
    west.feed = null;
    east.feed = null;
    run(58_000);
    west.feed = feeds[0];
    east.feed = feeds[1];
    run(60_000);

    assertThat(afterFault()).allSatisfy(each -> assertOverall(each));
  }

  @Test
  void aSourceThatSendsInBatchesDoesNotKeepThoseWhoSwitchOff() {
    Feed batches = cluster.mute("east");
    west = new Town(cluster, Town.WEST, PHONES, cluster.feed("west"));
    for (int batch = 0; batch < 20; batch++) {
      for (int phone = 0; phone < (batch < 3 ? PHONES : PHONES / 2); phone++) {
        cluster.send(batches, new Report("q" + phone, cluster.world.nowMillis(), 45, 10.015, 0, 0));
      }
      Town.run(20_000, west);
    }

    assertThat(released().subList(30, 38)).allMatch(each -> each.coverage() == 1);
  }

  @Test
  void afterAnOverloadItIsUnknownForACarryAndThenWhole() {
    cluster = ProxyCluster.inRacks(1, "   ", 1000);
    start(cluster.feed("east"));
    east.phones = 8 * PHONES;
    run(50_000);
    east.phones = PHONES;
    run(20_000);
    before = released().size();
    run(60_000);

    assertThat(afterFault()).allMatch(each -> !(each.coverage() < 1));
    assertThat(afterFault().subList(3, 6)).allMatch(each -> each.coverage() == 1);
  }

  @Test
  void anOverloadDoesNotMakeADeadFeedsPhonesFewer() {
    cluster = ProxyCluster.inRacks(1, "   ", 1000);
    start(cluster.feed("east"));
    killEast();
    run(50_000);
    west.phones = 8 * PHONES;
    run(40_000);
    west.phones = PHONES;
    run(50_000);
    before = released().size();
    run(60_000);
    east.feed = cluster.feed("again");
    run(80_000);

    afterFault().stream()
        .filter(each -> !Double.isNaN(each.coverage()))
        .forEach(this::assertOverall);
    assertThat(newest().coverage()).isOne();
  }

  @Test
  void norDoesOneThatEbbsSlowly() {
    cluster = ProxyCluster.inRacks(1, "   ", 2000);
    start(cluster.feed("east"));
    east.phones = 3 * PHONES;
    run(60_000);
    killEast();
    run(50_000);
    west.phones = 12 * PHONES;
    run(40_000);
    while (west.phones > 9 * PHONES) {
      west.phones -= west.phones / 160;
      run(10_000);
      double truth = cluster.archive.weight(newest()) / (double) (west.phones + east.phones);
      assertThat(newest().coverage()).matches(said -> said.isNaN() || said < truth + DOUBT);
    }

    east.feed = cluster.feed("again");
    run(120_000);
    assertThat(newest().coverage()).isNotNaN();
  }

  /** The two go on giving receipts for their shards, which the others never get. */
  @Test
  void shardsThatStayCutOffAreNotTakenToHaveComeBack() {
    cluster = ProxyCluster.withDefaults(1, 5, 10_000, ClockSource.WALL);
    start(cluster.feed("east"));
    for (SimMachine<?> minor : cluster.proxies.subList(0, 2)) {
      cluster.ledger.cutOff().add(minor.name());
      for (SimMachine<?> major : cluster.proxies.subList(2, 5)) {
        cluster.world.cut(minor.name(), major.name());
        cluster.world.cut(major.name(), minor.name());
      }
    }
    run(150_000);

    afterFault().stream()
        .filter(each -> !Double.isNaN(each.coverage()))
        .forEach(this::assertOverall);
    assertThat(afterFault()).hasSizeGreaterThan(10);
  }

  @ParameterizedTest
  @ValueSource(strings = {"WALL", "FEED"})
  void aClosedFeedStaysClosedThroughARollingRestart(ClockSource clock) {
    cluster = ProxyCluster.withDefaults(1, 3, 10_000, clock);
    long start = cluster.world.nowMillis();
    Feed first = cluster.feed("first");
    cluster.sendCrowd(first, PHONES, start);
    cluster.finish(first);
    cluster.world.runFor(12_000);
    for (SimMachine<?> proxy : cluster.proxies) {
      proxy.restart();
      cluster.world.runFor(15_000);
    }
    Feed second = cluster.feed("second");
    for (int epoch = 0; epoch < 7; epoch++) {
      long now =
          clock == ClockSource.WALL ? cluster.world.nowMillis() : start + 10_000 * (1 + epoch);
      second.advanceTo(cluster.parameters.epochs().at(now));
      cluster.sendCrowd(second, PHONES / 3, now);
      cluster.world.runFor(10_000);
    }

    assertThat(released()).hasSizeGreaterThan(6).allMatch(each -> each.coverage() == 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 15_000})
  void aFeedThatClosesAfterItsLastEpochStaysClosed(int millisBetweenRestarts) {
    cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.FEED);
    long start = cluster.world.nowMillis();
    Feed first = cluster.feed("first");
    cluster.sendCrowd(first, PHONES, start);
    first.advanceTo(cluster.parameters.epochs().at(start) + 1);
    cluster.world.runFor(10_000);
    cluster.finish(first);
    cluster.world.runFor(1000);
    for (SimMachine<?> proxy : cluster.proxies) {
      proxy.restart();
      cluster.world.runFor(millisBetweenRestarts);
    }
    cluster.awaitReady();
    Feed second = cluster.feed("second");
    for (long now = start + 60_000; now < start + 100_000; now += 10_000) {
      second.advanceTo(cluster.parameters.epochs().at(now));
      cluster.sendCrowd(second, PHONES / 3, now);
      cluster.world.runFor(10_000);
    }

    assertThat(released()).hasSize(4).allMatch(each -> each.coverage() == 1);
  }

  @Test
  void withNoGracePhonesThatSwitchOffAreNotMissing() {
    cluster = ProxyCluster.withGrace(1, 0);
    start(cluster.feed("east"));
    east.phones = PHONES / 2;
    run(70_000);

    assertThat(afterFault()).allMatch(each -> each.coverage() == 1);
  }

  @Test
  void manyShortFeedsLeaveRoomToHearThatAnotherHasClosed() {
    Network network = cluster.world.client("short", Role.FEED).network();
    long epoch = cluster.parameters.epochs().at(cluster.world.nowMillis());
    for (SimMachine<?> proxy : cluster.proxies) {
      LongStream.rangeClosed(1, FeedLeases.MAX_FEEDS)
          .mapToObj(feed -> new Origin("s" + feed, "s" + feed, 0, false, true))
          .map(origin -> new Progress(origin.feed(0), 1, epoch, true, origin, List.of(), List.of()))
          .map(closed -> network.call(proxy.node(), FeedProtocol.PROGRESS, closed, 5000))
          .toList()
          .forEach(cluster.world::await);
    }
    cluster.world.runFor(30_000);
    start(cluster.feed("east"));
    CompletableFuture<Void> closed = east.feed.finish();
    east.feed = null;
    run(70_000);

    assertThat(closed).isCompleted();
    assertThat(afterFault()).allMatch(each -> each.coverage() == 1);
  }

  /** With most tables lost, each phone that was remembered used to stand for several. */
  @Test
  void noListedTileHasFewerThanKPhones() {
    cluster = new ProxyCluster(1, 3, 10_000, ClockSource.WALL);
    Feed dead = cluster.feed("east");
    west = new Town(cluster, Town.WEST, PHONES, cluster.feed("west"));
    east = new Town(cluster, Town.EAST, ProxyCluster.K - 1, dead);
    west.periodMillis = 10_000;
    east.periodMillis = 10_000;
    run(30_000);
    killEast();
    restart(2, false);
    run(40_000);

    assertThat(released()).allMatch(each -> ProxyCluster.coverage(each).districts().isEmpty());
  }

  @Test
  void aTotalUnderKLeavesNoTraceInCoverage() {
    List<List<EpochCoverage>> seen =
        LongStream.range(1, ProxyCluster.K)
            .mapToObj(
                few -> {
                  cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);
                  Feed feed = cluster.feed("a");
                  cluster.sendCrowd(feed, 30, cluster.world.nowMillis());
                  cluster.world.runFor(12_000);
                  cluster.proxies.forEach(SimMachine::restart);
                  cluster.awaitReady();
                  cluster.sendCrowd(feed, (int) few, cluster.world.nowMillis());
                  cluster.finish(feed);
                  return released().stream().map(ProxyCluster::coverage).toList();
                })
            .distinct()
            .toList();

    assertThat(seen).singleElement().matches(epochs -> epochs.size() == 2);
  }
}
