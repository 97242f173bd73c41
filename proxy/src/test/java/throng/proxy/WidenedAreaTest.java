package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.model.Bounds;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.Role;
import throng.model.RuleChange;
import throng.net.rpc.Network;
import throng.protocol.AdminProtocol;
import throng.proxy.ProxyCluster.Sent;

/** Reports from new ground, around the hour from which the service area holds it. */
class WidenedAreaTest {
  private static final long EPOCH_MILLIS = 10_000;
  private static final long HOUR = 179_916_840;
  private static final double LAT = 45.0005;
  private static final double NEW_LON = 10.03;

  private final ProxyCluster cluster =
      ProxyCluster.withDefaults(1, 3, EPOCH_MILLIS, ClockSource.FEED);

  @BeforeEach
  void widenFromTheHour() {
    Feed first = cluster.feed("first");
    cluster.sendCrowd(first, 20, (HOUR - 100) * EPOCH_MILLIS);
    cluster.finish(first);
    RuleChange wider =
        new RuleChange(
            HOUR,
            new Bounds(10, 45, 10.04, 45.01),
            ProxyCluster.K,
            cluster.parameters.carryMillis(),
            cluster.parameters.retentionMillis());
    Catalog now = cluster.world.catalog();
    Catalog next =
        new Catalog(
            2,
            now.nodes(),
            now.places(),
            List.of(),
            List.of(),
            List.of(),
            List.of(wider),
            now.parts());
    Network operator = cluster.world.client("operator", Role.OPERATOR).network();
    cluster.world.await(
        operator.call(cluster.proxies.get(0).node(), AdminProtocol.PROPOSE, next, 5000));
  }

  @Test
  void aFeedJudgesAPositionByItsOwnEpoch() {
    Feed feed = cluster.feed("a");
    assertThat(feed.serves(LAT, NEW_LON)).isFalse();
    assertThat(feed.serves(LAT, NEW_LON, HOUR - 1)).isFalse();
    assertThat(feed.serves(LAT, NEW_LON, HOUR)).isTrue();
  }

  @Test
  void aReportThatWasOutsideIsNotCountedLater() {
    Feed feed = cluster.feed("a");
    long time = HOUR * EPOCH_MILLIS - 5000;
    List<Sent> outside =
        IntStream.range(0, 100)
            .mapToObj(i -> cluster.send(feed, new Report("far" + i, time, LAT, NEW_LON, 0, 0)))
            .toList();
    cluster.sendCrowd(feed, 20, time);
    cluster.sendCrowd(feed, 20, time + EPOCH_MILLIS);
    cluster.finish(feed);

    assertThat(outside).allMatch(each -> each.verdict == Verdict.OUTSIDE);
    assertThat(cluster.archive.manifests())
        .filteredOn(manifest -> manifest.epoch() == HOUR)
        .singleElement()
        .matches(manifest -> cluster.archive.weight(manifest) == 20);
  }
}
