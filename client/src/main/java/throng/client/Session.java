package throng.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import throng.client.wire.FeedProtocol;
import throng.client.wire.FeedProtocol.View;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.Parameters;
import throng.net.Loop;
import throng.net.Network;
import throng.net.Settings;
import throng.net.StallDetector;

/** The part of a {@link Feed} that runs on its loop: it drives sending, pacing and collecting. */
final class Session {
  private static final long TICK_MILLIS = 100;

  /**
   * How long a row may wait for others to share its parcel, while its epoch lasts. A call costs the
   * proxies as much as thousands of rows, and no verdict can come before the epoch ends.
   */
  private static final long LINGER_MILLIS = 500;

  /** A feed that stands still this long may miss reports. */
  private static final long STALL_MILLIS = 1000;

  final Outbox outbox;
  final Proxies proxies;

  private final Loop loop;
  private final Parameters parameters;
  private final Epochs epochs;
  private final Courier courier;
  private final Collector collector;
  private final Pacer pacer;
  private final Docket docket = new Docket();
  private final boolean feedClock;
  private final CompletableFuture<Void> finished = new CompletableFuture<>();
  private Outbox.Contents taken = new Outbox.Contents(List.of(), Epochs.NONE, false);
  private long takenAt;
  private final StallDetector stalls;

  /** Under the wall clock, a feed that ends with its first rows never tells its progress. */
  private boolean pacing;

  /** The newest epoch that is known to take no more reports. */
  private volatile long closedThrough = Epochs.NONE;

  @SuppressWarnings("NullAway.Init") // The callbacks first run on the loop, after start().
  Session(long feed, Settings settings, Loop loop, Network network, VerdictListener listener) {
    this.loop = loop;
    stalls = new StallDetector(loop, STALL_MILLIS);
    parameters = settings.parameters();
    epochs = parameters.epochs();
    feedClock = parameters.clock() == ClockSource.FEED;
    outbox = new Outbox(loop, feedClock, this::flush);
    proxies = new Proxies(settings, loop, network, this::flush, this::restarted);
    Accounts accounts = new Accounts(loop, outbox, listener);
    courier = new Courier(feed, loop, proxies, outbox, accounts, docket, this::review);
    collector = new Collector(feed, loop, proxies, accounts, this::review);
    pacer = new Pacer(feed, loop, proxies);
    pacing = feedClock;
    loop.execute(this::start);
  }

  /** Completes once reports can be sent. */
  CompletableFuture<Void> connected() {
    return feedClock
        ? CompletableFuture.allOf(proxies.reached(), pacer.joined())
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
    courier.restarted(proxy);
  }

  private void tick() {
    long now = proxies.nowMillis();
    boolean linger =
        !feedClock
            && now != View.NO_TIME
            && loop.elapsedMillis() - takenAt < LINGER_MILLIS
            && !outbox.holdsRowsBefore(epochs.at(now + TICK_MILLIS));
    if (linger) {
      drive(List.of());
    } else {
      flush();
    }
  }

  private void flush() {
    taken = outbox.take();
    takenAt = loop.elapsedMillis();
    drive(taken.parcels());
  }

  private void drive(List<Pending> parcels) {
    long now = proxies.nowMillis();
    long closed = Math.max(closedThrough, proxies.published());
    if (now != View.NO_TIME) {
      long lateness = feedClock ? 0 : parameters.graceMillis() + FeedProtocol.LATE_MILLIS;
      closed = Math.max(closed, epochs.at(now - lateness) - 1);
    }
    closedThrough = closed;
    for (Pending parcel : parcels) {
      if (parcel.epoch > closed && parcel.epoch >= docket.open()) {
        docket.enter(parcel);
      }
    }
    if (!feedClock) {
      boolean heldUp = stalls.check() > 0 || !outbox.hasRoom();
      docket.advance(clockEpoch(), heldUp && !taken.ended());
    }
    pacing |= !docket.isEmpty() && !taken.ended();
    courier.send(parcels, closed);
    collector.collect(closed);
    review();
  }

  private void review() {
    docket.forgetBefore(proxies.published());
    if (pacing) {
      long unreceipted = courier.oldestUnreceipted();
      boolean done = taken.ended() && unreceipted == Long.MAX_VALUE;
      long epoch = feedClock ? Math.min(unreceipted, taken.position()) : docket.open();
      pacer.tell(epoch, done, docket.before(done ? Long.MAX_VALUE : epoch));
    }
    if (outbox.finished() && (!pacing || pacer.finished())) {
      finished.complete(null);
    }
  }
}
