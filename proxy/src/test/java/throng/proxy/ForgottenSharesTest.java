package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.Feed;
import throng.client.Report;
import throng.proxy.decisions.LedgerState;
import throng.testkit.SimMachine;

/** Under an hour's carry, full tables drop some phones, and have room again minutes later. */
class ForgottenSharesTest {
  private static final int CROWD = 20;
  private static final double INSIDE = 10.0005;
  private static final double OUTSIDE = 11;

  private final ProxyCluster cluster =
      ProxyCluster.withAnHoursCarry("abc", 10_000, Long.MAX_VALUE, 400_000);
  private final Feed feed = cluster.feed("feed");

  @Test
  void aDroppedPhonesOlderReportIsNotCounted() {
    long left = leaveAndBeDropped();

    assertThat(phonesAfterReportsFrom(left - 3000)).isEqualTo(CROWD);
  }

  @Test
  void norIsItAfterARollingRestart() {
    long left = leaveAndBeDropped();
    for (SimMachine<?> proxy : cluster.proxies) {
      proxy.restart();
      runEpochs(4);
    }

    assertThat(phonesAfterReportsFrom(left - 3000)).isEqualTo(CROWD);
  }

  @Test
  @ExpectedToFail("core-59: once a phone's holders have both died, its older report is counted")
  void norIsOneWhoseNewerReportDiedWithTheProxies() {
    runEpochs(2);
    long left = cluster.world.nowMillis();
    send("q", 200, left, OUTSIDE);
    restartAllAtOnce();

    assertThat(phonesAfterReportsFrom(left - 3000)).isEqualTo(CROWD);
  }

  /** After the restart, the proxies get the same input as above. */
  @Test
  void aBacklogFromBeforeTheyDiedIsCounted() {
    runEpochs(2);
    long left = cluster.world.nowMillis();
    send("other", 200, left, OUTSIDE);
    restartAllAtOnce();

    assertThat(phonesAfterReportsFrom(left - 3000)).isEqualTo(CROWD + 200);
  }

  private void restartAllAtOnce() {
    runEpochs(2);
    cluster.proxies.forEach(SimMachine::restart);
    runEpochs(4);
  }

  /** Returns when the phones reported from outside. */
  private long leaveAndBeDropped() {
    runEpochs(2);
    long left = cluster.world.nowMillis();
    send("q", 200, left, OUTSIDE);
    for (int burst = 0; burst < 8; burst++) {
      runEpochs(1);
      send("burst" + burst + "-", 2000, left - 57 * 60_000, INSIDE);
    }
    runEpochs(LedgerState.RECENT + 90);
    return left;
  }

  private long phonesAfterReportsFrom(long millis) {
    send("q", 200, millis, INSIDE);
    runEpochs(1);
    cluster.finish(feed);
    return cluster.archive.weight(Iterables.getLast(cluster.archive.manifests()));
  }

  private void send(String prefix, int phones, long millis, double lon) {
    for (int i = 0; i < phones; i++) {
      cluster.send(feed, new Report(prefix + i, millis, 45.0005, lon, 0, 0));
    }
  }

  private void runEpochs(int epochs) {
    for (int i = 0; i < epochs; i++) {
      cluster.sendCrowd(feed, CROWD, cluster.world.nowMillis());
      cluster.world.runFor(10_000);
    }
  }
}
