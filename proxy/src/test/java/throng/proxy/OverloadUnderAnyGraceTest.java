package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.client.Feed;
import throng.client.Verdict;
import throng.proxy.ProxyCluster.Sent;

/** An epoch that waits out its grace is no backlog, so a mild overload stays mild, and ends. */
class OverloadUnderAnyGraceTest {
  private static final int USUAL = 3000;
  private static final int PEAK = 3600;

  /** Three proxies so take about 3,400 phones. */
  private static final int MAX_REPORTS = 2250;

  @ParameterizedTest
  @CsvSource({
    "10000, 1000",
    "10000, 7000",
    "10000, 10000",
    "10000, 60000",
    "1000, 1000",
    "2000, 5000"
  })
  void itTakesWhatFitsAndIsWholeAfterwards(long epochMillis, long graceMillis) {
    ProxyCluster cluster = ProxyCluster.limitedByCores(epochMillis, graceMillis, MAX_REPORTS);
    Feed feed = cluster.feed("feed");
    cluster.world.runFor(epochMillis - cluster.world.nowMillis() % epochMillis);
    List<List<Sent>> epochs =
        IntStream.range(0, 45)
            .mapToObj(
                epoch -> {
                  int phones = epoch >= 10 && epoch < 35 ? PEAK : USUAL;
                  List<Sent> sent = cluster.sendCrowd(feed, phones, cluster.world.nowMillis());
                  cluster.world.runFor(epochMillis);
                  return sent;
                })
            .toList();
    cluster.finish(feed);

    List<Long> counted =
        epochs.stream()
            .map(sent -> sent.stream().filter(each -> each.verdict == Verdict.COUNTED).count())
            .toList();
    assertThat(counted.subList(10, 35)).allMatch(phones -> phones > USUAL && phones < PEAK);
    assertThat(counted.subList(37, 45)).containsOnly((long) USUAL);
  }
}
