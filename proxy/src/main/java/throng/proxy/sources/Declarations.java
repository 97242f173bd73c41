package throng.proxy.sources;

import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import throng.client.wire.Account;
import throng.client.wire.FeedProtocol.Due;
import throng.client.wire.FeedProtocol.Progress;
import throng.client.wire.Origin;
import throng.model.SourceNames;
import throng.proxy.wire.SourceCount;
import throng.proxy.wire.SourceNews;
import throng.proxy.wire.SourceNews.PartId;
import throng.proxy.wire.SourceNews.Refusals;

/** What one source's runs have declared since the last decision, to whichever proxy. */
final class Declarations {
  private static final int LOGS_SINCE = 6;

  private final EpochFacts facts;
  private final int source;
  private final List<Progress> runs;
  private final Map<PartId, List<Declared>> entries = new LinkedHashMap<>();
  private final Map<PartId, Boolean> over = new HashMap<>();

  private final Set<PartId> namedParts = new HashSet<>();

  /** An account, and the run that gave it. */
  record Declared(Progress run, Account account) {
    static long sum(List<Declared> entries, ToLongFunction<Account> number) {
      return entries.stream()
          .map(Declared::account)
          .mapToLong(number)
          .reduce(0, LongMath::saturatedAdd);
    }

    PartId part() {
      return PartId.of(run, account);
    }
  }

  Declarations(EpochFacts facts, String name, List<Progress> runs) {
    this.facts = facts;
    this.runs = runs;
    source = SourceNames.number(name);
    for (Progress run : runs) {
      boolean done = over(run);
      for (Account account : run.accounts()) {
        over.merge(PartId.of(run, account), done, Boolean::logicalAnd);
        if (undecided(account.epoch())) {
          entries
              .computeIfAbsent(PartId.of(run, account), unused -> new ArrayList<>())
              .add(new Declared(run, account));
        }
      }
    }
    all().stream()
        .map(each -> each.run().origin())
        .distinct()
        .forEach(
            origin ->
                IntStream.range(0, origin.parts())
                    .mapToObj(index -> PartId.of(source, origin, index))
                    .filter(part -> !heldByAnotherRelease(part, origin))
                    .forEach(namedParts::add));
  }

  /** A feed of release 0.5.0 names no log, so a group of two releases has two names for a part. */
  private boolean heldByAnotherRelease(PartId part, Origin origin) {
    return !entries.containsKey(part)
        && runs.stream()
            .map(Progress::origin)
            .filter(other -> other.parts() == origin.parts())
            .filter(other -> (other.log() == 0) != (origin.log() == 0))
            .anyMatch(other -> entries.containsKey(PartId.of(source, other, (int) part.id())));
  }

  /** The parts that the source has, by the word of the runs that have declared anything. */
  Set<PartId> namedParts() {
    return namedParts;
  }

  /** The newest word of each run whose certificate holds, by its source's name. */
  static SortedMap<String, List<Progress>> runsBySource(EpochFacts facts) {
    Map<Long, Progress> newest = new TreeMap<>();
    BinaryOperator<Progress> later =
        BinaryOperator.maxBy(Comparator.comparingLong(Progress::revision));
    facts.news().forEach(news -> news.runs().forEach(run -> newest.merge(run.feed(), run, later)));
    SortedMap<String, List<Progress>> bySource = new TreeMap<>();
    for (Progress run : newest.values()) {
      if (!facts.catalog().revoked().contains(run.origin().certificate())) {
        bySource
            .computeIfAbsent(run.origin().source(), unused -> new ArrayList<>())
            .add(facts.inVersion(LOGS_SINCE) ? run : withoutLog(run));
      }
    }
    return bySource;
  }

  private static Progress withoutLog(Progress run) {
    return new Progress(
        run.feed(),
        run.revision(),
        run.epoch(),
        run.done(),
        run.origin().withLog(0),
        run.due(),
        run.accounts());
  }

  List<Declared> of(PartId part) {
    return entries.getOrDefault(part, List.of());
  }

  List<Declared> all() {
    return entries.values().stream().flatMap(List::stream).toList();
  }

  /** The entries in which a row came. */
  List<Declared> withRows() {
    return all().stream().filter(each -> each.account.arrivals() != null).toList();
  }

  /** Whether every run of a part has said that it is done, and has no later rows. */
  boolean closed(PartId part) {
    return over.getOrDefault(part, false);
  }

  /** The rows that runs packed for the undecided epochs. */
  long due() {
    return runs.stream().mapToLong(run -> sum(run, Due::rows)).reduce(0, LongMath::saturatedAdd);
  }

  /** Those of them that were not tallied. */
  long lost(SourceCount count) {
    SourceCount.Run none = new SourceCount.Run(0, 0);
    return runs.stream()
        .mapToLong(
            run ->
                Math.max(
                    0, sum(run, Due::rows) - count.runs().getOrDefault(run.feed(), none).rows()))
        .reduce(0, LongMath::saturatedAdd);
  }

  /** Those of them that had missed an earlier epoch. */
  long sentAgain() {
    return runs.stream().mapToLong(run -> sum(run, Due::again)).reduce(0, LongMath::saturatedAdd);
  }

  /** By how many its runs' refused phones have fallen since the last decision, if they say. */
  long noLongerRefused() {
    return runs.stream()
        .filter(run -> !run.accountsOf(facts.epoch()).isEmpty())
        .mapToLong(run -> refusedPhones(run, facts.previous()) - refusedPhones(run, facts.epoch()))
        .sum();
  }

  private static long refusedPhones(Progress run, long epoch) {
    return run.accountsOf(epoch).stream()
        .flatMap(each -> each.refusedPhones().stream())
        .mapToLong(Account.Crowd::phones)
        .sum();
  }

  boolean turnedAway() {
    return facts.news().stream().anyMatch(news -> news.turnedAway().contains(source));
  }

  /** Each part's rows of the last carry. A proxy that has restarted knows of fewer than others. */
  Collection<Refusals> refusals() {
    Map<PartId, Refusals> byPart = new HashMap<>();
    BinaryOperator<Refusals> fuller =
        BinaryOperator.maxBy(Comparator.comparingLong(Refusals::received));
    for (SourceNews news : facts.news()) {
      news.refusals().stream()
          .filter(each -> each.part().source() == source)
          .forEach(each -> byPart.merge(each.part(), each, fuller));
    }
    for (Declared entry : all()) {
      Refusals now = Refusals.of(entry.run, entry.account);
      byPart.merge(now.part(), now, Refusals::plus);
    }
    return byPart.values();
  }

  /** The share of its rows since the last decision that was refused or skipped. */
  double refusedShare() {
    double refused =
        (double) Declared.sum(all(), Account::refused) + Declared.sum(all(), Account::skipped);
    return refused / Math.max(1, Declared.sum(all(), Account::received));
  }

  private boolean over(Progress run) {
    return run.done()
        && !run.origin().request()
        && run.accounts().stream()
            .noneMatch(each -> each.epoch() > facts.epoch() && each.arrivals() != null);
  }

  private long sum(Progress run, ToLongFunction<Due> rows) {
    return run.due().stream()
        .filter(each -> undecided(each.epoch()))
        .mapToLong(rows)
        .reduce(0, LongMath::saturatedAdd);
  }

  private boolean undecided(long epoch) {
    return epoch > facts.previous() && epoch <= facts.epoch();
  }
}
