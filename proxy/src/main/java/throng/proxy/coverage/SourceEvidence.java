package throng.proxy.coverage;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import throng.client.wire.FeedProtocol.Progress;
import throng.client.wire.Parcel;
import throng.proxy.decisions.Certificates;
import throng.proxy.wire.ProxyProtocol.Inventory;

/** What the proxies have heard from each source about one epoch, apart from its reports. */
final class SourceEvidence {
  private final long epoch;
  private final ListMultimap<Integer, Progress> told =
      MultimapBuilder.hashKeys().arrayListValues().build();
  private final Set<Integer> turnedAway = new HashSet<>();
  private final Multiset<Integer> unnamed = HashMultiset.create();

  SourceEvidence(long epoch, Collection<Inventory> inventories) {
    this.epoch = epoch;
    for (Inventory inventory : inventories) {
      inventory.feeds().forEach(progress -> told.put(Parcel.source(progress.feed()), progress));
      turnedAway.addAll(inventory.turnedAway());
      inventory.unnamed().stream()
          .filter(each -> each.epoch() == epoch)
          .forEach(each -> unnamed.add(each.source(), each.rows()));
    }
  }

  /** The sources that tell their progress. */
  Set<Integer> sources() {
    return told.keySet();
  }

  /** The sources that refused reports without a notice. */
  Set<Integer> refusing() {
    return unnamed.elementSet();
  }

  /** Whether each of a source's feeds has told some proxy that it has closed. */
  boolean closed(int source) {
    return told.containsKey(source)
        && Multimaps.index(told.get(source), Progress::feed).asMap().values().stream()
            .allMatch(feed -> feed.stream().anyMatch(Progress::done));
  }

  /** Whether it tells its progress, and no proxy has heard that it got through the epoch. */
  boolean stuck(int source) {
    return told.containsKey(source) && passed(source).isEmpty();
  }

  boolean saysWhatItSent(int source) {
    return passed(source).stream().anyMatch(each -> each.origin().declared());
  }

  /** The most rows that each of a source's feeds has told any proxy of. */
  long sent(int source) {
    Map<Long, Long> byFeed = new HashMap<>();
    passed(source).forEach(each -> byFeed.merge(each.feed(), each.rowsOf(epoch), Math::max));
    return byFeed.values().stream().mapToLong(Long::longValue).sum();
  }

  boolean turnedAway(int source) {
    return turnedAway.contains(source);
  }

  /** The reports that it refused during the epoch without giving notice of their phones. */
  int unnamed(int source) {
    return unnamed.count(source);
  }

  /** Its certificate's number, if it has named one. */
  Optional<Integer> certificate(int source) {
    return told.get(source).stream()
        .map(each -> each.origin().certificate())
        .findFirst()
        .map(Certificates::number);
  }

  private List<Progress> passed(int source) {
    return told.get(source).stream().filter(each -> each.passed(epoch)).toList();
  }
}
