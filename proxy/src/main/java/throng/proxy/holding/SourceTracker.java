package throng.proxy.holding;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import throng.client.wire.Account;
import throng.client.wire.AccountPage;
import throng.client.wire.FeedProtocol.Due;
import throng.client.wire.FeedProtocol.Progress;
import throng.client.wire.Parcel;
import throng.model.Epochs;
import throng.net.CallException;
import throng.proxy.clock.ClusterClock;
import throng.proxy.clock.FeedLeases;
import throng.proxy.decisions.Decision;
import throng.proxy.wire.SourceNews;

/** Keeps what feeds declare to this proxy, for whichever proxy seals the epoch. */
public final class SourceTracker {
  private final ClusterClock clock;
  private final Map<Long, Progress> feeds = new HashMap<>();

  /** The last epoch in which each source was turned away. */
  private final Map<Integer, Long> turnedAway = new HashMap<>();

  private long decided = Epochs.NONE;

  public SourceTracker(ClusterClock clock) {
    this.clock = clock;
  }

  public void heard(Progress progress) {
    if (progress.accounts().size() > Progress.MAX_ACCOUNTS) {
      throw new CallException(CallException.Code.INVALID, "too many accounts");
    }
    if (feeds.size() < FeedLeases.MAX_FEEDS || feeds.containsKey(progress.feed())) {
      feeds.merge(progress.feed(), progress, Progress::merge);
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
    return run.origin().request() && epochsOf(run).allMatch(each -> each > epoch);
  }

  private Progress through(Progress run, long epoch) {
    Stream<Account> later =
        run.pages().stream()
            .filter(page -> page.epoch() > epoch)
            .flatMap(page -> page.firstWithRows().stream())
            .filter(each -> each.part() < Math.max(1, run.origin().parts()))
            .limit(1);
    List<Account> accounts = Stream.concat(run.accounts().stream(), later).toList();
    return new Progress(
        run.feed(),
        run.revision(),
        run.epoch(),
        run.done(),
        run.origin(),
        through(run.due(), each -> each.epoch() > epoch, each -> each.rows() > 0),
        through(accounts, each -> each.epoch() > epoch, each -> each.arrivals() != null),
        pagesThrough(run, epoch));
  }

  /** Those that are decided only name the run's senders, so one is enough if there is no other. */
  private List<AccountPage> pagesThrough(Progress run, long epoch) {
    List<AccountPage> all = run.pages().stream().filter(page -> page.epoch() <= epoch).toList();
    List<AccountPage> open = all.stream().filter(page -> page.epoch() > decided).toList();
    return open.isEmpty() ? all.subList(Math.max(0, all.size() - 1), all.size()) : open;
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
    decided = epoch;
    feeds.values().removeIf(run -> spent(run, decision));
    feeds.replaceAll((feed, run) -> withoutPagesBefore(run, epoch));
    turnedAway.values().removeIf(last -> last <= epoch);
  }

  /** It keeps the newest page in any case. */
  private static Progress withoutPagesBefore(Progress run, long epoch) {
    List<AccountPage> pages = run.pages();
    int old = (int) pages.stream().filter(page -> page.epoch() < epoch).count();
    return old == 0
        ? run
        : run.with(run.accounts(), pages.subList(Math.min(old, pages.size() - 1), pages.size()));
  }

  /** The end of a recording is kept until the ledger knows of it. */
  private boolean spent(Progress run, Decision decision) {
    long epoch = decision.epoch();
    boolean awaited =
        !clock.hasDeadlines()
            && run.done()
            && decision.openSources().contains(Parcel.source(run.feed()));
    return !awaited && epochsOf(run).allMatch(each -> each <= epoch);
  }

  private static LongStream epochsOf(Progress run) {
    return Streams.concat(
        run.accounts().stream().mapToLong(Account::epoch),
        run.pages().stream().mapToLong(AccountPage::epoch),
        run.due().stream().mapToLong(Due::epoch));
  }

  private static boolean hasRowsAfter(Progress run, long epoch) {
    return run.due().stream().anyMatch(each -> each.epoch() > epoch && each.rows() > 0);
  }
}
