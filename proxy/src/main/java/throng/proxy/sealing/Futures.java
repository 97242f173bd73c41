package throng.proxy.sealing;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Joins the futures of calls that were made side by side. */
final class Futures {
  private Futures() {}

  /** All the results in order, or the first failure as soon as there is one. */
  @SuppressWarnings("FutureReturnValueIgnored")
  static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> futures) {
    CompletableFuture<Void> all =
        CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new));
    for (CompletableFuture<T> future : futures) {
      future.whenComplete(
          (value, failure) -> {
            if (failure != null) {
              all.completeExceptionally(failure);
            }
          });
    }
    return all.thenApply(done -> futures.stream().map(CompletableFuture::join).toList());
  }
}
