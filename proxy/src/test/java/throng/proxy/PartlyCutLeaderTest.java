package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.client.Feed;
import throng.client.Verdict;
import throng.testkit.SimMachine;
import throng.testkit.World;

/** A leader that loses its links to two of four followers keeps its majority. */
class PartlyCutLeaderTest {
  private static final int PHONES = 2000;

  @ParameterizedTest
  @CsvSource({"'     ', 500", "'     ', 5000", "'     ', 9900", "abcab, 900", "abcab, 5000"})
  void itLeavesTheSealingToOneThatReachesThem(String racks, long intoEpoch) {
    run(racks, intoEpoch, 0);
  }

  /** Each stands in before it hears of the other, and neither can offer its release. */
  @Test
  void evenIfBothOfThemHaveBegunToStandIn() {
    run("     ", 5000, 200);
  }

  private static void run(String racks, long intoEpoch, int millisBetweenTheLost) {
    ProxyCluster cluster = ProxyCluster.inRacks(1, racks, Long.MAX_VALUE);
    World world = cluster.world;
    Feed feed = cluster.feed("feed");
    world.runFor(10_000 - world.nowMillis() % 10_000);
    String leader = cluster.ledger.leader();
    List<String> lost =
        cluster.proxies.stream()
            .map(SimMachine::name)
            .filter(at -> !at.equals(leader))
            .skip(2)
            .toList();
    world.delay(lost.get(0), lost.get(1), millisBetweenTheLost);
    world.schedule(
        10_000 + intoEpoch,
        () ->
            lost.forEach(
                follower -> {
                  world.cut(leader, follower);
                  world.cut(follower, leader);
                }));
    for (int epoch = 0; epoch < 5; epoch++) {
      cluster.sendCrowd(feed, PHONES, world.nowMillis());
      world.runFor(10_000);
    }
    cluster.finish(feed);

    assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED);
    assertThat(cluster.sent).allMatch(each -> each.answeredAt - each.sentAt <= 15_000);
  }
}
