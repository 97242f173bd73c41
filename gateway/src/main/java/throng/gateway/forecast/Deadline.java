package throng.gateway.forecast;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import throng.net.loop.Loop;

/**
 * How long one question waits for the past. It then goes on with what it has, since an exact answer
 * is waiting too, and says so.
 */
final class Deadline {
  static final long WAIT_MILLIS = 2000;

  private final Loop loop;
  private final long endMillis;
  private boolean missed;

  Deadline(Loop loop) {
    this.loop = loop;
    endMillis = loop.elapsedMillis() + WAIT_MILLIS;
  }

  /** What a read gives, or the other value if it fails or is late. The read itself goes on. */
  <T> CompletableFuture<T> orElse(CompletableFuture<T> read, T other) {
    return orElseRead(read, () -> CompletableFuture.completedFuture(other));
  }

  /** The same, where the other value has to be read. */
  <T> CompletableFuture<T> orElseRead(
      CompletableFuture<T> read, Supplier<CompletableFuture<T>> other) {
    CompletableFuture<@Nullable T> inTime = read.handle((value, failure) -> value);
    if (!inTime.isDone()) {
      Loop.Timer timer =
          loop.schedule(Math.max(0, endMillis - loop.elapsedMillis()), () -> inTime.complete(null));
      inTime.thenRun(timer::cancel);
    }
    return inTime.thenCompose(
        value -> {
          missed |= value == null;
          return value == null ? other.get() : CompletableFuture.completedFuture(value);
        });
  }

  /** Whether every read so far gave its value in time. */
  boolean wasMet() {
    return !missed;
  }
}
