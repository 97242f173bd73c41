package throng.proxy.sealing;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import throng.client.wire.FeedProtocol.Progress;
import throng.client.wire.Shards;
import throng.proxy.clock.FeedLeases;
import throng.proxy.wire.ProxyProtocol.FeedRows;
import throng.proxy.wire.ProxyProtocol.Inventory;
import throng.proxy.wire.ProxyProtocol.Tallied;

/** The share of an epoch's reports that were tallied, out of all that the feeds sent. */
final class Coverage {
  private final long epoch;
  private final Collection<Inventory> witnesses;
  private final ListMultimap<Long, Progress> dockets =
      MultimapBuilder.hashKeys().arrayListValues().build();

  Coverage(long epoch, Collection<Inventory> inventories) {
    this.epoch = epoch;
    witnesses = inventories;
    for (Inventory inventory : inventories) {
      inventory.dockets().forEach(docket -> dockets.put(docket.feed(), docket));
    }
  }

  /** Whether most proxies have only just started, so that feeds may not have found them yet. */
  boolean tooEarly() {
    return 2
            * witnesses.stream()
                .filter(each -> each.uptimeMillis() < FeedLeases.REJOIN_MILLIS)
                .count()
        > witnesses.size();
  }

  /**
   * The share in shards' worth, rounded down.
   *
   * @param reach the share that can be relied on, of a feed that does not say what it sent
   */
  int wholeShards(List<Tallied> tallies, double reach) {
    Map<Long, Long> tallied = new HashMap<>();
    for (Tallied each : tallies) {
      for (FeedRows feed : each.feeds()) {
        tallied.merge(feed.feed(), feed.rows(), Long::sum);
      }
    }
    long got = 0;
    long sent = 0;
    for (long feed : Sets.union(tallied.keySet(), dockets.keySet())) {
      long rows = tallied.getOrDefault(feed, 0L);
      List<Progress> told = dockets.get(feed);
      if (told.stream().anyMatch(docket -> docket.passed(epoch))) {
        got += rows;
        sent += told.stream().mapToLong(docket -> docket.rowsOf(epoch)).reduce(rows, Math::max);
      } else {
        // A cut-off minority had its share too. With more in doubt, scaling up would be unbounded.
        long estimate =
            Math.max(reach > 0.5 ? (long) Math.ceil(rows / reach) : rows, usualRows(told));
        got += Math.min(rows, (long) (reach * estimate));
        sent += estimate;
      }
    }
    return (int) (Shards.COUNT * got / Math.max(1, sent));
  }

  /** A silent feed's size, unless so few proxies miss it that they may not have heard it close. */
  private long usualRows(List<Progress> told) {
    return 2 * told.size() > witnesses.size()
        ? told.stream().mapToLong(Progress::usualRows).reduce(0, Math::max)
        : 0;
  }
}
