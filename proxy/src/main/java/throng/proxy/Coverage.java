package throng.proxy;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import throng.client.wire.FeedProtocol.Progress;
import throng.client.wire.Shards;
import throng.proxy.ProxyProtocol.FeedRows;
import throng.proxy.ProxyProtocol.Inventory;
import throng.proxy.ProxyProtocol.Tallied;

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
      if (inventory.dockets() != null) {
        inventory.dockets().forEach(docket -> dockets.put(docket.feed(), docket));
      }
    }
  }

  /** Whether most proxies have only just started, so that feeds may not have found them yet. */
  boolean tooEarly() {
    return 2
            * witnesses.stream()
                .filter(each -> each.uptimeMillis() < FeedClock.REJOIN_MILLIS)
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
      if (each.feeds() == null) {
        return (int) (Shards.COUNT * reach);
      }
      for (FeedRows feed : each.feeds()) {
        tallied.merge(feed.feed(), feed.rows(), Long::sum);
      }
    }
    double got = 0;
    double sent = 0;
    for (long feed : Sets.union(tallied.keySet(), dockets.keySet())) {
      long rows = tallied.getOrDefault(feed, 0L);
      got += rows;
      sent += sent(dockets.get(feed), rows, reach);
    }
    return (int) (Shards.COUNT * got / Math.max(1, sent));
  }

  /** What a feed says that it sent; or if it is silent, an estimate. */
  private double sent(List<Progress> told, long tallied, double reach) {
    if (told.stream().anyMatch(docket -> docket.passed(epoch))) {
      return told.stream().mapToLong(docket -> docket.rowsOf(epoch)).reduce(tallied, Math::max);
    }
    // A few proxies may only have missed its closing.
    boolean missed = 2 * told.size() > witnesses.size();
    double usual = missed ? told.stream().mapToLong(Progress::usualRows).reduce(0, Math::max) : 0;
    return Math.max(usual, tallied == 0 ? 0 : tallied / reach);
  }
}
