package throng.proxy.holding;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import throng.client.wire.FeedProtocol.Due;
import throng.client.wire.FeedProtocol.Progress;
import throng.client.wire.Shards;
import throng.model.Epochs;
import throng.net.CallException;
import throng.proxy.clock.FeedLeases;

/**
 * What each feed last said that it had sent. A feed that falls silent without closing is remembered
 * until it is back, others have taken up its load, or an hour has passed.
 */
public final class Dockets {
  private static final long MEMORY_MILLIS = 3_600_000;
  private static final Comparator<Progress> AGE =
      Comparator.comparing(Progress::done).thenComparingLong(Progress::epoch);

  private final Epochs epochs;
  private final Map<Long, Progress> feeds = new HashMap<>();

  /** What all feeds together would send, if none were missed. */
  private long usualRows;

  private long heardRows;

  public Dockets(Epochs epochs) {
    this.epochs = epochs;
  }

  public void heard(Progress progress) {
    List<Due> due = progress.due();
    if (due != null && (due.size() > Progress.MAX_DUE || due.stream().anyMatch(Objects::isNull))) {
      throw new CallException(
          CallException.Code.INVALID, "due must list at most " + Progress.MAX_DUE + " epochs");
    }
    if (due != null
        && (feeds.size() < FeedLeases.MAX_FEEDS || feeds.containsKey(progress.feed()))) {
      feeds.merge(
          progress.feed(), progress, (old, now) -> BinaryOperator.maxBy(AGE).apply(now, old));
    }
  }

  List<Progress> all() {
    return List.copyOf(feeds.values());
  }

  public void onDecided(long epoch) {
    if (epoch == Epochs.NONE) {
      return;
    }
    long forgotten = epochs.at(epochs.startMillis(epoch) - MEMORY_MILLIS);
    feeds.values().removeIf(feed -> feed.epoch() < (feed.done() ? epoch : forgotten));
    long heard = 0;
    long silent = 0;
    for (Progress feed : feeds.values()) {
      heard += feed.passed(epoch) ? feed.usualRows() : 0;
      silent += feed.passed(epoch) ? 0 : feed.usualRows();
    }
    // A slow change is the city's own. Only a sudden one shows a load that was lost or taken up.
    long drift = usualRows / Shards.COUNT;
    usualRows += Math.abs(heard - heardRows) <= drift ? heard - heardRows : 0;
    heardRows = heard;
    if (silent == 0 || usualRows - heard <= silent / 2 + drift) {
      feeds.values().removeIf(feed -> !feed.passed(epoch));
      usualRows = heard;
    }
  }
}
