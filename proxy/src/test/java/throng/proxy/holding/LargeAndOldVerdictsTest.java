package throng.proxy.holding;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.client.Verdict;
import throng.client.wire.FeedProtocol;
import throng.client.wire.FeedProtocol.Ask;
import throng.client.wire.FeedProtocol.Ruling;
import throng.client.wire.Shards;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.net.rpc.Network;
import throng.proxy.ProxyCluster;
import throng.proxy.decisions.LedgerState;
import throng.testkit.World;

class LargeAndOldVerdictsTest {
  private static final long START = World.START_MILLIS;

  @Test
  void manyVerdictsComeInPages() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.FEED, 1 << 28);
    Multiset<Verdict> verdicts = EnumMultiset.create(Verdict.class);
    Feed feed = cluster.feed("a", (tag, epoch, verdict, sent, answered) -> verdicts.add(verdict));
    Ask[] asked = new Ask[1];
    cluster.world.tap(call -> call.request(FeedProtocol.ASK).ifPresent(ask -> asked[0] = ask));
    int phones = 1000;
    int rows = 2 * RulingStore.PAGE_NUMBERS;
    for (int row = 0; row < rows; row++) {
      cluster.world.runUntil(feed::hasRoom, 60_000);
      feed.sendAt(row, row % phones, START + row / phones, 45.0005, 10.0005, 0, 0, 10);
    }
    cluster.finish(feed);

    assertThat(verdicts.count(Verdict.COUNTED)).isEqualTo(phones);
    assertThat(verdicts.count(Verdict.DUPLICATE)).isEqualTo(rows - phones);
    assertThat(
            askAll(cluster, asked[0], false).mapToInt(ruling -> ruling.exceptions().length).sum())
        .isBetween(1, RulingStore.PAGE_NUMBERS);
  }

  @Test
  void aShedRowTakesABitUnlessItsFeedWantsEveryRowListed() {
    ProxyCluster cluster = ProxyCluster.inRacks(1, "abc", 5000);
    Feed feed = cluster.feed("a");
    Ask[] asked = new Ask[1];
    cluster.world.tap(call -> call.request(FeedProtocol.ASK).ifPresent(ask -> asked[0] = ask));
    cluster.sendCrowd(feed, 30_000, cluster.world.nowMillis());
    cluster.sendCrowd(feed, 1000, cluster.world.nowMillis());
    cluster.finish(feed);
    long shed = cluster.totals().get(Verdict.OVERLOADED);
    long duplicates = cluster.totals().get(Verdict.DUPLICATE);

    assertThat(shed).isGreaterThan(20_000);
    assertThat(askAll(cluster, asked[0], true).mapToLong(each -> each.exceptions().length).sum())
        .isEqualTo(3 * duplicates);
    Multiset<Integer> listed = HashMultiset.create();
    for (Ruling ruling : askAll(cluster, asked[0], false).toList()) {
      assertThat(ruling.overloaded()).isEmpty();
      for (int at = 2; at < ruling.exceptions().length; at += 3) {
        listed.add(ruling.exceptions()[at]);
      }
    }
    assertThat(listed.count(Verdict.OVERLOADED.code())).isEqualTo(shed);
    assertThat(listed.count(Verdict.DUPLICATE.code())).isEqualTo(duplicates);
  }

  /** The first page of rulings for every shard of what feed "a" has asked about. */
  private static Stream<Ruling> askAll(ProxyCluster cluster, Ask asked, boolean bitmaps) {
    Ask all =
        new Ask(
            asked.feed(),
            asked.epoch(),
            IntStream.range(0, Shards.COUNT).boxed().toList(),
            bitmaps);
    Network network = cluster.world.machine("a").network();
    return cluster
        .world
        .await(network.call(cluster.proxies.get(0).node(), FeedProtocol.ASK, all, 5000))
        .rulings()
        .stream();
  }

  @Test
  void aPausedReplayGetsItsVerdictsThoughAnotherHasPassedManyEpochs() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.FEED);
    World world = cluster.world;
    Epochs epochs = cluster.parameters.epochs();
    Feed paused = cluster.feed("paused");
    Feed fast = cluster.feed("fast", (tag, epoch, verdict, sent, answered) -> {});
    cluster.sendCrowd(paused, 500, START);
    paused.advanceTo(epochs.at(START));
    world.runFor(1000);
    world.machine("paused").pause();
    long pausedAt = world.nowMillis();

    for (int epoch = 0; epoch < 3 * LedgerState.RECENT; epoch++) {
      fast.advanceTo(epochs.at(START) + epoch);
      for (int phone = 0; phone < 20; phone++) {
        world.runUntil(fast::hasRoom, 60_000);
        fast.send(0, phone, epochs.at(START) + epoch, 45.0005, 10.0005, 0, 0);
      }
    }
    cluster.finish(fast);
    assertThat(world.nowMillis() - pausedAt).as("within the promised minute").isLessThan(60_000);
    world.machine("paused").resume();
    cluster.finish(paused);

    assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED);
  }
}
