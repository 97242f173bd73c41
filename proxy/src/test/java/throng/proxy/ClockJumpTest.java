package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.client.Feed;
import throng.client.Verdict;
import throng.model.ClockSource;
import throng.model.Manifest;
import throng.model.Role;
import throng.net.rpc.Empty;
import throng.net.rpc.Network;
import throng.protocol.AdminProtocol;
import throng.proxy.ProxyCluster.Sent;
import throng.testkit.SimMachine;

class ClockJumpTest {
  private static final long DAYS_40 = Duration.ofDays(40).toMillis();

  private final ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.WALL);

  @ParameterizedTest
  @CsvSource({
    "2, 40, false",
    "3, 40, false",
    "2, -40, false",
    "2, 40, true",
    "3, 40, true",
    "3, -40, true"
  })
  void clocksThatJumpAndReturnCloseNothingEarly(int wrong, long days, boolean restart) {
    cluster.world.runFor(12_000);
    List<SimMachine<ProxyService>> victims = cluster.proxies.subList(0, wrong);
    victims.forEach(proxy -> proxy.setClockOffset(Duration.ofDays(days).toMillis()));
    if (restart) {
      victims.forEach(SimMachine::restart);
    }
    cluster.world.runFor(16_000);
    assertThat(cluster.proxies.get(0).service().status().problems())
        .anyMatch(problem -> problem.contains("throng clock accept"));

    victims.forEach(proxy -> proxy.setClockOffset(0));
    cluster.world.runUntil(cluster::healthy, 10_000);
    assertCountsAt(0);
  }

  @ParameterizedTest
  @CsvSource({"0, 60", "1, 60", "2, 60", "0, 3600", "1, 3600", "2, 3600"})
  void oneProxyWhoseElapsedTimeLeapsClosesNothingAndMisleadsNoFeed(int victim, long seconds) {
    Feed running = cluster.feed("a");
    cluster.world.runFor(12_000);
    // Ticks, heartbeats and a feed's calls each get their turn to come first after a leap.
    for (int leaps = 0; leaps < 40; leaps++) {
      cluster.proxies.get(victim).leap(seconds * 1000);
      cluster.world.runFor(1013);
    }

    assertThat(newest().epoch()).isLessThan(cluster.world.nowMillis() / 10_000);
    assertCountsAt(running, 0);
  }

  @ParameterizedTest
  @CsvSource({"3", "60", "3600"})
  void aFeedWhoseElapsedTimeLeapsGoesOnByTheClustersTime(long seconds) {
    Feed running = cluster.feed("a");
    cluster.world.runFor(12_000);
    cluster.world.machine("a").leap(seconds * 1000);

    assertCountsAt(running, 0);
  }

  @Test
  void oneThatWasPausedRefusesNothingAsTooFarAhead() {
    Feed running = cluster.feed("a");
    cluster.world.runFor(12_000);
    cluster.world.machine("a").pause();
    cluster.world.runFor(60_000);
    cluster.world.machine("a").resume();

    assertCountsAt(running, 0);
  }

  @Test
  void reportsAreCountedWhileEveryClockIsWrong() {
    cluster.proxies.forEach(proxy -> proxy.setClockOffset(DAYS_40));
    cluster.world.runFor(60_000);
    cluster.proxies.get(0).restart();
    cluster.awaitReady();

    assertCountsAt(0);
  }

  @Test
  void aSmallStepIsFollowedSlowly() {
    cluster.proxies.forEach(proxy -> proxy.setClockOffset(8000));
    cluster.world.runFor(20_000);
    assertThat(cluster.proxies.get(0).service().status().problems())
        .anyMatch(
            problem ->
                problem.startsWith("its clock is +7 s") || problem.startsWith("its clock is +6 s"));

    cluster.world.runUntil(cluster::healthy, 120_000);
  }

  @Test
  void aClusterThatWasOffGoesOnByItself() {
    cluster.world.runFor(12_000);
    cluster.world.machines().forEach(SimMachine::crash);
    cluster.world.machines().forEach(machine -> machine.setClockOffset(DAYS_40));
    cluster.world.machines().forEach(SimMachine::start);
    cluster.awaitReady();

    assertCountsAt(DAYS_40);
  }

  @Test
  void theOperatorsWordMovesTimeOnEveryProxyButCannotMakeExpiryJump() {
    cluster.world.runFor(12_000);
    Manifest first = cluster.archive.manifests().get(0);
    cluster.proxies.forEach(proxy -> proxy.setClockOffset(DAYS_40));
    cluster.world.runFor(1000);
    accept(cluster.proxies.subList(0, 2));
    cluster.world.runFor(20_000);

    assertThat(newest().epoch() - first.epoch()).isGreaterThan(300_000);
    assertThat(newest().expiredBefore() - first.expiredBefore()).isLessThan(60);
    cluster.proxies.get(0).crash();
    assertCountsAt(DAYS_40);
  }

  @Test
  void timeThatIsSetBackBehindClosedEpochsIsNotHealthy() {
    cluster.world.runFor(12_000);
    cluster.proxies.forEach(proxy -> proxy.setClockOffset(-DAYS_40));
    cluster.world.runFor(1000);
    accept(cluster.proxies);
    cluster.world.runFor(1000);

    assertThat(cluster.proxies.get(0).service().status().problems())
        .anyMatch(problem -> problem.startsWith("every report is late until 2027-01-05"));
  }

  private void accept(List<SimMachine<ProxyService>> told) {
    Network operator = cluster.world.client("operator", Role.OPERATOR).network();
    for (SimMachine<?> proxy : told) {
      cluster.world.await(
          operator.call(proxy.node(), AdminProtocol.ACCEPT_CLOCKS, Empty.VALUE, 5000));
    }
  }

  private void assertCountsAt(long offsetMillis) {
    assertCountsAt(cluster.feed("a"), offsetMillis);
  }

  private void assertCountsAt(Feed feed, long offsetMillis) {
    List<Sent> sent = cluster.sendCrowd(feed, 100, cluster.world.nowMillis() + offsetMillis);
    cluster.finish(feed);

    assertThat(sent).allMatch(each -> each.verdict == Verdict.COUNTED);
    assertThat(newest().epoch()).isEqualTo(sent.get(0).epoch);
  }

  private Manifest newest() {
    List<Manifest> manifests = cluster.archive.manifests();
    return manifests.get(manifests.size() - 1);
  }
}
