package throng.storage.store;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import throng.model.Signed;

/**
 * The last write of one kind of signed record, which serves all who send that record again. So a
 * retry, a second publisher or a peer costs the disk nothing, however slow that is.
 */
final class SharedWrite {
  private @Nullable Signed record;
  private CompletableFuture<?> synced = CompletableFuture.completedFuture(null);

  /** Completes once the record is on disk. It is written unless the last write does or did that. */
  CompletableFuture<?> of(Signed next, Supplier<CompletableFuture<?>> write) {
    if (record == null
        || synced.isCompletedExceptionally()
        || !Arrays.equals(record.signature(), next.signature())
        || !Arrays.equals(record.content(), next.content())) {
      record = next;
      synced = write.get();
    }
    return synced;
  }

  /** For when the disk may no longer have what was written. */
  void forget() {
    record = null;
  }
}
