package throng.storage.reads;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import throng.index.counts.Counts;
import throng.index.counts.Total;
import throng.index.geometry.ReferenceFrame;
import throng.index.prediction.DualSpaceIndex;
import throng.index.prediction.ObjectBuckets;
import throng.index.prediction.Prediction;
import throng.model.Block;
import throng.model.ManifestId;
import throng.net.loop.Loop;
import throng.protocol.PredictionProtocol;
import throng.protocol.Slice;
import throng.protocol.SliceResult;
import throng.storage.common.BoundedExecutor;
import throng.storage.common.StorageErrors;

/** Predicts from this server's own blocks, for a gateway that can't hold them all. */
public final class PredictionHandler {
  /** Nothing is indexed until a gateway asks, and only the newest epoch or two are asked about. */
  private static final long CACHED_BYTES = Runtime.getRuntime().maxMemory() / 12;

  /** Further than any gateway looks. */
  private static final int MAX_EPOCHS_AHEAD = 2 * Slice.MAX_EPOCHS;

  private static final Prediction NOTHING = new Prediction(new Counts(0, 0), Total.ZERO, List.of());

  /** Another history has other blocks for the same epochs. */
  private record Key(int history, long epoch, int partition) {}

  private final int epochsPerSpan;
  private final ReadHandler reads;
  private final AreaCache areas;
  private final IntSupplier history;
  private final BoundedExecutor workers;
  private final Cache<Key, ObjectBuckets> indexes =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(CACHED_BYTES)
          .weigher((Key key, ObjectBuckets buckets) -> buckets.heapBytes())
          .build();

  /** {@code history} tells which history the server follows. */
  public PredictionHandler(
      Loop loop, int epochsPerSpan, ReadHandler reads, AreaCache areas, IntSupplier history) {
    this.epochsPerSpan = epochsPerSpan;
    this.reads = reads;
    this.areas = areas;
    this.history = history;
    workers = new BoundedExecutor(loop, 2);
  }

  public CompletableFuture<List<SliceResult<Prediction>>> predict(
      ManifestId anchor, PredictionProtocol.Question question) {
    check(question);
    List<ReadHandler.Part> parts = reads.parts(anchor, question.where().slices());
    Optional<ReferenceFrame> frame = ReadHandler.frameOf(parts);
    if (frame.isEmpty()) {
      return CompletableFuture.completedFuture(answers(question, Map.of()));
    }
    int current = history.getAsInt();
    long source = question.query().source();
    return workers.run(
        () -> {
          List<ObjectBuckets> held = new ArrayList<>();
          reads
              .<List<ObjectBuckets>>readEach(
                  parts,
                  slice -> List.of(),
                  part ->
                      new SliceResult<>(
                          part.slice(),
                          index(
                              frame.get(),
                              new Key(current, source, part.slice().partition()),
                              part)))
              .forEach(found -> held.addAll(found.value()));
          return answers(
              question,
              Prediction.byPartition(
                  areas.get(frame.get(), question.where().area()),
                  question.query(),
                  DualSpaceIndex.of(frame.get(), source, held)));
        });
  }

  private void check(PredictionProtocol.Question question) {
    Prediction.Query query = question.query();
    long ahead = query.to() - query.source();
    if (query.from() < query.source()
        || query.to() <= query.from()
        || ahead < 2
        || ahead > MAX_EPOCHS_AHEAD) {
      throw StorageErrors.invalid(
          "a prediction must end 1 to " + MAX_EPOCHS_AHEAD + " epochs after its source");
    }
    BitSet source = new BitSet();
    source.set(Math.floorMod(query.source(), epochsPerSpan));
    BitSet partitions = new BitSet();
    for (Slice slice : question.where().slices()) {
      if (slice.span() != Math.floorDiv(query.source(), epochsPerSpan)
          || !slice.epochs().equals(source)
          || partitions.get(slice.partition())) {
        throw StorageErrors.invalid(
            "a prediction's slices must be different partitions of its source");
      }
      partitions.set(slice.partition());
    }
  }

  /** The block's index, unless its epoch is a gap. */
  private List<ObjectBuckets> index(ReferenceFrame frame, Key key, ReadHandler.Part part)
      throws IOException {
    ObjectBuckets cached = indexes.getIfPresent(key);
    if (cached != null) {
      return List.of(cached);
    }
    List<ObjectBuckets> found = new ArrayList<>(1);
    part.copy()
        .blocks(
            part.slice().epochs(),
            block -> found.add(new ObjectBuckets(frame.grid(), Block.decode(block.bytes()))));
    found.forEach(buckets -> indexes.put(key, buckets));
    return found;
  }

  private static List<SliceResult<Prediction>> answers(
      PredictionProtocol.Question question, Map<Integer, Prediction> found) {
    return question.where().slices().stream()
        .map(
            slice ->
                new SliceResult<>(
                    found.containsKey(slice.partition()) ? slice : slice.within(new BitSet()),
                    found.getOrDefault(slice.partition(), NOTHING)))
        .toList();
  }
}
