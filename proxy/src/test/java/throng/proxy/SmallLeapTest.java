package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.model.ClockSource;
import throng.testkit.SimMachine;
import throng.testkit.World;

class SmallLeapTest {
  @Test
  void aSmallLeapOfTheLeadersClockMakesNoReportLate() {
    // The leap counts only if the leader looks at the time before its next heartbeat arrives.
    for (int phase = 9200; phase < 9400; phase += 20) {
      ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.WALL);
      World world = cluster.world;
      Feed feed = cluster.feed("a");
      world.runFor(20_000 - world.nowMillis() % 10_000 + phase);

      world.machine(cluster.ledger.leader()).leap(1850);
      world.runFor(400);
      cluster.sendCrowd(feed, 100, world.nowMillis());
      cluster.finish(feed);

      assertThat(cluster.totals())
          .as("a leap %d ms into the epoch", phase)
          .containsOnlyKeys(Verdict.COUNTED);
    }
  }

  /** {@code wall} and {@code elapsed} say which of the first proxy's clocks stay ahead. */
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void onceStatusPassesASecondClockThatIsAheadMakesNoReportLate(boolean wall, boolean elapsed) {
    for (long ahead : List.of(300L, 480L, 800L, 1900L)) {
      ProxyCluster cluster = new ProxyCluster(ahead, 3, 10_000, ClockSource.WALL);
      World world = cluster.world;
      Feed feed = cluster.feed("a");
      world.runFor(20_000 - world.nowMillis() % 10_000 + 8000);
      SimMachine<ProxyService> first = cluster.proxies.get(1);
      first.leap(elapsed ? ahead : 0);
      first.setClockOffset(wall ? ahead : 0);
      world.runFor(500);
      assertThat(cluster.healthy()).as("%d ms ahead", ahead).isEqualTo(ahead < 500);

      if (!cluster.healthy()) {
        assertThat(first.service().status().problems())
            .singleElement()
            .asString()
            .contains("ahead");
        first.setClockOffset(0);
        world.runUntil(cluster::healthy, 40_000);
      }
      cluster.proxies.get(2).leap(1900);
      for (int phone = 0; phone < 1000; phone++) {
        cluster.send(feed, new Report("p" + phone, world.nowMillis(), 45.0005, 10.0005, 0, 0));
        world.runFor(50);
      }
      world.runFor(10_000);
      cluster.finish(feed);

      // The first and last epochs may hold under k phones.
      assertThat(cluster.totals().keySet())
          .as("%d ms ahead", ahead)
          .isSubsetOf(Verdict.COUNTED, Verdict.SPARSE);
    }
  }

  @Test
  void neitherAPauseNorASlowLinkIsTakenForAClockThatIsAhead() {
    ProxyCluster cluster = ProxyCluster.withGrace(1, 0);
    World world = cluster.world;
    for (int round = 0; round < 60; round++) {
      SimMachine<ProxyService> proxy = cluster.proxies.get(round % 3);
      world.delay(proxy.name(), round % 2 * world.random().nextInt(600));
      proxy.pause();
      world.runFor(world.random().nextInt(2500));
      proxy.resume();
      for (int step = 0; step < 100; step++) {
        assertThat(cluster.proxies)
            .flatMap(each -> each.service().status().problems())
            .noneMatch(problem -> problem.contains("ahead"));
        world.runFor(30);
      }
      world.heal();
    }
  }
}
