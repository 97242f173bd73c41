package throng.proxy;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import throng.net.loop.Loop;

/**
 * The time that {@link FakeStorage}'s disks take. Each makes one sync at a time. Unlike a real
 * server, it writes again what it is sent again, so that every needless call has its price.
 */
final class FakeDisks {
  private long syncMillis;

  /** Of the writes that begin from now on. */
  void setSyncMillis(long millis) {
    syncMillis = millis;
  }

  Disk of(Loop loop) {
    return new Disk(loop);
  }

  final class Disk {
    private final Loop loop;
    private CompletableFuture<?> last = CompletableFuture.completedFuture(null);

    private Disk(Loop loop) {
      this.loop = loop;
    }

    <T> CompletableFuture<T> write(int syncs, Supplier<T> effect) {
      CompletableFuture<Void> synced = last.thenCompose(idle -> after(syncs * syncMillis));
      last = synced;
      return synced.thenApply(done -> effect.get());
    }

    private CompletableFuture<Void> after(long millis) {
      CompletableFuture<Void> passed = new CompletableFuture<>();
      if (millis == 0) {
        passed.complete(null);
      } else {
        loop.schedule(millis, () -> passed.complete(null));
      }
      return passed;
    }
  }
}
