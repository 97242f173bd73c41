package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.client.Report;
import throng.proxy.ProxyCluster;
import throng.testkit.SimMachine;

/**
 * Under a long carry, a tenth of a town's phones are idle, and report at one moment. A fault that
 * is too brief to matter among scattered reports takes just those.
 */
@Execution(ExecutionMode.CONCURRENT)
class ReportingTogetherTest extends TwoTowns {
  private long carryMillis = 300_000;

  /** With a period of the whole carry, they run out before the hole has ended. */
  @ParameterizedTest
  @CsvSource({"0.7, 30", "0.7, 6", "1, 30"})
  void aHoleThatTakesThemShowsOnceTheyRunOut(double period, int holeSeconds) {
    runToTheirTurn(period, Long.MAX_VALUE);
    west.dropped = west.phones;
    silence(1000L * holeSeconds);
    west.dropped = 0;
    assertOutUntilTheirNextTurn();
  }

  @Test
  void soDoesRefusingThem() {
    runToTheirTurn(0.7, Long.MAX_VALUE);
    east.spoiledPercent = 101;
    east.spoil = Flaw.NO_PLACE;
    run(10_000);
    east.spoiledPercent = 0;
    assertOutUntilTheirNextTurn();
  }

  @Test
  void soDoesSheddingThem() {
    carryMillis *= 4;
    runToTheirTurn(0.7, 600);
    for (int phone = 0; phone < 1500; phone++) {
      cluster.send(west.feed, new Report("far" + phone, cluster.world.nowMillis(), 45, 11, 0, 0));
    }
    assertOutUntilTheirNextTurn();
  }

  @Test
  void aCrowdThatLeftBeforeHidesNothing() {
    runToTheirTurn(0.7, Long.MAX_VALUE);
    west.phones -= 150;
    run(2 * east.periodMillis);
    assertWholeThroughout();
    west.dropped = west.phones;
    silence(6000);
    west.dropped = 0;
    assertOutUntilTheirNextTurn();
  }

  @Test
  void failoversAreNotBlamedForACrowdThatLeaves() {
    runToTheirTurn(0.7, Long.MAX_VALUE);
    west.phones -= 150;
    run(carryMillis / 2);
    for (SimMachine<?> proxy : cluster.proxies) {
      proxy.pause();
      run(8500);
      proxy.resume();
      run(32_500);
    }
    run(carryMillis);
    assertWholeThroughout();
  }

  @Test
  void aCrowdThatLeavesAfterAHoleIsNotSaidToBeMissing() {
    runToTheirTurn(0.7, Long.MAX_VALUE);
    west.phones -= 150;
    run(carryMillis / 2);
    west.dropped = west.phones;
    run(6000);
    west.dropped = 0;
    run(carryMillis + 20_000);
    assertThat(sinceEverywhere()).allMatch(each -> each.whole() || !each.numbered());
    assertWholeNow();
  }

  /** Their period is a share of the carry. */
  private void runToTheirTurn(double period, long maxReports) {
    use(ProxyCluster.withCarry(carryMillis, (int) (carryMillis / 10_000), maxReports));
    west = town(Town.WEST, 450, cluster.feed("network"));
    east = town(Town.WEST + 1e-5, 50, west.feed);
    east.polled = true;
    east.periodMillis = Math.round(period * (double) carryMillis);
    run(carryMillis + 60_000);
    run(east.periodMillis - (cluster.world.nowMillis() + 2000) % east.periodMillis);
    assertWholeNow();
    before = released().size();
  }

  private void assertOutUntilTheirNextTurn() {
    run(carryMillis / 2);
    assertThat(scenario.everywhere(newest()))
        .matches(each -> each.counted() < 1 - DOUBT && !each.whole());
    run(carryMillis * 3 / 4);
    assertWholeNow();
  }
}
