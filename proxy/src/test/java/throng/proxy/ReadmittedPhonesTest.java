package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.client.wire.Shedding;
import throng.model.Manifest;
import throng.proxy.ProxyCluster.Sent;
import throng.testkit.World;

/** A burst makes epochs 1 and 2 shed, so the tables forget some phones. Epoch 3 takes them all. */
class ReadmittedPhonesTest {
  private static final long START = World.START_MILLIS + 10_000;
  private static final int CROWD = 20;
  private static final int PHONES = 200;
  private static final double INSIDE = 10.0005;
  private static final double OUTSIDE = 11;

  private final ProxyCluster cluster = ProxyCluster.inRacks(1, "abc", 1000);
  private final Feed feed = cluster.feed("feed");

  /** The newer report is of epoch 0, or a fast clock's. Each proxy may have to learn the shares. */
  @ParameterizedTest
  @CsvSource({"9000, -1", "16000, -1", "9000, 0", "9000, 1", "9000, 2"})
  void anOlderReportNeverBeatsOneThatWasForgotten(long newer, int restarted) {
    runUntil(7000);
    send(newer, OUTSIDE);
    burst();
    runUntil(24_000);
    if (restarted >= 0) {
      cluster.proxies.get(restarted).restart();
    }
    runUntil(31_500);
    List<Sent> older = send(newer - 3000, INSIDE);

    assertThat(finish()).isEqualTo(CROWD);
    assertThat(older)
        .allMatch(each -> each.verdict == (shed(each) ? Verdict.OVERLOADED : Verdict.DUPLICATE));
  }

  @Test
  void aLateReportThatIsNewerThanAnyThatWasForgottenCounts() {
    burst();
    runUntil(31_500);
    List<Sent> late = send(20_000, INSIDE);

    long weight = finish();
    assertThat(late).filteredOn(each -> shed(each, 1)).isNotEmpty();
    assertThat(late)
        .allMatch(each -> (each.verdict == Verdict.COUNTED) == (shed(each, 1) || !shed(each)));
    assertThat(weight).isGreaterThan(CROWD + PHONES / 2);
  }

  /** Its phones are outside, so that the totals have only the crowd and the phones under test. */
  private void burst() {
    runUntil(12_000);
    for (int i = 0; i < 5000; i++) {
      cluster.send(feed, new Report("burst" + i, START + 12_000, 45.0005, OUTSIDE, 0, 0));
    }
  }

  private void runUntil(long millis) {
    while (cluster.world.nowMillis() < START + millis) {
      cluster.sendCrowd(feed, CROWD, cluster.world.nowMillis());
      cluster.world.runFor(Math.min(5000, START + millis - cluster.world.nowMillis()));
    }
  }

  private List<Sent> send(long millis, double lon) {
    return IntStream.range(0, PHONES)
        .mapToObj(i -> cluster.send(feed, new Report("q" + i, START + millis, 45.0005, lon, 0, 0)))
        .toList();
  }

  /** Gives the phones of epoch 3. */
  private long finish() {
    runUntil(32_000);
    cluster.finish(feed);
    assertThat(ProxyCluster.coverage(manifest(3)).admitted()).isEqualTo(Shedding.ALL);
    return cluster.archive.weight(manifest(3));
  }

  private boolean shed(Sent sent) {
    return shed(sent, 1) || shed(sent, 2);
  }

  private boolean shed(Sent sent, int index) {
    Manifest manifest = manifest(index);
    return !Shedding.admits(
        ProxyCluster.phone(sent.report.phone()), ProxyCluster.coverage(manifest).admitted());
  }

  private Manifest manifest(int index) {
    return Iterables.find(
        cluster.archive.manifests(), each -> each.epoch() == START / 10_000 + index);
  }
}
