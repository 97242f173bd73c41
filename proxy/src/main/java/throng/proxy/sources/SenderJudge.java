package throng.proxy.sources;

import static throng.model.Completeness.MOST_MISSING;

import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Account;
import throng.client.wire.Account.Span;
import throng.model.SourceRule;
import throng.proxy.sources.Declarations.Accounts;
import throng.proxy.sources.Declarations.Lost;
import throng.proxy.sources.EpochFacts.Tally;
import throng.proxy.sources.Sender.Group;
import throng.proxy.sources.Sender.Handover;
import throng.proxy.sources.Sender.Name;
import throng.proxy.sources.Sender.Peak;
import throng.proxy.sources.SourceNoise.Counted;
import throng.proxy.wire.Doubts;
import throng.proxy.wire.SenderCount;

/** Follows one sender through an epoch. Its source's judge calls the steps in their order here. */
final class SenderJudge {
  /** Under a long carry, those heard lately vary by more than a count of all phones does. */
  private static final double MOST_LACKING_LATELY = 0.04;

  /** Three epochs of only its own phones take a partition's loyalty past this. */
  private static final int LOYAL = 60;

  /** With its tables lost, nothing but their number tells whether its phones are back. */
  private static final double MOST_LACKING_BLIND = 0.05;

  // Shares of a tile's phones that a replaced sender may have left behind.
  private static final double DENTED = 0.15;
  private static final double EMPTIED = 0.5;
  private static final double DESERTED = 0.9;

  final Sender last;
  final SenderCount count;
  final Accounts accounts;
  final Name name;
  final boolean closed;
  private final Subject source;
  private final EpochFacts facts;
  private final long end;
  private final boolean isNew;

  Rhythm rhythm;
  long throughMillis;

  /** So many of its missing phones are taken to have switched off. */
  double excused;

  @Nullable Handover handover;

  /** How it lost rows in this epoch, if it did. */
  @Nullable SourceRule lost;

  /** It has newer rows than in the epoch before. */
  boolean wentOn;

  /** It is silent, and nobody has taken its place. */
  boolean away;

  private Peak peak;
  private int loyalty;
  private double passedOn;
  private double switchedOff;
  private long fillingSince;
  private boolean fresh;
  private long blindMillis;
  private @Nullable Backlog backlog;
  private boolean taken;
  private boolean emptied;

  SenderJudge(Subject source, Sender last, boolean isNew) {
    this.source = source;
    this.last = last;
    this.isNew = isNew;
    facts = source.facts();
    end = facts.endMillis();
    count = facts.countOf(last.id());
    accounts = source.declared().of(last.id());
    name = accounts.all().isEmpty() ? last.name() : accounts.all().get(0).name();
    closed =
        source.declared().closed(last.id())
            || (last.closed() && accounts.arrivals().findAny().isEmpty());
    rhythm = last.rhythm();
    peak = last.peak();
    passedOn = (double) last.passedOn();
    switchedOff = last.switchedOff();
    fillingSince = last.fillingSince();
    fresh = last.fresh();
    backlog = last.backlog();
    handover = last.handover();
    boolean blinded = facts.tally() == Tally.TABLE_LOST && !isNew;
    blindMillis = blinded ? end - facts.epochMillis() : last.blindMillis();
  }

  /** A sender before the first of its good rows. */
  static Sender born(int id, Accounts accounts, List<Span> stretches) {
    long oldest = stretches.stream().mapToLong(Span::first).min().orElseThrow();
    long start = accounts.arrivals().mapToLong(Span::first).min().orElse(oldest);
    return new Sender(
        id,
        Name.NONE,
        start,
        Rhythm.startingAt(oldest),
        Long.MAX_VALUE,
        false,
        Group.RUNNING,
        new Peak(0, 0, 0, true),
        0,
        0,
        0,
        0,
        false,
        0,
        null,
        null);
  }

  /** Follows its rows' times, and notes those that were lost. */
  void listen(List<Span> stretches) {
    long known = count.reporting() - count.newcomers();
    loyalty =
        known <= 0
            ? last.loyalty()
            : (int) ((2L * last.loyalty() + 100L * (known - count.gained()) / known) / 3);
    long rows = accounts.rows();
    rhythm = rhythm.after(facts, stretches, rows, source.longestPause(), !shares());
    wentOn = rhythm.newestMillis() > last.rhythm().newestMillis();
    lost = rhythm.doubtMillis() > last.rhythm().doubtMillis() ? SourceRule.HOLE : null;
    if (lost != null && (last.rhythm().known() || rhythm.lastPause() > source.longestPause())) {
      refill(rhythm.doubtMillis() - facts.carryMillis());
    }
    Lost sent = source.declared().lost(accounts);
    if (source.noise().over(Counted.LOST, last.id(), sent.rows(), Subject.SLACK, sent.due())) {
      lose(SourceRule.LOST, (double) sent.rows() / (double) sent.due());
    }
    // A request that never reached this side declares nothing here either.
    if (name.requests() && facts.mayLackRequestsOf(source.number())) {
      lose(SourceRule.LOST, 1);
    }
    if (accounts.any(Account::gap)) {
      lose(SourceRule.HOLE, 1);
    }
    long nameless = accounts.sum(Account::nameless);
    if (source.noise().over(Counted.REFUSED, last.id(), nameless, Subject.SLACK, rows)) {
      lose(SourceRule.REFUSED, Math.min(1, (double) nameless / (double) Math.max(1, rows)));
    }
    if (wentOn) {
      handover = null;
      blindMillis =
          !isOwed() && rhythm.throughMillis() > blindMillis + facts.carryMillis() ? 0 : blindMillis;
    }
  }

  private void lose(SourceRule how, double share) {
    lost = how;
    rhythm = rhythm.losing(facts, Math.round(share * (double) facts.epochMillis()), end);
    if (how != SourceRule.REFUSED) {
      refill(rhythm.doubtMillis() - facts.carryMillis());
    }
  }

  private void refill(long sinceMillis) {
    if (fillingSince > 0 && sinceMillis > fillingSince) {
      fillingSince = sinceMillis;
      backlog = null;
    }
  }

  /** Takes the tables' word on its phones. */
  void count(List<SenderJudge> peers) {
    double fade = wentOn ? 1 - 1.0 / facts.carryEpochs() : 1;
    double moved = (double) (count.departed() - count.gained()) / facts.admittedShare();
    passedOn = Math.max(0, passedOn * fade + moved);
    if (wentOn && !isOwed()) {
      // Just after an outage, most of its phones have yet to report again.
      boolean owes = rhythm.throughMillis() == Doubts.NEVER;
      long out = owes ? Math.round(Math.max(0, source.unshed(count.missing()) - switchedOff)) : 0;
      peak =
          new Peak(
              source
                  .noise()
                  .phones(Counted.OF_SENDER, last.id(), standing() + passedOn + (double) out),
              source.heldPhones() + out,
              source.heldLately() + (facts.carryMillis() > SenderCount.LATELY_MILLIS ? 0 : out),
              peers.stream().allMatch(each -> each == this || each.closed));
      noteFilling();
    } else if (!facts.shed() && standing() + missing() + passedOn < (double) peak.phones() / 2) {
      // The tables have let its phones go, as they do after an overload or a very long gap.
      blindMillis = handover == null && !sendsRows() && shows() ? end : blindMillis;
    }
    backlog =
        backlog == null || !wentOn ? backlog : backlog.plus(accounts.rows(), rhythm, !silent());
    if (backlog != null && backlog.isPast()) {
      fillingSince =
          backlog.wasWhole(rhythm) ? Math.min(fillingSince, backlog.sinceMillis()) : fillingSince;
      backlog = null;
    }
    if (end > fillingSince + facts.carryMillis() && !silent()) {
      fillingSince = 0;
    }
  }

  private void noteFilling() {
    long age = end - last.startMillis();
    // The rows that it sent in the grace were tallied before it declared any.
    long known =
        count.gained()
            + source.before().senders().stream()
                .filter(each -> each.handover() == null)
                .mapToLong(Sender::passedOn)
                .sum();
    long newcomers = Math.max(count.newcomers(), isNew ? count.phones() - known : 0);
    // A recording may leap over any time, after which the tables still know an earlier one's
    // phones.
    Rhythm earlier = source.before().rhythm();
    if (facts.replay()
        && isNew
        && (earlier == null
            || last.startMillis() > earlier.newestMillis() + source.longestPause())) {
      newcomers = count.phones();
    }
    double pace =
        age > facts.epochMillis() ? 1 : (double) facts.carryMillis() / (double) Math.max(1, age);
    if (!fresh
        && fillingSince == 0
        && age
            <= Math.min(
                2 * facts.epochMillis() + source.longestPause(),
                facts.carryMillis() + facts.epochMillis())
        && 2 * newcomers > count.reporting()
        && (isNew || facts.leastAdmitted() == facts.admitted())
        && source.shown(
                Counted.YOUNG,
                last.id(),
                standing() * (newcomers > facts.rules().k() ? Math.max(1, pace) : 1))
            > 0) {
      fresh = true;
      fillingSince = last.startMillis();
      long oldest = last.rhythm().newestMillis();
      backlog =
          isNew && oldest < fillingSince - source.longestPause()
              ? new Backlog(oldest, 0, 0, 0)
              : null;
      if (lost == SourceRule.LOST || rhythm.lastPause() > source.longestPause()) {
        refill(Math.max(last.startMillis(), rhythm.doubtMillis() - facts.carryMillis()));
      }
    }
  }

  /**
   * Judges it if it has no newer rows, or is far behind.
   *
   * @param peers the running senders of its name
   * @param sourceSilent the source as a whole is silent
   */
  void settle(List<SenderJudge> peers, Grounds grounds, boolean sourceSilent) {
    if (wentOn && !silent()) {
      // It was behind for most of the epoch in which it catches up.
      away =
          last.group() == Group.QUIET
              && (double) accounts.sum(Account::delayed) > Subject.SLACK * (double) accounts.rows();
      return;
    }
    double stale = standing();
    double gone =
        blind() ? Math.max(missing(), (double) peak.phones() - passedOn - stale) : missing();
    List<SenderJudge> others = peers.stream().filter(each -> each != this).toList();
    taken = !others.isEmpty() && passedOnOver(gone);
    if (!replaced()) {
      boolean most =
          passedOnOver(stale + gone) || stale + gone == 0 || findsHeir(others, stale + gone);
      Rhythm ofSource = source.before().rhythm();
      long usual = ofSource == null ? 0 : Math.min(ofSource.usualPause(), source.longestPause());
      long pause = Math.max(0, silence() - 2 * facts.epochMillis() - usual);
      if (taken || most) {
        Handover open = handover == null ? new Handover(pause, 0, false, 0) : handover;
        handover = new Handover(open.pauseMillis(), most ? end : 0, open.whole(), 0);
      }
    }
    if (handover != null) {
      emptied =
          blind()
              ? !name.named() && 2 * grounds.crowdsGone() > peak.phones()
              : grounds.mostLeft() > EMPTIED;
      handover = handOver(handover, stale + gone, blind() ? 0 : grounds.mostLeft());
    }
    away = silent() && !taken && !replaced() && (sourceSilent || rhythm.tells(silence()));
  }

  /** When the tables can't tell where its phones went, a successor of its name stands in. */
  private boolean findsHeir(List<SenderJudge> others, double left) {
    if (blind() && name.named()) {
      return !others.isEmpty();
    }
    boolean some =
        (peak.alone() && silence() > EpochFacts.HOUR_MILLIS) || shownPassedOn() > left / 10;
    long after = rhythm.newestMillis() + (blind() ? 0 : EpochFacts.WATCH_MILLIS);
    for (SenderJudge heir : others) {
      if ((blind() || some) && heir.last.startMillis() > after && (heir.fresh || peak.alone())) {
        heir.fresh = false;
        return true;
      }
    }
    return false;
  }

  /** Takes the phones that it has left behind, and their greatest share of a tile. */
  private Handover handOver(Handover open, double left, double ofATile) {
    long hold = facts.harmless(open.pauseMillis()) ? 0 : facts.carryMillis();
    long took =
        Math.max(0, open.replacedMillis() - rhythm.newestMillis() - 2 * facts.epochMillis());
    boolean longCarry = facts.carryMillis() > EpochFacts.WATCH_MILLIS;
    double slack = MOST_MISSING + Fall.drift(longCarry ? took + hold : open.pauseMillis());
    slack += blind() && !isOwed() ? MOST_LACKING_BLIND - MOST_MISSING + Fall.drift(hold) : 0;
    boolean whole = open.whole();
    // A slow handover would excuse any loss. Those heard lately show one as soon as it has begun.
    if (longCarry && !whole) {
      long due = open.pauseMillis() + SenderCount.LATELY_MILLIS + 2 * facts.epochMillis();
      slack = MOST_LACKING_LATELY + Fall.drift(open.pauseMillis());
      whole = silence() >= due && lacking() <= slack;
      if (silence() < due) {
        return open;
      }
    }
    boolean due =
        open.replacedMillis() > 0
            && end > Math.max(open.replacedMillis() + hold, rhythm.doubtMillis());
    boolean brief = open.pauseMillis() < EpochFacts.WATCH_MILLIS;
    // Growth elsewhere does not make up for much of one town, nor a long outage for all of it.
    double fewer =
        brief && !longCarry && ofATile > DENTED ? left : lacking() * (double) peak.ofSource();
    // Once a town has been waited for, it is until it is nearly all back.
    boolean waited = due && end > open.replacedMillis() + hold + 2 * facts.epochMillis();
    boolean deserted = ofATile > (waited && !brief ? DENTED : DESERTED);
    slack = !brief && deserted ? MOST_MISSING : slack;
    boolean lacks =
        Math.min(left - switchedOff, fewer) > slack * (double) peak.phones()
            && (!closed
                || deserted
                || end <= open.replacedMillis() + facts.watchMillis() + EpochFacts.WATCH_MILLIS);
    boolean forgotten = due && !lacks && !(emptied && brief);
    return new Handover(open.pauseMillis(), open.replacedMillis(), whole, forgotten ? end : 0);
  }

  /** The share of its phones that its source has lost since its last row. */
  private double lacking() {
    boolean byLately = peak.lately() > 0;
    long then = byLately ? peak.lately() : peak.ofSource();
    long fewer = then - (byLately ? source.heldLately() : source.heldPhones());
    return (double) source.shown(Counted.FEWER, last.id(), (double) fewer)
        / (double) Math.max(1, then);
  }

  /** The holdback never hides a clear majority. */
  private boolean passedOnOver(double others) {
    return shownPassedOn() > others || passedOn >= Math.max(facts.rules().k(), 4 * others);
  }

  private double shownPassedOn() {
    return (double) source.noise().shown(Counted.MOVED, last.id(), Math.round(passedOn));
  }

  /** Adds the phones that usually run out in an epoch, until others have taken its place. */
  void excuse(double usualShare, boolean vouches) {
    double anEpoch = usualShare * (double) peak.phones();
    if (vouches) {
      // The tables hear of its word an epoch later.
      double behind =
          (double) facts.middleMillis() - (double) Math.min(last.throughMillis(), throughMillis);
      switchedOff = behind() ? anEpoch * Math.min(3, behind / (double) facts.epochMillis()) : 0;
    } else if (!replaced()
        || end <= rhythm.newestMillis() + facts.carryMillis() + facts.epochMillis()) {
      switchedOff = Math.min((double) peak.phones(), switchedOff + anEpoch);
    }
    // The usual share may no longer hold, and as many others have switched on unseen.
    boolean shortCarry = facts.carryMillis() <= EpochFacts.WATCH_MILLIS;
    long millis = facts.watchMillis() + (shortCarry && !silent() ? rhythm.longestPause() : 0);
    double most = anEpoch * ((double) millis / (double) facts.epochMillis() + 2);
    excused = replaced() && shortCarry ? switchedOff : Math.min(switchedOff, most);
  }

  /**
   * Whether nobody can tell how many phones it lacks. If some have left a silent one's ground,
   * others have entered it.
   */
  boolean isGuessed() {
    boolean leaks = away && handover == null && count.departed() < peak.phones() / 20;
    double unsure = leaks ? passedOn / 2 : away ? 0 : switchedOff - excused;
    // Long after a hole, a phone that runs out may as well have switched off as lost its report.
    boolean longAgo =
        wentOn && throughMillis == Doubts.NEVER && facts.carryMillis() >= EpochFacts.WATCH_MILLIS;
    return fillingSince > 0
        || longAgo
        || rhythm.usualPause() > Math.max(facts.carryMillis(), facts.epochMillis())
        || unsure > MOST_MISSING * (double) peak.phones();
  }

  /** Works out up to when its phones have switched off, given how its source's rows come. */
  void vouch(Rhythm ofSource) {
    if (facts.replay() && closed) {
      throughMillis = Long.MAX_VALUE;
    } else if (ofSource.throughMillis() == Doubts.NEVER || rhythm.throughMillis() == Doubts.NEVER) {
      throughMillis = Doubts.NEVER;
    } else if (shares() && !stalled() && !silent()) {
      throughMillis = ofSource.throughMillis();
    } else {
      // No row is due in a usual pause. The phones of its newest rows must still be missed.
      long longest =
          Math.min(source.longestPause(), Math.max(0, facts.carryMillis() - facts.epochMillis()));
      throughMillis =
          rhythm.throughMillis()
              + Math.min(longest, (rhythm.samples().size() > 1 ? rhythm : ofSource).surePause());
    }
  }

  /** Whether it is a partition that nobody reads, or whose records can't be read. */
  boolean stalled() {
    return !wentOn && !forgotten() && (accounts.all().isEmpty() || accounts.any(Account::awaited));
  }

  /** Whether it brought new phones and soon closed, as when somebody tries a file out. */
  boolean mayBeTrial() {
    long longest = source.before().listed() ? facts.epochMillis() : facts.watchMillis();
    return closed && fresh && rhythm.newestMillis() - last.startMillis() < longest;
  }

  /** Whether it has closed for good: it was a trial, or a recording that nothing has followed. */
  boolean isOver() {
    return facts.replay() ? closed && silent() : mayBeTrial() && silence() > facts.watchMillis();
  }

  void forget() {
    handover = new Handover(0, end, true, end);
    away = false;
  }

  /** Whether it is a partition whose pauses are other partitions' turns. */
  boolean shares() {
    return name.keyless() && loyalty < LOYAL;
  }

  /** Whether its phones that have run out by now may be missing. */
  boolean behind() {
    return throughMillis < facts.middleMillis();
  }

  /** Its missing phones less those that would have switched off, which may be another sender's. */
  double unexcused() {
    return behind() && !mayBeOff() ? (unvouched() - excused) * facts.admittedShare() : 0;
  }

  /** Once it is forgotten, its phones are spoken for by the senders that they may come through. */
  void defer(long othersThroughMillis) {
    throughMillis =
        Math.max(othersThroughMillis, handover == null ? 0 : handover.forgottenMillis());
  }

  /**
   * Its missing phones. The tables dropped those of a silent one that were shed while they stood.
   */
  double allMissing() {
    double left =
        (double) peak.phones()
            - passedOn
            - standing()
            - (double) count.marked() / facts.admittedShare();
    boolean dropped =
        away && standing() < unvouched() && unvouched() < (1 - 2 * MOST_MISSING) * left;
    return (dropped ? left : unvouched()) * facts.admittedShare();
  }

  /** Whether it closed for a successor with no pause, so that its phones may have switched off. */
  boolean mayBeOff() {
    return closed
        && replaced()
        && handover != null
        && handover.pauseMillis() == 0
        && source.count().reporting() > 0
        && !forgotten()
        && !emptied
        && !blind()
        && throughMillis != Doubts.NEVER;
  }

  /**
   * Whether its phones that have just run out can be taken for a sample of those that switch off.
   */
  boolean showsUsual() {
    boolean nearly = wentOn && (double) count.missing() <= Subject.SLACK * (double) count.phones();
    return throughMillis != Doubts.NEVER
        && (!behind() || nearly || (handover != null && handover.pauseMillis() == 0));
  }

  /** Whether it only lags, so that its next rows will speak for its missing phones. */
  boolean lags() {
    return wentOn && !silent() && throughMillis != Doubts.NEVER;
  }

  boolean silent() {
    return silence() > source.longestPause();
  }

  boolean sendsRows() {
    return accounts.arrivals().findAny().isPresent();
  }

  boolean replaced() {
    return handover != null && handover.replacedMillis() > 0;
  }

  boolean forgotten() {
    return handover != null && handover.forgottenMillis() > 0;
  }

  /** Whether phones that it serves may never have reached the tables. */
  boolean filling() {
    return fillingSince > 0 && !forgotten() && (!silent() || wentOn);
  }

  /** Whether it began with new phones, and has just had them for a whole carry. */
  boolean justFilled() {
    return last.fillingSince() > 0 && fillingSince == 0;
  }

  /** Whether the tables have lost phones of its. */
  boolean blind() {
    return blindMillis > 0 && peak.phones() > 0;
  }

  /** Whether it has been running for a whole carry. */
  boolean established() {
    return fillingSince == 0 && rhythm.newestMillis() > last.startMillis() + facts.carryMillis();
  }

  /** Whether it stands for the rows of feeds that name no sender. */
  boolean isOldId() {
    return last.id() == source.number();
  }

  /** Whether it stands for phones that were lost before the upgrade, which no rows of its bring. */
  private boolean isOwed() {
    return last.startMillis() == 0 && !closed;
  }

  long peakPhones() {
    return peak.phones();
  }

  long silence() {
    return end - rhythm.newestMillis();
  }

  private boolean shows() {
    return source.noise().shown(Counted.YOUNG, last.id(), peak.phones()) > 0;
  }

  private double standing() {
    return source.unshed(count.neverShed());
  }

  private double missing() {
    return unvouched() + (double) count.marked() / facts.admittedShare();
  }

  private double unvouched() {
    return source.unshed(count.missing());
  }

  Sender next(boolean watched) {
    return new Sender(
        last.id(),
        name,
        last.startMillis(),
        rhythm,
        behind() ? throughMillis : Long.MAX_VALUE,
        closed,
        group(watched),
        peak,
        name.keyless() ? loyalty : 0,
        Math.round(passedOn),
        forgotten() ? 0 : switchedOff,
        fillingSince,
        fresh,
        blindMillis,
        backlog,
        handover);
  }

  private Group group(boolean watched) {
    if (forgotten()) {
      return Group.RUNNING;
    } else if (replaced()) {
      return Group.REPLACED;
    } else if (silence() + facts.epochMillis() > source.longestPause()) {
      return taken ? Group.TAKEN : Group.QUIET;
    }
    return watched ? Group.WATCHED : Group.RUNNING;
  }
}
