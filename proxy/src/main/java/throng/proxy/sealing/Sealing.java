package throng.proxy.sealing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Sets;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.model.Epochs;
import throng.model.Parameters;
import throng.net.loop.Loop;
import throng.proxy.clock.ClusterClock;
import throng.proxy.decisions.Decision;
import throng.proxy.decisions.LedgerClient;
import throng.proxy.decisions.LedgerEntry.Release;
import throng.proxy.decisions.LedgerState;
import throng.proxy.peers.PeerClient;
import throng.proxy.wire.ProxyProtocol.Freeze;

/**
 * One proxy's tries at the release that follows one decision: freeze, choose the epoch, and race
 * its tallies. Only the leader may give up on a holder. A stand-in may be on the wrong side of a
 * split, so it makes a release that loses nothing, or none.
 */
final class Sealing {
  private static final Logger LOG = LoggerFactory.getLogger(Sealing.class);

  /** What is at hand is sealed this long before it would become a gap, whoever is missing. */
  private static final long LAST_CALL_MILLIS = 15_000;

  /** Tries that come to nothing may delay the one that succeeds by one part in so many. */
  private static final int PAUSES_IN_A_WAIT = 8;

  private static final long MAX_PAUSE_MILLIS = 1000;

  /** The last decided epoch. */
  final long after;

  int failures;

  /** Under the feed clock: no proxy holds an undecided epoch up to this one. */
  long emptyThrough = Epochs.NONE;

  private final TallyRace.Means means;
  private final Loop loop;
  private final PeerClient peers;
  private final Parameters parameters;
  private final ClusterClock clock;
  private final LedgerClient ledgerClient;
  private final TableWait tableWait;
  private long waitingSince = Long.MAX_VALUE;
  private long firstEndedAt = Long.MAX_VALUE;
  private long pausedUntil = Long.MIN_VALUE;
  private CompletableFuture<?> race = completedFuture(null);
  private boolean stopped;

  Sealing(
      TallyRace.Means means, Parameters parameters, ClusterClock clock, LedgerClient ledgerClient) {
    this.means = means;
    this.parameters = parameters;
    this.clock = clock;
    this.ledgerClient = ledgerClient;
    loop = means.loop();
    peers = means.peers();
    tableWait = new TableWait(means.lateProxies());
    after = ledgerClient.now().lastEpoch();
  }

  /** Starts no more work, since the ledger has moved on. */
  void stop() {
    stopped = true;
    race.cancel(false);
  }

  /**
   * Gives the next release, or none if that should be tried again a little later. Its expiry mark
   * is at least {@code leastMark}.
   */
  CompletableFuture<Optional<Release>> attempt(long through, boolean leading, long leastMark) {
    LedgerState state = ledgerClient.now();
    byte[] last =
        state.lastDecision().map(Decision::withoutMemory).map(Decision::encode).orElse(null);
    long expired = Math.max(after, Sealer.expired(clock, 0));
    RollCall roll =
        new RollCall(peers, new Freeze(means.self(), expired, through, last, tableWait.copiers()));
    return means
        .stragglers()
        .among(roll.awaited())
        .thenCompose(
            late -> {
              tableWait.noteLate(late);
              EpochChoice choice = choose(state, through, leastMark, roll);
              return late.isEmpty() || choice.isSettled()
                  ? completedFuture(choice)
                  : roll.ended().thenApply(all -> choose(state, through, leastMark, roll));
            })
        .thenCompose(choice -> seal(roll, choice, through, leading))
        .whenComplete((release, failure) -> pause(through));
  }

  /** Each try is a call to every proxy, so the longer an epoch waits, the rarer they get. */
  private void pause(long through) {
    long now = loop.elapsedMillis();
    firstEndedAt = emptyThrough == through ? Long.MAX_VALUE : Math.min(firstEndedAt, now);
    pausedUntil =
        now + Math.min(MAX_PAUSE_MILLIS, Math.max(0, now - firstEndedAt) / PAUSES_IN_A_WAIT);
  }

  boolean isPaused() {
    return loop.elapsedMillis() < pausedUntil;
  }

  private EpochChoice choose(LedgerState state, long through, long leastMark, RollCall roll) {
    return new EpochChoice(
        parameters,
        clock,
        peers,
        ledgerClient.catalog(),
        state,
        through,
        leastMark,
        roll.inventories());
  }

  private CompletableFuture<Optional<Release>> seal(
      RollCall roll, EpochChoice choice, long through, boolean leading) {
    if (leading && !stopped) {
      tableWait.note(choice);
    }
    if (stopped || choice.tooEarly() || !(leading ? mayGoOn(choice) : choice.losesNothing())) {
      return completedFuture(Optional.empty());
    }
    if (choice.nothingHeld() && !clock.hasDeadlines()) {
      emptyThrough = through;
      waitingSince = Long.MAX_VALUE;
      return completedFuture(Optional.empty());
    }
    if (choice.isGap()) {
      return completedFuture(Optional.of(choice.draft.gap(choice.survey.inventories())));
    }
    if (choice.draft.forgetsVisitors()) {
      LOG.warn(
          "a proxy has no more memory for visitors and flows; visitors are counted afresh from epoch {}",
          choice.draft.epoch());
    }
    CompletableFuture<Optional<Release>> release =
        new TallyRace(
                means,
                roll,
                choice,
                failures > 1,
                unreached -> mayDoWithout(choice, unreached, leading))
            .run();
    race = release;
    return release;
  }

  private boolean mayGoOn(EpochChoice choice) {
    if (choice.awaitsSecondTable() || choice.awaitsTableAtHand()) {
      return false;
    }
    return lastCall(choice)
        || !(choice.awaitsTable() || (choice.needsSilent() && showLife(choice.silent())));
  }

  private boolean mayDoWithout(EpochChoice choice, Set<String> unreached, boolean leading) {
    return leading
        ? !choice.needs(unreached)
            || lastCall(choice)
            || !showLife(Sets.union(choice.silent(), unreached))
        : !choice.needs(unreached) && choice.survey.reach(unreached) == 1;
  }

  private boolean lastCall(EpochChoice choice) {
    return choice.draft.epoch() <= clock.overdueBy(Sealer.QUEUE_MILLIS - LAST_CALL_MILLIS);
  }

  /** A holder that shows any sign of life, if only to another voter, is waited for. */
  private boolean showLife(Set<String> unheard) {
    long now = loop.elapsedMillis();
    waitingSince = Math.min(waitingSince, now);
    long since = now - clock.holderTimeoutMillis();
    return waitingSince > since
        || peers.outreached()
        || unheard.stream().anyMatch(name -> peers.heardSince(name, since));
  }
}
