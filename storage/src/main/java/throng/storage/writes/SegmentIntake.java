package throng.storage.writes;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import throng.index.geometry.ReferenceFrames;
import throng.index.history.SegmentCheck;
import throng.model.Manifest;
import throng.net.loop.Loop;
import throng.storage.common.BoundedExecutor;
import throng.storage.common.StorageErrors;
import throng.storage.store.LocalStore;
import throng.storage.store.ManifestChain;

/** Takes a segment from a peer or a backup, if it has just the blocks that the manifests name. */
public final class SegmentIntake {
  private static final int WORKERS = 3;

  private final Loop loop;
  private final ReferenceFrames frames;
  private final LocalStore store;
  private final ManifestChain chain;
  private final BoundedExecutor workers;

  /** One write at a time, so that a new epoch waits behind no more on a slow disk. */
  private CompletableFuture<?> lastWrite = CompletableFuture.completedFuture(null);

  public SegmentIntake(Loop loop, ReferenceFrames frames, LocalStore store) {
    this.loop = loop;
    this.frames = frames;
    this.store = store;
    chain = store.chain();
    workers = new BoundedExecutor(loop, WORKERS);
  }

  /** Completes once it is on disk. A caller waits for that before it brings the next. */
  public CompletableFuture<?> take(long span, int partition, byte[] bytes) {
    int history = chain.history();
    List<Manifest> manifests = chain.isFinished(span) ? chain.files().manifests(span) : List.of();
    // Reading them can show their file to be damaged.
    requireFinished(span, history);
    return workers
        .run(
            () -> {
              SegmentCheck.verify(frames, bytes, span, partition, manifests);
              return bytes;
            })
        .thenCompose(sound -> write(span, partition, sound, history));
  }

  /** As {@link #take}, but it first reads the hour's manifests off the loop. */
  public CompletableFuture<?> takeFromPeer(long span, int partition, byte[] bytes) {
    return chain.files().preload(loop, span).thenCompose(read -> take(span, partition, bytes));
  }

  private CompletableFuture<?> write(long span, int partition, byte[] bytes, int history) {
    lastWrite =
        lastWrite
            .handle((done, failure) -> span)
            .thenCompose(
                same -> {
                  requireFinished(span, history);
                  return store.blockStore().storeSegment(span, partition, bytes);
                });
    return lastWrite;
  }

  private void requireFinished(long span, int history) {
    if (!chain.isFinished(span) || chain.history() != history) {
      throw StorageErrors.unavailable("it lacks manifests of that hour");
    }
  }
}
