package throng.proxy.sources;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.model.SourceRule;
import throng.model.SourceStatus.Failure;
import throng.proxy.phones.PhoneTable;
import throng.proxy.sources.EpochFacts.Tally;
import throng.proxy.sources.SourceState.Marks;
import throng.proxy.wire.SourceCount;
import throng.proxy.wire.SourceNews.PartId;

/** Works out what the ledger keeps of a source that has been judged, if anything. */
final class NextState {
  /** Shares say too little about where a source of fewer phones is. */
  static final int MANY_PHONES = 200;

  /** A running mean is of about so long. */
  private static final double MEAN_MILLIS = 100_000;

  private static final long MOST_AWAITED_MILLIS = 600_000;

  private static final Set<SourceRule> NOT_ITS_FLOW =
      Set.of(SourceRule.SHED, SourceRule.UNPLACED, SourceRule.UNDECLARED);

  private final Subject subject;
  private final EpochFacts facts;
  private final SourceState before;
  private final SourceJudge judge;
  private final List<Failure> failures;
  private final long phones;
  private final boolean sizeable;

  /** All its reports come as they should, whatever else it fails. */
  private final boolean sound;

  NextState(Subject subject, SourceJudge judge) {
    this.subject = subject;
    this.judge = judge;
    facts = subject.facts();
    before = subject.before();
    failures = judge.findings().failures();
    boolean stand = judge.rhythm != null && !facts.carrySince(judge.rhythm.arrivalMillis());
    phones = !facts.gap() ? subject.heldPhones() : stand ? before.phones() : 0;
    sizeable = before.marks().sizeable() || (!facts.gap() && subject.sizeable());
    // A few phones that were sent once can pass every rule until they run out.
    boolean proved = sizeable || before.listed() || judge.parts.stream().anyMatch(this::settled);
    sound =
        proved
            && !facts.gap()
            && !judge.findings().settling()
            && failures.stream().allMatch(each -> NOT_ITS_FLOW.contains(each.rule()));
  }

  /**
   * Nothing if the source is forgotten.
   *
   * @param listed whether the catalog has it
   * @param room whether the catalog can take another
   */
  Optional<SourceState> state(boolean listed, boolean room, Patches patches) {
    Marks marks = marks(reached(listed, patches));
    // Under a long carry, a stray's phones stand for longer than it takes to be established.
    boolean lasting =
        marks.largeSince() <= facts.epoch()
            && facts.millisSince(marks.largeSince()) >= EpochFacts.ESTABLISHED_MILLIS
            && !subject.declared().withRows().isEmpty();
    Baseline baseline = baseline(patches, marks.trend());
    long heard = judge.rhythm == null ? Long.MAX_VALUE : judge.rhythm.arrivalMillis();
    boolean stray = !listed && before.baseline() == null && marks.awaitedThrough() < facts.epoch();
    boolean over = facts.replay() && before.parts().stream().allMatch(Part::ended);
    boolean stopped = stray && facts.probationSince(heard);
    boolean died =
        stopped
            && room
            && marks.reached() != null
            && !before.parts().stream().allMatch(this::wasTrial);
    if ((stopped && !died) || (over && facts.carrySince(heard))) {
      return Optional.empty();
    }
    return Optional.of(
        new SourceState(
            before.name(),
            certificate(),
            listed || died || (room && (sound || lasting)),
            phones,
            failures,
            failing(baseline),
            marks,
            judge.parts.stream()
                .map(part -> (sound || lasting) && settled(part) ? part.asKept() : part)
                .toList(),
            judge.rhythm,
            judge.interruption,
            judge.lost,
            judge.attrition,
            judge.absences,
            baseline));
  }

  /**
   * Keeping phones takes memory. So shedding is no reason to, or it would never end, and nor is a
   * fault that the source has always had.
   */
  private boolean failing(@Nullable Baseline baseline) {
    return judge.interruption != null
        || handingOver()
        || NewGround.isFilling(subject, judge.parts)
        || (!sound
            && baseline != null
            && facts.millisSince(baseline.epoch()) < PhoneTable.MISSING_MILLIS
            && failures.stream()
                .anyMatch(each -> each.rule() != SourceRule.SHED && SourceState.isFault(each)));
  }

  private boolean handingOver() {
    return judge.parts.stream()
        .map(Part::handover)
        .anyMatch(each -> each != null && each.through() > facts.epoch());
  }

  /** Whether a part has had rows throughout its probation. A named one is never a stray. */
  private boolean settled(Part part) {
    if (part.first() == null || part.rhythm() == null) {
      return part.id().named();
    }
    return facts.probationSince(part.first().arrivalMillis())
        && part.rhythm().arrivalMillis() - part.first().arrivalMillis()
            >= (facts.probationEpochs() - 1) * facts.epochMillis();
  }

  /** Where a source that is not yet established has its phones. Those that run out stay there. */
  private @Nullable Shares reached(boolean listed, Patches patches) {
    boolean sends = !subject.declared().withRows().isEmpty();
    if (!facts.keepsTrends() || facts.replay() || (listed && sends)) {
      return null;
    }
    Shares last = before.marks().reached();
    boolean changed = sends || last == null || subject.count().moved() > subject.count().ranOut();
    return !listed && changed && facts.census() && facts.tally() == Tally.WHOLE
        ? Shares.ofAll(subject, patches)
        : last;
  }

  /** Whether it ended as a trial does. A JSON client can't close, so its trial must be brief. */
  private boolean wasTrial(Part part) {
    return part.closed()
        || part.first() == null
        || part.rhythm() == null
        || (part.id().id() == PartId.REQUESTS
            && part.rhythm().arrivalMillis() - part.first().arrivalMillis() < facts.epochMillis());
  }

  private Marks marks(@Nullable Shares reached) {
    Marks last = before.marks();
    SourceCount count = subject.count();
    long awaited = last.awaitedThrough();
    boolean resumed = before.rhythm() == null || judge.findings().fails(SourceRule.HOLE);
    if (resumed && count.newcomers() > 0 && 2 * count.absentEpochs() >= count.newcomers()) {
      long round = count.absentEpochs() / count.newcomers() + facts.carryEpochs() + 1;
      awaited = facts.epoch() + Math.min(2 * round, MOST_AWAITED_MILLIS / facts.epochMillis());
    }
    return new Marks(
        phones < MANY_PHONES ? Long.MAX_VALUE : Math.min(last.largeSince(), facts.epoch()),
        judge.findings().fails(SourceRule.REFUSED)
            ? Math.min(last.refusingSince(), facts.epoch())
            : Long.MAX_VALUE,
        judge.findings().settlingThrough(),
        judge.undeclaredThrough,
        awaited,
        sizeable,
        judge.findings().missedMillis(),
        mean(last.reporting(), (double) subject.heldReporting(), meanOfReportingMillis()),
        subject.received() == 0
            ? last.vitalShare()
            : mean(
                last.vitalShare(),
                (2.0 * count.seldom() + count.newcomers())
                    / facts.admittedShare()
                    / subject.received(),
                MEAN_MILLIS),
        judge.usual,
        trend(),
        judge.opening,
        reached);
  }

  private @Nullable Trend trend() {
    return facts.gap() || !facts.keepsTrends()
        ? before.marks().trend()
        : subject.trend().plus(subject, judge.parts);
  }

  /** A young source's mean would otherwise still rise from 0, which passes for growth. */
  private double meanOfReportingMillis() {
    long began =
        judge.parts.stream()
            .flatMap(part -> Stream.ofNullable(part.first()))
            .mapToLong(Part.First::arrivalMillis)
            .min()
            .orElse(0);
    // Its first epoch is only partly filled.
    long age = Math.max(1, facts.endMillis() - began - facts.epochMillis());
    return facts.keepsTrends() ? Math.min(MEAN_MILLIS, (double) age) : MEAN_MILLIS;
  }

  private double mean(double mean, double now, double overMillis) {
    // A stopped part's phones are looked for in the mean, so it can't stand still for that part.
    boolean balancing = judge.parts.stream().anyMatch(part -> part.handover() != null);
    if (facts.gap() || (judge.findings().stalled() && !balancing)) {
      return mean;
    }
    return mean + (now - mean) * Math.min(1, facts.epochMillis() / overMillis);
  }

  /** The one that it had, while a run still uses that. Else the catalog would change by turns. */
  private @Nullable String certificate() {
    List<String> used =
        subject.declared().all().stream().map(each -> each.run().origin().certificate()).toList();
    boolean same = before.certificate() != null && used.contains(before.certificate());
    return used.isEmpty() || same ? before.certificate() : used.get(0);
  }

  private @Nullable Baseline baseline(Patches patches, @Nullable Trend trend) {
    Baseline last = before.baseline();
    boolean calm =
        judge.interruption == null && !handingOver() && !NewGround.isFilling(subject, judge.parts);
    if (sound && (calm || last == null || last.shares() == null)) {
      boolean counted = facts.census() && facts.leastAdmitted() == facts.admitted();
      Shares kept = last == null ? null : last.shares();
      return new Baseline(
          facts.epoch(),
          phones,
          0,
          true,
          true,
          facts.leastAdmitted(),
          subject.spoiledRows(),
          counted ? Shares.take(subject, patches) : kept,
          trend == null || judge.rhythm == null
              ? null
              : new Baseline.Flow(judge.rhythm.mostRows(), trend.leaving(facts)),
          null);
    }
    if (last == null) {
      return null;
    }
    boolean traced =
        last.traced()
            && (before.failing() || last.epoch() == facts.previous())
            && facts.tally() != Tally.TABLE_LOST
            && facts.millisSince(last.epoch()) < PhoneTable.MISSING_MILLIS;
    Stream<Failure> causes =
        Stream.concat(
            failures.stream(), Stream.ofNullable(judge.interruption).map(Interruption::cause));
    return new Baseline(
        last.epoch(),
        last.phones(),
        last.moved() + Math.round((double) subject.count().moved() / facts.admittedShare()),
        traced,
        last.even() && causes.noneMatch(this::mayBeLocal),
        Math.min(last.leastAdmitted(), facts.leastAdmitted()),
        failures.stream().anyMatch(this::hidesRows)
            ? Long.MAX_VALUE
            : Math.max(last.mostLost(), subject.spoiledRows()),
        last.shares(),
        last.flow(),
        traced && facts.keepsTrends() && !facts.gap() && !facts.shed()
            ? Shares.ofAbsent(subject, patches)
            : last.lastSeen());
  }

  /** Whether it may cost rows that nobody has counted. */
  private boolean hidesRows(Failure failure) {
    if (judge.interruption != null && judge.interruption.onlySuspects(failure)) {
      return false;
    }
    return switch (failure.rule()) {
      case SILENT, HOLE, LOST, TABLE_LOST, MIN_PHONES, SETTLING -> true;
      case DELAYED ->
          judge.interruption != null && judge.interruption.cause().rule() != SourceRule.REFUSED;
      default -> false;
    };
  }

  /** What the proxies lose, they lose by the phones' hashes. One part of several may be a town. */
  private boolean mayBeLocal(Failure failure) {
    return switch (failure.rule()) {
      case REFUSED, DELAYED, NO_FIX, MIN_PHONES -> true;
      case SILENT, HOLE -> before.parts().size() > 1;
      default -> false;
    };
  }
}
