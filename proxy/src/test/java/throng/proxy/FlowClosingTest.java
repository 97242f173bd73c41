package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.client.Report;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.ZoneChange;
import throng.model.flows.FlowBlock;
import throng.model.flows.FlowChange;
import throng.model.flows.FlowLevel;
import throng.model.flows.FlowPairs;
import throng.model.flows.FlowPeriod;
import throng.model.flows.FlowRow;
import throng.model.flows.ZoneGrid;
import throng.model.flows.Zoning;
import throng.protocol.PublishProtocol;
import throng.testkit.SimMachine;
import throng.testkit.World;

/**
 * From reports to storage, through real proxies. Changes of the time zone make a short day, from
 * minute 10 to minute 120, with an hour that ends at minute 60. Each period closes 20 minutes
 * later.
 */
class FlowClosingTest {
  private static final int PHONES = 60;
  private static final int MINUTES = 148;
  private static final long SLOT = World.START_MILLIS / Epochs.SLOT_MILLIS;
  private static final FlowPeriod FIRST = new FlowPeriod(SLOT + 2, SLOT + 12, false);
  private static final FlowPeriod SECOND = new FlowPeriod(SLOT + 12, SLOT + 24, false);
  private static final FlowPeriod DAY = new FlowPeriod(SLOT + 2, SLOT + 24, true);

  @Test
  void eachPeriodIsReleasedOnceAndNoLostProxyChangesIt() {
    ProxyCluster unharmed = run(Map.of());
    List<FlowBlock> blocks = released(unharmed);

    assertThat(blocks).hasSize(3 * FlowPairs.PARTS);
    assertThat(rows(blocks, FIRST))
        .extracting(FlowRow::level, FlowRow::pair)
        .containsExactlyInAnyOrder(
            tuple(FlowLevel.GROUP, FlowPairs.of(2, 1)),
            tuple(FlowLevel.GROUP, FlowPairs.of(2, FlowPairs.place(1))),
            tuple(FlowLevel.REGION, FlowPairs.of(1, 1)),
            tuple(FlowLevel.REGION, FlowPairs.of(1, FlowPairs.place(1))));
    assertThat(rows(blocks, DAY))
        .extracting(FlowRow::pair)
        .contains(FlowPairs.of(4, 1), FlowPairs.of(1, 4));
    assertThat(blocks.stream().flatMap(block -> block.rows().stream()))
        .allMatch(row -> row.stored() < PHONES && row.stored() >= PHONES - 17);

    LongStream.range(0, Long.getLong("seeds", 4))
        .parallel()
        .forEach(
            seed -> {
              Random random = new Random(seed);
              // One restart while phones travel, and one fault as the first hour closes.
              int proxy = random.nextInt(3);
              ProxyCluster harmed =
                  run(
                      Map.of(
                          25 + random.nextInt(30),
                          cluster -> cluster.proxies.get((proxy + 1) % 3).restart(),
                          82 + (int) seed % 2,
                          cluster -> {
                            SimMachine<?> lost = cluster.proxies.get(proxy);
                            cluster.world.schedule(
                                random.nextInt(100), seed % 4 < 2 ? lost::crash : lost::restart);
                          }));
              assertThat(released(harmed)).as("seed %d", seed).isEqualTo(blocks);
            });
  }

  @Test
  void shardsWhoseLogsAreLostStayOutOnceTheDayHasReleasedAnything() {
    // Their phones come back, and make a whole trip in the second hour.
    ProxyCluster cluster = run(Map.of(88, FlowClosingTest::restartAll), 106, 110);
    List<FlowBlock> blocks = released(cluster);

    assertThat(rows(blocks, FIRST)).isNotEmpty();
    assertThat(blocks)
        .filteredOn(block -> !block.period().equals(FIRST))
        .hasSize(2 * FlowPairs.PARTS)
        .allMatch(block -> block.rows().isEmpty() && block.partialShards() > 0);
  }

  @Test
  void logsThatAreLostBeforeThenBeginAgain() {
    List<FlowBlock> blocks = released(run(Map.of(50, FlowClosingTest::restartAll), 106, 110));

    assertThat(rows(blocks, FIRST)).isEmpty();
    assertThat(rows(blocks, SECOND)).extracting(FlowRow::pair).contains(FlowPairs.of(1, 2));
  }

  @Test
  void anHourThatALostDecisionMayHaveReleasedIsNeverCloakedAgain() {
    ProxyCluster cluster = run(Map.of(83, FlowClosingTest::loseTheNextDecisionAsItsBlocksLeave));
    long lost = cluster.parameters.epochs().at(World.START_MILLIS) + 83;

    assertThat(cluster.archive.manifests()).anyMatch(each -> each.epoch() >= lost && each.gap());
    assertThat(cluster.archive.flowBlocks())
        .anyMatch(block -> block.period().equals(DAY))
        .filteredOn(block -> block.period().equals(FIRST))
        .map(FlowBlock::epoch)
        .containsOnly(lost);
  }

  private static void loseTheNextDecisionAsItsBlocksLeave(ProxyCluster cluster) {
    int entries = cluster.ledger.size();
    AtomicBoolean done = new AtomicBoolean();
    cluster.world.tap(
        call -> {
          if (call.method().equals(PublishProtocol.BLOCKS) && !done.getAndSet(true)) {
            cluster.world.schedule(
                0,
                () -> {
                  cluster.proxies.forEach(SimMachine::crash);
                  cluster.ledger.keepFirst(entries);
                  cluster.ledger.recover();
                  cluster.proxies.forEach(SimMachine::start);
                });
          }
        });
  }

  private static void restartAll(ProxyCluster cluster) {
    cluster.proxies.forEach(SimMachine::restart);
  }

  private static ProxyCluster run(Map<Integer, Consumer<ProxyCluster>> faults) {
    return run(faults, 70, 72);
  }

  /** All go from zone 4 to the square in zone 1 at minute 30, and later leave it for zone 4. */
  private static ProxyCluster run(
      Map<Integer, Consumer<ProxyCluster>> faults, int leave, int come) {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 60_000, ClockSource.FEED);
    World world = cluster.world;
    Catalog first = world.catalog();
    Zoning zones = Zoning.of(new ZoneGrid(10, 45, 0.005, 0.01, 4, 1));
    cluster.propose(
        first
            .withVersion(first.version() + 1)
            .with(CatalogPart.FLOWS, List.of(new FlowChange(SLOT + 2, true, zones, List.of(1))))
            .with(
                CatalogPart.ZONE_CHANGES,
                List.of(
                    new ZoneChange(SLOT + 2, "Asia/Shanghai"),
                    new ZoneChange(SLOT + 12, "UTC"),
                    new ZoneChange(SLOT + 24, "Asia/Shanghai"))));
    Feed feed = cluster.feed("feed");
    for (int minute = 1; minute < MINUTES; minute++) {
      long time = World.START_MILLIS + minute * 60_000L + 30_000;
      faults.getOrDefault(minute, any -> {}).accept(cluster);
      double longitude = minute < 30 || minute >= come ? 10.018 : minute < leave ? 10.002 : 10.01;
      for (int phone = 0; phone < PHONES; phone++) {
        cluster.send(feed, new Report("p" + phone, time, 45.002, longitude, 0, 0));
      }
      feed.advanceTo(cluster.parameters.epochs().at(time) + 1);
      ProxyCluster.Sent last = cluster.sent.get(cluster.sent.size() - 1);
      world.runUntil(() -> last.verdict != null, 120_000);
    }
    cluster.finish(feed);
    return cluster;
  }

  /** Without their epochs, which a fault may put off. */
  private static List<FlowBlock> released(ProxyCluster cluster) {
    return cluster.archive.flowBlocks().stream().map(block -> block.inEpoch(0)).toList();
  }

  private static List<FlowRow> rows(List<FlowBlock> blocks, FlowPeriod period) {
    return blocks.stream()
        .filter(block -> block.period().equals(period))
        .flatMap(block -> block.rows().stream())
        .toList();
  }
}
