package throng.proxy.sources;

import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Account;
import throng.client.wire.Account.Span;
import throng.model.SourceRule;
import throng.proxy.sources.Declarations.Accounts;
import throng.proxy.sources.Declarations.Lost;
import throng.proxy.sources.Sender.Name;
import throng.proxy.sources.SourceNoise.Counted;
import throng.proxy.wire.Doubts;
import throng.proxy.wire.SenderCount;

/** What one sender's rows say in an epoch, and so up to when its phones have switched off. */
final class Vouching {
  /** Three epochs of only its own phones take a partition's loyalty past this. */
  private static final int LOYAL = 60;

  /** As in {@link Sender#loyalty}. */
  final int loyalty;

  /** It has newer rows than in the epoch before. */
  final boolean wentOn;

  /** If it paused or dropped rows in this epoch, when that ended; else 0. */
  final long soundSinceMillis;

  Rhythm rhythm;

  /** How it lost rows in this epoch, if it did. */
  @Nullable SourceRule lost;

  /** Its phones that ran out by then have switched off. */
  long throughMillis;

  /** As in {@link Rhythm#lostMillis}, with what other partitions lost of its phones. */
  long lostMillis;

  private final Subject source;
  private final EpochFacts facts;
  private final Name name;

  /** Its runs lived to the epoch's end, so that no batch of theirs was cut short. */
  private final boolean sawEpochOut;

  private boolean dropped;

  /** Follows its rows' times, and notes those that were lost. */
  Vouching(Subject source, Sender last, Name name, Accounts accounts, List<Span> stretches) {
    this.source = source;
    this.name = name;
    facts = source.facts();
    sawEpochOut =
        !accounts.all().isEmpty()
            && accounts.all().stream().allMatch(each -> each.run().passed(facts.epoch()));
    SenderCount count = facts.countOf(last.id());
    long known = count.reporting() - count.newcomers();
    loyalty =
        known <= 0
            ? last.loyalty()
            : (int) ((2L * last.loyalty() + 100L * (known - count.gained()) / known) / 3);
    long rows = accounts.rows();
    rhythm = last.rhythm().after(facts, stretches, rows, source.longestPause(), !shares());
    wentOn = rhythm.newestMillis() > last.rhythm().newestMillis();
    if (facts.carryMillis() < facts.epochMillis() && !source.declared().closed(last.id())) {
      judgeLastPause(accounts, last.rhythm());
    }
    lost = rhythm.doubtMillis() > last.rhythm().doubtMillis() ? SourceRule.HOLE : null;
    boolean paused = lost != null && (last.rhythm().known() || hadAnOutage());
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
    soundSinceMillis = paused || dropped ? rhythm.doubtMillis() - facts.carryMillis() : 0;
    long nameless = accounts.sum(Account::nameless);
    if (source.noise().over(Counted.REFUSED, last.id(), nameless, Subject.SLACK, rows)) {
      lose(SourceRule.REFUSED, Math.min(1, (double) nameless / (double) Math.max(1, rows)));
    }
  }

  /**
   * Under so short a carry, a pause that has not ended yet has already cost this epoch its rows.
   * The lag that its rows had as the last epoch ended is no pause.
   */
  private void judgeLastPause(Accounts accounts, Rhythm before) {
    long newest = Math.max(newestMillis(), source.declared().newestTallied(accounts));
    long lag = Math.max(0, facts.endMillis() - facts.epochMillis() - before.newestMillis());
    long pause = facts.endMillis() - newest - lag;
    if (wentOn
        && !shares()
        && rhythm.known()
        && pause > rhythm.longestUsualPause()
        && rhythm.tells(pause)) {
      rhythm = rhythm.losing(facts, pause, facts.endMillis() - pause);
    }
  }

  private void lose(SourceRule how, double share) {
    lost = how;
    dropped = true;
    rhythm =
        rhythm.losing(facts, Math.round(share * (double) facts.epochMillis()), facts.endMillis());
  }

  /**
   * Works out {@link #throughMillis}, given how its source's rows come.
   *
   * @param stalled it is a partition that nobody reads
   */
  void vouch(Rhythm ofSource, boolean stalled) {
    lostMillis = Math.max(rhythm.lostMillis(), ofSource.lostMillis());
    if (ofSource.throughMillis() == Doubts.NEVER || rhythm.throughMillis() == Doubts.NEVER) {
      throughMillis = Doubts.NEVER;
    } else if (shares() && !stalled && !silent()) {
      throughMillis = ofSource.throughMillis();
    } else {
      // No row is due in a usual pause. The phones of its newest rows must still be missed.
      long rest = facts.endMillis() - 1 - newestMillis();
      long stands = Math.max(0, facts.carryMillis() - facts.epochMillis());
      long longest =
          Math.min(
              source.longestPause(),
              Math.max(stands, sawEpochOut && rest < facts.epochMillis() ? rest : 0));
      throughMillis =
          rhythm.throughMillis()
              + Math.min(longest, (rhythm.samples().size() > 1 ? rhythm : ofSource).surePause());
    }
  }

  /** Whether it is a partition whose pauses are other partitions' turns. */
  boolean shares() {
    return name.keyless() && loyalty < LOYAL;
  }

  /** Whether its phones that have run out by now may be missing. */
  boolean behind() {
    return throughMillis < facts.middleMillis();
  }

  /** Whether it has lost rows in the last carry, and so vouches for nobody. */
  boolean forNobody() {
    return throughMillis == Doubts.NEVER;
  }

  /** Whether it only lags, so that its next rows will speak for its missing phones. */
  boolean lags() {
    return wentOn && !silent() && !forNobody();
  }

  /** Whether its last rows came after a pause that is never usual. */
  boolean hadAnOutage() {
    return rhythm.lastPause() > source.longestPause();
  }

  boolean silent() {
    return silence() > source.longestPause();
  }

  long silence() {
    return facts.endMillis() - newestMillis();
  }

  long newestMillis() {
    return rhythm.newestMillis();
  }
}
