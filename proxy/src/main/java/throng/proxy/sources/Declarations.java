package throng.proxy.sources;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import throng.client.wire.Account;
import throng.client.wire.Account.Span;
import throng.client.wire.FeedProtocol.Due;
import throng.client.wire.FeedProtocol.Progress;
import throng.client.wire.Origin;
import throng.model.SourceStatus.Failure;
import throng.proxy.sources.Sender.Name;
import throng.proxy.wire.ScanCounts.Run;

/** What one source's runs have declared since the last decision, to whichever proxy. */
final class Declarations {
  private final EpochFacts facts;
  private final ListMultimap<Integer, Declared> bySender = ArrayListMultimap.create();
  private final Map<Integer, Boolean> closed = new HashMap<>();
  private final Map<Long, Lost> lostByRun = new HashMap<>();
  private final Map<Long, OfEpoch> ofEpochByRun = new HashMap<>();
  private final long newestOfRequests;

  /** An account, and the run that gave it. */
  record Declared(Progress run, Account account) {
    Name name() {
      Origin origin = run.origin();
      int part = origin.parts() > 0 ? account.part() : Failure.WHOLE;
      return new Name(origin.log(), part, origin.request(), account.scattered());
    }
  }

  /** A run's rows that were due in the undecided epochs, and those that were not tallied. */
  record Lost(long rows, long due) {}

  /** How many accounts a run has of this epoch, and the time of their newest good row. */
  private record OfEpoch(int accounts, long newestMillis) {}

  /** Some accounts together. */
  record Accounts(List<Declared> all) {
    long sum(ToLongFunction<Account> number) {
      long sum = 0;
      for (Declared each : all) {
        sum = LongMath.saturatedAdd(sum, number.applyAsLong(each.account));
      }
      return sum;
    }

    /** Their rows of any kind. */
    long rows() {
      return LongMath.saturatedAdd(sum(Account::received), sum(Account::leftOut));
    }

    boolean any(Predicate<Account> test) {
      return all.stream().map(Declared::account).anyMatch(test);
    }

    /** When their rows of any kind came. */
    Stream<Span> arrivals() {
      return all.stream().flatMap(each -> Stream.ofNullable(each.account.arrivals()));
    }

    /** Whether some of their rows were sent with no word on how many there should be. */
    boolean undeclared() {
      return all.stream().anyMatch(each -> !each.run.origin().declared());
    }
  }

  Declarations(EpochFacts facts, List<Progress> runs) {
    this.facts = facts;
    newestOfRequests =
        runs.stream()
            .filter(run -> run.origin().request())
            .mapToLong(run -> tallied(run).newestMillis())
            .max()
            .orElse(0);
    for (Progress run : runs) {
      boolean over = isOver(run);
      for (Account account : run.accounts()) {
        int sender = run.origin().sender(run.feed(), account.part());
        closed.merge(sender, over, Boolean::logicalAnd);
        if (undecided(account.epoch())) {
          bySender.put(sender, new Declared(run, account));
        }
      }
      long due =
          run.due().stream()
              .filter(each -> undecided(each.epoch()))
              .mapToLong(Due::rows)
              .reduce(0, LongMath::saturatedAdd);
      lostByRun.put(run.feed(), new Lost(Math.max(0, due - tallied(run).rows()), due));
    }
  }

  /** The newest word of each run whose certificate holds, by its source's name. */
  static SortedMap<String, List<Progress>> runsBySource(EpochFacts facts) {
    Map<Long, Progress> newest = new TreeMap<>();
    facts
        .news()
        .forEach(
            news -> news.runs().forEach(run -> newest.merge(run.feed(), run, Progress::merge)));
    SortedMap<String, List<Progress>> bySource = new TreeMap<>();
    for (Progress run : newest.values()) {
      if (!facts.catalog().revoked().contains(run.origin().certificate())) {
        bySource
            .computeIfAbsent(run.origin().source(), unused -> new ArrayList<>())
            .add(run.unpacked());
      }
    }
    return bySource;
  }

  Set<Integer> senders() {
    return bySender.keySet();
  }

  Accounts of(int sender) {
    return new Accounts(bySender.get(sender));
  }

  Accounts all() {
    return new Accounts(List.copyOf(bySender.values()));
  }

  /** Whether every run of a sender has said that it is done, and has no later rows. */
  boolean closed(int sender) {
    return closed.getOrDefault(sender, false);
  }

  /** Of the runs that gave some accounts. Nobody knows which of a run's parts lost them. */
  Lost lost(Accounts some) {
    return some.all.stream()
        .map(each -> each.run.feed())
        .distinct()
        .map(lostByRun::get)
        .reduce(
            new Lost(0, 0),
            (one, other) ->
                new Lost(
                    LongMath.saturatedAdd(one.rows, other.rows),
                    LongMath.saturatedAdd(one.due, other.due)));
  }

  /**
   * The times of their good rows. A run's word on the epoch's end may be slower than its rows,
   * which then speak for it.
   */
  List<Span> stretches(Accounts some) {
    List<Span> all = new ArrayList<>();
    for (Declared each : some.all) {
      List<Span> own = each.account.stretches();
      all.addAll(own);
      if (!own.isEmpty()
          && each.account.epoch() == facts.epoch()
          && !each.run.passed(facts.epoch())) {
        long last = own.get(own.size() - 1).last();
        long newest = Math.min(tallied(each.run).newestMillis(), facts.endMillis());
        // Its other parts' rows say nothing of one that had stopped before them.
        OfEpoch ofRun = ofEpochByRun.computeIfAbsent(each.run.feed(), feed -> ofEpoch(each.run));
        long stated = ofRun.accounts == 1 ? last : ofRun.newestMillis;
        all.add(new Span(last, last + Math.max(0, newest - stated)));
      }
    }
    return all;
  }

  /** The time of about the newest row that was tallied of their runs, or of any request beside. */
  long newestTallied(Accounts some) {
    return some.all.stream()
        .mapToLong(
            each ->
                each.run.origin().request() ? newestOfRequests : tallied(each.run).newestMillis())
        .max()
        .orElse(0);
  }

  private OfEpoch ofEpoch(Progress run) {
    List<Account> all = run.accountsOf(facts.epoch());
    return new OfEpoch(
        all.size(),
        all.stream()
            .flatMap(each -> each.stretches().stream())
            .mapToLong(Span::last)
            .max()
            .orElseThrow());
  }

  private Run tallied(Progress run) {
    return facts.counts().runs().getOrDefault(run.feed(), new Run(0, 0));
  }

  private boolean isOver(Progress run) {
    return run.done()
        && !run.origin().request()
        && run.accounts().stream()
            .noneMatch(each -> each.epoch() > facts.epoch() && each.arrivals() != null);
  }

  private boolean undecided(long epoch) {
    return epoch > facts.previous() && epoch <= facts.epoch();
  }
}
