package throng.gateway.forecast;

import com.google.common.cache.Cache;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Joins and caches reads that are under way. */
final class Futures {
  private Futures() {}

  /** Several lists as one, in order. */
  static <T> CompletableFuture<List<T>> joined(Stream<CompletableFuture<List<T>>> lists) {
    List<CompletableFuture<List<T>>> reads = lists.toList();
    return all(reads)
        .thenApply(
            done -> {
              List<T> joined = new ArrayList<>();
              reads.forEach(read -> joined.addAll(read.join()));
              return joined;
            });
  }

  static <K, T> CompletableFuture<Map<K, T>> values(Map<K, CompletableFuture<T>> reads) {
    return all(reads.values())
        .thenApply(done -> Maps.transformValues(reads, CompletableFuture::join));
  }

  /** What a cache has or is reading, unless that failed. */
  static <K, T> CompletableFuture<T> cached(
      Cache<K, CompletableFuture<T>> cache, K key, Supplier<CompletableFuture<T>> read) {
    CompletableFuture<T> known = cache.getIfPresent(key);
    if (known == null || known.isCompletedExceptionally()) {
      known = read.get();
      cache.put(key, known);
    }
    return known;
  }

  static boolean isReady(CompletableFuture<?> read) {
    return read.isDone() && !read.isCompletedExceptionally();
  }

  private static CompletableFuture<Void> all(Collection<? extends CompletableFuture<?>> reads) {
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new));
  }
}
