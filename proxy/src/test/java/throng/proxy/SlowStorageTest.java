package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.Verdict;
import throng.model.Digest;
import throng.model.Placement;
import throng.protocol.PublishProtocol;
import throng.testkit.SimMachine;
import throng.testkit.World;

/** Six proxies in three sites publish to slow disks. */
class SlowStorageTest {
  private static final int PHONES = 100;

  private final ProxyCluster cluster = ProxyCluster.inRacks(1, "abcabc", Long.MAX_VALUE);
  private final World world = cluster.world;
  private final Feed feed = cluster.feed("feed");

  private final List<Long> late = new ArrayList<>();

  /** By epoch of the world's time. */
  private final SetMultimap<Long, String> publishers = HashMultimap.create();

  @ParameterizedTest
  @ValueSource(ints = {250, 500})
  void theLeaderPublishesAloneAndEachBlockGoesToThreeServers(int syncMillis) {
    warmUp(syncMillis);
    SetMultimap<Digest, String> copies = HashMultimap.create();
    world.tap(
        call ->
            call.request(PublishProtocol.BLOCKS)
                .ifPresent(
                    sent -> sent.blocks().forEach(each -> copies.put(Digest.of(each), call.to()))));

    sendEpochs(3);
    cluster.finish(feed);

    assertThat(publishers.values()).containsOnly(cluster.ledger.leader());
    assertThat(copies.asMap().values()).isNotEmpty().allMatch(to -> to.size() == Placement.COPIES);
    assertCountedInTime();
  }

  @Test
  void blocksDoNotWaitForTheServersOfASiteThatHasJustBeenLost() {
    warmUp(0);
    List<Long> sentAt = new ArrayList<>();
    world.tap(
        call -> call.request(PublishProtocol.BLOCKS).ifPresent(s -> sentAt.add(world.nowMillis())));
    String rack = world.machine(cluster.ledger.leader()).node().rack();
    List<String> site =
        world.machines().stream()
            .filter(each -> each.node().rack().equals(rack))
            .map(SimMachine::name)
            .toList();
    sendEpochs(1);
    world.runFor(900);
    sentAt.clear();

    site.forEach(name -> world.machine(name).pause());
    world.runFor(5000);

    assertThat(sentAt.get(sentAt.size() - 1) - sentAt.get(0)).isLessThan(100);
    cluster.finish(feed);
    assertCountedInTime();
  }

  /** The disks are as slow as {@code status} allows, and the fault comes at some step. */
  @ParameterizedTest
  @CsvSource({
    "cut, 0",
    "cut, 1400",
    "cut, 1900",
    "cut, 2200",
    "cut site, 0",
    "cut site, 1900",
    "slow, 0",
    "slow, 1400",
    "kill, 1400",
    "kill, 1900",
    "kill, 2200"
  })
  void oneOtherProxyTakesOverInTime(String fault, int onset) {
    warmUp(200);
    SimMachine<?> leader = world.machine(cluster.ledger.leader());
    sendEpochs(1);
    world.schedule(onset, () -> strike(fault, leader));

    sendEpochs(2);
    cluster.finish(feed);

    assertCountedInTime();
    // A death also brings a new leader, which waits for no stand-in.
    int most = fault.equals("kill") ? 3 : 2;
    assertThat(publishers.asMap().values()).allMatch(all -> all.size() <= most);
  }

  @Test
  void whileStorageRefusesAllTheProxiesTogetherTryAboutTwiceASecond() {
    warmUp(0);
    cluster.archive.refuseNotices(true);
    sendEpochs(2);
    List<String> tries = new ArrayList<>();
    world.tap(
        call ->
            call.request(PublishProtocol.NOTICE)
                .filter(notice -> call.to().equals(cluster.storage.get(0).name()))
                .ifPresent(notice -> tries.add(call.from())));

    sendEpochs(3);

    assertThat(tries).hasSizeBetween(30, 60);
    cluster.archive.refuseNotices(false);
    long closed = cluster.sent.get(cluster.sent.size() - PHONES - 1).epoch;
    world.runUntil(() -> cluster.archive.onMajority(closed), 3000);
  }

  private void strike(String fault, SimMachine<?> leader) {
    if (fault.equals("kill")) {
      leader.crash();
      return;
    }
    for (SimMachine<?> proxy : cluster.proxies) {
      boolean mate = fault.equals("cut site") && proxy.node().rack().equals(leader.node().rack());
      if (mate || proxy.equals(leader)) {
        for (SimMachine<?> server : cluster.storage) {
          if (fault.equals("slow")) {
            world.delay(proxy.name(), server.name(), 600);
          } else {
            world.cut(proxy.name(), server.name());
          }
        }
      }
    }
  }

  /** Every proxy rehearses on the first epoch. */
  private void warmUp(long syncMillis) {
    world.runFor(10_000 - world.nowMillis() % 10_000);
    sendEpochs(1);
    world.runFor(15_000);
    cluster.archive.disks.setSyncMillis(syncMillis);
    world.runFor(5000);
    world.tap(
        call -> {
          if (List.of(PublishProtocol.NOTICE, PublishProtocol.BLOCKS).contains(call.method())) {
            publishers.put(world.nowMillis() / 10_000, call.from());
          }
        });
  }

  private void sendEpochs(int epochs) {
    for (int epoch = 0; epoch < epochs; epoch++) {
      long sentIn = cluster.sendCrowd(feed, PHONES, world.nowMillis()).get(0).epoch;
      world.schedule(
          15_000,
          () -> {
            if (!cluster.archive.onMajority(sentIn)) {
              late.add(sentIn);
            }
          });
      world.runFor(10_000);
    }
  }

  private void assertCountedInTime() {
    world.runFor(5000);
    assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED);
    assertThat(late).as("P2").isEmpty();
    assertThat(cluster.sent).allMatch(each -> each.answeredAt - each.sentAt <= 15_000);
  }
}
