package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.proxy.phones.EpochScanner;
import throng.proxy.wire.ProxyProtocol;
import throng.testkit.SimCore;
import throng.testkit.SimMachine;
import throng.testkit.World;

/** There are so many reports that both holders apply them while their epoch is still open. */
class EarlyScansTest {
  private static final int PHONES = 66_000;
  private static final int EPOCHS = 6;

  private final ProxyCluster cluster = ProxyCluster.inRacks(1, "abc", Long.MAX_VALUE);
  private final World world = cluster.world;
  private int passes;

  @Test
  void eachPhoneCountsOnceThroughAHedgeAndARestart() {
    cluster.proxies.forEach(proxy -> proxy.workOn(new SimCore(world, this::note)));
    Feed feed = cluster.feed("feed");
    for (int epoch = 0; epoch < EPOCHS; epoch++) {
      world.runFor(14_000 - world.nowMillis() % 10_000);
      // A thousand fall silent in each epoch, and as many come.
      for (int phone = 1000 * epoch; phone < PHONES + 1000 * epoch; phone++) {
        double latitude = (phone + epoch) % 3 == 0 ? 45.002 : 45.008;
        cluster.send(feed, new Report("p" + phone, world.nowMillis(), latitude, 10.002, 0, 0));
      }
      world.runFor(5500);
      if (epoch == 1) {
        cluster.proxies.get(1).pause();
        world.schedule(3500, cluster.proxies.get(1)::resume);
      } else if (epoch == 3) {
        cluster.proxies.get(2).restart();
      }
    }
    cluster.finish(feed);

    assertThat(passes).isGreaterThan(3 * EPOCHS);
    assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED);
    assertThat(
            cluster.archive.manifests().stream()
                .filter(manifest -> !manifest.gap())
                .map(manifest -> (cluster.archive.weight(manifest) - PHONES) / 1000.0))
        .startsWith(0.0, 1.0, 2.0, 2.0, 2.0, 2.0);
  }

  @Test
  void standbysCatchUpWithALostLeadersShardsBeforeTheyAreAsked() {
    cluster.proxies.forEach(proxy -> proxy.workOn(new SimCore(world, this::note)));
    Feed feed = cluster.feed("feed");
    world.runFor(10_000 - world.nowMillis() % 10_000);
    for (int epoch = 0; epoch < 2; epoch++) {
      cluster.sendCrowd(feed, PHONES, world.nowMillis());
      world.runFor(10_000);
    }
    SimMachine<?> leader = world.machine(cluster.ledger.leader());
    int[] whenAsked = {-1};
    world.tap(
        call -> {
          if (call.method().equals(ProxyProtocol.TALLY) && !call.from().equals(leader.name())) {
            whenAsked[0] = whenAsked[0] < 0 ? passes : whenAsked[0];
          } else if (call.method().equals(ProxyProtocol.TALLY) && !leader.isPaused()) {
            leader.pause();
            passes = 0;
          }
        });
    cluster.finish(feed);

    assertThat(whenAsked[0]).as("one pass on each of the others").isEqualTo(2);
    assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED);
    StorageAudit.check(cluster);
  }

  private long note(Object result) {
    passes += result instanceof EpochScanner.Prepared ? 1 : 0;
    return 0;
  }
}
