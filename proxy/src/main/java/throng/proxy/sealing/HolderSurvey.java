package throng.proxy.sealing;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import throng.client.wire.Shards;
import throng.client.wire.Shedding;
import throng.model.Epochs;
import throng.model.Node;
import throng.model.Quorum;
import throng.proxy.clock.FeedLeases;
import throng.proxy.wire.ProxyProtocol.Inventory;

/** What the proxies' inventories say of which parcels of one epoch may be lost. */
final class HolderSurvey {
  private final Shards shards;
  private final Map<String, Inventory> inventories;
  private final List<Inventory> holders;

  /** Proxies that may have had reports which no other knows of. */
  private final Set<String> doubtful = new HashSet<>();

  private final Set<String> silent = new HashSet<>();

  /** The time since the epoch's first parcel. */
  private final long ageMillis;

  HolderSurvey(long epoch, List<Node> proxies, Shards shards, Map<String, Inventory> inventories) {
    this.shards = shards;
    this.inventories = inventories;
    holders = inventories.values().stream().filter(each -> each.epoch() == epoch).toList();
    ageMillis = holders.stream().mapToLong(Inventory::ageMillis).max().orElse(0);
    doubtful.addAll(startedWithin(ageMillis));
    for (Node proxy : proxies) {
      String name = proxy.name();
      Inventory inventory = inventories.get(name);
      if (inventory == null && !downThroughout(name)) {
        silent.add(name);
      }
      if (inventory == null || (inventory.epoch() == epoch && inventory.missed())) {
        doubtful.add(name);
      }
    }
  }

  /** The oldest epoch that any proxy holds, or {@link Epochs#NONE}. */
  static long oldest(Map<String, Inventory> inventories) {
    return inventories.values().stream()
        .mapToLong(Inventory::epoch)
        .filter(epoch -> epoch != Epochs.NONE)
        .min()
        .orElse(Epochs.NONE);
  }

  /** The least share of an epoch's phones that any proxy may have told a feed to send. */
  static int admitted(long epoch, Map<String, Inventory> inventories) {
    return inventories.values().stream()
        .mapToInt(each -> each.admitted().getOrDefault(epoch, Shedding.ALL))
        .reduce(Shedding.ALL, Math::min);
  }

  Collection<Inventory> inventories() {
    return inventories.values();
  }

  /** Whether most proxies have only just started, so that feeds may not have found them yet. */
  boolean tooEarly() {
    return Quorum.reached(startedWithin(FeedLeases.REJOIN_MILLIS).size(), inventories.size());
  }

  /** The proxies that may hold some of the epoch, and did not answer. */
  Set<String> silent() {
    return silent;
  }

  /**
   * Whether parcels may be missing if the epoch is sealed without these proxies.
   *
   * @param heldMillis how long they have held reports; a proxy that started since may have lost
   *     some
   */
  boolean needsOneOf(Set<String> unheard, long heldMillis) {
    Set<String> restarted = startedWithin(Math.max(ageMillis, heldMillis));
    return !unheard.isEmpty() && shards.sites().span(Sets.union(unheard, restarted));
  }

  /**
   * The share of a feed's reports that must have reached the tallies. A receipt means two sites, so
   * that is all of them unless two are in doubt. Two that seem down may be cut off together, and
   * still give receipts for the shards that feeds send to them first.
   */
  double reach(Set<String> unheard) {
    Set<String> lost = Sets.union(unheard, doubtful);
    return !shards.sites().span(lost)
        ? 1
        : IntStream.range(0, Shards.COUNT)
                .filter(shard -> !lost.contains(shards.preference(shard).get(0).name()))
                .count()
            / (double) Shards.COUNT;
  }

  /** The proxies that may lack parcels of which they, or their peers, gave a receipt. */
  Set<String> doubtful(long heldMillis) {
    return ImmutableSortedSet.copyOf(Sets.union(doubtful, startedWithin(heldMillis)));
  }

  private Set<String> startedWithin(long millis) {
    return Maps.filterValues(inventories, each -> each.uptimeMillis() < millis).keySet();
  }

  private boolean downThroughout(String proxy) {
    return holders.size() >= 2 && holders.stream().allMatch(each -> each.absent().contains(proxy));
  }
}
