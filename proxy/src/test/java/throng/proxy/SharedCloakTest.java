package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.Verdict;
import throng.proxy.phones.EpochScanner;
import throng.proxy.wire.ProxyProtocol;
import throng.proxy.wire.ProxyProtocol.Cloaked;
import throng.testkit.SimCore;
import throng.testkit.SimMachine;
import throng.testkit.World;

/** An epoch that is large enough for every proxy to cloak a share of it. */
class SharedCloakTest {
  private static final int PHONES = 200_000;

  private final ProxyCluster cluster = ProxyCluster.inRacks(1, "abc", Long.MAX_VALUE);
  private final World world = cluster.world;
  private final Feed feed = cluster.feed("feed");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBadLinkBetweenTwoCloakersMakesNoReportLate(boolean cut) {
    Set<String> cloakers = new HashSet<>();
    world.tap(call -> call.request(ProxyProtocol.CLOAK).ifPresent(task -> cloakers.add(call.to())));
    sendAndRunUntil(10_900);
    List<String> followers =
        cluster.proxies.stream()
            .map(SimMachine::name)
            .filter(name -> !name.equals(cluster.ledger.leader()))
            .toList();
    if (cut) {
      world.cut(followers.get(0), followers.get(1));
      world.cut(followers.get(1), followers.get(0));
    } else {
      world.throttle(followers.get(0), followers.get(1), 20);
    }

    assertAllCountedWithin(12_000);
    assertThat(cloakers).containsAll(followers);
  }

  @Test
  void aNewLeaderJoinsTheCloaksThatAreUnderWay() {
    int[] cloaks = {0};
    for (SimMachine<?> proxy : cluster.proxies) {
      proxy.workOn(
          new SimCore(
              world,
              result -> {
                cloaks[0] += result instanceof Cloaked ? 1 : 0;
                return result instanceof Cloaked ? 900 : 0;
              }));
    }
    sendAndRunUntil(11_500);
    cluster.ledger.elect(cluster.ledger.leader().equals("proxy-0") ? "proxy-1" : "proxy-0");

    assertAllCountedWithin(13_500);
    assertThat(cloaks[0]).isLessThanOrEqualTo(cluster.proxies.size() + 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLeaderWhoseTalliesStayLateStandsAside(boolean leads) {
    String leader = cluster.ledger.leader();
    sendAndRunUntil(5000);
    cluster.proxies.stream()
        .filter(proxy -> proxy.name().equals(leader) == leads)
        .findFirst()
        .orElseThrow()
        .workOn(new SimCore(world, result -> result instanceof EpochScanner.Output ? 1500 : 0));

    world.runFor(14_000);
    assertThat(cluster.ledger.leader()).as("after one late tally").isEqualTo(leader);
    world.runFor(10_000);

    assertThat(cluster.ledger.leader().equals(leader)).isNotEqualTo(leads);
    assertAllCountedWithin(15_000);
  }

  private void sendAndRunUntil(long millis) {
    world.runFor(10_000 - world.nowMillis() % 10_000);
    cluster.sendCrowd(feed, PHONES, world.nowMillis());
    world.runFor(millis);
  }

  private void assertAllCountedWithin(long millis) {
    cluster.finish(feed);
    assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED);
    assertThat(
            cluster.sent.stream()
                .mapToLong(each -> each.answeredAt - each.sentAt)
                .max()
                .orElseThrow())
        .isLessThanOrEqualTo(millis);
  }
}
