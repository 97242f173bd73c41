package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.Verdict;
import throng.model.ClockSource;
import throng.testkit.SimMachine;
import throng.testkit.World;

class SlowLeaderTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aLeaderWithSlowLinksHandsOverAndItsSuccessorStays(int proxies) {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, proxies, 10_000, ClockSource.WALL);
    String slow = cluster.ledger.leader();
    cluster.world.delay(slow, 100);

    assertThat(leadersUnderLoad(cluster)).hasSize(1).doesNotContain(slow);
    assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED);
    assertThat(cluster.sent).allMatch(each -> each.answeredAt - each.sentAt <= 13_000);
  }

  @Test
  void aLeaderStaysIfAllAreSlowOrItIsSlowOnlyForAMoment() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 5, 10_000, ClockSource.WALL);
    String leader = cluster.ledger.leader();
    cluster.world.delay(leader, 100);
    cluster.world.runFor(2000);
    cluster.world.delay(leader, 0);
    assertThat(leadersUnderLoad(cluster)).containsExactly(leader);

    cluster.proxies.forEach(proxy -> cluster.world.delay(proxy.name(), 60));
    assertThat(leadersUnderLoad(cluster)).containsExactly(leader);
  }

  /** The ledger's own threads need so little that its heartbeats go on, and nobody is elected. */
  @ParameterizedTest
  @CsvSource({"3, 5000", "3, 10900", "5, 8000", "5, 11020"})
  void aStarvedLeaderLosesTheLeadAndNoReportIsLate(int proxies, int onset) {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, proxies, 10_000, ClockSource.WALL);
    String starved = cluster.ledger.leader();
    cluster.ledger.outlastPausesOf(starved);
    cluster.world.schedule(
        10_000 - cluster.world.nowMillis() % 10_000 + onset,
        () -> starve(cluster.world, cluster.world.machine(starved)));

    assertThat(leadersUnderLoad(cluster)).hasSize(2);
    assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED);
    assertThat(cluster.sent).allMatch(each -> each.answeredAt - each.sentAt <= 14_000);
  }

  private static void starve(World world, SimMachine<?> machine) {
    machine.pause();
    world.schedule(900, machine::resume);
    world.schedule(905, () -> starve(world, machine));
  }

  /** It has the lost one's work too, and so would any other that took its place. */
  @Test
  void aBusySuccessorKeepsTheLeadWhileAnotherProxyIsDown() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 5, 10_000, ClockSource.WALL);
    cluster.world.machine(cluster.ledger.leader()).crash();
    cluster.world.runFor(2000);
    String successor = cluster.ledger.leader();
    cluster.world.delay(successor, 100);
    assertThat(leadersUnderLoad(cluster)).containsExactly(successor);
  }

  /** Each leader's loop works for so long on every epoch, and any other would have to. */
  @ParameterizedTest
  @CsvSource({"3, 1200", "5, 1200", "5, 2000"})
  void aLeaderThatIsBusyWithLeadingIsNotVotedOut(int proxies, int workMillis) {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, proxies, 10_000, ClockSource.WALL);
    cluster.proxies.forEach(proxy -> cluster.ledger.outlastPausesOf(proxy.name()));
    long start = 10_000 - cluster.world.nowMillis() % 10_000;
    for (int epoch = 0; epoch < 9; epoch++) {
      long millis = Math.min(workMillis, 700 << epoch);
      cluster.world.schedule(
          start + epoch * 10_000 + 1000,
          () -> cluster.world.machine(cluster.ledger.leader()).work(millis));
    }

    assertThat(leadersUnderLoad(cluster)).hasSize(1);
    assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED);
    assertThat(cluster.sent).allMatch(each -> each.answeredAt - each.sentAt <= 15_000);
  }

  /** Nobody can know of the first such work before it is over. */
  @Test
  void workThatComesUnannouncedCostsOneElection() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 5, 10_000, ClockSource.WALL);
    cluster.proxies.forEach(proxy -> cluster.ledger.outlastPausesOf(proxy.name()));
    List<String> leaders = new ArrayList<>();
    for (int epoch = 0; epoch < 6; epoch++) {
      leaders.add(cluster.ledger.leader());
      cluster.world.machine(cluster.ledger.leader()).work(2000);
      cluster.world.runFor(10_000);
    }

    assertThat(Set.copyOf(leaders.subList(1, leaders.size()))).hasSize(1);
  }

  @Test
  void aLeaderThatIsALittleBusyStillLosesTheLeadForItsLinks() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 5, 10_000, ClockSource.WALL);
    String slow = cluster.ledger.leader();
    cluster.ledger.outlastPausesOf(slow);
    cluster.world.machine(slow).work(300);
    cluster.world.runFor(1000);

    cluster.world.delay(slow, 150);
    cluster.world.runFor(4000);

    assertThat(cluster.ledger.leader()).isNotEqualTo(slow);
  }

  /** Each finds it gone at another moment, and two that stood at once would split the vote. */
  @Test
  void onlyTheFirstVoterStandsAgainstADeadLeaderEvenIfItIsTheLastToKnow() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 5, 10_000, ClockSource.WALL);
    cluster.ledger.elect("proxy-4");
    cluster.world.runFor(2000);
    cluster.ledger.outlastPausesOf("proxy-0");
    cluster.proxies.get(0).pause();
    cluster.ledger.neverTimeOut();
    cluster.proxies.get(4).crash();
    cluster.world.runFor(400);
    cluster.proxies.get(0).resume();
    cluster.world.runFor(1000);

    assertThat(cluster.proxies.get(0).service().status().leader()).isTrue();
  }

  @Test
  void oneFollowerThatFindsItSlowDoesNotTakeTheLead() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);
    String leader = cluster.ledger.leader();
    cluster.world.delay(leader, leader.equals("proxy-0") ? "proxy-1" : "proxy-0", 250);
    assertThat(leadersUnderLoad(cluster)).containsExactly(leader);
  }

  private static Set<String> leadersUnderLoad(ProxyCluster cluster) {
    Feed feed = cluster.feed("feed-" + cluster.world.nowMillis());
    Set<String> leaders = new HashSet<>();
    for (int epoch = 0; epoch < 9; epoch++) {
      cluster.world.runFor(10_000 - cluster.world.nowMillis() % 10_000);
      cluster.sendCrowd(feed, 500, cluster.world.nowMillis());
      leaders.add(cluster.ledger.leader());
    }
    cluster.finish(feed);
    return leaders;
  }
}
