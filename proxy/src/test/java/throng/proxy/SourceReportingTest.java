package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.Revocations;
import throng.model.Role;
import throng.model.Source;
import throng.model.SourceRule;
import throng.model.SourceStatus;
import throng.net.rpc.Empty;
import throng.net.rpc.Network;
import throng.net.rpc.RpcMethod;
import throng.protocol.AdminProtocol;

/** What feeds, the operator and metrics are told of a source. */
class SourceReportingTest {
  private static final Source WEST = Source.named("west", null);

  private final ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);
  private final Network operator = cluster.world.client("operator", Role.OPERATOR).network();

  @Test
  void aFeedThatClosesIsNamedUntilItsSourceIsRetired() {
    Feed feed = cluster.feed("edge", FeedSource.named("west"));
    send(feed, 60, 0);
    assertThat(feed.source().complete()).isTrue();
    assertThat(gauge("throng_source_complete")).singleElement().matches(one -> one.getValue() == 1);
    assertThat(gauge("throng_source_failing")).isEmpty();

    cluster.finish(feed);
    cluster.world.runFor(60_000);
    assertThat(sources()).singleElement().matches(one -> Boolean.FALSE.equals(one.complete()));
    assertThat(gauge("throng_source_failing"))
        .map(GaugeDataPointSnapshot::getLabels)
        .anySatisfy(
            labels -> {
              assertThat(labels.get("source")).isEqualTo("west");
              assertThat(labels.get("rule")).isEqualTo("silent");
              assertThat(labels.get("remedy")).contains("throng source retire west");
            });

    change(catalog -> catalog.withoutSource("west"));
    cluster.world.runFor(20_000);
    assertThat(sources()).isEmpty();
    assertThat(gauge("throng_source_failing")).isEmpty();
  }

  @Test
  void aRevokedCertificateEndsItsSourceAndASuccessorKeepsItsLimits() {
    change(catalog -> catalog.withSource(WEST.withMaxDelay(15_000)));
    Feed feed = cluster.feed("edge", FeedSource.named("west"));
    send(feed, 60, 0);
    cluster.finish(feed);
    change(catalog -> new Revocations(Set.of("edge"), Set.of(), Map.of()).applyTo(catalog));
    cluster.world.runFor(20_000);
    assertThat(sources()).isEmpty();

    send(cluster.feed("new-edge", FeedSource.named("west")), 60, 0);
    assertThat(sources())
        .singleElement()
        .matches(one -> Boolean.TRUE.equals(one.complete()) && one.maxDelayMillis() == 15_000);
  }

  @Test
  void aRunningFeedFollowsANewMaxDelay() {
    change(catalog -> catalog.withSource(WEST.withMaxDelay(5000)));
    Feed feed = cluster.feed("edge", FeedSource.named("west"));
    send(feed, 60, 8000);
    assertThat(feed.source().brokenRules()).contains(SourceRule.DELAYED);

    change(catalog -> catalog.withSource(WEST.withMaxDelay(15_000)));
    send(feed, 60, 8000);
    assertThat(feed.source().complete()).isTrue();
  }

  @Test
  void settingsThatCannotBeMeantAreRefused() {
    assertRefused(WEST.withMaxDelay(0), "from 1s to 1h");
    assertRefused(WEST.withMinPhones(-1), "negative");
    assertRefused(WEST.withArea("POLYGON ((45 10, 46 10, 46 11, 45 10))"), "longitude first");
    assertRefused(Source.named("a b", null), "a source's name");
  }

  private void assertRefused(Source source, String cause) {
    assertThatThrownBy(() -> change(catalog -> catalog.withSource(source)))
        .hasMessageContaining(cause);
  }

  private void send(Feed feed, int seconds, long ageMillis) {
    for (int second = 0; second < seconds; second += 2) {
      cluster.sendCrowd(feed, 100, cluster.world.nowMillis() - ageMillis);
      cluster.world.runFor(2000);
    }
  }

  private void change(UnaryOperator<Catalog> edit) {
    Catalog now = call(AdminProtocol.READ, Empty.VALUE).catalog();
    call(AdminProtocol.PROPOSE, edit.apply(now).withVersion(now.version() + 1));
  }

  private List<SourceStatus> sources() {
    return call(AdminProtocol.SOURCES, Empty.VALUE).sources();
  }

  private <Q, R> R call(RpcMethod<Q, R> method, Q request) {
    return cluster.world.await(operator.call(cluster.proxies.get(0).node(), method, request, 5000));
  }

  private List<GaugeDataPointSnapshot> gauge(String name) {
    return cluster.proxies.get(1).context().metrics().scrape().stream()
        .filter(metric -> metric.getMetadata().getName().equals(name))
        .flatMap(metric -> ((GaugeSnapshot) metric).getDataPoints().stream())
        .toList();
  }
}
