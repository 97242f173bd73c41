package throng.proxy.holding;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import throng.client.wire.FeedProtocol.Due;
import throng.client.wire.FeedProtocol.Progress;
import throng.model.Epochs;
import throng.net.CallException;
import throng.proxy.clock.ClusterClock;
import throng.proxy.clock.FeedLeases;

/** What each feed last said that it had sent, and which sources this proxy has turned away. */
public final class SourceTracker {
  /** Longer than any phone is remembered, so that those of a feed that closed are never missed. */
  private static final long MEMORY_MILLIS = 3_900_000;

  private static final Comparator<Progress> AGE =
      Comparator.comparing(Progress::done).thenComparingLong(Progress::epoch);

  private final Epochs epochs;
  private final ClusterClock clock;
  private final Map<Long, Progress> feeds = new HashMap<>();

  /** The last epoch in which each source was turned away. */
  private final Map<Integer, Long> turnedAway = new HashMap<>();

  public SourceTracker(Epochs epochs, ClusterClock clock) {
    this.epochs = epochs;
    this.clock = clock;
  }

  public void heard(Progress progress) {
    List<Due> due = progress.due();
    if (due != null && (due.size() > Progress.MAX_DUE || due.stream().anyMatch(Objects::isNull))) {
      throw new CallException(
          CallException.Code.INVALID, "due must list at most " + Progress.MAX_DUE + " epochs");
    }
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

  List<Progress> progress() {
    return List.copyOf(feeds.values());
  }

  /** The sources that were turned away after the last decided epoch. */
  List<Integer> turnedAway() {
    return List.copyOf(turnedAway.keySet());
  }

  void onDecided(long epoch) {
    long forgotten = epochs.at(epochs.startMillis(epoch) - MEMORY_MILLIS);
    feeds.values().removeIf(feed -> feed.epoch() < forgotten);
    turnedAway.values().removeIf(last -> last <= epoch);
  }
}
