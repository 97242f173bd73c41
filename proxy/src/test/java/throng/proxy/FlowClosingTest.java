package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static throng.proxy.FlowStory.CLOSING_MINUTE;
import static throng.proxy.FlowStory.DAY;
import static throng.proxy.FlowStory.FIRST;
import static throng.proxy.FlowStory.PHONES;
import static throng.proxy.FlowStory.SECOND;
import static throng.proxy.FlowStory.released;
import static throng.proxy.FlowStory.run;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.client.wire.Shards;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.ClockSource;
import throng.model.FlowChange;
import throng.model.FlowProgress;
import throng.model.ManifestPart;
import throng.model.ZoneGrid;
import throng.model.Zoning;
import throng.model.flows.FlowBlock;
import throng.model.flows.FlowLevel;
import throng.model.flows.FlowPairs;
import throng.model.flows.FlowPeriod;
import throng.model.flows.FlowRow;
import throng.protocol.PublishProtocol;
import throng.testkit.SimMachine;
import throng.testkit.World;

/** From reports to storage, through real proxies. {@link FaultSimulationTest} has the failovers. */
class FlowClosingTest {
  @Test
  void eachPeriodIsReleasedOnce() {
    ProxyCluster unharmed = run(1, 3, Map.of());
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
    assertThat(blocks).allMatch(block -> block.rules().holdback() == 0.05);
    assertThat(PHONES).as("some shards have no phone").isLessThan(Shards.COUNT);
    assertThat(blocks).allMatch(block -> block.partialShards() == 0);
    assertThat(unharmed.archive.manifests())
        .allMatch(each -> each.rules(unharmed.parameters).holdback() == 0.05 * 1.1);
  }

  @Test
  void shardsWhoseLogsAreLostStayOutOnceTheDayHasReleasedAnything() {
    // Their phones come back, and make a whole trip in the second hour.
    ProxyCluster cluster = run(1, 3, Map.of(88, FlowClosingTest::restartAll), 106, 110);
    List<FlowBlock> blocks = released(cluster);

    assertThat(rows(blocks, FIRST)).isNotEmpty();
    assertThat(blocks)
        .filteredOn(block -> !block.period().equals(FIRST))
        .hasSize(2 * FlowPairs.PARTS)
        .allMatch(block -> block.rows().isEmpty() && block.partialShards() > 0);
  }

  @Test
  void logsThatAreLostBeforeThenBeginAgain() {
    List<FlowBlock> blocks = released(run(1, 3, Map.of(50, FlowClosingTest::restartAll), 106, 110));

    assertThat(rows(blocks, FIRST)).isEmpty();
    assertThat(rows(blocks, SECOND)).extracting(FlowRow::pair).contains(FlowPairs.of(1, 2));
    assertThat(blocks)
        .as("a longer trip would be missed")
        .allMatch(block -> block.partialShards() > 0);
  }

  @Test
  void anHourThatALostDecisionMayHaveReleasedIsNeverCloakedAgain() {
    ProxyCluster cluster =
        run(1, 3, Map.of(CLOSING_MINUTE + 1, FlowClosingTest::loseTheNextDecisionAsItsBlocksLeave));
    long lost = cluster.parameters.epochs().at(World.START_MILLIS) + 6 * (CLOSING_MINUTE + 1);

    assertThat(cluster.archive.manifests()).anyMatch(each -> each.epoch() >= lost && each.gap());
    assertThat(
            Iterables.getLast(cluster.archive.manifests()).totals().parts().get(ManifestPart.FLOWS))
        .map(FlowProgress::decidedUntil)
        .contains(DAY.untilSlot());
    assertThat(cluster.archive.flowBlocks())
        .filteredOn(block -> block.period().equals(FIRST))
        .map(FlowBlock::epoch)
        .containsOnly(lost);
  }

  @Test
  void anHourFromBeforeTheFirstReportIsNotOverdue() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.FEED);
    Catalog first = cluster.world.catalog();
    Zoning zones = Zoning.of(new ZoneGrid(10, 45, 0.005, 0.01, 4, 1));
    cluster.propose(
        first
            .withVersion(first.version() + 1)
            .with(
                CatalogPart.FLOWS,
                List.of(new FlowChange(FlowStory.SLOT - 600, true, zones, List.of()))));
    Feed feed = cluster.feed("feed");
    long time = World.START_MILLIS + 40 * 60_000;
    long epoch = cluster.parameters.epochs().at(time);

    for (int next = 0; next < 4; next++) {
      feed.advanceTo(epoch + next);
      cluster.sendCrowd(feed, PHONES, time + 10_000L * next);
      feed.advanceTo(epoch + next + 1);
      for (int step = 0; step < 1000; step++) {
        cluster.world.runFor(2);
        assertThat(cluster.proxies)
            .flatMap(proxy -> proxy.service().status().problems())
            .noneMatch(problem -> problem.contains("overdue"));
      }
    }
    assertThat(cluster.archive.manifests())
        .anyMatch(each -> each.totals().parts().get(ManifestPart.FLOWS).isPresent());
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

  private static List<FlowRow> rows(List<FlowBlock> blocks, FlowPeriod period) {
    return blocks.stream()
        .filter(block -> block.period().equals(period))
        .flatMap(block -> block.rows().stream())
        .toList();
  }
}
