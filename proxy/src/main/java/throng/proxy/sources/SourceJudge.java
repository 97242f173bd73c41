package throng.proxy.sources;

import com.google.common.math.LongMath;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Account;
import throng.client.wire.Shedding;
import throng.model.Completeness;
import throng.model.Parameters;
import throng.model.SourceRule;
import throng.model.SourceStatus.Failure;
import throng.proxy.sources.Declarations.Declared;
import throng.proxy.sources.EpochFacts.Tally;
import throng.proxy.sources.SourceNoise.Counted;
import throng.proxy.wire.SourceCount;
import throng.proxy.wire.SourceNews.Refusals;

/** Holds one source to each rule of {@code docs/coverage.md}, for one epoch. */
final class SourceJudge {
  /** The share of phones that may be new, or out between two of their reports. */
  static final double MOST_NOT_STANDING = 0.05;

  /** The share of an epoch's phones that may be counted only in a later one, for being late. */
  private static final double MOST_LATE = 0.02;

  private final Subject subject;
  private final EpochFacts facts;
  private final SourceState before;
  private final SourceCount count;
  private final Findings findings;

  final List<Part> parts;
  final @Nullable Rhythm rhythm;
  final @Nullable Interruption interruption;
  final Absences absences;
  final LostRows lost;
  final Attrition attrition;
  final long undeclaredThrough;
  final @Nullable Opening opening;
  final Fall.@Nullable Usual usual;

  SourceJudge(Subject subject) {
    this.subject = subject;
    facts = subject.facts();
    before = subject.before();
    count = subject.count();
    findings = new Findings(facts, before);
    judgeProxies();
    lost = judgeLostRows();
    parts = new PartsJudge(subject, findings).judge();
    rhythm = judgeFlow();
    opening = Opening.judge(subject, findings, parts, rhythm);
    judgeRows();
    attrition = before.attrition().judge(subject, findings, lost.suspect(facts, before.phones()));
    interruption = judgeInterruption();
    judgePhones();
    absences = judgeAbsences();
    undeclaredThrough = judgeDeclaring();
    usual = new Fall(subject, findings).judge();
    if (findings.settling() && findings.failures().stream().noneMatch(SourceState::isFault)) {
      findings.fail(whole(SourceRule.SETTLING, Double.NaN));
    }
  }

  Findings findings() {
    return findings;
  }

  private void judgeProxies() {
    if (facts.shed()) {
      findings.fail(whole(SourceRule.SHED, Double.NaN));
    }
    if (facts.admitted() < Shedding.ALL) {
      findings.suspect(whole(SourceRule.SHED, Double.NaN), before.phones());
    }
    if (facts.tally() == Tally.TABLE_LOST && before.rhythm() != null) {
      findings.hold(whole(SourceRule.TABLE_LOST, Double.NaN));
    }
    // The phones that a shorter carry let run out have yet to report again.
    if (facts.rules().carryMillis() > before.absences().carryMillis()
        && before.rhythm() != null
        && Boolean.FALSE.equals(before.complete())) {
      findings.settle();
    }
    long stood = count.phones() + count.ranOut();
    if (facts.rules().carryMillis() < before.absences().carryMillis()
        && subject.over(Counted.RAN_OUT, count.ranOut(), Completeness.MOST_MISSING, stood)) {
      findings.hold(whole(SourceRule.CARRY_TOO_SHORT, (double) count.ranOut() / stood));
    }
  }

  private LostRows judgeLostRows() {
    Declarations declared = subject.declared();
    long missed = declared.lost(count);
    LostRows lately = before.lost().plus(facts, declared.due(), missed, declared.sentAgain());
    if (subject.beyondSlack(Counted.LOST, missed, declared.due()) > 0) {
      lately = lately.lastingThrough(facts.heldThrough());
    }
    long phones = Math.max(before.phones(), count.phones());
    if (lately.through() >= facts.epoch() && lately.share() > Subject.SLACK) {
      // While tables fill, a lost row's phone may be in none, and so can't be seen to run out.
      long unseen = findings.settling() || before.rhythm() == null ? missed : 0;
      findings.interrupt(
          new Interruption(whole(SourceRule.LOST, lately.share()), facts.epoch(), phones, unseen));
    }
    // A request that never reached this side declares nothing here either.
    boolean unheard =
        declared.turnedAway()
            || (facts.tally() == Tally.IN_DOUBT
                && before.parts().stream().anyMatch(Part::requests));
    if (unheard && findings.miss((double) facts.epochMillis())) {
      findings.interrupt(
          new Interruption(whole(SourceRule.LOST, Double.NaN), facts.heldThrough(), phones, 0));
    } else if (unheard) {
      findings.suspect(whole(SourceRule.LOST, Double.NaN), phones);
    }
    return lately;
  }

  private @Nullable Rhythm judgeFlow() {
    FlowRules flow = new FlowRules(subject, findings);
    Rhythm last = before.rhythm();
    Optional<Rhythm> came =
        Arrivals.of(subject.declared().all(), last, false, count, facts).map(Arrivals::rhythm);
    Rhythm now = came.orElse(last);
    if (now == null) {
      findings.fail(whole(SourceRule.SILENT, Double.NaN));
      return null;
    }
    if (last == null) {
      findings.settle();
    } else if (came.isPresent()) {
      flow.judgeHole(
          last, now.last().holeMillis(), now.last().silenceMillis(), Failure.WHOLE, true);
    }
    if (parts.isEmpty() || !parts.stream().allMatch(Part::ended)) {
      flow.judgeSilence(now, Failure.WHOLE, true);
    }
    return now;
  }

  private void judgeRows() {
    Collection<Refusals> refusals = subject.declared().refusals();
    for (Refusals each : refusals) {
      int part = each.part().named() ? (int) each.part().id() : Failure.WHOLE;
      failBeyondSlack(SourceRule.REFUSED, part, Counted.REFUSED, each.refused(), each.received());
    }
    long refused = refusals.stream().mapToLong(Refusals::refused).reduce(0, LongMath::saturatedAdd);
    failBeyondSlack(
        SourceRule.REFUSED,
        Failure.WHOLE,
        Counted.REFUSED,
        refused,
        refusals.stream().mapToLong(Refusals::received).reduce(0, LongMath::saturatedAdd));
    // Refusals are in the proxies' memory alone, and a rolling restart fits into a long carry.
    if (Parameters.isLongCarry(facts.rules().carryMillis())
        && findings.fails(SourceRule.REFUSED)
        && subject.declared().refusedShare() > Subject.SLACK) {
      findings.interrupt(
          new Interruption(
              whole(SourceRule.REFUSED, Double.NaN), facts.heldThrough(), count.phones(), 0));
    } else if (subject.declared().refusedShare() > Subject.SLACK
        && subject.over(Counted.REFUSED, refused, Subject.SLACK, count.phones())) {
      findings.suspect(whole(SourceRule.REFUSED, Double.NaN), count.phones());
    }
    List<Declared> entries = subject.declared().all();
    failBeyondSlack(
        SourceRule.DELAYED,
        Failure.WHOLE,
        Counted.DELAYED,
        Declared.sum(entries, Account::delayed),
        Declared.sum(entries, Account::received));
  }

  private void failBeyondSlack(SourceRule rule, int part, Counted kind, long some, long all) {
    double share = subject.beyondSlack(kind, some, all);
    if (share > 0) {
      findings.fail(new Failure(rule, part, share));
    }
  }

  private @Nullable Interruption judgeInterruption() {
    Interruption earlier = before.interruption();
    Interruption now = findings.interruption();
    if (now == null && earlier != null && earlier.through() >= facts.epoch()) {
      now = earlier;
    } else if (now != null && earlier != null) {
      if (earlier.over() && keepsOut(earlier)) {
        // Of the phones that it kept out, the next inherits only those that are not back.
        findings.settleThrough(earlier.through());
        now = now.plus(stillOut());
      } else if (!earlier.over() || earlier.through() >= facts.epoch()) {
        now = now.and(earlier);
      }
    } else if (now != null && before.marks().settlingThrough() >= facts.previous()) {
      // Phones that an earlier fault kept out are not back, and can't run out again.
      now = now.plus(stillOut());
    }
    if (now == null) {
      return null;
    }
    // While requests are lost, the phones that switch off stand for the new ones in those requests.
    boolean past = findings.interruption() == null && now.mayBeResent() && !keepsOut(now);
    long switchedOff = past && facts.keepsTrends() ? (long) before.attrition().mean() : 0;
    now = now.plus(Math.max(-now.ranOut(), count.ranOut() - switchedOff));
    if (keepsOut(now)) {
      findings.fail(now.cause());
    }
    return now;
  }

  private long stillOut() {
    Baseline then = before.baseline();
    long absent = count.absent().byTile().total();
    long fewer = then == null ? absent : then.phones() - then.moved() - subject.heldPhones();
    return Math.max(0, Math.min(absent, fewer) - count.ranOut());
  }

  private boolean keepsOut(Interruption some) {
    return subject.over(Counted.RAN_OUT, some.ranOut(), Subject.SLACK, some.phones());
  }

  private void judgePhones() {
    if (!facts.gap() && subject.heldWithExcluded() < subject.limits().minPhones()) {
      findings.hold(whole(SourceRule.MIN_PHONES, Double.NaN));
    }
    long unplaced = count.unplaced().total();
    if (subject.over(Counted.UNPLACED, unplaced, Completeness.MOST_MISSING, count.phones())) {
      findings.fail(whole(SourceRule.UNPLACED, (double) unplaced / count.phones()));
    }
    long fixless = count.fixless().total();
    if (subject.over(
        Counted.FIXLESS, fixless, Completeness.MOST_MISSING, count.phones() + fixless)) {
      findings.fail(whole(SourceRule.NO_FIX, subject.fixlessShare()));
    }
    // While tables fill for a known reason, new phones say nothing more.
    if (findings.settling() || facts.leastAdmitted() < facts.admitted()) {
      return;
    }
    if (count.reporting() == 0) {
      before.failures().stream()
          .filter(each -> each.rule() == SourceRule.NOT_STANDING)
          .forEach(findings::fail);
    } else if (subject.over(
            Counted.NEWCOMERS, count.newcomers(), MOST_NOT_STANDING, count.reporting())
        && !subject.wereLeftOut(count.newcomers())) {
      findings.fail(whole(SourceRule.NOT_STANDING, (double) count.newcomers() / count.reporting()));
    } else if (!facts.shed()
        && subject.over(Counted.LATE, count.lateEpochs(), MOST_LATE, count.phones())) {
      // Under shedding they are a surge's stragglers, and no sign that the source has a fault.
      findings.fail(whole(SourceRule.DELAYED, Double.NaN));
    }
  }

  /** Phones that come back from a fault say nothing of how often they report. */
  private Absences judgeAbsences() {
    Absences all = before.absences().at(facts);
    if (!facts.gap()
        && !findings.faulty()
        && interruption == null
        && !before.troubled()
        && !before.awaitsPhones()
        && !subject.wereLeftOut(count.returned())
        && !subject.wereRefused(count.returned())) {
      all = all.plus(facts, count);
    }
    all.windows()
        .filter(
            some ->
                subject.over(
                    Counted.OUT,
                    Math.round(some.out()),
                    MOST_NOT_STANDING,
                    Math.round(some.phones())))
        .mapToDouble(some -> some.out() / some.phones())
        .max()
        .ifPresent(share -> findings.fail(whole(SourceRule.CARRY_TOO_SHORT, share)));
    return all;
  }

  private long judgeDeclaring() {
    boolean mute =
        subject.declared().withRows().stream().anyMatch(each -> !each.run().origin().declared());
    long through = before.marks().undeclaredThrough();
    if (mute) {
      // A stray request is soon forgotten. Each further epoch of them adds one, up to a carry.
      through =
          Math.min(
              facts.heldThrough(), Math.max(through + 2, facts.epoch() + facts.probationEpochs()));
    }
    if (through >= facts.epoch()) {
      findings.fail(whole(SourceRule.UNDECLARED, Double.NaN));
    }
    return through;
  }

  private static Failure whole(SourceRule rule, double share) {
    return new Failure(rule, Failure.WHOLE, share);
  }
}
