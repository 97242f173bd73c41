package throng.gateway.forecast;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import throng.gateway.read.StorageReaders;
import throng.index.geometry.ReferenceFrame;
import throng.index.history.History;
import throng.index.history.LiveHistory;
import throng.model.Block;
import throng.model.Rules;
import throng.net.MemoryBudget;
import throng.net.loop.Loop;
import throng.protocol.EpochSummary;

/**
 * Indexes epochs that lie far apart as if they followed each other, so that one pass in memory
 * counts any area in all of them. Each is known by its position in the sample. Use it on the loop.
 */
final class SampledEpochs {
  /** Names a sample, to which later epochs may be added. */
  record Name(int history, Rules rules, long firstHour, long hour, List<Long> daysAgoMillis) {}

  private record Key(Name name, int partition) {}

  /** One partition of a sample. */
  private static final class Held {
    /** An index holds a span's worth of positions. */
    final Map<Long, LiveHistory> indexes = new ConcurrentHashMap<>();

    CompletableFuture<?> ready = completedFuture(null);
    int positions;
    long bytes;
  }

  private final Loop loop;
  private final StorageReaders readers;
  private final Cache<Key, Held> cache =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MemoryBudget.partOfMemory(16))
          .weigher((Key key, Held held) -> (int) held.bytes)
          .build();

  SampledEpochs(Loop loop, StorageReaders readers) {
    this.loop = loop;
    this.readers = readers;
  }

  /**
   * One partition's indexes, which any thread may count.
   *
   * @param sample epochs of the name's rules, in order. One name's samples differ only in length.
   */
  CompletableFuture<List<History>> of(Name name, List<EpochSummary> sample, int partition) {
    Key key = new Key(name, partition);
    Held known = cache.getIfPresent(key);
    Held held = known == null || known.ready.isCompletedExceptionally() ? new Held() : known;
    if (held.positions < sample.size()) {
      List<Long> epochs = Lists.transform(sample, EpochSummary::epoch);
      List<Long> missing = epochs.subList(held.positions, epochs.size());
      ReferenceFrame frame = readers.follower().frames().of(name.rules);
      held.positions = sample.size();
      held.ready =
          held.ready
              .thenCompose(done -> readers.snapshots().blocks(missing, partition))
              .thenCompose(blocks -> loop.offload(() -> add(held, frame, epochs, blocks)))
              .thenAccept(
                  bytes -> {
                    held.bytes = bytes;
                    cache.asMap().replace(key, held, held);
                  });
      cache.put(key, held);
      cache.asMap().keySet().removeIf(old -> old.name.hour < name.hour - 1);
    }
    return held.ready.thenApply(done -> List.copyOf(held.indexes.values()));
  }

  private static long add(Held held, ReferenceFrame frame, List<Long> epochs, List<byte[]> blocks) {
    for (Block block :
        blocks.stream().map(Block::decode).sorted(Comparator.comparing(Block::epoch)).toList()) {
      long position = Collections.binarySearch(epochs, block.epoch());
      held.indexes
          .computeIfAbsent(
              position / frame.epochsPerSpan(),
              span -> new LiveHistory(frame, block.partition(), span))
          .add(new Block(position, block.partition(), block.objects()));
    }
    return held.indexes.values().stream().mapToLong(LiveHistory::bytes).sum();
  }
}
