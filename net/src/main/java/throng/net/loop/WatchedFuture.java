package throng.net.loop;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The future of a call or of offloaded work. Logic ends its chains with {@code whenComplete} and
 * drops the result, so a plain future would swallow a bug in that last callback, and the node would
 * just wait for ever. This one, and every stage made from it, reports the bug.
 */
public final class WatchedFuture<T> extends CompletableFuture<T> {
  private final Consumer<Throwable> onBug;

  public WatchedFuture(Consumer<Throwable> onBug) {
    this.onBug = onBug;
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new WatchedFuture<>(onBug);
  }

  @Override
  public CompletableFuture<T> whenComplete(BiConsumer<? super T, ? super Throwable> action) {
    return super.whenComplete(
        (value, failure) -> {
          try {
            action.accept(value, failure);
          } catch (RuntimeException | Error bug) {
            onBug.accept(bug);
            throw bug;
          }
        });
  }
}
