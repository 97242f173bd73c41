package throng.proxy.sources;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import throng.client.wire.Shedding;
import throng.model.SourceRule;
import throng.proxy.sources.EpochFacts.Tally;
import throng.proxy.sources.Part.Handover;
import throng.proxy.sources.Part.Terms;
import throng.proxy.sources.SourceNoise.Counted;

/** Compares a source's phones with those that it had before one of its parts stopped. */
final class PhoneBalance {
  /** The phones that report, or run out, vary more than those that are counted. */
  private static final double ROUGHLY = 0.25;

  /** The share of the phones that report which a complete source may lack. */
  private static final double SLACK_OF_REPORTING = 0.05;

  private final Subject subject;
  private final EpochFacts facts;
  private final SourceState before;
  private final Trend trend;
  private final Collection<Part> parts;
  private final Supplier<Double> emptied;
  private final Supplier<Double> elsewhere;

  PhoneBalance(Subject subject, Collection<Part> parts) {
    this.subject = subject;
    this.parts = parts;
    emptied = Suppliers.memoize(() -> new SourceGround(subject).emptied());
    elsewhere = Suppliers.memoize(() -> new SourceGround(subject).elsewhere().of(Patches.WHOLE));
    facts = subject.facts();
    before = subject.before();
    trend = subject.trend();
  }

  /**
   * Whether a stopped part's phones stand for longer than a count stays comparable. The balance is
   * then of the phones that report.
   */
  boolean phonesLinger() {
    return facts.carryEpochs() > facts.probationEpochs();
  }

  /** The epoch by which a change in this one has had its whole effect. */
  long through() {
    return facts.epoch() + facts.probationEpochs() + 1;
  }

  boolean isBlurred(Findings findings) {
    return !phonesLinger() && findings.faulty();
  }

  /** How many phones the source would have, if others had all those of a stopped part. */
  long expected(Part stopped, double share) {
    Handover last = stopped.handover();
    long stoppedMillis = requireNonNull(stopped.rhythm()).arrivalMillis();
    if (last != null && last.isOpenIn(facts)) {
      return last.phones()
          - (phonesLinger() ? trend.steadyFallOfReporting(facts) : trend.steadyFall(facts));
    }
    // Those that have come back in this epoch are neither absent, nor among the last one's phones.
    long back = Math.max(0, subject.heldPhones() - before.phones());
    long owed = last == null ? 0 : Math.min(last.phones(), owed(last) + back);
    if (phonesLinger()) {
      return Math.round(before.marks().reporting()) + owed;
    }
    Baseline then = before.baseline();
    // If more of a part's phones go just before it stops, they went with it.
    long few = Math.round(Fall.LARGE * share * (double) before.phones());
    // The baseline may be hours old. It is needed only if many of the part's phones are out.
    boolean fewOut =
        last == null ? stoppedMillis >= facts.endMillis() - facts.epochMillis() : owed <= few;
    return then == null || fewOut || !before.fails(SourceRule.SILENT)
        ? before.phones() + owed - Math.min(few, leavingAt(stopped, stoppedMillis))
        : Math.max(before.phones() + owed, then.phones() - then.moved());
  }

  /** The counted phones that had stopped reporting by the end of the epoch nearest to a moment. */
  private long leavingAt(Part stopped, long millis) {
    if (before.troubled()) {
      return 0;
    }
    double after = (double) (facts.endMillis() - millis) / (double) facts.epochMillis();
    if (after > 0.5
        || facts.gap()
        || facts.shed()
        || subject.declared().lost(subject.count()) > 0) {
      // Later epochs lack the part's own reports.
      return trend.withoutLast(Math.max(0, Math.round(after) - 1)).leaving(facts);
    }
    // That share of a loss is among them, and so is taken from the slack.
    long slack = Math.round(after * Subject.SLACK * (double) before.phones());
    long ranOut = Math.max(0, before.phones() - subject.heldPhones());
    List<Part> others = parts.stream().filter(each -> !each.id().equals(stopped.id())).toList();
    return Math.max(
        trend.leaving(facts), ranOut + trend.plus(subject, others).leaving(facts) - slack);
  }

  /** What a closed balance still lacks. Its phones may have come back through any other part. */
  long owed(Handover closed) {
    if (!isTraced()) {
      return closed.phones();
    }
    long shown = subject.noise().shown(Counted.ABSENT, subject.number(), absent());
    // The least of many noisy counts would be too low.
    return (double) shown + subject.noise().floor() < (double) closed.phones()
        ? shown
        : closed.phones();
  }

  /** Whether the tables have every phone that has run out since the baseline. */
  private boolean isTraced() {
    Baseline then = before.baseline();
    return !phonesLinger()
        && then != null
        && then.traced()
        && before.failing()
        && facts.tally() == Tally.WHOLE
        && Math.min(then.leastAdmitted(), facts.leastAdmitted()) == Shedding.ALL;
  }

  private long absent() {
    return subject.count().absent().byTile().total();
  }

  private long now() {
    return phonesLinger() ? Math.round(before.marks().reporting()) : subject.heldPhones();
  }

  /** Phones that said that they left, or went to another source, have not run out. */
  long lacking(long expected) {
    long fewer = Math.max(0, expected - now());
    return isTraced() ? Math.min(absent(), fewer) : fewer;
  }

  /** What is left to bring, though the source may have grown elsewhere. */
  long debt(long expected) {
    long lacking = lacking(expected);
    Baseline then = before.baseline();
    long fewer = then == null ? lacking : Math.max(lacking, then.phones() - now());
    return !phonesLinger() && emptied.get() > 2.0 * (double) fewer
        ? Math.round(emptied.get())
        : lacking;
  }

  /** The counted phones that go with a balance. */
  long counted(long expected) {
    return phonesLinger()
        ? Math.round((double) before.phones() * (double) expected / (double) Math.max(1, now()))
        : expected;
  }

  /** Whether much of the balance is on ground that the source did not serve. */
  boolean isElsewhere() {
    return elsewhere.get() > ROUGHLY * (double) now();
  }

  /** How much of the balance can't be a stopped part's. While its phones linger, no new one is. */
  long gained(Terms terms, long expected, double share) {
    // Phones that have only moved there have not run out, and the tables tell that.
    boolean newTown =
        terms.restart() || (isTraced() && elsewhere.get() > ROUGHLY * share * (double) expected);
    double growth = (double) subject.heldPhones() / (double) Math.max(1, terms.counted()) - 1;
    return Math.round(
        Math.max(
            phonesLinger() ? Math.min(growth * (double) expected, (double) now()) : 0,
            newTown ? Math.min(elsewhere.get(), (double) now()) : 0));
  }

  /** Whether the source has its usual rows, though a part that had so many has stopped. */
  boolean rowsHoldUp(double rows) {
    Rhythm usual = before.rhythm();
    return usual != null
        && !before.fails(SourceRule.SILENT)
        && (double) subject.received()
            >= usual.rowsIn(facts.epochMillis(), facts.epochMillis()) - ROUGHLY * rows;
  }

  /**
   * Whether a stopped part's phones still come.
   *
   * @param share its rows, as a share of those that the running parts have
   * @param spare the source has had as many rows without it
   * @param atLast all its reports have run out. Until then a small loss may be the start of a large
   *     one.
   */
  boolean holds(long expected, double share, boolean spare, boolean atLast) {
    double own = share * (double) expected;
    if (phonesLinger()) {
      return (double) lacking(expected)
          <= Math.max(Math.min(ROUGHLY * own, slack(expected)), 2 * Math.sqrt((double) expected));
    }
    if (!atLast
        && subject.over(Counted.RAN_OUT, subject.count().ranOut(), Fall.LARGE, Math.round(own))) {
      return false;
    }
    long shown = subject.noise().shown(Counted.FEWER, subject.number(), lacking(expected));
    double most = spare || atLast ? Fall.LARGE * own : Subject.SLACK * own;
    return (double) shown <= most + (atLast ? 0 : subject.noise().floor())
        && !subject.over(Counted.FEWER, lacking(expected), Subject.SLACK, expected)
        && emptied.get() <= (spare ? ROUGHLY : Subject.SLACK) * own;
  }

  /**
   * Whether it lacks many of a part's own reports while its phones linger. Idle phones send so few
   * that {@link #holds} puts that down to chance.
   */
  boolean lacksReports(long expected, double share) {
    return facts.keepsTrends() && phonesLinger() && !lacksAtMost(ROUGHLY, expected, share);
  }

  /** Whether it lacks at most some share of a part's own phones, and no town. */
  boolean lacksAtMost(double some, long expected, double share) {
    return (double) lacking(expected) <= some * share * (double) expected
        && (phonesLinger() || emptied.get() == 0);
  }

  /** Whether what it lacks may have switched off unseen, while a part was away for so long. */
  boolean mayHaveDrifted(long awayMillis, long expected, double share) {
    double drift = Fall.DRIFT_A_MINUTE * (double) awayMillis / 60_000;
    return (double) lacking(expected) <= slack(expected) + drift * share * (double) expected;
  }

  private double slack(long expected) {
    return (phonesLinger() ? SLACK_OF_REPORTING : Subject.SLACK) * (double) expected;
  }
}
