package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.proxy.ProxyCluster.Sent;
import throng.proxy.phones.EpochScanner;
import throng.testkit.SimCore;
import throng.testkit.SimMachine;
import throng.testkit.World;

/**
 * No proxy has failed, but all are starved, so standbys can't keep up. One proxy then dies as soon
 * as an epoch is decided, and every acknowledged phone must still be carried.
 */
class StarvedStandbysTest {
  private static final long EPOCH_MILLIS = 10_000;
  private static final int EPOCHS = 16;

  /** These report once, and a few of them in every epoch. */
  static final int PHONES = 150_000;

  private static final int BUSY_PHONES = 300;

  private final long first = World.START_MILLIS / EPOCH_MILLIS + 1 + epochsAhead();
  final ProxyCluster cluster = ProxyCluster.carrying(seed(), "   ", 300_000);
  final World world = cluster.world;
  private final Feed feed = cluster.feed("feed");
  final SimMachine<?> leader = world.machine(cluster.ledger.leader());
  private final List<SimMachine<ProxyService>> followers =
      cluster.proxies.stream().filter(proxy -> proxy != leader).toList();
  private final List<Sent> carried = load();

  @Test
  void whenTheirScansAreFarBehind() {
    for (SimMachine<?> proxy : cluster.proxies) {
      proxy.workOn(
          new SimCore(world, result -> takingOver(result) + (leader.isUp() ? starved(result) : 0)));
    }
    loseAfter(5, leader);
  }

  /** The first follower stalls as an epoch closes, so the second must take over its tables. */
  @ParameterizedTest
  @CsvSource({
    "100000, false, 0",
    "100000, false, 2",
    "100000, true, 0",
    "100000, true, 1",
    "100000, true, 2",
    "45000, false, 0"
  })
  void whenOneTakesOverAnothersTablesSlowly(int bytesASecond, boolean stallsInTurn, int lost) {
    world.throttle(followers.get(0).name(), followers.get(1).name(), bytesASecond);
    followers.forEach(follower -> world.throttle(follower.name(), leader.name(), bytesASecond));
    stallAtTheCloseOf(2, followers.get(0));
    world.schedule(900, () -> cluster.sendCrowd(feed, 2000, world.nowMillis()));
    if (stallsInTurn) {
      stallAtTheCloseOf(3, followers.get(1));
    }
    loseAfter(3, cluster.proxies.get(lost));
  }

  /** Copying its tables would take over an epoch. */
  @ParameterizedTest
  @CsvSource({"false, 2600", "true, 2600"})
  void aProxyThatStallsAtACloseMakesNoLaterEpochLate(boolean leads, int millis) {
    world.throttle(followers.get(0).name(), followers.get(1).name(), 100_000);
    followers.forEach(follower -> world.throttle(follower.name(), leader.name(), 100_000));
    SimMachine<?> stalled = leads ? leader : followers.get(0);
    runTo(2, 9000);
    stalled.pause();
    world.schedule(millis, stalled::resume);
    world.schedule(900, () -> cluster.sendCrowd(feed, 2000, world.nowMillis()));

    for (int epoch = 3; epoch < 6; epoch++) {
      runTo(epoch, 15_000);
      assertThat(cluster.archive.hasBlocksOf(first + epoch)).as("epoch %d", epoch).isTrue();
    }
    loseAfter(5, followers.get(1));
  }

  long seed() {
    return 1;
  }

  /** The phones first report so long before the epoch from which the faults are counted. */
  int epochsAhead() {
    return 0;
  }

  /** The milliseconds that some work takes to wake resting tables. */
  long takingOver(Object result) {
    return 0;
  }

  /** A standby's scan of its third of the phones takes 45 s, and a journal its part of that. */
  long starved(Object result) {
    if (result instanceof EpochScanner.Output scan) {
      return scan.tallies().isEmpty() ? 45_000 : 0;
    }
    return ScanCosts.ofJournals(result, 45_000.0 * 3 / PHONES);
  }

  private List<Sent> load() {
    runTo(-epochsAhead(), 1000);
    List<Sent> once = cluster.sendCrowd(feed, PHONES, world.nowMillis());
    for (int i = (1 - epochsAhead()) * BUSY_PHONES; i < EPOCHS * BUSY_PHONES; i++) {
      long time = first * EPOCH_MILLIS + i * EPOCH_MILLIS / BUSY_PHONES;
      String phone = "p" + Math.floorMod(i, BUSY_PHONES);
      Report report = new Report(phone, time, 45.0005, 10.0005, 0, 0);
      world.schedule(time - world.nowMillis(), () -> cluster.send(feed, report));
    }
    runTo(1, 5000);
    return once;
  }

  private void stallAtTheCloseOf(int epoch, SimMachine<?> proxy) {
    runTo(epoch, 9000);
    proxy.pause();
    world.schedule(2600, proxy::resume);
  }

  void loseAfter(int epoch, SimMachine<?> lost) {
    world.runUntil(
        () ->
            LongStream.range(first + epoch, first + EPOCHS).anyMatch(cluster.archive::hasBlocksOf),
        120_000);
    lost.crash();
    world.heal();
    runTo(EPOCHS, 0);
    cluster.finish(feed);

    assertThat(carried).extracting(each -> each.verdict).containsOnly(Verdict.COUNTED);
    assertThat(cluster.archive.hasBlocksOf(first + EPOCHS - 1)).isTrue();
    assertThat(cluster.archive.manifests())
        .filteredOn(each -> !each.gap())
        .extracting(cluster.archive::weight)
        .containsOnly(PHONES);
  }

  void runTo(int epoch, long millis) {
    world.runFor((first + epoch) * EPOCH_MILLIS + millis - world.nowMillis());
  }
}
