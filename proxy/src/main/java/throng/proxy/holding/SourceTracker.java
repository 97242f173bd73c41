package throng.proxy.holding;

import com.google.common.collect.Sets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import throng.client.wire.FeedProtocol.Progress;
import throng.client.wire.Parcel;
import throng.proxy.clock.ClusterClock;
import throng.proxy.clock.FeedLeases;
import throng.proxy.decisions.Decision;
import throng.proxy.wire.SourceNews;

/** Keeps what feeds declare to this proxy, for whichever proxy seals the epoch. */
public final class SourceTracker {
  private static final Comparator<Progress> AGE = Comparator.comparingLong(Progress::revision);

  private final ClusterClock clock;
  private final Map<Long, Progress> feeds = new HashMap<>();

  /** The last epoch in which each source was turned away. */
  private final Map<Integer, Long> turnedAway = new HashMap<>();

  public SourceTracker(ClusterClock clock) {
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

  /**
   * Those of some sources whose every feed has closed, and left nothing for a decision to see that
   * by.
   */
  Set<Integer> closedOf(Set<Integer> sources, long decided) {
    Map<Integer, Boolean> done = new HashMap<>();
    feeds.forEach(
        (feed, told) ->
            done.merge(
                Parcel.source(feed),
                told.done() && !hasRowsAfter(told, decided),
                Boolean::logicalAnd));
    return Sets.filter(sources, source -> done.getOrDefault(source, false));
  }

  /** What the sealer of an epoch needs. It does not grow while that epoch waits to be sealed. */
  SourceNews news(long epoch) {
    return new SourceNews(
        feeds.values().stream()
            .filter(run -> !isLaterRequest(run, epoch))
            .map(run -> through(run, epoch))
            .toList(),
        List.copyOf(turnedAway.keySet()));
  }

  private static boolean isLaterRequest(Progress run, long epoch) {
    return run.origin().request()
        && run.accounts().stream().allMatch(each -> each.epoch() > epoch)
        && run.due().stream().allMatch(each -> each.epoch() > epoch);
  }

  private static Progress through(Progress run, long epoch) {
    return new Progress(
        run.feed(),
        run.revision(),
        run.epoch(),
        run.done(),
        run.origin(),
        through(run.due(), each -> each.epoch() > epoch, each -> each.rows() > 0),
        through(run.accounts(), each -> each.epoch() > epoch, each -> each.arrivals() != null));
  }

  /** Of the later ones it keeps one with rows, which shows that the run did not end here. */
  private static <T> List<T> through(List<T> all, Predicate<T> later, Predicate<T> hasRows) {
    return Stream.concat(
            all.stream().filter(later.negate()), all.stream().filter(later.and(hasRows)).limit(1))
        .toList();
  }

  /** Forgets each run that has nothing to say of a later epoch. One that lives will say more. */
  void onDecided(Decision decision) {
    long epoch = decision.epoch();
    feeds.values().removeIf(run -> spent(run, decision));
    turnedAway.values().removeIf(last -> last <= epoch);
  }

  /** The end of a recording is kept until the ledger knows of it. */
  private boolean spent(Progress run, Decision decision) {
    long epoch = decision.epoch();
    boolean awaited =
        !clock.hasDeadlines()
            && run.done()
            && decision.openSources().contains(Parcel.source(run.feed()));
    return !awaited
        && run.accounts().stream().allMatch(each -> each.epoch() <= epoch)
        && run.due().stream().allMatch(each -> each.epoch() <= epoch);
  }

  private static boolean hasRowsAfter(Progress run, long epoch) {
    return run.due().stream().anyMatch(each -> each.epoch() > epoch && each.rows() > 0);
  }
}
