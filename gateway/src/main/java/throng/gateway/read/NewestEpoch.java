package throng.gateway.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import throng.net.loop.Loop;

/**
 * Which epoch a gateway treats as the newest. While it fetches a new one, it stays with the one
 * before for a moment, so that questions about {@code now} need not wait.
 */
final class NewestEpoch {
  /** How long a question waits for the newest epoch to arrive, before it asks storage itself. */
  private static final long ARRIVAL_MILLIS = 80;

  /** How long {@code now} may stay behind a new epoch that is being fetched. */
  private static final long MAX_LAG_MILLIS = 400;

  private final Loop loop;
  private final ManifestFollower follower;
  private boolean fetching;
  private long atHand;
  private long lagUntil;
  private CompletableFuture<Void> arrival = completedFuture(null);

  NewestEpoch(Loop loop, ManifestFollower follower) {
    this.loop = loop;
    this.follower = follower;
    follower.onNewHistory(() -> lagUntil = 0);
  }

  /** The newest epoch or, for a moment while that is being fetched, the one that was before it. */
  long atHand() {
    return fetching && loop.elapsedMillis() < lagUntil ? atHand : follower.range().newest();
  }

  /** Completes when a question about epochs before {@code end} has no more to gain by waiting. */
  CompletableFuture<Void> settled(long end) {
    return end > follower.range().newest() ? arrival : completedFuture(null);
  }

  boolean isFetching() {
    return fetching;
  }

  /** Runs the fetch of the newest epoch, whose manifest follows that of {@code previous}. */
  void fetch(long previous, Supplier<CompletableFuture<Void>> fetch) {
    long newest = follower.range().newest();
    fetching = true;
    atHand = previous == newest - 1 ? previous : newest;
    lagUntil = loop.elapsedMillis() + MAX_LAG_MILLIS;
    CompletableFuture<Void> arrived = new CompletableFuture<>();
    arrival = arrived;
    loop.schedule(ARRIVAL_MILLIS, () -> arrived.complete(null));
    Runnable done =
        () -> {
          fetching = false;
          arrived.complete(null);
        };
    loop.when(fetch.get(), added -> done.run(), failure -> done.run());
  }
}
