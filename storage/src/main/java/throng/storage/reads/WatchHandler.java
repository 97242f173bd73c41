package throng.storage.reads;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import throng.net.loop.Loop;
import throng.protocol.ReadProtocol;
import throng.storage.common.StorageErrors;
import throng.storage.store.LocalStore;

/**
 * Holds calls, such as {@link ReadProtocol#WATCH}, until there is news, or it is time for a beat.
 */
public final class WatchHandler {
  private static final int MAX_WAITING = 1024;

  /** One call that is being held. */
  private final class Watch {
    final CompletableFuture<ReadProtocol.News> call = new CompletableFuture<>();
    final Loop.Timer beat = loop.schedule(ReadProtocol.WATCH_MILLIS, this::answer);
    final ReadProtocol.Seen seen;
    final boolean ofGateway;

    Watch(ReadProtocol.Seen seen, boolean ofGateway) {
      this.seen = seen;
      this.ofGateway = ofGateway;
    }

    void answer() {
      waiting.remove(this);
      beat.cancel();
      call.complete(news(seen, ofGateway));
    }
  }

  private final Loop loop;
  private final LocalStore store;
  private final Set<Watch> waiting = new LinkedHashSet<>();

  public WatchHandler(Loop loop, LocalStore store) {
    this.loop = loop;
    this.store = store;
    store.chain().onChange(span -> wake());
    store.catalogs().onCatalog(catalog -> wake());
  }

  public CompletableFuture<ReadProtocol.News> watch(ReadProtocol.Seen seen, boolean ofGateway) {
    if (store.isAheadOf(seen)) {
      return CompletableFuture.completedFuture(news(seen, ofGateway));
    }
    if (waiting.size() >= MAX_WAITING) {
      throw StorageErrors.unavailable("too many are watching");
    }
    Watch watch = new Watch(seen, ofGateway);
    waiting.add(watch);
    return watch.call;
  }

  /** Answers at once if the server has got as far as an epoch, or else after one watch for it. */
  public <R> CompletableFuture<R> onReaching(long epoch, Supplier<CompletableFuture<R>> answer) {
    return epoch <= store.chain().newest()
        ? answer.get()
        : watch(new ReadProtocol.Seen(epoch - 1, Long.MAX_VALUE), false)
            .thenCompose(news -> answer.get());
  }

  private ReadProtocol.News news(ReadProtocol.Seen seen, boolean forGateway) {
    return forGateway
        ? store.newsForGateway(seen, loop.wallMillis())
        : store.newsSince(seen, loop.wallMillis());
  }

  private void wake() {
    waiting.stream().filter(watch -> store.isAheadOf(watch.seen)).toList().forEach(Watch::answer);
  }
}
