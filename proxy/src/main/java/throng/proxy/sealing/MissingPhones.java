package throng.proxy.sealing;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import com.google.common.primitives.ImmutableIntArray;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import throng.client.wire.FeedProtocol.Progress;
import throng.client.wire.Parcel;
import throng.proxy.wire.ProxyProtocol.Inventory;
import throng.proxy.wire.ProxyProtocol.SourceCount;

/**
 * The phones that a fault kept out of an epoch. A phone that falls silent is missing if its last
 * source is failing, and has switched off if not. See {@code journal/coverage.md}.
 */
final class MissingPhones {
  private final long epoch;
  private final boolean carried;
  private final double reach;
  private final double sampledShare;
  private final ListMultimap<Integer, Progress> told =
      MultimapBuilder.hashKeys().arrayListValues().build();
  private final Set<Integer> turnedAway = new HashSet<>();
  private final Set<Integer> failing = new TreeSet<>();
  private final SortedMap<Integer, Double> byTile = new TreeMap<>();
  private double unlocated;
  private double doubted;

  /**
   * {@code reach} is the share that can be relied on, of a source that does not say what it sent.
   */
  MissingPhones(
      EpochDraft draft, Collection<Inventory> inventories, TalliedEpoch tallied, double reach) {
    this.reach = reach;
    epoch = draft.epoch();
    carried = draft.rules().carryMillis() > 0;
    sampledShare = tallied.sampledShare();
    unlocated = tallied.forgotten();
    for (Inventory inventory : inventories) {
      inventory.feeds().forEach(progress -> told.put(Parcel.source(progress.feed()), progress));
      turnedAway.addAll(inventory.turnedAway());
    }
    ListMultimap<Integer, SourceCount> bySource =
        Multimaps.index(tallied.sources(), SourceCount::source);
    for (int source : new TreeSet<>(Sets.union(bySource.keySet(), told.keySet()))) {
      judge(SourceCount.sum(source, bySource.get(source)));
    }
  }

  /** The sources whose silent phones are missing, rising. */
  ImmutableIntArray failing() {
    return ImmutableIntArray.copyOf(failing);
  }

  /** By where they last were. */
  SortedMap<Integer, Double> byTile() {
    return byTile;
  }

  /** Those that no proxy remembers. */
  double unlocated() {
    return unlocated;
  }

  /** So many of the phones that were counted stand for losses whose size can't be told. */
  double doubted() {
    return doubted;
  }

  private void judge(SourceCount count) {
    List<Progress> all = told.get(count.source());
    List<Progress> passed = all.stream().filter(each -> each.passed(epoch)).toList();
    double absent =
        count.absent().values().stream().mapToLong(Integer::longValue).sum() / sampledShare;
    if (passed.stream().anyMatch(each -> each.due() != null)) {
      judgeByWhatItSent(count, absent, Math.max(0, due(passed) - count.rows()));
    } else if (!passed.isEmpty() && passed.stream().allMatch(Progress::done)) {
      return;
    } else if (count.rows() == 0
        || (passed.isEmpty() && !all.isEmpty())
        || turnedAway.contains(count.source())
        || reach < 1) {
      // A cut-off minority had its share of new phones too. With more in doubt, that is unbounded.
      if (reach > 0.5) {
        unlocated += count.newPhones() * (1 / reach - 1);
      } else {
        doubted += count.newPhones() * (1 - reach);
      }
      miss(count, 1);
    }
  }

  /** The reports that were lost are taken to have had as many new phones as those that came. */
  private void judgeByWhatItSent(SourceCount count, double absent, long lost) {
    if (lost == 0) {
      return;
    }
    double newShare = count.rows() > 0 ? (double) count.newPhones() / count.rows() : 0;
    if (carried) {
      unlocated += lost * newShare;
      miss(count, 1);
    } else {
      // Each lost report is a phone, and the other silent ones would not have counted anyway.
      double located = Math.min(absent, lost * (1 - newShare));
      unlocated += lost - located;
      miss(count, located / Math.max(1, absent));
    }
  }

  /** The most that each of a source's feeds has told any proxy. */
  private long due(List<Progress> passed) {
    Map<Long, Long> byFeed = new HashMap<>();
    passed.forEach(each -> byFeed.merge(each.feed(), each.rowsOf(epoch), Math::max));
    return byFeed.values().stream().mapToLong(Long::longValue).sum();
  }

  private void miss(SourceCount count, double share) {
    if (!count.absent().isEmpty()) {
      failing.add(count.source());
    }
    count
        .absent()
        .forEach((tile, phones) -> byTile.merge(tile, phones * share / sampledShare, Double::sum));
  }
}
