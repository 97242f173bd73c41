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
import throng.net.Empty;
import throng.net.Network;
import throng.protocol.Administration;
import throng.proxy.Town.Sent;
import throng.testkit.Machine;

class ClockJumpTest {
  private static final long DAYS_40 = Duration.ofDays(40).toMillis();

  private final Town town = new Town(1, 3, 10_000, ClockSource.WALL);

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
    town.world.runFor(12_000);
    List<Machine<ProxyService>> victims = town.proxies.subList(0, wrong);
    victims.forEach(proxy -> proxy.setClockOffset(Duration.ofDays(days).toMillis()));
    if (restart) {
      victims.forEach(Machine::restart);
    }
    town.world.runFor(16_000);
    assertThat(town.proxies.get(0).service().status().problems())
        .anyMatch(problem -> problem.contains("throng clock accept"));

    victims.forEach(proxy -> proxy.setClockOffset(0));
    town.world.runUntil(town::healthy, 10_000);
    assertCountsAt(0);
  }

  @Test
  void reportsAreCountedWhileEveryClockIsWrong() {
    town.proxies.forEach(proxy -> proxy.setClockOffset(DAYS_40));
    town.world.runFor(60_000);
    town.proxies.get(0).restart();
    town.awaitReady();

    assertCountsAt(0);
  }

  @Test
  void aSmallStepIsFollowedSlowly() {
    town.proxies.forEach(proxy -> proxy.setClockOffset(8000));
    town.world.runFor(20_000);
    assertThat(town.proxies.get(0).service().status().problems())
        .anyMatch(
            problem ->
                problem.startsWith("its clock is +7 s") || problem.startsWith("its clock is +6 s"));

    town.world.runUntil(town::healthy, 120_000);
  }

  @Test
  void aClusterThatWasOffGoesOnByItself() {
    town.world.runFor(12_000);
    town.world.machines().forEach(Machine::crash);
    town.world.machines().forEach(machine -> machine.setClockOffset(DAYS_40));
    town.world.machines().forEach(Machine::start);
    town.awaitReady();

    assertCountsAt(DAYS_40);
  }

  @Test
  void theOperatorsWordMovesTimeOnEveryProxyButCannotMakeExpiryJump() {
    town.world.runFor(12_000);
    Manifest first = town.archive.manifests().get(0);
    town.proxies.forEach(proxy -> proxy.setClockOffset(DAYS_40));
    town.world.runFor(1000);
    accept(town.proxies.subList(0, 2));
    town.world.runFor(20_000);

    assertThat(newest().epoch() - first.epoch()).isGreaterThan(300_000);
    assertThat(newest().expiredBefore() - first.expiredBefore()).isLessThan(60);
    town.proxies.get(0).crash();
    assertCountsAt(DAYS_40);
  }

  @Test
  void timeThatIsSetBackBehindClosedEpochsIsNotHealthy() {
    town.world.runFor(12_000);
    town.proxies.forEach(proxy -> proxy.setClockOffset(-DAYS_40));
    town.world.runFor(1000);
    accept(town.proxies);
    town.world.runFor(1000);

    assertThat(town.proxies.get(0).service().status().problems())
        .anyMatch(problem -> problem.startsWith("every report is late until 2027-01-05"));
  }

  private void accept(List<Machine<ProxyService>> told) {
    Network operator = town.world.client("operator", Role.OPERATOR).network();
    for (Machine<?> proxy : told) {
      town.world.await(
          operator.call(proxy.node(), Administration.ACCEPT_CLOCKS, Empty.VALUE, 5000));
    }
  }

  private void assertCountsAt(long offsetMillis) {
    Feed feed = town.feed("a");
    List<Sent> sent = town.sendCrowd(feed, 100, town.world.nowMillis() + offsetMillis);
    town.finish(feed);

    assertThat(sent).allMatch(each -> each.verdict == Verdict.COUNTED);
    assertThat(newest().epoch()).isEqualTo(sent.get(0).epoch);
  }

  private Manifest newest() {
    List<Manifest> manifests = town.archive.manifests();
    return manifests.get(manifests.size() - 1);
  }
}
