package throng.proxy.holding;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import throng.client.wire.FeedProtocol.Progress;
import throng.client.wire.Parcel;
import throng.model.Epochs;
import throng.proxy.clock.ClusterClock;
import throng.proxy.clock.FeedLeases;
import throng.proxy.decisions.Decision;
import throng.proxy.wire.ProxyProtocol.UnnamedRows;

/** What each feed last said that it had sent, and which reports were turned away or unusable. */
public final class SourceTracker {
  /** A silent feed is remembered for longer than its phones. */
  private static final long MEMORY_MILLIS = 3_900_000;

  private static final Comparator<Progress> AGE = Comparator.comparingLong(Progress::revision);

  private final Epochs epochs;
  private final ClusterClock clock;
  private final Map<Long, Progress> feeds = new HashMap<>();

  /** The last epoch in which each source was turned away. */
  private final Map<Integer, Long> turnedAway = new HashMap<>();

  /** For each undecided epoch, the reports that each source refused without a notice. */
  private final Table<Long, Integer, Integer> unnamed = HashBasedTable.create();

  public SourceTracker(Epochs epochs, ClusterClock clock) {
    this.epochs = epochs;
    this.clock = clock;
  }

  public void heard(Progress progress) {
    if (feeds.size() < FeedLeases.MAX_FEEDS || feeds.containsKey(progress.feed())) {
      feeds.merge(
          progress.feed(), progress, (old, now) -> BinaryOperator.maxBy(AGE).apply(now, old));
    }
  }

  /** Notes that some of a source's reports were refused unread, just now. */
  public void turnedAway(int source) {
    if (turnedAway.size() < FeedLeases.MAX_FEEDS || turnedAway.containsKey(source)) {
      turnedAway.put(source, clock.current());
    }
  }

  /** Those of some sources whose every feed has told this proxy that it has closed. */
  Set<Integer> closedOf(Set<Integer> sources) {
    Map<Integer, Boolean> done = new HashMap<>();
    feeds.forEach(
        (feed, told) -> done.merge(Parcel.source(feed), told.done(), Boolean::logicalAnd));
    return Sets.filter(sources, source -> done.getOrDefault(source, false));
  }

  List<UnnamedRows> unnamed() {
    return unnamed.cellSet().stream()
        .map(each -> new UnnamedRows(each.getColumnKey(), each.getRowKey(), each.getValue()))
        .toList();
  }

  List<Progress> progress() {
    return List.copyOf(feeds.values());
  }

  /** The sources that were turned away after the last decided epoch. */
  List<Integer> turnedAway() {
    return List.copyOf(turnedAway.keySet());
  }

  /** A feed that has closed is forgotten once the ledger knows of that. */
  void onDecided(Decision decision) {
    long epoch = decision.epoch();
    long forgotten = epochs.at(epochs.startMillis(epoch) - MEMORY_MILLIS);
    feeds.values().removeIf(feed -> feed.epoch() < forgotten);
    Set<Integer> open = decision.openSources();
    feeds
        .values()
        .removeIf(
            feed ->
                feed.done() && feed.epoch() <= epoch && !open.contains(Parcel.source(feed.feed())));
    unnamed.rowKeySet().removeIf(each -> each <= epoch);
    turnedAway.values().removeIf(last -> last <= epoch);
  }
}
