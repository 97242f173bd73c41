package throng.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import throng.client.wire.FeedProtocol;
import throng.client.wire.FeedProtocol.View;
import throng.client.wire.Rows;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.Parameters;
import throng.net.Settings;
import throng.net.loop.Loop;
import throng.net.loop.StallDetector;
import throng.net.rpc.Network;

/**
 * The part of a {@link Feed} that runs on its loop: it sends, tells progress and fetches verdicts.
 */
final class FeedSession {
  private static final long TICK_MILLIS = 100;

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

  /** A feed that stands still this long may miss reports. */
  private static final long STALL_MILLIS = 1000;

  final ReportAccumulator accumulator;
  final ProxyMetadata proxies;
  final LatenessReporter lateness;

  private final Loop loop;
  private final Parameters parameters;
  private final Epochs epochs;
  private final VerdictTracker tracker;
  private final Sender sender;
  private final VerdictFetcher fetcher;
  private final ProgressReporter progressReporter;
  private final SentCounts sentCounts = new SentCounts();
  private final boolean feedClock;
  private final CompletableFuture<Void> finished = new CompletableFuture<>();
  private final CompletableFuture<Void> connected = new CompletableFuture<>();
  private ReportAccumulator.Contents taken =
      new ReportAccumulator.Contents(List.of(), 0, Epochs.NONE, false);
  private long takenAt;
  private final StallDetector stalls;

  /** Whether the feed is all of its source, and so tells its progress and its end. */
  private final boolean reporting;

  /** The newest epoch that is known to take no more reports. */
  private volatile long closedThrough = Epochs.NONE;

  @SuppressWarnings("NullAway.Init") // The callbacks first run on the loop, after start().
  FeedSession(
      long feed,
      boolean wholeSource,
      Settings settings,
      Loop loop,
      Network network,
      VerdictListener listener) {
    this.loop = loop;
    stalls = new StallDetector(loop, STALL_MILLIS);
    parameters = settings.parameters();
    epochs = parameters.epochs();
    feedClock = parameters.clock() == ClockSource.FEED;
    accumulator = new ReportAccumulator(loop, epochs, feedClock, this::early, this::flush);
    proxies = new ProxyMetadata(settings, loop, network, this::flush, this::restarted);
    tracker = new VerdictTracker(loop, accumulator, proxies, listener);
    sender = new Sender(feed, loop, proxies, accumulator, tracker, sentCounts, this::review);
    fetcher = new VerdictFetcher(feed, loop, proxies, tracker, this::review);
    progressReporter = new ProgressReporter(feed, settings.name(), loop, proxies);
    lateness = new LatenessReporter(feed, loop, proxies, this::review);
    reporting = wholeSource;
    loop.execute(this::start);
  }

  /** Completes once reports can be sent. */
  CompletableFuture<Void> connected() {
    return connected;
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
    long now = clockEpoch();
    return now != Epochs.NONE && epoch > now + 1;
  }

  /**
   * Lets coverage know of a report that was refused at once. A replay's refusals say nothing of who
   * is on, and the proxies know whom they shed. Any thread may call this.
   */
  void noteRefusal(Verdict refusal, long phone, long timeMillis, int latitude, int longitude) {
    long now = proxies.nowMillis();
    if (feedClock || refusal == Verdict.OVERLOADED || now == View.NO_TIME) {
      return;
    }
    if (refusal == Verdict.LATE
        && now - timeMillis <= proxies.rules().carryMillis() + Rows.NOTICE_MILLIS) {
      accumulator.addNotice(phone, timeMillis, now, latitude, longitude);
    } else {
      lateness.noteUnnamed();
    }
  }

  private boolean early(long epoch) {
    long now = feedClock ? View.NO_TIME : proxies.nowMillis();
    return now != View.NO_TIME && epochs.startMillis(epoch) - now > EARLY_MILLIS;
  }

  private void start() {
    proxies.start();
    loop.when(
        feedClock
            ? CompletableFuture.allOf(proxies.reached(), progressReporter.joined())
            : proxies.reached(),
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
  }

  private void tick() {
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

  private void followTime() {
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
    accumulator.follow(
        new OpenEpochs(closed, first, closing, proxies.rules().carryMillis(), proxies.admitted()));
  }

  private void drive(List<PendingParcel> parcels) {
    followTime();
    long closed = closedThrough;
    for (PendingParcel parcel : parcels) {
      if (parcel.epoch > closed && parcel.epoch >= sentCounts.open()) {
        sentCounts.enter(parcel);
      }
    }
    if (!feedClock) {
      boolean heldUp = stalls.check() || !accumulator.hasRoom();
      sentCounts.advance(clockEpoch(), heldUp && !taken.ended());
    }
    long now = clockEpoch();
    sender.send(parcels, closed, feedClock ? Long.MAX_VALUE : now == Epochs.NONE ? now : now + 1);
    fetcher.collect(closed);
    review();
  }

  private void review() {
    sentCounts.forgetBefore(proxies.published());
    if (feedClock && taken.ended() && sender.oldestUnreceipted() == Long.MAX_VALUE) {

      // These epochs stay open, so no verdict will come.
      tracker.all().stream()
          .filter(account -> account.epoch >= taken.position())
          .forEach(account -> account.waiting().forEach(tracker::giveUp));
    }
    boolean answered = accumulator.finished();
    lateness.poll(answered);
    // Silence tells the proxies that a feed has failed. Only a replay must still move time.
    boolean meant = !accumulator.abandoned();
    if (reporting && (meant || feedClock)) {
      long unreceipted = sender.oldestUnreceipted();
      // Under the wall clock, a parcel that misses its epoch is still sent again after the end.
      boolean done =
          meant && (feedClock ? taken.ended() && unreceipted == Long.MAX_VALUE : answered);
      long epoch = feedClock ? Math.min(unreceipted, taken.position()) : sentCounts.open();
      progressReporter.tell(epoch, done, sentCounts.before(done ? Long.MAX_VALUE : epoch));
    }
    if (answered && lateness.idle() && (!reporting || !meant || progressReporter.finished())) {
      finished.complete(null);
    }
  }
}
