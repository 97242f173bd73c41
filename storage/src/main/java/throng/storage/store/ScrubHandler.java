package throng.storage.store;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import throng.net.loop.Loop;
import throng.protocol.InventoryProtocol.Scrub;
import throng.protocol.InventoryProtocol.Unread;

/**
 * Has the {@link Scrubber} read every file at the disk's speed, for as long as an operator asks.
 */
public final class ScrubHandler {
  private static final long CALL_MILLIS = 1000;
  private static final int MAX_SCRUBS = 8;

  private final Loop loop;
  private final Scrubber scrubber;
  private final LoadingCache<Scrub, Deque<StoredFile>> unread;

  public ScrubHandler(Loop loop, LocalStore store, Scrubber scrubber) {
    this.loop = loop;
    this.scrubber = scrubber;
    unread =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MAX_SCRUBS)
            .build(CacheLoader.from(() -> new ArrayDeque<>(StoredFile.inUse(store))));
  }

  /** It fails if a file can't be opened. One that is damaged is given up, and so repaired. */
  public CompletableFuture<Unread> scrub(Scrub scrub) {
    return read(unread.getUnchecked(scrub), loop.elapsedMillis() + CALL_MILLIS);
  }

  private CompletableFuture<Unread> read(Deque<StoredFile> files, long untilMillis) {
    return files.isEmpty() || loop.elapsedMillis() >= untilMillis
        ? CompletableFuture.completedFuture(new Unread(files.size()))
        : scrubber.check(files.remove()).thenComposeAsync(bytes -> read(files, untilMillis), loop);
  }
}
