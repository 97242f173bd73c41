package throng.proxy.sealing;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Shards;
import throng.model.Epochs;
import throng.model.Node;
import throng.proxy.wire.ProxyProtocol.Duty;
import throng.proxy.wire.ProxyProtocol.Inventory;

/** What the proxies' inventories say of one epoch: who should tally what, and what may be lost. */
final class TallyPlan {
  /** A proxy tallies about this many rows on one thread, in a fifth of a second. */
  private static final int TASK_ROWS = 5_000_000;

  /** Some shards for one proxy to work on. */
  record Task(String proxy, List<Duty> duties) {}

  private final Shards shards;
  private final @Nullable String lastChoice;
  private final Map<String, Inventory> holders = new TreeMap<>();

  /** Proxies that may have had reports which no other knows of. */
  private final Set<String> doubtful = new HashSet<>();

  private final Set<String> silent = new HashSet<>();

  /** Proxies that started after the epoch's first parcel, and so may have forgotten some. */
  private final Set<String> restarted = new HashSet<>();

  private final Map<String, Inventory> inventories;

  /** {@code lastChoice} tallies only what no other proxy holds any of. */
  TallyPlan(
      long epoch,
      List<Node> proxies,
      Shards shards,
      Map<String, Inventory> inventories,
      @Nullable String lastChoice) {
    this.shards = shards;
    this.inventories = inventories;
    this.lastChoice = lastChoice;
    inventories.forEach(
        (name, inventory) -> {
          if (inventory.epoch() == epoch) {
            holders.put(name, inventory);
          }
        });
    long age = holders.values().stream().mapToLong(Inventory::ageMillis).max().orElse(0);
    for (Node proxy : proxies) {
      String name = proxy.name();
      Inventory inventory = inventories.get(name);
      if (inventory == null && !downThroughout(name)) {
        silent.add(name);
      } else if (inventory != null && inventory.uptimeMillis() < age) {
        restarted.add(name);
      }
      if (inventory == null
          || restarted.contains(name)
          || (inventory.epoch() == epoch && inventory.missed())) {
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
    Set<String> young =
        Maps.filterValues(inventories, each -> each.uptimeMillis() < heldMillis).keySet();
    return !unheard.isEmpty() && Sets.union(unheard, Sets.union(restarted, young)).size() >= 2;
  }

  /** The highest place id up to which every report was tested against every place. */
  int newestPlace() {
    return holders.values().stream()
        .mapToInt(Inventory::newestPlace)
        .min()
        .orElse(Integer.MAX_VALUE);
  }

  /** Each shard, for the proxy that holds the most of it to tally. */
  List<Task> tallies() {
    return tasks(0, duty -> true);
  }

  /** Each shard whose holders differ, for the proxy that holds the second most to complete. */
  List<Task> unions() {
    return tasks(1, duty -> !duty.sources().isEmpty());
  }

  /**
   * The share of a feed's reports that must have reached the tallies. A receipt means two copies,
   * so that is all of them unless two proxies are in doubt. Two that seem down may be cut off
   * together, and still give receipts for the shards that feeds send to them first.
   */
  double reach(Set<String> unheard) {
    Set<String> lost = Sets.union(unheard, doubtful);
    return lost.size() < 2
        ? 1
        : IntStream.range(0, Shards.COUNT)
                .filter(shard -> !lost.contains(shards.preference(shard).get(0).name()))
                .count()
            / (double) Shards.COUNT;
  }

  private boolean downThroughout(String proxy) {
    return holders.size() >= 2
        && holders.values().stream().allMatch(each -> each.absent().contains(proxy));
  }

  private List<Task> tasks(int rank, Predicate<Duty> wanted) {
    ListMultimap<String, Duty> duties = MultimapBuilder.treeKeys().arrayListValues().build();
    int largest = 1;
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      List<Holding> holdings = holdings(shard);
      if (rank < holdings.size()) {
        Holding own = holdings.get(rank);
        largest = Math.max(largest, own.rows);
        List<String> sources =
            holdings.stream()
                .filter(each -> each.digest != own.digest)
                .map(Holding::proxy)
                .toList();
        duties.put(own.proxy, new Duty(shard, sources));
      }
    }
    duties.values().removeIf(wanted.negate());
    List<Task> tasks = new ArrayList<>();
    for (String proxy : duties.keySet()) {
      for (List<Duty> some : Lists.partition(duties.get(proxy), 1 + TASK_ROWS / largest)) {
        tasks.add(new Task(proxy, some));
      }
    }
    return tasks;
  }

  private record Holding(String proxy, long digest, int rows) {}

  /** Who holds any of a shard: the fullest first, and equals in the shard's order. */
  private List<Holding> holdings(int shard) {
    List<Holding> holdings = new ArrayList<>();
    for (Node proxy : shards.preference(shard)) {
      Inventory inventory = holders.get(proxy.name());
      if (inventory != null && inventory.rows()[shard] > 0) {
        holdings.add(
            new Holding(proxy.name(), inventory.digests()[shard], inventory.rows()[shard]));
      }
    }
    holdings.sort(
        Comparator.comparing((Holding each) -> each.proxy.equals(lastChoice))
            .thenComparing(Holding::rows, Comparator.reverseOrder()));
    return holdings;
  }
}
