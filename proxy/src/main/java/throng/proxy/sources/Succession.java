package throng.proxy.sources;

import static throng.model.Completeness.MOST_MISSING;

import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.proxy.sources.Sender.Handover;
import throng.proxy.sources.Sender.Peak;
import throng.proxy.sources.SourceNoise.Counted;
import throng.proxy.wire.Doubts;
import throng.proxy.wire.SenderCount;

/** How far other senders have taken the place of one that has stopped, in one epoch. */
final class Succession {
  /** Under a long carry, those heard lately vary by more than a count of all phones does. */
  static final double MOST_LACKING_LATELY = 0.04;

  /** With its tables lost, nothing but their number tells whether its phones are back. */
  private static final double MOST_LACKING_BLIND = 0.05;

  /** Null until others take its phones. */
  final @Nullable Handover handover;

  /** Its phones go to others faster than they run out. */
  final boolean taken;

  /** Most of some town's phones have not come back. */
  final boolean emptied;

  /** One that may have its phones has lost rows. */
  final boolean toALosingOne;

  final Vacancy vacancy;

  /** Most of its phones have gone to others, none of which has its place. */
  final boolean stranded;

  private final SenderJudge sender;
  private final Subject source;
  private final EpochFacts facts;
  private final Peak peak;
  private final long end;
  private final boolean longCarry;

  /** Its phones that nobody has taken, whether they still stand or not. */
  private final double left;

  /** Those of them that are some towns' trouble, which {@link ShortTowns} awaits. */
  private final double ofTowns;

  /** Takes the other running senders of its name. */
  Succession(Subject source, SenderJudge sender, List<SenderJudge> others, Grounds grounds) {
    this.source = source;
    this.sender = sender;
    facts = source.facts();
    peak = sender.peak;
    end = facts.endMillis();
    longCarry = facts.carryMillis() > EpochFacts.WATCH_MILLIS;
    boolean blind = sender.blind();
    double unaccounted = (double) peak.phones() - sender.passedOn - sender.standing();
    double gone = Math.max(sender.out(), blind ? unaccounted : 0);
    left = sender.standing() + gone;
    vacancy = new Vacancy(source, sender, grounds);
    boolean vacant = !sender.replaced() && vacancy.isOpen(others, this::lacking);
    stranded = vacant && passedOnOver(left);
    taken =
        !vacant
            && !others.isEmpty()
            && (passedOnOver(gone) || (gone == 0 && awaitsReports(others)));
    toALosingOne =
        others.stream().anyMatch(each -> each.word.rhythm.throughMillis() == Doubts.NEVER);
    Handover open = sender.replaced() || stranded ? sender.handover : opened(others);
    emptied = !blind && open != null && grounds.emptied(source.before().name());
    double out = Math.max(left, (double) source.count().missing());
    double evenly = out / Math.max(1, out + (double) SourceJudge.sum(others, SenderCount::phones));
    ofTowns =
        blind || open == null || longCarry
            ? 0
            : grounds.leftInTowns(source.before().name(), 2 * evenly);
    handover = open == null ? null : judged(open);
  }

  /** Whether it has just closed for a later run, and none of its phones may have been due since. */
  private boolean awaitsReports(List<SenderJudge> others) {
    return sender.closed
        && sender.word.silence() < Math.min(facts.carryMillis(), SenderCount.LATELY_MILLIS)
        && others.stream()
            .anyMatch(
                each ->
                    each.last.startMillis() > sender.last.startMillis() && each.count.gained() > 0);
  }

  private @Nullable Handover opened(List<SenderJudge> others) {
    Handover open = sender.handover;
    boolean most = passedOnOver(left) || left == 0 || findsHeir(others);
    if (!taken && !most) {
      return open;
    }
    Rhythm ofSource = source.before().rhythm();
    long usual = ofSource == null ? 0 : Math.min(ofSource.usualPause(), source.longestPause());
    long pause = Math.max(0, sender.word.silence() - 2 * facts.epochMillis() - usual);
    return new Handover(
        open == null ? pause : open.pauseMillis(), most ? end : 0, open != null && open.whole(), 0);
  }

  /** When the tables can't tell where its phones went, a successor of its name stands in. */
  private boolean findsHeir(List<SenderJudge> others) {
    boolean blind = sender.blind();
    if (blind && sender.name.named()) {
      return !others.isEmpty();
    }
    boolean some =
        (peak.alone() && sender.word.silence() > EpochFacts.HOUR_MILLIS)
            || shownPassedOn() > left / 10;
    long after = sender.word.newestMillis() + (blind ? 0 : EpochFacts.WATCH_MILLIS);
    for (SenderJudge heir : others) {
      if ((blind || some)
          && heir.last.startMillis() > after
          && (heir.filling.fresh || peak.alone())) {
        heir.filling.fresh = false;
        return true;
      }
    }
    return false;
  }

  private Handover judged(Handover open) {
    boolean whole = open.whole();
    double slack = slack(open);
    // A slow handover would excuse any loss. Those heard lately show one as soon as it has begun.
    if (longCarry && !whole) {
      long silence = sender.word.silence();
      if (silence < open.pauseMillis() + SenderCount.LATELY_MILLIS + 2 * facts.epochMillis()) {
        return open;
      }
      double steadily =
          Math.max(0, peak.falling()) * (double) silence / (double) facts.epochMillis();
      slack = MOST_LACKING_LATELY + Math.max(steadily, Fall.drift(open.pauseMillis()));
      whole = lacking() <= slack;
    }
    long heldUntil = open.replacedMillis() + hold(open);
    boolean due =
        open.replacedMillis() > 0 && end > Math.max(heldUntil, sender.word.rhythm.doubtMillis());
    boolean lacks =
        Math.min(left - ofTowns - sender.switchedOff, lacking() * (double) peak.ofSource())
            > slack * (double) peak.phones();
    boolean givenUp =
        sender.closed
            && end > open.replacedMillis() + facts.watchMillis() + EpochFacts.WATCH_MILLIS;
    boolean forgotten = due && (!lacks || givenUp) && !(longCarry && emptied && isBrief(open));
    return new Handover(open.pauseMillis(), open.replacedMillis(), whole, forgotten ? end : 0);
  }

  /** The share of its phones that need not come back. */
  private double slack(Handover open) {
    long took =
        Math.max(0, open.replacedMillis() - sender.word.newestMillis() - 2 * facts.epochMillis());
    return Fall.drift(longCarry ? took + hold(open) : open.pauseMillis())
        + (sender.blind() && !sender.isOwed()
            ? MOST_LACKING_BLIND + Fall.drift(hold(open))
            : MOST_MISSING);
  }

  /** For how long the reports that were lost in the pause can keep phones out. */
  private long hold(Handover open) {
    return facts.harmless(open.pauseMillis()) ? 0 : facts.carryMillis();
  }

  private static boolean isBrief(Handover open) {
    return open.pauseMillis() < EpochFacts.WATCH_MILLIS;
  }

  /** The share of its phones that its source has lost since its last row. */
  private double lacking() {
    boolean byLately = peak.lately() > 0;
    long then = byLately ? peak.lately() : peak.ofSource();
    long fewer = then - (byLately ? source.heldLately() : source.heldPhones());
    return (double) source.shown(Counted.FEWER, sender.last.id(), (double) fewer)
        / (double) Math.max(1, then);
  }

  /** The holdback never hides a clear majority. */
  private boolean passedOnOver(double others) {
    return shownPassedOn() > others || sender.passedOn >= Math.max(facts.rules().k(), 4 * others);
  }

  private double shownPassedOn() {
    return (double)
        source.noise().shown(Counted.MOVED, sender.last.id(), Math.round(sender.passedOn));
  }
}
