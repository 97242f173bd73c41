package throng.proxy.sources;

import static throng.model.Completeness.MOST_MISSING;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Account;
import throng.client.wire.Account.Span;
import throng.client.wire.Origin;
import throng.model.Build;
import throng.model.Completeness.State;
import throng.model.SourceRule;
import throng.model.SourceStatus.Failure;
import throng.proxy.sources.Declarations.Accounts;
import throng.proxy.sources.EpochFacts.Tally;
import throng.proxy.sources.Patches.PatchId;
import throng.proxy.sources.Sender.Group;
import throng.proxy.sources.ShortTowns.WriteOff;
import throng.proxy.sources.SourceNoise.Counted;
import throng.proxy.sources.SourceState.Marks;
import throng.proxy.wire.SenderCount;

/** Holds one source to the rule of {@code docs/reference/coverage.md}, for one epoch. */
final class SourceJudge {

  /** A decision keeps so many of a source's senders. */
  static final int MAX_SENDERS = 2 * Origin.MAX_PARTS;

  final Subject subject;
  final List<SenderJudge> senders;

  /** What holds in all its area, since nobody knows where the phones are that it may lack. */
  State state = State.COMPLETE;

  /** Whether the next scan should find all its phones' tiles. */
  boolean watched;

  private final EpochFacts facts;
  private final SourceState before;
  private final SenderCount count;
  private final Accounts accounts;
  private final long end;
  private final StatedParts parts;
  private final Statistics statistics;
  private final Fall.@Nullable Usual usual;
  private final List<Failure> failures = new ArrayList<>();
  private @Nullable Rhythm rhythm;
  private @Nullable Set<PatchId> area;
  private @Nullable SourceRule held;
  private long heldThrough;

  private long undeclaredThrough;
  private Turnover turnover;

  /** Takes the share of all sources' nameless rows that the tables could place. */
  SourceJudge(Subject subject, List<Sender> known, Grounds grounds, double placedShare) {
    this.subject = subject;
    facts = subject.facts();
    before = subject.before();
    count = subject.count();
    accounts = subject.declared().all();
    end = facts.endMillis();
    held = before.marks().held();
    heldThrough = before.marks().heldThrough();
    turnover = before.turnover();

    senders = listen(known, grounds.burst());
    if (!facts.gap()) {
      settle(grounds);
    }
    vouch();
    parts =
        new StatedParts(
            subject, senders, those(each -> each.established() && !each.isOldId()).isEmpty());
    if (!namesNoSenders()) {
      parts.overdue.forEach(
          part -> failEverywhere(new Failure(SourceRule.SILENT, part, Double.NaN)));
    }
    judgeUnknown(placedShare);
    judgeDeclaring();
    boolean faulty = state.compareTo(State.SHORT) >= 0 || lacks() || hasAlwaysRefused();
    statistics =
        new Statistics(
            subject,
            faulty,
            state == State.UNKNOWN,
            faulty ? senders.stream().mapToDouble(each -> each.excused).sum() : 0,
            facts.replay() && senders.stream().anyMatch(each -> each.closed));
    statistics.failures.forEach(this::failEverywhere);
    // Another town's feed is no surge.
    long brought =
        those(each -> each.filling.justEnded()).stream()
            .mapToLong(each -> each.peak.phones())
            .sum();
    usual =
        statistics.usual == null
            ? null
            : statistics.usual.plus((double) brought, (double) subject.heldPhones());
    if (facts.shed()) {
      blame(SourceRule.SHED, Double.NaN);
    }
  }

  private List<SenderJudge> listen(List<Sender> known, boolean burst) {
    Declarations declared = subject.declared();
    Map<Integer, SenderJudge> all = new TreeMap<>();
    Map<Integer, Sender> byId = Maps.uniqueIndex(known, Sender::id);
    List<Span> together = new ArrayList<>();
    for (int id :
        Sets.union(Sets.union(byId.keySet(), declared.senders()), Set.of(subject.number()))) {
      List<Span> own = stretches(id);
      Sender last = byId.get(id);
      if (last != null || !own.isEmpty()) {
        Sender sender = last == null ? Sender.born(id, declared.of(id), own) : last;
        SenderJudge judge = new SenderJudge(subject, sender, own, last == null);
        judge.word.rhythm = burst ? judge.word.rhythm.confirmed() : judge.word.rhythm;
        all.put(id, judge);
        together.addAll(own);
      }
    }
    Rhythm stream = before.rhythm();
    if (stream == null && !together.isEmpty()) {
      stream = Rhythm.startingAt(together.stream().mapToLong(Span::first).min().orElseThrow());
    }
    if (stream != null) {
      stream = stream.after(facts, together, accounts.rows(), subject.longestPause(), true);
      // What a partition loses of phones that come through any, the others can't vouch for.
      if (all.values().stream()
          .anyMatch(each -> each.word.shares() && (each.word.lost != null || each.stalled()))) {
        stream = stream.losing(facts, facts.epochMillis(), end);
      }
      rhythm = burst ? stream.confirmed() : stream;
    }
    return List.copyOf(all.values());
  }

  /**
   * Feeds that name no sender state no times, so they are taken to flow while they bring phones.
   */
  private List<Span> stretches(int sender) {
    if (sender != subject.number()) {
      return subject.declared().stretches(subject.declared().of(sender));
    }
    return facts.countOf(sender).reporting() == 0
        ? List.of()
        : List.of(new Span(facts.parameters().epochs().endMillis(facts.epoch() - 1), end));
  }

  private void settle(Grounds grounds) {
    List<SenderJudge> running = those(each -> !each.word.silent());
    ListMultimap<Long, SenderJudge> byName = Multimaps.index(running, each -> each.name.key());
    List<SenderJudge> kept = those(each -> !each.forgotten());
    kept.forEach(each -> each.count(byName.get(each.name.key())));
    // An heir serves once, so it goes to the one that stopped last.
    kept.stream()
        .sorted(Comparator.comparingLong(each -> each.word.silence()))
        .forEachOrdered(
            each ->
                each.settle(
                    each.isOldId() ? running : byName.get(each.name.key()),
                    grounds,
                    running.isEmpty()));
    // A few phones are not waited for. Many small senders together may be no few.
    List<SenderJudge> over =
        those(
            each ->
                !each.forgotten() && (each.closed || each.word.silence() > EpochFacts.HOUR_MILLIS));
    long theirs = over.stream().mapToLong(each -> each.peak.phones()).sum();
    boolean few = subject.noise().shown(Counted.HEARD, subject.number(), theirs) == 0;
    over.stream().filter(each -> few || each.isOver(kept)).forEach(SenderJudge::forget);
  }

  /** Works out up to when each sender's phones have switched off, and how many usually do. */
  private void vouch() {
    List<SenderJudge> kept = those(each -> !each.forgotten());
    kept.forEach(each -> each.vouch(rhythm == null ? each.word.rhythm : rhythm, kept));
    // A forgotten sender's phones may now come through any that has not itself been replaced.
    long least =
        kept.stream()
            .filter(each -> !each.replaced() || each.word.forNobody())
            .mapToLong(each -> each.word.throughMillis)
            .reduce(Long.MAX_VALUE, Math::min);
    those(SenderJudge::forgotten).forEach(each -> each.defer(least));
    if (facts.gap()) {
      return;
    }
    kept.forEach(each -> each.excuse(turnover));
    kept.forEach(each -> each.followUsual(kept.size() == 1));
    List<SenderJudge> sound = those(SenderJudge::showsUsual);
    long phones = sum(sound, SenderCount::phones);
    if (2 * phones > count.phones()) {
      turnover = turnover.withSeldom(sum(sound, SenderCount::seldom), phones);
    }
    boolean settled = !facts.shed() && kept.stream().noneMatch(SenderJudge::fills);
    if (settled && 2 * phones > count.phones() + count.missing()) {
      turnover = turnover.withRunOuts(sum(sound, SenderCount::ranOut), phones);
    }
  }

  /** Then its number of phones has never been its whole one. */
  private boolean hasAlwaysRefused() {
    return before.usual() == null && before.fails(SourceRule.REFUSED);
  }

  private boolean young() {
    return senders.stream().noneMatch(SenderJudge::established);
  }

  private boolean namesNoSenders() {
    return senders.stream().anyMatch(each -> each.isOldId() && each.word.wentOn);
  }

  /** The ways in which it may lack phones that no table has. */
  private void judgeUnknown(double placedShare) {
    if (rhythm == null && before.listed()) {
      failEverywhere(SourceRule.SILENT, Double.NaN);
    }
    for (SenderJudge each : those(each -> !each.forgotten())) {
      if (each.blind()) {
        // One that has been replaced is forgotten within a few carries, unless phones are lacking.
        boolean waits =
            each.away
                || each.word.silence() > 3 * facts.carryMillis() + subject.longestPause()
                || (each.handover != null
                    && each.replaced()
                    && end
                        > each.handover.replacedMillis()
                            + facts.carryMillis()
                            + facts.epochMillis());
        failEverywhere(
            waits
                ? new Failure(SourceRule.SILENT, each.name.part(), Double.NaN)
                : new Failure(SourceRule.TABLE_LOST, Failure.WHOLE, Double.NaN));
      } else if (each.stranded()) {
        failEverywhere(new Failure(SourceRule.SILENT, each.name.part(), Double.NaN));
      } else if (each.fills()) {
        failEverywhere(SourceRule.SETTLING, Double.NaN);
      }
    }
    long carry = before.absences().carryMillis();
    long stood = count.phones() + count.ranOut();
    if (facts.tally() == Tally.TABLE_LOST && before.phones() > 0) {
      hold(SourceRule.TABLE_LOST);
    } else if (facts.carryMillis() < carry
        && subject.over(Counted.RAN_OUT, (double) count.ranOut(), MOST_MISSING, (double) stood)) {
      hold(SourceRule.CARRY_TOO_SHORT);
    } else if (facts.carryMillis() > carry
        && carry > 0
        && Boolean.FALSE.equals(before.complete())) {
      // The phones that a shorter carry let run out have yet to report again.
      hold(SourceRule.SETTLING);
    } else if (those(each -> !each.forgotten()).size() > MAX_SENDERS) {
      hold(SourceRule.TABLE_LOST);
    } else if (senders.stream().anyMatch(each -> each.refilled)
        && those(each -> each.blind() && !each.forgotten()).isEmpty()) {
      held = null;
    }
    held = end <= heldThrough ? held : null;
    if (held != null) {
      failEverywhere(held, Double.NaN);
    }
    double nameless = (double) accounts.sum(Account::nameless) * (1 - placedShare);
    if (subject.over(Counted.REFUSED, nameless, Subject.SLACK, (double) accounts.rows())) {
      failEverywhere(
          SourceRule.REFUSED, Math.min(1, nameless / (double) Math.max(1, accounts.rows())));
      // They may be the first rows of phones that no table has, and would have stood for a carry.
      // Rows with a position can seem to have none, if they are tallied an epoch early.
      if ((held == null || held == SourceRule.REFUSED)
          && nameless > (double) facts.counts().nameless().total()
          && accounts.sum(Account::refused) > accounts.sum(Account::skipped)
          && senders.stream()
              .anyMatch(each -> each.word.lost == SourceRule.REFUSED && each.word.forNobody())) {
        hold(SourceRule.REFUSED);
      }
    }
    new Causes(subject).ofTooManyMarks(count.nowhere(), false).ifPresent(this::failEverywhere);
    if (!facts.gap() && subject.heldWithExcluded() < subject.limits().minPhones()) {
      failEverywhere(SourceRule.MIN_PHONES, Double.NaN);
    }
  }

  private void hold(SourceRule rule) {
    held = rule;
    heldThrough = end + (facts.carryEpochs() - 1) * facts.epochMillis();
  }

  private void judgeDeclaring() {
    undeclaredThrough = before.marks().undeclaredThrough();
    if (accounts.undeclared()) {
      // A stray request is soon forgotten. Each further epoch of them adds one, up to a carry.
      long least = end + facts.watchMillis();
      long more = undeclaredThrough + 2 * facts.epochMillis();
      undeclaredThrough = Math.min(end + facts.carryMillis(), Math.max(least, more));
    }
    if (undeclared()) {
      failures.add(new Failure(SourceRule.UNDECLARED, Failure.WHOLE, Double.NaN));
    }
    if (namesNoSenders()) {
      failEverywhere(SourceRule.OUTDATED, Double.NaN);
    }
  }

  private void failEverywhere(SourceRule rule, double share) {
    failEverywhere(new Failure(rule, Failure.WHOLE, share));
  }

  private void failEverywhere(Failure failure) {
    failures.add(failure);
    state = state.worse(failure.rule().onlyDoubts() ? State.FALLEN : State.UNKNOWN);
  }

  /** Adds a rule that only the sums over all sources show it to break. */
  void blame(SourceRule rule, double share) {
    failures.add(new Failure(rule, Failure.WHOLE, share));
  }

  /** Names the causes of its missing phones. Takes whether some area has too many. */
  void explain(boolean somewhere) {
    Causes causes = new Causes(subject);
    failures.addAll(facts.gap() ? causes.inAGap(senders) : causes.of(senders, somewhere));
  }

  /** Whether it lacks so many phones that no area with some of them is complete. */
  boolean lacks() {
    return !new Causes(subject).ofMissing(senders, false).isEmpty();
  }

  /**
   * Whether the phones that it lacks may be many more than are still on. Those of a surge may be,
   * and so may marked ones on top of its usual number, whose rows may be old copies.
   */
  boolean isGuessed() {
    if (usual == null) {
      return !facts.replay();
    }
    double had = subject.unshed(count.neverShed() + count.missing());
    double marked = (double) count.marked() / facts.admittedShare();
    double owed = senders.stream().mapToDouble(SenderJudge::unexcused).sum();
    double out = Math.max(0, owed) / facts.admittedShare() + marked;
    double all = subject.unshed(count.neverShed()) + out;
    double onTop = Math.min(marked, all - usual.counted());
    // An error in the lost phones puts no area's coverage off by over a quarter of its share.
    boolean tells = onTop > 3 * MOST_MISSING * out;
    return those(each -> each.unexcused() > 0).stream().anyMatch(SenderJudge::isGuessed)
        || Fall.isSurge(usual, had)
        || (tells && subject.over(Counted.FIXLESS, onTop, MOST_MISSING, all - onTop));
  }

  /**
   * Whether its first marked phones are a greater share than its bad rows, and so unlike the rest.
   */
  boolean beginsToLoseIdlePhones() {
    double bad = (double) accounts.sum(Account::refused) + (double) accounts.sum(Account::delayed);
    return Boolean.TRUE.equals(before.complete())
        && (double) count.marked() * (double) accounts.rows() > bad * (double) count.phones();
  }

  /** Whether phones keep running out only because their rows are late. */
  boolean lapsesByLagging() {
    return !facts.shed()
        && subject.noise().mayShow((double) count.lapsed())
        && subject.over(
            Counted.LATE, (double) count.lateEpochs(), Subject.SLACK, (double) count.phones());
  }

  /** Whether too many phones went with a run that closed, though they may have switched off. */
  boolean awaitsPhones() {
    double left =
        those(SenderJudge::mayBeOff).stream()
            .mapToDouble(each -> (double) each.count.missing() - each.excused)
            .sum();
    return subject.over(Counted.ABSENT, left, Subject.SLACK, (double) count.phones());
  }

  String name() {
    return before.name();
  }

  /** Where its unknown phones may be. */
  Set<PatchId> area(Patches patches) {
    if (area == null) {
      String outline = subject.limits().area();
      area = outline == null ? Shortfall.EVERYWHERE : DeclaredArea.footprint(outline, patches);
    }
    return area;
  }

  /** A guess at where it lacks phones goes no further than its declared area. */
  Set<PatchId> own(Set<PatchId> ground, Patches patches) {
    Set<PatchId> declared = area(patches);
    return Set.copyOf(
        Sets.union(
            Sets.filter(ground, key -> key.within(declared)),
            Sets.filter(declared, key -> key.within(ground))));
  }

  /** At most one for each group of its senders. */
  Collection<WriteOff> writeOffs() {
    Map<Optional<Group>, WriteOff> byGroup = new LinkedHashMap<>();
    senders.stream()
        .flatMap(each -> each.writeOff().stream())
        .forEach(each -> byGroup.merge(Optional.ofNullable(each.group()), each, WriteOff::and));
    return byGroup.values();
  }

  /** Those that have had a {@link Fall} of their own, unless the whole source has. */
  List<SenderJudge> fallenSenders() {
    return state == State.COMPLETE ? those(SenderJudge::fallen) : List.of();
  }

  void blameFall(SenderJudge sender) {
    failures.add(new Failure(SourceRule.FALLEN, sender.name.part(), Double.NaN));
  }

  boolean undeclared() {
    return end <= undeclaredThrough;
  }

  /** Whether it has, or had, enough phones to make an area short. */
  boolean sizeable() {
    return subject
            .noise()
            .shown(
                Counted.HEARD,
                subject.number(),
                Math.round(subject.unshed(count.neverShed())) + count.missing())
        > 0;
  }

  /**
   * What the ledger keeps; nothing if the source is forgotten.
   *
   * @param listed whether the catalog has it
   * @param room whether the catalog can take another
   */
  Optional<SourceState> next(boolean listed, boolean room) {
    List<Sender> kept =
        senders.stream()
            .filter(
                each ->
                    !each.forgotten()
                        || facts.gap()
                        || each.count.phones() + each.count.missing() + each.count.marked() > 0
                        || each.count.lapsed() > 0)
            .sorted(
                Comparator.comparing(SenderJudge::forgotten)
                    .thenComparingLong(each -> each.word.silence()))
            .limit(MAX_SENDERS)
            .map(each -> each.next(watched))
            .sorted(Comparator.comparingInt(Sender::id))
            .toList();
    long heard =
        accounts.arrivals().mapToLong(Span::last).reduce(before.marks().heardMillis(), Math::max);
    boolean over = kept.stream().allMatch(Sender::forgotten) && end > heard + facts.watchMillis();
    if (over && (!listed || facts.replay())) {
      return Optional.empty();
    }
    return Optional.of(
        new SourceState(
            before.name(),
            certificate(),
            listed
                || (room
                    && (!young()
                        || (sizeable()
                            && senders.stream()
                                .anyMatch(each -> each.away && !each.mayBeTrial())))),
            facts.gap() && end <= heard + facts.carryMillis()
                ? before.phones()
                : subject.heldPhones(),
            failures.stream().distinct().toList(),
            facts.inVersion(Build.VERSION_8) ? PackedSenders.of(kept) : kept,
            rhythm,
            new Marks(
                heard,
                parts.count,
                parts.unheardSince,
                parts.restored,
                held,
                heldThrough,
                undeclaredThrough,
                statistics.leftOut,
                statistics.strangers,
                bornMillis()),
            turnover,
            usual,
            statistics.absences));
  }

  private long bornMillis() {
    boolean isBorn = before.rhythm() == null && rhythm != null && facts.inVersion(Build.VERSION_8);
    return isBorn ? end : before.marks().bornMillis();
  }

  /** The one that it had, while a run still uses that. Else the catalog would change by turns. */
  private @Nullable String certificate() {
    List<String> used =
        accounts.all().stream().map(each -> each.run().origin().certificate()).toList();
    boolean same = before.certificate() != null && used.contains(before.certificate());
    return used.isEmpty() || same ? before.certificate() : used.get(0);
  }

  List<SenderJudge> those(Predicate<SenderJudge> test) {
    return senders.stream().filter(test).toList();
  }

  static long sum(List<SenderJudge> some, ToLongFunction<SenderCount> number) {
    return some.stream().map(each -> each.count).mapToLong(number).sum();
  }
}
