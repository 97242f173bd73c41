package throng.storage.common;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import throng.net.loop.Loop;

/** Offloads one kind of work, so much at a time, and refuses what would wait too long. */
public final class BoundedExecutor {
  private static final int MAX_WAITING = 256;

  private final Loop loop;
  private final int width;
  private final Deque<Runnable> waiting = new ArrayDeque<>();
  private int running;

  public BoundedExecutor(Loop loop, int width) {
    this.loop = loop;
    this.width = width;
  }

  public <T> CompletableFuture<T> run(Callable<T> work) {
    if (running < width) {
      running++;
      return start(work);
    }
    if (waiting.size() >= MAX_WAITING) {
      return CompletableFuture.failedFuture(StorageErrors.unavailable("the server is overloaded"));
    }
    CompletableFuture<Void> turn = new CompletableFuture<>();
    waiting.add(() -> turn.complete(null));
    return turn.thenCompose(ready -> start(work));
  }

  private <T> CompletableFuture<T> start(Callable<T> work) {
    return loop.offload(work)
        .whenComplete(
            (value, failure) -> {
              if (waiting.isEmpty()) {
                running--;
              } else {
                waiting.remove().run();
              }
            });
  }
}
