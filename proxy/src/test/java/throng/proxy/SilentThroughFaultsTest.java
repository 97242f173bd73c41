package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.client.Feed;
import throng.client.Report;
import throng.model.Manifest;
import throng.proxy.decisions.FeedSilenceDetector;
import throng.testkit.SimMachine;

/**
 * Under an hour's carry, phones report once from the square and never again. Every later epoch must
 * count each of them, whether or not other phones report meanwhile.
 */
class SilentThroughFaultsTest {
  private static final int SILENT = 2000;
  private static final int SITES = 3;

  private ProxyCluster cluster;
  private Feed feed;
  private boolean flowing;

  @AfterEach
  void nobodyIsForgotten() {
    flowing = true;
    run(30_000);

    List<Manifest> released =
        cluster.archive.manifests().stream().filter(each -> !each.gap()).toList();
    assertThat(released)
        .endsWith(cluster.archive.newest())
        .map(cluster.archive::weight)
        .containsOnly(SILENT);
    assertThat(cluster.archive.places(cluster.archive.newest().epoch()).entries().get(0).present())
        .isCloseTo(SILENT, within(20));
  }

  @ParameterizedTest
  @CsvSource({"abc, true", "abcab, true", "abc, false", "abcab, false"})
  void aRollingRestart(String racks, boolean othersReport) {
    start(racks, othersReport);
    restartInTurn();
  }

  /** So long after the last report, epochs are gaps, and no scan makes a table anew. */
  @ParameterizedTest
  @CsvSource("abcab")
  void aRollingRestartLongAfterTheFeedStopped(String racks) {
    start(racks, false);
    run(23 * 60_000);
    restartInTurn();
  }

  @ParameterizedTest
  @CsvSource({"abc, true", "abcab, true", "abcab, false"})
  void theLossOfEachSiteInTurn(String racks, boolean othersReport) {
    start(racks, othersReport);
    for (int site = 0; site < SITES; site++) {
      List<? extends SimMachine<?>> lost =
          IntStream.iterate(site, at -> at < racks.length(), at -> at + SITES)
              .mapToObj(cluster.proxies::get)
              .toList();
      lost.forEach(SimMachine::crash);
      run(35_000);
      lost.forEach(SimMachine::start);
      awaitHealth();
    }
  }

  private void restartInTurn() {
    for (SimMachine<?> proxy : cluster.proxies) {
      proxy.restart();
      awaitHealth();
    }
  }

  private void awaitHealth() {
    for (int second = 0; second < 60 && !safe(); second++) {
      run(1000);
    }
    assertThat(safe()).isTrue();
  }

  private boolean safe() {
    return cluster.proxies.stream()
        .map(each -> each.service().status())
        .allMatch(
            status ->
                status.ready()
                    && status.problems().stream()
                        .allMatch(each -> each.startsWith(FeedSilenceDetector.PROBLEM)));
  }

  private void start(String racks, boolean othersReport) {
    cluster = ProxyCluster.withAnHoursCarry(racks, 10_000, Long.MAX_VALUE, 1 << 26);
    feed = cluster.feed("feed");
    flowing = othersReport;
    for (int phone = 0; phone < SILENT; phone++) {
      cluster.send(feed, new Report("s" + phone, cluster.world.nowMillis(), 45.002, 10.002, 0, 0));
    }
    run(120_000);
  }

  private void run(long millis) {
    for (long left = millis; left > 0; left -= 1000) {
      if (flowing) {
        cluster.send(feed, new Report("outside", cluster.world.nowMillis(), 45, 11, 0, 0));
      }
      cluster.world.runFor(1000);
    }
  }
}
