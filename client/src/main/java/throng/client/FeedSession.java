package throng.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import throng.client.wire.FeedProtocol;
import throng.client.wire.FeedProtocol.View;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.Parameters;
import throng.net.Settings;
import throng.net.loop.Loop;
import throng.net.loop.StallDetector;
import throng.net.rpc.Network;

/** The part of a {@link Feed} that runs on its loop: it drives sending, pacing and collecting. */
final class FeedSession {
  private static final long TICK_MILLIS = 100;

  /**
   * How long a row may wait for others to share its parcel, while its epoch lasts. A call costs the
   * proxies as much as thousands of rows, and no verdict can come before the epoch ends.
   */
  private static final long LINGER_MILLIS = 500;

  /** A feed that stands still this long may miss reports. */
  private static final long STALL_MILLIS = 1000;

  final ReportAccumulator accumulator;
  final ProxyMetadata proxies;

  private final Loop loop;
  private final Parameters parameters;
  private final Epochs epochs;
  private final Sender sender;
  private final VerdictFetcher fetcher;
  private final ProgressReporter progressReporter;
  private final Docket docket = new Docket();
  private final boolean feedClock;
  private final CompletableFuture<Void> finished = new CompletableFuture<>();
  private ReportAccumulator.Contents taken =
      new ReportAccumulator.Contents(List.of(), Epochs.NONE, false);
  private long takenAt;
  private final StallDetector stalls;

  /** Under the wall clock, a feed that ends with its first rows never tells its progress. */
  private boolean reporting;

  /** The newest epoch that is known to take no more reports. */
  private volatile long closedThrough = Epochs.NONE;

  @SuppressWarnings("NullAway.Init") // The callbacks first run on the loop, after start().
  FeedSession(long feed, Settings settings, Loop loop, Network network, VerdictListener listener) {
    this.loop = loop;
    stalls = new StallDetector(loop, STALL_MILLIS);
    parameters = settings.parameters();
    epochs = parameters.epochs();
    feedClock = parameters.clock() == ClockSource.FEED;
    accumulator = new ReportAccumulator(loop, feedClock, this::flush);
    proxies = new ProxyMetadata(settings, loop, network, this::flush, this::restarted);
    VerdictTracker tracker = new VerdictTracker(loop, accumulator, listener);
    sender = new Sender(feed, loop, proxies, accumulator, tracker, docket, this::review);
    fetcher = new VerdictFetcher(feed, loop, proxies, tracker, this::review);
    progressReporter = new ProgressReporter(feed, loop, proxies);
    reporting = feedClock;
    loop.execute(this::start);
  }

  /** Completes once reports can be sent. */
  CompletableFuture<Void> connected() {
    return feedClock
        ? CompletableFuture.allOf(proxies.reached(), progressReporter.joined())
        : proxies.reached();
  }

  /** Completes once the outbox has ended and every report has its verdict. */
  CompletableFuture<Void> finished() {
    return finished;
  }

  /** The cluster's current epoch, or {@link Epochs#NONE}. Any thread may ask. */
  long clockEpoch() {
    long now = proxies.nowMillis();
    return now == View.NO_TIME ? Epochs.NONE : epochs.at(now);
  }

  /** Why the cluster's time rules out an epoch, if it does. Any thread may ask. */
  @Nullable Verdict untimely(long epoch) {
    if (epoch <= closedThrough) {
      return Verdict.LATE;
    }
    // The cheap test settles nearly every report; only near the limit is the clock read.
    if (feedClock || (closedThrough != Epochs.NONE && epoch <= closedThrough + 2)) {
      return null;
    }
    long now = clockEpoch();
    return now != Epochs.NONE && epoch > now + 1 ? Verdict.FUTURE : null;
  }

  private void start() {
    proxies.start();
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
    drive(taken.parcels());
  }

  private void drive(List<PendingParcel> parcels) {
    long now = proxies.nowMillis();
    long closed = Math.max(closedThrough, proxies.published());
    if (now != View.NO_TIME) {
      long lateness = feedClock ? 0 : parameters.graceMillis() + FeedProtocol.LATE_MILLIS;
      closed = Math.max(closed, epochs.at(now - lateness) - 1);
    }
    closedThrough = closed;
    for (PendingParcel parcel : parcels) {
      if (parcel.epoch > closed && parcel.epoch >= docket.open()) {
        docket.enter(parcel);
      }
    }
    if (!feedClock) {
      boolean heldUp = stalls.check() > 0 || !accumulator.hasRoom();
      docket.advance(clockEpoch(), heldUp && !taken.ended());
    }
    reporting |= !docket.isEmpty() && !taken.ended();
    sender.send(parcels, closed);
    fetcher.collect(closed);
    review();
  }

  private void review() {
    docket.forgetBefore(proxies.published());
    if (reporting) {
      long unreceipted = sender.oldestUnreceipted();
      boolean done = taken.ended() && unreceipted == Long.MAX_VALUE;
      long epoch = feedClock ? Math.min(unreceipted, taken.position()) : docket.open();
      progressReporter.tell(epoch, done, docket.before(done ? Long.MAX_VALUE : epoch));
    }
    if (accumulator.finished() && (!reporting || progressReporter.finished())) {
      finished.complete(null);
    }
  }
}
