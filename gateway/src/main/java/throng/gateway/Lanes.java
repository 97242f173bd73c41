package throng.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import throng.net.loop.Loop;

/**
 * Works through a request's many items, a few at a time. Each starts in a turn of the loop of its
 * own, so other requests go on between them.
 */
final class Lanes<R> {
  /** Enough to hide storage's round trips, and to keep a key's threads busy. */
  private static final int LANES = 16;

  private final Loop loop;
  private final int items;
  private final IntFunction<CompletableFuture<R>> work;
  private final List<CompletableFuture<R>> started = new ArrayList<>();
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private int lanes = LANES;
  private boolean failed;

  private Lanes(Loop loop, int items, IntFunction<CompletableFuture<R>> work) {
    this.loop = loop;
    this.items = items;
    this.work = work;
  }

  /**
   * The results in order, or the failure of the earliest item that fails. None starts after that.
   */
  static <R> CompletableFuture<List<R>> map(
      Loop loop, int items, IntFunction<CompletableFuture<R>> work) {
    if (items == 0) {
      return completedFuture(List.of());
    }
    Lanes<R> all = new Lanes<>(loop, items, work);
    for (int lane = 0; lane < LANES; lane++) {
      loop.execute(all::next);
    }
    return all.ended.thenApply(done -> all.started.stream().map(CompletableFuture::join).toList());
  }

  private void next() {
    if (!failed && started.size() < items) {
      started.add(
          completedFuture(started.size())
              .thenCompose(work::apply)
              .whenComplete(
                  (result, failure) -> {
                    failed |= failure != null;
                    loop.execute(this::next);
                  }));
    } else if (--lanes == 0) {
      ended.complete(null);
    }
  }
}
