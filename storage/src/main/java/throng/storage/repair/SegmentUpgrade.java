package throng.storage.repair;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import throng.net.loop.Loop;
import throng.storage.store.BlockStore;
import throng.storage.store.Scrubber;
import throng.storage.store.SegmentCopy;
import throng.storage.store.StoredFile;

/**
 * Opens every segment once after a start, newest first. One that does not match its manifests is
 * found before any question meets it, and one of an earlier version is written anew.
 */
public final class SegmentUpgrade {
  private final Loop loop;
  private final BlockStore blockStore;
  private final Scrubber scrubber;
  private final Deque<StoredFile> left = new ArrayDeque<>();
  private boolean upgrading;

  public SegmentUpgrade(Loop loop, BlockStore blockStore, Scrubber scrubber) {
    this.loop = loop;
    this.blockStore = blockStore;
    this.scrubber = scrubber;
  }

  public void start() {
    blockStore.inUse().stream().filter(file -> !file.isLog()).forEach(left::add);
    next();
  }

  public Optional<String> problem() {
    return upgrading && !left.isEmpty()
        ? Optional.of("upgrading its segments, with " + left.size() + " to go through")
        : Optional.empty();
  }

  private void next() {
    StoredFile file = left.poll();
    if (file == null) {
      return;
    }
    SegmentCopy segment = blockStore.segment(file.span(), file.partition());
    if (segment == null || !segment.canBeChecked()) {
      loop.execute(this::next);
      return;
    }
    loop.when(
        loop.offload(segment::isCurrent)
            .thenCompose(current -> current ? completedFuture(null) : upgrade(file, segment)),
        done -> next(),
        failure -> {
          scrubber.check(file);
          next();
        });
  }

  private CompletableFuture<?> upgrade(StoredFile file, SegmentCopy segment) {
    upgrading = true;
    return loop.offload(segment::bytes)
        .thenCompose(
            bytes ->
                segment.equals(blockStore.segment(file.span(), file.partition()))
                    ? blockStore.storeSegment(file.span(), file.partition(), bytes)
                    : completedFuture(null));
  }
}
