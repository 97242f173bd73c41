package throng.proxy.sources;

import com.google.common.base.Suppliers;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Shedding;
import throng.model.SourceRule;
import throng.proxy.sources.EpochFacts.Tally;
import throng.proxy.sources.Part.Handover;
import throng.proxy.sources.Patches.PatchId;
import throng.proxy.sources.Patches.PatchLevel;
import throng.proxy.sources.Shares.Share;
import throng.proxy.sources.SourceNoise.Counted;

/** Compares a source's phones with those that it had before one of its parts stopped. */
final class PhoneBalance {
  /** The phones that report, or run out, vary more than those that are counted. */
  private static final double ROUGHLY = 0.25;

  private final Subject subject;
  private final EpochFacts facts;
  private final SourceState before;
  private final Trend trend;
  private final Supplier<Double> inEmptiedTiles = Suppliers.memoize(this::phonesOfEmptiedTiles);

  PhoneBalance(Subject subject) {
    this.subject = subject;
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
  long expected(@Nullable Handover last, long stoppedMillis, double share) {
    if (last != null && last.isOpenIn(facts)) {
      return last.phones() - (phonesLinger() ? 0 : trend.steadyFall(facts));
    }
    long owed = last == null ? 0 : owed(last);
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
        ? before.phones() + owed - Math.min(few, leavingAt(stoppedMillis))
        : Math.max(before.phones() + owed, then.phones() - then.moved());
  }

  /** The counted phones that had stopped reporting by the end of the epoch nearest to a moment. */
  private long leavingAt(long millis) {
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
    return Math.max(trend.leaving(facts), ranOut + trend.plus(subject).leaving(facts) - slack);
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

  long lacking(long expected) {
    long now = phonesLinger() ? Math.round(before.marks().reporting()) : subject.heldPhones();
    return Math.max(0, expected - now);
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
          <= Math.max(ROUGHLY * own, 2 * Math.sqrt((double) expected));
    }
    if (!atLast
        && subject.over(Counted.RAN_OUT, subject.count().ranOut(), Fall.LARGE, Math.round(own))) {
      return false;
    }
    long shown = subject.noise().shown(Counted.FEWER, subject.number(), lacking(expected));
    return (double) shown - subject.noise().floor()
            <= (spare || atLast ? Fall.LARGE : Subject.SLACK) * own
        && inEmptiedTiles.get() <= (spare ? ROUGHLY : Subject.SLACK) * own;
  }

  /** Whether the source lacks no more than a complete one may. */
  boolean holdsClosely(long expected) {
    // Phones that said that they left, or went to another source, have not run out.
    long lacking = isTraced() ? Math.min(absent(), lacking(expected)) : lacking(expected);
    return phonesLinger() || !subject.over(Counted.FEWER, lacking, Subject.SLACK, expected);
  }

  /** A town can vanish while the source grows elsewhere, or be small beside its share of rows. */
  double phonesOfEmptiedTiles() {
    Baseline then = before.baseline();
    if (then == null || then.shares() == null) {
      return 0;
    }
    Patches patches = new Patches(facts.parameters().grid(facts.rules()), subject.noise());
    Map<PatchId, Double> had = then.shares().on(patches, facts, Share::own);
    return subject.absent(patches).shown().entrySet().stream()
        .filter(each -> each.getKey().level() == PatchLevel.TILE)
        .filter(each -> each.getValue() > had.getOrDefault(each.getKey(), Double.MAX_VALUE) / 2)
        .mapToDouble(Map.Entry::getValue)
        .sum();
  }
}
