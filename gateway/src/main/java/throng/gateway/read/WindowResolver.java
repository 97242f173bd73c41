package throng.gateway.read;

import com.google.common.primitives.Longs;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import throng.gateway.question.KeyClock;
import throng.gateway.question.Limits;
import throng.gateway.question.Problem;
import throng.gateway.question.When;
import throng.gateway.question.Window;
import throng.model.ClockSource;
import throng.model.Durations;
import throng.model.Epochs;
import throng.model.KeyScope;
import throng.model.Parameters;
import throng.protocol.PublishProtocol;

/** Turns the times of a question into epochs, and refuses those that can't be answered now. */
public final class WindowResolver {
  private static final long DEFAULT_STALENESS_MILLIS = 60_000;

  /** An epoch may take so long after its close, with a failover. */
  private static final long SEALING_MILLIS = 15_000;

  private static final long CATCH_UP_MILLIS = 2000;
  private static final long RENEWAL_MILLIS = 250;

  private final Parameters parameters;
  private final Epochs epochs;
  private final ManifestFollower follower;
  private final MajorityWatcher majority;
  private final LastClosed lastClosed;
  private final NewestEpoch newestEpoch;
  private final LongConsumer onAsked;

  /** Tells {@code onAsked} the end of each window that it resolves. */
  WindowResolver(
      Parameters parameters,
      ManifestFollower follower,
      LastClosed lastClosed,
      NewestEpoch newestEpoch,
      LongConsumer onAsked) {
    this.newestEpoch = newestEpoch;
    this.lastClosed = lastClosed;
    this.onAsked = onAsked;
    this.parameters = parameters;
    this.follower = follower;
    majority = follower.majority();
    epochs = parameters.epochs();
  }

  /** A minute, or longer where the next epoch is due later than that. */
  private long defaultStalenessMillis() {
    long sealing = Math.max(parameters.epochMillis(), SEALING_MILLIS);
    return Math.max(
        DEFAULT_STALENESS_MILLIS, parameters.epochMillis() + parameters.graceMillis() + sealing);
  }

  /**
   * The epoch whose end is {@code now}. On the wall clock, a busy gateway moves on to a new epoch
   * once it has fetched it: otherwise every question would wait for that, once an epoch.
   */
  public long newest() {
    return parameters.clock() == ClockSource.WALL
        ? newestEpoch.atHand()
        : follower.range().newest();
  }

  /** The time by most storage servers' clocks. A replay's epochs say nothing of it. */
  public long clusterMillis() {
    return majority.time().storageMillis();
  }

  /**
   * The window of {@code when}, by a {@linkplain KeyClock key's clock}. Problems call its two times
   * by the given names.
   */
  public CompletableFuture<Window> window(
      KeyScope scope, When when, String fromField, String toField) {
    return current(scope, when, fromField, toField)
        .thenCompose(
            window ->
                lastClosed.isKnown() || window.end() <= follower.range().newest() + 1
                    ? CompletableFuture.completedFuture(window)
                    : lastClosed
                        .learn()
                        .thenCompose(known -> current(scope, when, fromField, toField)));
  }

  private CompletableFuture<Window> current(
      KeyScope scope, When when, String fromField, String toField) {
    if (!dependsOnNewest(when, follower.range()) || (majority.current() && !mayBeBehind(when))) {
      return CompletableFuture.completedFuture(when)
          .thenApply(asked -> resolve(scope, asked, fromField, toField));
    }
    // A lease also runs out when this gateway stands still, so only storage's silence cuts the
    // wait.
    long patience = MajorityWatcher.LEASE_MILLIS + CATCH_UP_MILLIS - majority.unansweredMillis();
    return majority
        .hear(Longs.constrainToRange(patience, RENEWAL_MILLIS, CATCH_UP_MILLIS))
        .thenApply(
            heard -> {
              if (!heard && dependsOnNewest(when, follower.range())) {
                throw noMajority();
              }
              return resolve(scope, when, fromField, toField);
            });
  }

  private static Problem noMajority() {
    return Problem.unavailable(
        "this gateway can't reach most storage servers, so it can't tell which epoch is the"
            + " newest; it still answers closed windows that are given as absolute times");
  }

  /**
   * Whether the question names an epoch that may have been acknowledged a moment ago. The long
   * polls nearly always bring it first, but a slow link must not turn it into a prediction. No
   * clock here can tell whether an epoch is due, since the proxies keep a time of their own.
   */
  private boolean mayBeBehind(When when) {
    StoredRange range = follower.range();
    boolean namesLater =
        range.isEmpty() ? !when.relative() : when.namesTimeFrom(epochs.endMillis(range.newest()));
    return namesLater && !majority.heardWithin(PublishProtocol.SETTLE_MILLIS);
  }

  private Window resolve(KeyScope scope, When when, String fromField, String toField) {
    StoredRange range = follower.range();
    if (range.isEmpty()) {
      throw Problem.unavailable("no epoch has been published yet");
    }
    if (dependsOnNewest(when, range)) {
      requireFresh(when, range);
    }
    long atHand = newest();
    boolean needsNewer = when.namesTimeFrom(epochs.endMillis(atHand)) || isStale(when, atHand);
    KeyClock clock = new KeyClock(epochs, scope);
    Window window = clock.window(when, needsNewer ? range.newest() : atHand, fromField, toField);
    return checked(clock, window, fromField);
  }

  /** The window that a question had, or would have had, while a published epoch was the newest. */
  public Window asOf(KeyScope scope, When when, long newest) {
    KeyClock clock = new KeyClock(epochs, scope);
    return checked(clock, clock.window(when, newest, "from", "to"), "from");
  }

  private Window checked(KeyClock clock, Window window, String fromField) {
    StoredRange range = follower.range();
    if (window.first() < range.expiredBefore()) {
      clock.requireRecent(fromField, window.first(), newest());
      throw Problem.of(
          Problem.Kind.EXPIRED,
          fromField,
          "data before %s has expired; it is kept for %s"
              .formatted(
                  epochs.start(range.expiredBefore()),
                  Durations.text(follower.catalog().retentionAt(parameters, range.newest()))));
    }
    if (window.length() > Limits.MAX_WINDOW_MILLIS / epochs.lengthMillis()) {
      throw Problem.invalid(
          fromField, "a window can be at most " + Durations.text(Limits.MAX_WINDOW_MILLIS));
    }
    if (window.end() > range.newest() + 1
        && Math.max(window.first(), range.newest() + 1) <= follower.highest()) {
      throw Problem.unavailable(
          "storage has lost the epochs from %s to %s, so they can't be predicted"
              .formatted(epochs.start(range.newest() + 1), epochs.start(follower.highest() + 1)));
    }
    onAsked.accept(window.end());
    return window;
  }

  private boolean dependsOnNewest(When when, StoredRange range) {
    return when.relative()
        || range.isEmpty()
        || when.namesTimeFrom(epochs.endMillis(range.newest()));
  }

  private void requireFresh(When when, StoredRange range) {
    if (!majority.current()) {
      throw noMajority();
    }
    if (isStale(when, range.newest())) {
      throw Problem.stale(
          "max_staleness",
          "the newest epoch ended %s ago, and the limit is %s"
              .formatted(
                  Durations.text(ageMillis(range.newest())), Durations.text(allowedMillis(when))));
    }
  }

  private boolean isStale(When when, long epoch) {
    return parameters.clock() == ClockSource.WALL && ageMillis(epoch) > allowedMillis(when);
  }

  private long ageMillis(long epoch) {
    return majority.time().millis() - epochs.endMillis(epoch);
  }

  private long allowedMillis(When when) {
    return when.maxStalenessMillis() == 0 ? defaultStalenessMillis() : when.maxStalenessMillis();
  }
}
