package throng.client;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import throng.client.wire.FeedProtocol;
import throng.client.wire.FeedProtocol.Due;
import throng.client.wire.FeedProtocol.Progress;
import throng.client.wire.FeedProtocol.View;
import throng.client.wire.Origin;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.Parameters;
import throng.net.Settings;
import throng.net.loop.Loop;
import throng.net.rpc.Network;

/**
 * The part of a {@link Feed} that runs on its loop: it sends, tells progress and fetches verdicts.
 */
final class FeedSession {
  private static final long TICK_MILLIS = 100;
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(20);

  /**
   * How long a row may wait for others to share its parcel, while its epoch lasts. A call costs the
   * proxies as much as thousands of rows, and no verdict can come before the epoch ends.
   */
  private static final long LINGER_MILLIS = 500;

  /** Rows that come this long before their epoch closes, or later, go into the next. */
  private static final long DELIVERY_MILLIS = 300;

  /** Long enough to find that a proxy does not answer, and to send through another. */
  private static final long DETOUR_MILLIS = 1000;

  /**
   * A report that waits longer for its epoch to begin is not counted within 15 s. It goes into the
   * epoch before, and stands in its own too.
   */
  private static final long EARLY_MILLIS = 2000;

  /** Each proxy answers a feed at least once a second. */
  private static final long OUT_OF_TOUCH_MILLIS = 3000;

  /** See {@link FeedParts#oldestUsefulMillis}. */
  volatile OptionalLong oldestUseful = OptionalLong.empty();

  final ProxyRoom room = new ProxyRoom();
  final ReportAccumulator accumulator;
  final Refusals refusals;
  final ProxyMetadata proxies;
  private final LatenessReporter lateness;

  private final Loop loop;
  private final Parameters parameters;
  private final Epochs epochs;
  private final VerdictTracker tracker;
  private final Sender sender;
  private final VerdictFetcher fetcher;
  private final ProgressReporter progressReporter;
  private final SentCounts sentCounts;
  private final boolean feedClock;
  private final boolean shared;
  private final CompletableFuture<Void> finished = new CompletableFuture<>();
  private final CompletableFuture<Void> connected = new CompletableFuture<>();
  private ReportAccumulator.Contents taken =
      new ReportAccumulator.Contents(List.of(), 0, Epochs.NONE, false);
  private long takenAt;
  private long earnedAt;
  private long firstOpen = Epochs.NONE;

  /** The newest epoch that is known to take no more reports. */
  private volatile long closedThrough = Epochs.NONE;

  /** One run of a feed. */
  record Run(long id, Origin origin, int part) {
    /** Requests have the high bit of the run's number set, and no other run has. */
    static Run of(Origin origin, int number, int part) {
      int kind = origin.request() ? Integer.MIN_VALUE : 0;
      return new Run(origin.feed(kind | (number & Integer.MAX_VALUE)), origin, part);
    }
  }

  private final class Unpublished implements ProgressReporter.Declarations {
    @Override
    public List<Due> due(long until) {
      return sentCounts.between(proxies.published(), until);
    }

    @Override
    public boolean accountsChanged(long until) {
      return accumulator.readParts(
          parts -> {
            parts.forgetBefore(proxies.published());
            return parts.changedBefore(until);
          });
    }

    @Override
    public Progress next(Progress last, long epoch, boolean done) {
      boolean paged = proxies.takePages();
      List<Due> due = due(Long.MAX_VALUE);
      return accumulator.readParts(
          parts ->
              new Progress(
                  last.feed(),
                  last.revision() + 1,
                  epoch,
                  done,
                  parts.origin(),
                  due,
                  paged ? List.of() : parts.unpacked(),
                  paged ? parts.pages() : List.of()));
    }
  }

  @SuppressWarnings("NullAway.Init") // The callbacks first run on the loop, after start().
  FeedSession(
      Run run,
      Settings settings,
      FormerProxies former,
      OptOutFollower optOuts,
      Loop loop,
      Network network,
      GuardedListener listener) {
    this.loop = loop;
    long feed = run.id();
    shared = run.part() == FeedSource.NO_PART;
    parameters = settings.parameters();
    epochs = parameters.epochs();
    sentCounts = new SentCounts(epochs);
    feedClock = parameters.clock() == ClockSource.FEED;
    proxies =
        new ProxyMetadata(
            settings,
            former,
            run.origin().source(),
            optOuts,
            loop,
            network,
            this::flush,
            this::restarted);
    HeldParts parts = new HeldParts(run.origin(), run.part(), epochs);
    accumulator =
        new ReportAccumulator(
            loop, parameters, parts, proxies.exclusions, this::early, this::flush);
    refusals = new Refusals(loop, listener);
    tracker = new VerdictTracker(loop, accumulator, proxies, listener);
    sender = new Sender(feed, loop, proxies, accumulator, tracker, sentCounts, this::review);
    fetcher = new VerdictFetcher(run, loop, proxies, tracker, this::review);
    progressReporter = new ProgressReporter(feed, run.origin(), new Unpublished(), loop, proxies);
    lateness = new LatenessReporter(feed, listener.late(), loop, proxies, this::review);
    loop.execute(this::start);
  }

  /** Completes once reports can be sent. */
  CompletableFuture<Void> connected() {
    return connected;
  }

  /** Blocks, so it is not for the feed's loop. */
  void awaitConnected() throws IOException {
    try {
      Uninterruptibles.getUninterruptibly(connected, CONNECT_TIMEOUT);
    } catch (ExecutionException | TimeoutException e) {
      String why = proxies.optOuts.loaded().isDone() ? "" : proxies.optOuts.problem();
      throw new IOException(
          why.isEmpty() ? "the proxies don't answer (" + proxies.lastFailure() + ")" : why, e);
    }
  }

  boolean hasRoom() {
    return !accumulator.full() && !refusals.full();
  }

  void awaitRoom() {
    try {
      accumulator.awaitRoom();
      refusals.awaitRoom();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted while waiting to send");
    }
  }

  /** Completes once the feed has ended and every report has its verdict. */
  CompletableFuture<Void> finished() {
    return finished;
  }

  /** The cluster's current epoch, or {@link Epochs#NONE}. Any thread may ask. */
  long clockEpoch() {
    long now = proxies.nowMillis();
    long epoch = now == View.NO_TIME ? Epochs.NONE : epochs.at(now);
    // Proxies that restart forget the feed clock, but not what they have published.
    long closed = closedThrough;
    return feedClock && closed != Epochs.NONE ? Math.max(epoch, closed + 1) : epoch;
  }

  /** Whether the wall clock rules out an epoch as too far ahead. Any thread may ask. */
  boolean future(long epoch) {
    // The cheap test settles nearly every report; only near the limit is the clock read.
    if (feedClock || (closedThrough != Epochs.NONE && epoch <= closedThrough + 2)) {
      return false;
    }
    long last = lastNotFuture();
    return last != Epochs.NONE && epoch > last && proxies.twoGaveTheTime();
  }

  /** The last epoch that may be no further ahead than the next, or {@link Epochs#NONE}. */
  private long lastNotFuture() {
    long latest = proxies.latestMillis();
    return latest == View.NO_TIME ? Epochs.NONE : epochs.at(latest) + 1;
  }

  private boolean early(long epoch) {
    long now = feedClock ? View.NO_TIME : proxies.latestMillis();
    return now != View.NO_TIME
        && epochs.startMillis(epoch) - now > EARLY_MILLIS
        && proxies.twoGaveTheTime();
  }

  private void start() {
    proxies.start();
    CompletableFuture<Void> ready =
        CompletableFuture.allOf(proxies.reached(), proxies.optOuts.loaded());
    loop.when(
        feedClock ? CompletableFuture.allOf(ready, progressReporter.joined()) : ready,
        reached -> {
          followTime();
          connected.complete(null);
        },
        connected::completeExceptionally);
    Loop.Timer ticks = loop.repeat(TICK_MILLIS, this::tick);
    loop.when(
        finished,
        done -> {
          ticks.cancel();
          proxies.close();
        },
        failure -> {});
    flush();
  }

  private void restarted(String proxy) {
    sender.restarted(proxy);
    progressReporter.restarted(proxy);
  }

  private void tick() {
    if (shared) {
      double share = accumulator.readParts(HeldParts::shareHeld);
      // A stall earns nothing, since it may have begun in another epoch.
      long millis = Math.min(loop.elapsedMillis() - earnedAt, LINGER_MILLIS);
      earnedAt = loop.elapsedMillis();
      room.earn(firstOpen, share, millis, parameters.epochMillis(), proxies.room());
    }
    long now = proxies.nowMillis();
    boolean linger =
        !feedClock
            && now != View.NO_TIME
            && loop.elapsedMillis() - takenAt < LINGER_MILLIS
            && !accumulator.holdsRowsBefore(epochs.at(now + TICK_MILLIS));
    if (linger) {
      drive(List.of());
    } else {
      flush();
    }
  }

  private void flush() {
    taken = accumulator.take();
    takenAt = loop.elapsedMillis();
    lateness.noteMoved(taken.moved());
    drive(taken.parcels());
  }

  /** Returns the time that the accumulator now goes by. */
  private long followTime() {
    long now = proxies.nowMillis();
    long closed = Math.max(closedThrough, proxies.published());
    long first = Epochs.NONE;
    long closing = Epochs.NONE;
    if (now != View.NO_TIME) {
      long grace = feedClock ? 0 : parameters.graceMillis();
      closed =
          Math.max(closed, epochs.at(now - grace - (feedClock ? 0 : FeedProtocol.LATE_MILLIS)) - 1);
      first = epochs.at(now - Math.max(0, grace - DELIVERY_MILLIS));
      closing = feedClock ? closing : epochs.at(now - grace + DETOUR_MILLIS) - 1;
    }
    closedThrough = closed;
    first = closed == Epochs.NONE ? first : Math.max(first, closed + 1);
    firstOpen = first;
    OpenEpochs open =
        new OpenEpochs(
            now,
            closed,
            first,
            closing,
            proxies.rules().carryMillis(),
            proxies.admitted(),
            proxies.takeLabels());
    accumulator.follow(
        open, new ArrivalClock(now, proxies::nowMillis), proxies.source().maxDelayMillis());
    oldestUseful =
        now == View.NO_TIME
                || !proxies.optOuts.loaded().isDone()
                || proxies.silentMillis() >= OUT_OF_TOUCH_MILLIS
            ? OptionalLong.empty()
            : OptionalLong.of(
                Math.min(epochs.startMillis(first), open.oldestMillis(epochs, first)));
    return now;
  }

  private void drive(List<PendingParcel> parcels) {
    long followed = followTime();
    long closed = closedThrough;
    for (PendingParcel parcel : parcels) {
      if (parcel.epoch > closed && parcel.epoch >= sentCounts.open()) {
        sentCounts.enter(parcel);
      }
    }
    if (!feedClock && followed != View.NO_TIME) {
      sentCounts.advance(epochs.at(followed));
    }
    sender.send(parcels, closed, feedClock ? Long.MAX_VALUE : lastNotFuture());
    fetcher.collect(closed);
    review();
  }

  private void review() {
    if (feedClock && taken.ended() && sender.oldestUnreceipted() == Long.MAX_VALUE) {
      // These epochs stay open, so no verdict will come.
      tracker.all().stream()
          .filter(account -> account.epoch >= taken.position())
          .forEach(account -> account.waiting().forEach(tracker::giveUp));
    }
    boolean answered = accumulator.finished() && refusals.closeIfTold();
    lateness.poll(answered);
    long unreceipted = sender.oldestUnreceipted();
    // Under the wall clock, a parcel that misses its epoch is still sent again after the end.
    boolean over = feedClock ? taken.ended() && unreceipted == Long.MAX_VALUE : answered;
    // Only a replay's end says that its phones have left, so only a replay must hold it back.
    boolean meant = !(feedClock && accumulator.abandoned());
    boolean done = over && meant;
    long epoch = feedClock ? Math.min(unreceipted, taken.position()) : sentCounts.open();
    // Under the wall clock, a feed that never learned the time has no epoch to account for.
    boolean telling = feedClock || epoch != Epochs.NONE;
    if (telling) {
      progressReporter.tell(epoch, done);
    }
    if (answered && lateness.idle() && (!telling || !meant || progressReporter.finished())) {
      finished.complete(null);
    }
  }
}
