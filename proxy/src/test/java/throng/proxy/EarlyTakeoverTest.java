package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import throng.client.Verdict;
import throng.proxy.phones.EpochScanner;
import throng.testkit.SimMachine;

/** A tallier dies between its standbys' last turn to scan early and the close. */
class EarlyTakeoverTest {
  private static final int PHONES = 150_000;

  private int followed;
  private double wokenAtTheClose;
  private int passes;

  @Test
  void itsStandbysWakeBeforeTheClose() {
    ProxyCluster cluster = ProxyCluster.carrying(ProxyCluster.RESTING, "abc", 30_000);
    SteadyLoad load = new SteadyLoad(cluster, 1);
    cluster.proxies.forEach(proxy -> proxy.delayWork(this::note));
    load.run(PHONES, PHONES, PHONES, PHONES);
    SimMachine<?> follower = cluster.world.machine(SlowNodeTest.follower(cluster, ""));
    cluster.world.schedule(10_100, follower::crash);
    load.run(PHONES);
    assertThat(followed).isPositive();
    wokenAtTheClose = 0;
    cluster.world.runFor(150);
    passes = 0;
    cluster.world.runFor(cluster.parameters.graceMillis() - 151);
    assertThat(passes).as("of the two survivors, between the loss and the close").isGreaterThan(1);
    load.finish();

    assertThat(wokenAtTheClose).isZero();
    assertThat(load.verdicts)
        .allSatisfy(each -> assertThat(each).containsOnlyKeys(Verdict.COUNTED));
  }

  private long note(Object result) {
    followed += result instanceof EpochScanner.Followed ? 1 : 0;
    passes += result instanceof EpochScanner.Prepared ? 1 : 0;
    wokenAtTheClose += result instanceof EpochScanner.Output scan ? ScanCosts.wokenPhones(scan) : 0;
    return 0;
  }
}
