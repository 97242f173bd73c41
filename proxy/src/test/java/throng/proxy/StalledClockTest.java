package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.client.Verdict;
import throng.client.wire.FeedProtocol;
import throng.client.wire.FeedProtocol.View;
import throng.client.wire.FeedProtocol.Watch;
import throng.client.wire.Receipt;
import throng.model.ClockSource;
import throng.model.Node;
import throng.model.Role;
import throng.net.node.NodeContext;
import throng.net.rpc.Network;
import throng.net.rpc.RpcMethod;
import throng.testkit.SimMachine;

/** One proxy's idea of the time refuses no report. */
class StalledClockTest {
  private static final int CROWD = 500;

  private final ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);
  private final SimMachine<ProxyService> stalled =
      cluster.proxies.stream()
          .filter(each -> !each.name().equals(cluster.ledger.leader()))
          .findFirst()
          .orElseThrow();
  private final int[] counted = {0};

  @Test
  void aProxyWithSlowLinksHasTheTimeAfterManyShortStalls() {
    stallOften(400);
    cluster.world.runFor(3000);
    assertThat(timeOfStalled() - cluster.world.nowMillis()).isBetween(-1000L, 0L);

    Feed feed = cluster.feed("a");
    cluster.sendCrowd(feed, CROWD, cluster.world.nowMillis());
    cluster.finish(feed);
    assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED);
  }

  @ParameterizedTest
  @ValueSource(longs = {1200, 5000})
  void aProxyThatCanNotMendItsTimeGivesNoWrongOne(long delay) {
    stallOften(delay);
    long time = timeOfStalled();
    assertThat(time == View.NO_TIME || cluster.world.nowMillis() - time < 4000).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"FUTURE", "LATE"})
  void aFeedAsksAnotherProxyBeforeItTakesARefusal(Receipt refusal) {
    NodeContext context = cluster.world.client("a", Role.FEED).context();
    Feed feed =
        feed(
            context,
            new Network() {
              @Override
              @SuppressWarnings("unchecked") // A batch is answered with a receipt.
              public <Q, R> CompletableFuture<R> call(
                  Node to, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
                return to.equals(stalled.node()) && method.equals(FeedProtocol.SUBMIT)
                    ? CompletableFuture.completedFuture((R) refusal)
                    : context.network().call(to, method, request, timeoutMillis);
              }
            });
    cluster.sendCrowd(feed, CROWD, cluster.world.nowMillis());
    cluster.world.runFor(15_000);
    assertThat(counted[0]).isEqualTo(CROWD);
  }

  @Test
  void aFeedThatHasTheTimeFromOneProxyRefusesNothingByIt() {
    NodeContext context = cluster.world.client("a", Role.FEED).context();
    long until = cluster.world.nowMillis() + 1500;
    Feed feed =
        feed(
            context,
            new Network() {
              @Override
              @SuppressWarnings("unchecked") // A view is replaced by a view.
              public <Q, R> CompletableFuture<R> call(
                  Node to, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
                return context
                    .network()
                    .call(to, method, request, timeoutMillis)
                    .thenApply(
                        answer ->
                            answer instanceof View view && cluster.world.nowMillis() < until
                                ? (R) behindOrUnknown(to, view)
                                : answer);
              }
            });
    cluster.sendCrowd(feed, CROWD, cluster.world.nowMillis());
    cluster.world.runFor(25_000);
    assertThat(counted[0]).isEqualTo(CROWD);
  }

  private View behindOrUnknown(Node proxy, View view) {
    long time = proxy.equals(stalled.node()) ? view.nowMillis() - 40_000 : View.NO_TIME;
    return new View(view.boot(), time, view.published(), view.catalog(), view.proxies());
  }

  private Feed feed(NodeContext context, Network network) {
    Feed feed =
        new Feed(
            1,
            FeedSource.DEFAULT,
            context.settings(),
            new byte[16],
            context.loop(),
            network,
            (tag, epoch, verdict, sent, answered) ->
                counted[0] += verdict == Verdict.COUNTED && answered - sent < 14_000 ? 1 : 0);
    feed.setDefaultAccuracy(1);
    cluster.world.await(feed.connected());
    return feed;
  }

  private void stallOften(long delayMillis) {
    cluster.proxies.stream()
        .filter(other -> !other.equals(stalled))
        .forEach(other -> cluster.world.delay(stalled.name(), other.name(), delayMillis));
    cluster.world.runFor(2000);
    for (int stall = 0; stall < 25; stall++) {
      stalled.pause();
      cluster.world.runFor(1500);
      stalled.resume();
      cluster.world.runFor(150);
    }
  }

  private long timeOfStalled() {
    Network feed = cluster.world.client("reader", Role.FEED).network();
    return cluster
        .world
        .await(feed.call(stalled.node(), FeedProtocol.WATCH, new Watch(0, true, "reader"), 5000))
        .nowMillis();
  }
}
