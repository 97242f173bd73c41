package throng.proxy;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import throng.client.Feed;
import throng.client.Report;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.FlowChange;
import throng.model.ZoneChange;
import throng.model.ZoneGrid;
import throng.model.Zoning;
import throng.model.flows.FlowBlock;
import throng.model.flows.FlowPeriod;
import throng.testkit.World;

/**
 * A short day of flows, replayed through real proxies. Changes of the time zone make it last from
 * minute 10 to minute 120, with an hour that ends at minute 60. Each period closes 20 minutes
 * later. All phones go from zone 4 to the square in zone 1 at minute 30, and later leave it for
 * zone 4.
 */
final class FlowStory {
  static final int PHONES = 60;
  static final long SLOT = World.START_MILLIS / Epochs.SLOT_MILLIS;
  static final FlowPeriod FIRST = new FlowPeriod(SLOT + 2, SLOT + 12, false);
  static final FlowPeriod SECOND = new FlowPeriod(SLOT + 12, SLOT + 24, false);
  static final FlowPeriod DAY = new FlowPeriod(SLOT + 2, SLOT + 24, true);

  /**
   * With no fault, the first hour is cloaked after this minute's epoch, and the next carries it.
   */
  static final int CLOSING_MINUTE = 82;

  /** Those with reports. The holes between them cost a test nothing. */
  static final List<Integer> MINUTES =
      List.of(
          -250, 1, 17, 29, 30, 46, 50, 66, 70, 72, 81, 82, 83, 84, 88, 104, 106, 110, 126, 141, 142,
          143, 144, 145);

  private FlowStory() {}

  static ProxyCluster run(long seed, int proxies, Map<Integer, Consumer<ProxyCluster>> faults) {
    return run(seed, proxies, faults, 70, 72);
  }

  /** Each fault comes before the reports of its minute. */
  static ProxyCluster run(
      long seed, int proxies, Map<Integer, Consumer<ProxyCluster>> faults, int leave, int come) {
    ProxyCluster cluster = ProxyCluster.withDefaults(seed, proxies, 10_000, ClockSource.FEED);
    World world = cluster.world;
    Catalog first = world.catalog();
    Zoning zones = Zoning.of(new ZoneGrid(10, 45, 0.005, 0.01, 4, 1));
    cluster.propose(
        first
            .withVersion(first.version() + 1)
            .with(CatalogPart.FLOWS, List.of(new FlowChange(SLOT - 60, true, zones, List.of(1))))
            .with(
                CatalogPart.ZONE_CHANGES,
                List.of(
                    new ZoneChange(SLOT + 2, "Asia/Shanghai"),
                    new ZoneChange(SLOT + 12, "UTC"),
                    new ZoneChange(SLOT + 24, "Asia/Shanghai"))));
    Feed feed = cluster.feed("feed");
    for (int minute : MINUTES) {
      long time = World.START_MILLIS + minute * 60_000L + 5_000;
      long epoch = cluster.parameters.epochs().at(time);
      faults.getOrDefault(minute, any -> {}).accept(cluster);
      feed.advanceTo(epoch);
      double longitude = minute < 30 || minute >= come ? 10.018 : minute < leave ? 10.002 : 10.01;
      for (int phone = 0; phone < PHONES; phone++) {
        cluster.send(feed, new Report("p" + phone, time, 45.002, longitude, 0, 0));
      }
      feed.advanceTo(epoch + 1);
      world.runUntil(
          () -> cluster.archive.manifests().stream().anyMatch(each -> each.epoch() >= epoch),
          120_000);
      // So that the next fault meets no call of this epoch.
      world.runFor(200);
    }
    cluster.finish(feed);
    return cluster;
  }

  /** Without their epochs, which a fault may put off. */
  static List<FlowBlock> released(ProxyCluster cluster) {
    return cluster.archive.flowBlocks().stream().map(block -> block.inEpoch(0)).toList();
  }
}
