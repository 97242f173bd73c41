package throng.gateway.read;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import throng.gateway.memory.LruCache;
import throng.index.geometry.ReferenceFrame;
import throng.index.prediction.DualSpaceIndex;
import throng.index.prediction.ObjectBuckets;
import throng.model.Block;
import throng.model.Grid;
import throng.net.CallException;
import throng.net.node.NodeContext;
import throng.protocol.EpochSummary;
import throng.protocol.ReadProtocol;
import throng.protocol.ReplicaReader;
import throng.protocol.Slice;

/**
 * Blocks of single epochs, each fetched once and indexed here. In 15 minutes a vehicle crosses half
 * a city, so a prediction needs many partitions, and asking for it is a call to most servers.
 */
public final class SnapshotCache {
  /** For the resident partitions of one epoch. */
  static final long RESIDENT_BYTES = Runtime.getRuntime().maxMemory() / 16;

  /** So many partitions are fetched together, and indexed by one thread. */
  public static final int BATCH = 16;

  /** The newest epoch, the one that it replaces, and as much again for heat maps. */
  private static final int EPOCHS_CACHED = 3;

  /** A city's epochs would fit by the hundred, and only load the collector. */
  private static final int MAX_EPOCHS = 6;

  private static final ReplicaReader.Timeouts TIMEOUTS = new ReplicaReader.Timeouts(40, 5000);

  private record Key(long epoch, int partition) {}

  @SuppressWarnings("ArrayRecordComponent")
  private record Indexed(byte[] encoded, ObjectBuckets buckets) {
    int heapBytes() {
      return encoded.length + buckets.heapBytes();
    }
  }

  private final NodeContext context;
  private final ManifestFollower follower;
  private final SummaryCache summaries;
  private final ResidentPartitions residents;
  private final LruCache<Key, Indexed> indexed;
  private final Cache<Long, CompletableFuture<Optional<EpochSnapshot>>> epochs;
  private final Map<Key, CompletableFuture<Indexed>> arriving = new HashMap<>();

  SnapshotCache(
      NodeContext context, ManifestFollower follower, SummaryCache summaries, long residentBytes) {
    this.context = context;
    this.follower = follower;
    this.summaries = summaries;
    residents = new ResidentPartitions(residentBytes, BATCH);
    indexed =
        follower.heap().cache(EPOCHS_CACHED * residentBytes, (key, block) -> block.heapBytes());
    epochs =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MAX_EPOCHS)
            .<Long, CompletableFuture<Optional<EpochSnapshot>>>removalListener(
                gone -> indexed.removeIf(key -> key.epoch == requireNonNull(gone.getKey())))
            .build();
    follower.onManifest(manifest -> residents.tick());
    follower.onNewHistory(
        () -> {
          epochs.invalidateAll();
          indexed.invalidateAll();
          arriving.clear();
        });
  }

  /** A published epoch with none of its partitions, or nothing if it is a gap. */
  public CompletableFuture<Optional<EpochSnapshot>> find(long epoch) {
    CompletableFuture<Optional<EpochSnapshot>> found = epochs.getIfPresent(epoch);
    if (found == null || found.isCompletedExceptionally()) {
      found =
          follower
              .propagation()
              .read(epoch, () -> summaries.read(epoch, epoch + 1))
              .thenApply(
                  all ->
                      all.stream()
                          .filter(summary -> !summary.gap())
                          .findAny()
                          .map(summary -> snapshot(summary, List.of())));
      epochs.put(epoch, found);
    }
    return found;
  }

  /** The same epoch, with just these partitions. */
  public CompletableFuture<EpochSnapshot> read(EpochSnapshot of, List<Integer> partitions) {
    long epoch = of.summary().epoch();
    List<CompletableFuture<Indexed>> blocks = new ArrayList<>(partitions.size());
    Map<Integer, CompletableFuture<Indexed>> missing = new HashMap<>();
    for (int partition : partitions) {
      Key key = new Key(epoch, partition);
      Indexed here = indexed.getIfPresent(key);
      blocks.add(
          here != null
              ? completedFuture(here)
              : arriving.computeIfAbsent(
                  key,
                  absent -> missing.computeIfAbsent(partition, same -> new CompletableFuture<>())));
    }
    for (List<Integer> batch :
        Lists.partition(partitions.stream().filter(missing::containsKey).toList(), BATCH)) {
      fetch(of, batch, partition -> requireNonNull(missing.get(partition)));
    }
    return CompletableFuture.allOf(blocks.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            done -> snapshot(of.summary(), Lists.transform(blocks, CompletableFuture::join)));
  }

  /** Some partitions of an epoch that is not a gap, without pushing the newest out of the cache. */
  public CompletableFuture<EpochSnapshot> readOnce(EpochSummary summary, List<Integer> partitions) {
    return (partitions.isEmpty() ? completedFuture(List.<Indexed>of()) : fetch(summary, partitions))
        .thenApply(blocks -> snapshot(summary, blocks));
  }

  /** The partitions that this gateway predicts from itself. */
  ResidentPartitions residents() {
    return residents;
  }

  /** About how much of the heap it takes. */
  public long heapBytes() {
    return indexed.values().stream().mapToLong(Indexed::heapBytes).sum();
  }

  /** A partition's encoded block in one published epoch, if it has one. */
  public CompletableFuture<List<byte[]>> block(long epoch, int partition) {
    return blocks(epoch, List.of(partition));
  }

  private CompletableFuture<List<byte[]>> blocks(long epoch, List<Integer> partitions) {
    List<Slice> slices =
        Slice.covering(follower.replicas().placement(), partitions, epoch, epoch + 1);
    return follower.propagation().read(epoch, () -> blocks(slices, TIMEOUTS));
  }

  /** The encoded blocks of some slices, in no order. */
  CompletableFuture<List<byte[]>> blocks(List<Slice> slices, ReplicaReader.Timeouts timeouts) {
    List<byte[]> encoded = new ArrayList<>();
    return follower
        .replicas()
        .<List<byte[]>>gather(
            slices,
            timeouts,
            (server, some) ->
                context
                    .network()
                    .call(
                        server,
                        ReadProtocol.BLOCKS,
                        follower.anchored(some, some),
                        timeouts.deadlineMillis()),
            held -> encoded.addAll(held.value()))
        .thenApply(done -> encoded);
  }

  private void fetch(
      EpochSnapshot of,
      List<Integer> batch,
      Function<Integer, CompletableFuture<Indexed>> waiting) {
    long epoch = of.summary().epoch();
    context
        .loop()
        .when(
            fetch(of.summary(), batch),
            blocks ->
                blocks.forEach(block -> arrived(block, waiting.apply(block.buckets.partition()))),
            failure -> {
              batch.forEach(
                  partition ->
                      arriving.remove(new Key(epoch, partition), waiting.apply(partition)));
              batch.forEach(partition -> waiting.apply(partition).completeExceptionally(failure));
            });
  }

  private CompletableFuture<List<Indexed>> fetch(EpochSummary summary, List<Integer> batch) {
    Grid grid = follower.frames().of(summary.totals()).grid();
    return blocks(summary.epoch(), batch)
        .thenCompose(encoded -> context.loop().offload(() -> index(grid, batch, encoded)));
  }

  /** A block of a history that has been left is no longer awaited, and is not kept. */
  private void arrived(Indexed block, CompletableFuture<Indexed> waiting) {
    Key key = new Key(block.buckets.epoch(), block.buckets.partition());
    if (arriving.remove(key, waiting)) {
      indexed.put(key, block);
      residents.weigh(key.partition, block.heapBytes());
    }
    waiting.complete(block);
  }

  private static List<Indexed> index(Grid grid, List<Integer> batch, List<byte[]> encoded) {
    List<Indexed> blocks =
        encoded.stream()
            .map(bytes -> new Indexed(bytes, new ObjectBuckets(grid, Block.decode(bytes))))
            .toList();
    if (!Lists.transform(blocks, block -> block.buckets.partition()).containsAll(batch)) {
      throw new CallException(
          CallException.Code.UNAVAILABLE, "storage left out a block of that epoch");
    }
    return blocks;
  }

  /** Its blocks are decoded as they are read, since a prediction needs none. */
  private EpochSnapshot snapshot(EpochSummary summary, List<Indexed> blocks) {
    ReferenceFrame frame = follower.frames().of(summary.totals());
    return new EpochSnapshot(
        frame,
        summary,
        Lists.transform(blocks, block -> Block.decode(block.encoded)),
        DualSpaceIndex.of(frame, summary.epoch(), Lists.transform(blocks, Indexed::buckets)));
  }
}
