package throng.proxy.sources;

import static throng.model.Completeness.MOST_MISSING;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Account;
import throng.client.wire.Account.Span;
import throng.proxy.sources.Declarations.Accounts;
import throng.proxy.sources.EpochFacts.Tally;
import throng.proxy.sources.Sender.Group;
import throng.proxy.sources.Sender.Handover;
import throng.proxy.sources.Sender.Name;
import throng.proxy.sources.Sender.Peak;
import throng.proxy.sources.ShortTowns.WriteOff;
import throng.proxy.sources.SourceNoise.Counted;
import throng.proxy.wire.Doubts;
import throng.proxy.wire.SenderCount;

/**
 * Follows one sender's phones through an epoch, by its {@link Vouching}, {@link Filling} and {@link
 * Succession}. Its source's judge calls the steps in their order here.
 */
final class SenderJudge {
  /** A fiftieth of the smallest area of which {@code complete} is promised. */
  private static final int SMALLEST_LOSS = 160;

  /** A steady fall is a mean over about so many epochs. */
  private static final int FALLING_EPOCHS = 8;

  final Sender last;
  final SenderCount count;
  final Accounts accounts;
  final Name name;
  final boolean closed;
  final Vouching word;
  final Filling filling;

  /** Its log has just given the tables back the phones that they had lost. */
  final boolean refilled;

  // These are as in the next epoch's {@link Sender}.
  Peak peak;
  double passedOn;
  long walkedOut;
  double switchedOff;
  @Nullable Handover handover;

  /** So many of its missing phones are taken to have switched off. */
  double excused;

  /** It is silent, and nobody has taken its place. */
  boolean away;

  private final Subject source;
  private final EpochFacts facts;
  private final long end;
  private long blindMillis;
  private Fall.@Nullable Usual usual;
  private @Nullable Fall fall;

  /** Null while it runs. */
  private @Nullable Succession succession;

  /** Takes the times of its good rows. */
  SenderJudge(Subject source, Sender last, List<Span> stretches, boolean isNew) {
    this.source = source;
    this.last = last;
    facts = source.facts();
    end = facts.endMillis();
    count = facts.countOf(last.id());
    accounts = source.declared().of(last.id());
    name = accounts.all().isEmpty() ? last.name() : accounts.all().get(0).name();
    closed = source.declared().closed(last.id()) || (last.closed() && !sendsRows());
    word = new Vouching(source, last, name, accounts, stretches);
    filling = new Filling(source, last, word, isNew);
    peak = last.peak();
    usual = last.usual();
    passedOn = (double) last.passedOn();
    walkedOut = word.wentOn ? 0 : last.walkedOut();
    switchedOff = last.switchedOff();
    handover = word.wentOn ? null : last.handover();
    boolean blinded = facts.tally() == Tally.TABLE_LOST && !isNew;
    blindMillis = blinded ? end - facts.epochMillis() : last.blindMillis();
    refilled = blindMillis > 0 && runs() && Rereads.refilled(source, accounts, word.rhythm);
    if (refilled || (runs() && word.rhythm.throughMillis() > blindMillis + facts.carryMillis())) {
      blindMillis = 0;
    }
    if (refilled) {
      filling.end();
    }
  }

  /** Takes the tables' word on its phones, given the running senders of its name. */
  void count(List<SenderJudge> peers) {
    double fade = word.wentOn ? 1 - 1.0 / facts.carryEpochs() : 1;
    double moved = (double) (count.departed() - count.gained()) / facts.admittedShare();
    passedOn = Math.max(0, passedOn * fade + moved);
    // Rows that are stamped a little ahead are tallied an epoch after their feed declares them.
    if (runs() || (peak.phones() == 0 && count.reporting() > 0)) {
      peak = peakNow(peers.stream().allMatch(each -> each == this || each.closed));
      filling.noteNewcomers(count);
    } else if (!facts.shed() && standing() + out() + passedOn < (double) peak.phones() / 2) {
      // The tables have let its phones go, as they do after an overload or a very long gap.
      boolean shows = source.noise().shown(Counted.YOUNG, last.id(), peak.phones()) > 0;
      blindMillis = handover == null && !sendsRows() && shows ? end : blindMillis;
    }
    filling.add(accounts.rows());
  }

  private Peak peakNow(boolean alone) {
    // Just after an outage, most of its phones have yet to report again.
    boolean owes = word.rhythm.throughMillis() == Doubts.NEVER;
    long out = owes ? Math.round(Math.max(0, unvouched() - switchedOff)) : 0;
    long lately = source.heldLately() + (facts.carryMillis() > SenderCount.LATELY_MILLIS ? 0 : out);
    Fall.Usual ofSource = source.before().usual();
    double most = Fall.drift(facts.epochMillis());
    double fell = peak.lately() == 0 ? 0 : 1 - (double) lately / (double) peak.lately();
    double falling = peak.falling() + (fell - peak.falling()) / FALLING_EPOCHS;
    return new Peak(
        source.noise().phones(Counted.OF_SENDER, last.id(), standing() + passedOn + (double) out),
        source.heldPhones() + out,
        lately,
        Math.max(-most, Math.min(most, falling)),
        alone,
        ofSource != null && Fall.isSurge(ofSource, (double) (source.heldPhones() + out)));
  }

  /**
   * Judges it if it has no newer rows, or is far behind.
   *
   * @param peers the running senders of its name
   * @param sourceSilent the source as a whole is silent
   */
  void settle(List<SenderJudge> peers, Grounds grounds, boolean sourceSilent) {
    if (word.wentOn && !word.silent()) {
      // It was behind for most of the epoch in which it catches up.
      away =
          last.group() == Group.QUIET
              && (double) accounts.sum(Account::delayed) > Subject.SLACK * (double) accounts.rows();
      return;
    }
    succession =
        new Succession(source, this, peers.stream().filter(each -> each != this).toList(), grounds);
    handover = succession.handover;
    walkedOut = succession.vacancy.walkedOut;
    away =
        word.silent()
            && !succession.taken
            && !replaced()
            && (sourceSilent || word.rhythm.tells(word.silence()));
  }

  /** Whether it has closed for good: it was a trial, or a recording that nothing has followed. */
  boolean isOver(List<SenderJudge> kept) {
    return facts.replay()
        ? hasEnded(kept) && word.silent()
        : mayBeTrial() && word.silence() > facts.watchMillis();
  }

  /** Whether it is a recording that has closed, and none that ran beside it has gone on since. */
  private boolean hasEnded(List<SenderJudge> kept) {
    long newest = word.newestMillis();
    return facts.replay()
        && closed
        && kept.stream()
            .filter(each -> each.last.startMillis() < newest)
            .filter(each -> !each.closed || !each.word.silent())
            .allMatch(each -> each.word.newestMillis() <= newest + word.rhythm.longestUsualPause());
  }

  /** Whether it brought new phones and soon closed, as when somebody tries a file out. */
  boolean mayBeTrial() {
    boolean large = source.before().listed() && peak.phones() >= SMALLEST_LOSS;
    long longest = large ? facts.epochMillis() : facts.watchMillis();
    return closed && filling.fresh && word.newestMillis() - last.startMillis() < longest;
  }

  void forget() {
    handover = new Handover(0, end, true, end);
    away = false;
  }

  /** Works out up to when its phones have switched off, given how its source's rows come. */
  void vouch(Rhythm ofSource, List<SenderJudge> kept) {
    word.vouch(ofSource, stalled());
    if (hasEnded(kept) && word.rhythm.throughMillis() != Doubts.NEVER) {
      word.throughMillis = Long.MAX_VALUE;
    }
  }

  /** Once it is forgotten, its phones are spoken for by the senders that they may come through. */
  void defer(long othersThroughMillis) {
    word.throughMillis =
        Math.max(othersThroughMillis, handover == null ? 0 : handover.forgottenMillis());
  }

  /** Adds the phones that usually run out in an epoch, until others have taken its place. */
  void excuse(Turnover turnover) {
    long epoch = facts.epochMillis();
    double anEpoch =
        (replaced() ? turnover.ofLate(epoch) : turnover.share()) * (double) peak.phones();
    if ((word.wentOn || !word.behind()) && word.throughMillis > end - 2 * epoch) {
      // The tables hear of its word an epoch later.
      double behind =
          (double) facts.middleMillis()
              - (double) Math.min(last.throughMillis(), word.throughMillis);
      switchedOff = word.behind() ? anEpoch * Math.min(3, behind / (double) epoch) : 0;
    } else if (!replaced() || word.silence() <= facts.carryMillis() + epoch) {
      switchedOff = Math.min((double) peak.phones(), switchedOff + anEpoch);
    }
    excused = Math.min(switchedOff, mostExcused(anEpoch, turnover.seldom()));
  }

  /** The usual share may no longer hold, and as many others may have switched on unseen. */
  private double mostExcused(double anEpoch, double seldom) {
    boolean shortCarry = !longCarry();
    if (handover != null && replaced() && (shortCarry || handover.whole())) {
      return switchedOff;
    }
    double epoch = (double) facts.epochMillis();
    long pause = shortCarry && !word.silent() ? word.rhythm.longestPause() : 0;
    double most = anEpoch * ((double) (facts.watchMillis() + pause) / epoch + 2);
    // A brief loss keeps out only phones that were long silent before it, or are after it.
    boolean keepsFewOut =
        word.forNobody()
            && SenderCount.SELDOM_PARTS * word.lostMillis < facts.carryMillis()
            && 2 * seldom * (double) word.lostMillis / epoch < Subject.SLACK;
    return keepsFewOut && !shortCarry && !word.silent() ? switchedOff : most;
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
        word.wentOn && word.forNobody() && facts.carryMillis() >= EpochFacts.WATCH_MILLIS;
    return filling.goesOn()
        || longAgo
        || word.rhythm.usualPause() > Math.max(facts.carryMillis(), facts.epochMillis())
        || unsure > MOST_MISSING * Math.max((double) peak.phones(), standing() + marked());
  }

  /** Its missing phones less those that would have switched off, which may be another sender's. */
  double unexcused() {
    return owesPhones() ? (unvouched() - excused) * facts.admittedShare() : 0;
  }

  /** Whether its phones that have run out count as missing. */
  boolean owesPhones() {
    return word.behind() && !mayBeOff();
  }

  /**
   * Its missing phones. The tables dropped those of a silent one that were shed while they stood.
   */
  double allMissing() {
    double left = (double) peak.phones() - passedOn - standing() - marked();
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
        && (succession == null || !(succession.emptied || succession.toALosingOne))
        && !blind()
        && !word.forNobody();
  }

  /** Whether its source had a surge, and has since lost most of that. */
  private boolean surgeHasGone() {
    Fall.Usual ofSource = source.before().usual();
    double then = (double) last.peak().ofSource();
    return last.peak().surge()
        && (ofSource == null || 2 * (double) source.heldPhones() < then + ofSource.counted());
  }

  /** Whether its phones that have not come back are being taken for switched off. */
  Optional<WriteOff> writeOff() {
    boolean over = last.forgotten() ? last.group() == Group.FORMER : wasReplaced();
    if (last.blindMillis() > 0 && !last.forgotten() && (over || blindMillis == 0)) {
      return Optional.of(new WriteOff(null, false, over, surgeHasGone(), 0));
    }
    if (handover != null && (over || mayBeOff())) {
      return Optional.of(writeOff(over && !closed, true, handover.pauseMillis()));
    }
    boolean vouchesAgain =
        last.throughMillis() == Doubts.NEVER && !word.forNobody() && !word.silent() && !blind();
    return vouchesAgain && handover == null
        ? Optional.of(writeOff(false, false, last.rhythm().lostMillis()))
        : Optional.empty();
  }

  private WriteOff writeOff(boolean killed, boolean replaced, long pauseMillis) {
    double usually = last.switchedOff() / (double) Math.max(1, peak.phones());
    double allowed =
        longCarry()
            ? Succession.MOST_LACKING_LATELY + Fall.drift(pauseMillis)
            : MOST_MISSING + Math.max(Fall.drift(pauseMillis), usually);
    return new WriteOff(last.group(), killed, replaced, !killed && surgeHasGone(), allowed);
  }

  /** Whether it is forgotten because others have its phones. */
  private boolean wasReplaced() {
    return handover != null && handover.forgottenMillis() > handover.replacedMillis();
  }

  /** Whether the {@link Census} keeps its missing phones. */
  boolean holdsCensus() {
    return word.behind() && !forgotten() && !slowsCensus();
  }

  /** Whether it may be losing phones too slowly for the census to keep them all. */
  boolean slowsCensus() {
    if (forgotten()) {
      return group(false) == Group.FORMER;
    } else if (handover != null && replaced()) {
      return longCarry() || (mayBeOff() && end > handover.replacedMillis() + facts.carryMillis());
    }
    return (longCarry() && word.forNobody() && !word.silent()) || (fall != null && fall.sinks);
  }

  private boolean longCarry() {
    return facts.carryMillis() > EpochFacts.WATCH_MILLIS;
  }

  /** Holds its phones to their usual number, unless its source's say the same. */
  void followUsual(boolean alone) {
    if (alone || word.shares() || filling.goesOn()) {
      usual = null;
      return;
    }
    double out = out() - source.unshed(count.ranOut());
    boolean faulty =
        !word.wentOn
            || word.forNobody()
            || blind()
            || facts.shed()
            || out > Subject.SLACK * standing();
    Subject own = source.with(count);
    Fall now = new Fall(own, accounts, usual, faulty, Math.max(0, out));
    double gained = (double) (count.gained() - count.departed()) / facts.admittedShare();
    usual = now.usual == null ? null : now.usual.plus(gained, (double) own.heldPhones());
    fall = faulty ? null : now;
  }

  boolean fallen() {
    return fall != null && fall.fallen;
  }

  /** Whether it lacks phones that no write-off has yet looked for. */
  boolean isOut() {
    return !forgotten() && (away || blind());
  }

  /**
   * Whether its phones that have just run out can be taken for a sample of those that switch off.
   */
  boolean showsUsual() {
    boolean nearly =
        word.wentOn && (double) count.missing() <= Subject.SLACK * (double) count.phones();
    return !word.forNobody()
        && (!word.behind() || nearly || (handover != null && handover.pauseMillis() == 0));
  }

  /** Whether it is a partition that nobody reads, or whose records can't be read. */
  boolean stalled() {
    return !word.wentOn && !forgotten() && unread();
  }

  /** Whether no run speaks for it, or rows are due that have not come. */
  boolean unread() {
    return accounts.all().isEmpty() || accounts.any(Account::awaited);
  }

  /** Whether it is silent, and its phones no longer show where its rows are missed. */
  boolean stranded() {
    return succession != null && succession.stranded && word.silent();
  }

  boolean replaced() {
    return handover != null && handover.replacedMillis() > 0;
  }

  boolean forgotten() {
    return handover != null && handover.forgottenMillis() > 0;
  }

  /** Whether phones that it serves may never have reached the tables. */
  boolean fills() {
    return filling.goesOn() && !forgotten() && (!word.silent() || word.wentOn);
  }

  /** Whether the tables have lost phones of its. */
  boolean blind() {
    return blindMillis > 0 && peak.phones() > 0;
  }

  /** Whether it has been running for a whole carry. */
  boolean established() {
    return !filling.goesOn() && word.newestMillis() > last.startMillis() + facts.carryMillis();
  }

  /** Whether it stands for the rows of feeds that name no sender. */
  boolean isOldId() {
    return last.id() == source.number();
  }

  /** Whether it stands for phones that were lost before the upgrade, which no rows of its bring. */
  boolean isOwed() {
    return last.startMillis() == 0 && !closed;
  }

  private boolean runs() {
    return word.wentOn && !isOwed();
  }

  private boolean sendsRows() {
    return accounts.arrivals().findAny().isPresent();
  }

  double standing() {
    return source.unshed(count.neverShed());
  }

  /** Its missing and marked phones. */
  double out() {
    return unvouched() + marked();
  }

  double unvouched() {
    return source.unshed(count.missing());
  }

  private double marked() {
    return (double) count.marked() / facts.admittedShare();
  }

  Sender next(boolean watched) {
    return new Sender(
        last.id(),
        name,
        last.startMillis(),
        word.rhythm,
        word.behind() ? word.throughMillis : Long.MAX_VALUE,
        closed,
        group(watched),
        peak,
        name.keyless() ? word.loyalty : 0,
        Math.round(passedOn),
        walkedOut,
        forgotten() ? 0 : switchedOff,
        filling.sinceMillis,
        filling.fresh,
        blindMillis,
        filling.backlog,
        handover,
        forgotten() ? null : usual);
  }

  private Group group(boolean watched) {
    if (forgotten()) {
      boolean runOut =
          word.silence() + facts.epochMillis() > facts.carryMillis() - EpochFacts.WATCH_MILLIS;
      return longCarry() && wasReplaced() && runOut && count.phones() > 0
          ? Group.FORMER
          : Group.RUNNING;
    } else if (replaced()) {
      return Group.REPLACED;
    } else if (word.silence() + facts.epochMillis() > source.longestPause()) {
      return succession != null && succession.taken ? Group.TAKEN : Group.QUIET;
    }
    // The first phones that a pause keeps out may be too few to show where they are, as may the
    // last.
    boolean paused = !word.wentOn || (last.group() != Group.RUNNING && unexcused() > 0);
    return watched || (paused && word.behind()) ? Group.WATCHED : Group.RUNNING;
  }
}
