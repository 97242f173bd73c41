package throng.proxy.holding;

import com.google.common.collect.Sets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import throng.client.wire.Account;
import throng.client.wire.FeedProtocol.Progress;
import throng.client.wire.Parcel;
import throng.model.EpochTotals;
import throng.model.Epochs;
import throng.proxy.clock.ClusterClock;
import throng.proxy.clock.FeedLeases;
import throng.proxy.decisions.Decision;
import throng.proxy.sources.EpochFacts;
import throng.proxy.wire.SourceNews;
import throng.proxy.wire.SourceNews.PartId;
import throng.proxy.wire.SourceNews.Refusals;

/** Keeps what feeds declare to this proxy, for whichever proxy seals the epoch. */
public final class SourceTracker {
  private static final Comparator<Progress> AGE = Comparator.comparingLong(Progress::revision);

  /**
   * A long carry's epochs are summed in so many buckets, since every freeze adds up all that is
   * kept.
   */
  private static final int BUCKETS = 16;

  private final Epochs epochs;
  private final ClusterClock clock;
  private final Map<Long, Progress> feeds = new HashMap<>();

  /** The last epoch in which each source was turned away. */
  private final Map<Integer, Long> turnedAway = new HashMap<>();

  /**
   * By the last epoch of each bucket, for the last carry. They say where single rows were, so they
   * can't be kept in the ledger.
   */
  private final NavigableMap<Long, Map<PartId, Refusals>> refusals = new TreeMap<>();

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

  SourceNews news() {
    Map<PartId, Refusals> sums = new LinkedHashMap<>();
    refusals
        .values()
        .forEach(some -> some.forEach((part, rows) -> sums.merge(part, rows, Refusals::plus)));
    return new SourceNews(
        List.copyOf(feeds.values()), List.copyOf(sums.values()), List.copyOf(turnedAway.keySet()));
  }

  /** Forgets each run that has nothing to say of a later epoch. One that lives will say more. */
  void onDecided(Decision decision) {
    long epoch = decision.epoch();
    keepRefusals(decision);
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

  private void keepRefusals(Decision decision) {
    if (!(decision.manifest().totals() instanceof EpochTotals.V2 totals)) {
      return;
    }
    int carry = EpochFacts.carryEpochs(totals.rules(), epochs);
    int length = Math.max(1, carry / BUCKETS);
    for (Progress run : feeds.values()) {
      for (Account account : run.accounts()) {
        if (account.epoch() > decision.manifest().previous()
            && account.epoch() <= decision.epoch()) {
          Refusals rows = Refusals.of(run, account).withoutBacklog();
          refusals
              .computeIfAbsent(
                  account.epoch() + Math.floorMod(-account.epoch(), length),
                  unused -> new HashMap<>())
              .merge(rows.part(), rows, Refusals::plus);
        }
      }
    }
    refusals.headMap(decision.epoch() + 1 - carry, true).clear();
  }
}
