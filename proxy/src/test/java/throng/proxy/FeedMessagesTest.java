package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ContiguousSet;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.client.Report;
import throng.client.wire.FeedProtocol;
import throng.client.wire.Label.Kind;
import throng.client.wire.Origin;
import throng.client.wire.Rows;
import throng.ledger.Ledger;
import throng.model.Bounds;
import throng.model.Source;
import throng.net.rpc.Codec;
import throng.net.rpc.Network;
import throng.proxy.wire.ProxyProtocol;
import throng.proxy.wire.ProxyProtocol.Freeze;
import throng.proxy.wire.SourceNews;
import throng.testkit.World;

/** No message from a feed, or about feeds, grows with a backlog or with the map. */
class FeedMessagesTest {
  private static final int PHONES = 2000;
  private static final long FIRST = World.START_MILLIS / 10_000 + 1;

  /** Some 13,000 tiles. */
  private final ProxyCluster cluster =
      ProxyCluster.lifeSize(1, new Bounds(10, 45, 12, 47), Long.MAX_VALUE);

  private final World world = cluster.world;
  private final SplittableRandom random = new SplittableRandom(1);
  private final Feed feed = cluster.feed("a", FeedSource.DEFAULT, (t, e, v, sent, at) -> {});
  private int largestProgress;
  private long marks;

  FeedMessagesTest() {
    world.tap(
        call -> {
          if (call.method().equals(FeedProtocol.PROGRESS)) {
            largestProgress = Math.max(largestProgress, call.bytes().length);
          }
          call.request(FeedProtocol.SUBMIT).stream()
              .flatMap(batch -> batch.parcels().stream())
              .filter(parcel -> parcel.label().kind() == Kind.MARKS)
              .forEach(parcel -> marks += new Rows(parcel.rows()).size());
        });
    world.runFor(FIRST * 10_000 + 2000 - world.nowMillis());
  }

  @Test
  void lateRowsFromAllOverTheMapCostOneMarkAPhoneAnEpoch() {
    for (int epoch = 0; epoch < 3; epoch++) {
      for (int minutes = 20; minutes > 1; minutes--) {
        sendAll(world.nowMillis() - minutes * 60_000L);
      }
      world.runFor(10_000);
    }

    assertThat(marks).isEqualTo(3 * PHONES);
    assertThat(largestProgress).isBetween(100, 1200);
  }

  @Test
  void whatASealerIsToldDoesNotGrowWhileItsEpochWaits() {
    sendAll(world.nowMillis());
    world.runFor(2000);
    world.isolate(List.of("proxy-0", "a"));
    world.cut("proxy-1", "proxy-2");
    world.cut("proxy-2", "proxy-1");
    runSending(20);
    int early = newsBytes();
    runSending(40);

    assertThat(early).isBetween(100, 2000);
    assertThat(newsBytes()).isBetween(100, early + 100);
  }

  @Test
  void aFeedsProgressStopsGrowingWhileNothingIsPublished() {
    cluster.storage.forEach(server -> server.crash());
    runSending(160);
    int full = largestProgress;
    runSending(40);

    assertThat(largestProgress).isLessThan(full + 50).isLessThan(8000);
  }

  @Test
  void idlePartsTakeNoRoomInAFeedsProgress() {
    Feed reader = readerOfAllParts();
    for (int second = 0; second < 30; second++) {
      reader.parts().turnTo(500);
      reader.offer(0, report(0, world.nowMillis()));
      world.runFor(1000);
    }

    assertThat(largestProgress).isBetween(100, 1000);
  }

  @Test
  void theAccountsOfManyPartsDoNotGrowWhileNothingIsPublished() {
    Feed reader = readerOfAllParts();
    runSendingThroughAllParts(reader, 3);
    int onTime = largestProgress;
    cluster.storage.forEach(server -> server.crash());
    runSendingThroughAllParts(reader, 8);

    assertThat(largestProgress).isLessThan(onTime + 1000).isLessThan(40 * Origin.MAX_PARTS);
  }

  @Test
  void theMostSourcesOfTheMostBusyPartsFitADecision() {
    runSendingThroughAllParts(readerOfAllParts(), 8);

    assertThat((long) Source.MAX_SOURCES * cluster.ledger.longestEntry())
        .isLessThan(Ledger.MAX_ENTRY_BYTES);
  }

  private Feed readerOfAllParts() {
    Feed reader = cluster.feed("b", FeedSource.named("topic").shared(), (t, e, v, sent, at) -> {});
    reader.parts().hold(ContiguousSet.closedOpen(0, Origin.MAX_PARTS), Origin.MAX_PARTS);
    return reader;
  }

  private void runSendingThroughAllParts(Feed reader, int epochs) {
    for (int epoch = 0; epoch < epochs; epoch++) {
      for (int part = 0; part < Origin.MAX_PARTS; part++) {
        reader.parts().turnTo(part);
        reader.offer(0, report(part, world.nowMillis()));
      }
      world.runFor(10_000);
    }
  }

  @Test
  void aProxyThatDoesNotAnswerIsNotSentMoreAndMore() {
    int[] calls = new int[1];
    cluster.proxies.get(0).pause();
    world.tap(
        call ->
            calls[0] +=
                call.method().equals(FeedProtocol.PROGRESS) && call.to().equals("proxy-0") ? 1 : 0);
    runSending(4);
    cluster.proxies.get(0).resume();
    world.runFor(1);

    assertThat(calls[0]).isEqualTo(1);
  }

  private void runSending(int seconds) {
    for (int second = 0; second < seconds; second++) {
      feed.offer(0, report(0, world.nowMillis()));
      feed.offer(0, report(1, world.nowMillis() - 600_000));
      world.runFor(1000);
    }
  }

  private int newsBytes() {
    Network sealer = cluster.proxies.get(0).network();
    Freeze freeze =
        new Freeze("proxy-0", FIRST - 1, world.nowMillis() / 10_000 - 1, null, Map.of());
    SourceNews news =
        world
            .await(sealer.call(cluster.proxies.get(0).node(), ProxyProtocol.FREEZE, freeze, 5000))
            .sources();
    ByteBuf bytes = Unpooled.buffer();
    Codec.cbor(SourceNews.class).write(news, bytes);
    return bytes.readableBytes();
  }

  private void sendAll(long timeMillis) {
    IntStream.range(0, PHONES).forEach(phone -> feed.offer(0, report(phone, timeMillis)));
  }

  private Report report(int phone, long timeMillis) {
    return new Report(
        "p" + phone, timeMillis, random.nextDouble(45, 47), random.nextDouble(10, 12), 0, 0);
  }
}
