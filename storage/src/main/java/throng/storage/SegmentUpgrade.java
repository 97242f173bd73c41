package throng.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import throng.net.Loop;

/**
 * Opens every segment once after a start, newest first. One that does not match its manifests is
 * found before any question meets it, and one of an earlier version is written anew.
 */
final class SegmentUpgrade {
  private final Loop loop;
  private final Shelf shelf;
  private final Scrubber scrubber;
  private final Deque<StoredFile> left = new ArrayDeque<>();
  private boolean upgrading;

  SegmentUpgrade(Loop loop, Shelf shelf, Scrubber scrubber) {
    this.loop = loop;
    this.shelf = shelf;
    this.scrubber = scrubber;
  }

  void start() {
    shelf.inUse().stream().filter(file -> !file.isLog()).forEach(left::add);
    next();
  }

  Optional<String> problem() {
    return upgrading && !left.isEmpty()
        ? Optional.of("upgrading its segments, with " + left.size() + " to go through")
        : Optional.empty();
  }

  private void next() {
    StoredFile file = left.poll();
    if (file == null) {
      return;
    }
    SegmentCopy segment = shelf.segment(file.span(), file.partition());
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
                segment.equals(shelf.segment(file.span(), file.partition()))
                    ? shelf.storeSegment(file.span(), file.partition(), bytes)
                    : completedFuture(null));
  }
}
