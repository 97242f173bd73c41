package throng.gateway.read;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import throng.gateway.memory.LruCache;
import throng.gateway.question.QuestionWorker;
import throng.net.rpc.Network;
import throng.protocol.PackedSummaries;
import throng.protocol.ReplicaReader;
import throng.protocol.Slice;

/**
 * Reads the manifests of finished hours for long questions, from all servers at once. It keeps a
 * {@link StoredHour} of each, and the summaries of some still packed. Use it on the loop.
 */
public final class StoredHours {
  /** Over a year of them. */
  private static final long MAX_HOUR_BYTES = 16 << 20;

  /** Over 92 days of a city. */
  private static final long MAX_PACKED_BYTES = Runtime.getRuntime().maxMemory() / 20;

  /** So many hours are asked for together. Those that turn out large are asked for in fewer. */
  private static final int GROUP = 512;

  private static final int SMALLEST_GROUP = 8;
  private static final int GROUP_BYTES = 24 << 20;
  private static final ReplicaReader.Timeouts TIMEOUTS = new ReplicaReader.Timeouts(500, 20_000);

  private final Network network;
  private final ManifestFollower follower;
  private final Map<Long, CompletableFuture<Map<Long, StoredHour>>> arriving = new HashMap<>();
  private final LruCache<Long, StoredHour> hours;
  private final LruCache<Long, PackedSummaries> packed;

  StoredHours(Network network, ManifestFollower follower) {
    hours = follower.heap().cache(MAX_HOUR_BYTES, (span, hour) -> hour.heapBytes());
    packed = follower.heap().cache(MAX_PACKED_BYTES, (span, summaries) -> summaries.size());
    this.network = network;
    this.follower = follower;
    follower.onNewHistory(
        () -> {
          arriving.clear();
          hours.invalidateAll();
          packed.invalidateAll();
        });
  }

  /** The finished spans {@code [first, end)}, in order. */
  public CompletableFuture<List<StoredHour>> read(long first, long end, QuestionWorker worker) {
    List<StoredHour> all = new ArrayList<>();
    CompletableFuture<Void> read = completedFuture(null);
    for (List<Long> group : Lists.partition(LongStream.range(first, end).boxed().toList(), GROUP)) {
      read = read.thenCompose(done -> read(group, worker)).thenAccept(all::addAll);
    }
    return read.thenApply(done -> all);
  }

  /** The summaries of some regular hours, by span. */
  public CompletableFuture<Map<Long, PackedSummaries>> summaries(List<StoredHour> some) {
    List<Long> spans = Lists.transform(some, StoredHour::span);
    Map<Long, PackedSummaries> found = new HashMap<>(packed.getAllPresent(spans));
    return fetch(
            spans.stream().filter(span -> !found.containsKey(span)).toList(),
            GROUP_BYTES / SMALLEST_GROUP)
        .thenAccept(found::putAll)
        .thenApply(done -> found);
  }

  private CompletableFuture<List<StoredHour>> read(List<Long> spans, QuestionWorker worker) {
    Map<Long, StoredHour> found = new HashMap<>(hours.getAllPresent(spans));
    List<Long> missing = spans.stream().filter(span -> !found.containsKey(span)).toList();
    Set<CompletableFuture<Map<Long, StoredHour>>> awaited = new LinkedHashSet<>();
    missing.stream().map(arriving::get).filter(Objects::nonNull).forEach(awaited::add);
    List<Long> unasked = missing.stream().filter(span -> !arriving.containsKey(span)).toList();
    if (!unasked.isEmpty()) {
      CompletableFuture<Map<Long, StoredHour>> made =
          follower.inOneHistory(() -> make(unasked, GROUP, worker));
      unasked.forEach(span -> arriving.put(span, made));
      made.thenAccept(hours::putAll)
          .whenComplete((done, failure) -> unasked.forEach(span -> arriving.remove(span, made)));
      awaited.add(made);
    }
    return CompletableFuture.allOf(
            awaited.stream()
                .map(some -> some.thenAccept(found::putAll))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(done -> spans.stream().map(span -> requireNonNull(found.get(span))).toList());
  }

  private CompletableFuture<Map<Long, StoredHour>> make(
      List<Long> spans, int group, QuestionWorker worker) {
    if (group < SMALLEST_GROUP) {
      return completedFuture(Maps.toMap(spans, StoredHour::new));
    }
    Map<Long, StoredHour> made = new HashMap<>();
    CompletableFuture<Void> read = completedFuture(null);
    for (List<Long> some : Lists.partition(spans, group)) {
      read =
          read.thenCompose(done -> fetch(some, GROUP_BYTES / group))
              .thenCompose(
                  found ->
                      worker.map(
                          List.copyOf(found.entrySet()),
                          each ->
                              new StoredHour(follower.frames(), each.getKey(), each.getValue())))
              .thenAccept(small -> small.forEach(hour -> made.put(hour.span(), hour)))
              .thenCompose(
                  done ->
                      make(
                          some.stream().filter(span -> !made.containsKey(span)).toList(),
                          group / SMALLEST_GROUP,
                          worker))
              .thenAccept(made::putAll);
    }
    return read.thenApply(done -> made);
  }

  /** Those of some spans whose summaries take at most so many bytes. */
  private CompletableFuture<Map<Long, PackedSummaries>> fetch(List<Long> spans, int mostBytes) {
    Map<Long, PackedSummaries> found = new TreeMap<>();
    List<Slice> slices = spans.stream().map(this::outsideGaps).toList();
    slices.stream()
        .filter(Slice::isEmpty)
        .forEach(slice -> found.put(slice.span(), PackedSummaries.of(List.of())));
    if (found.size() == spans.size()) {
      return completedFuture(found);
    }
    Supplier<CompletableFuture<Void>> gather =
        () ->
            follower
                .replicas()
                .<PackedSummaries>gather(
                    slices,
                    TIMEOUTS,
                    (server, some) ->
                        network.call(
                            server,
                            PackedSummaries.READ,
                            follower.anchored(some, new PackedSummaries.Question(some, mostBytes)),
                            TIMEOUTS.deadlineMillis()),
                    held -> found.put(held.slice().span(), held.value()));
    return follower
        .inOneHistory(
            () ->
                follower.propagation().read(follower.lastEpochOf(Iterables.getLast(spans)), gather))
        .thenApply(
            done -> {
              found.values().removeIf(PackedSummaries::isLeftOut);
              packed.putAll(found);
              return found;
            });
  }

  private Slice outsideGaps(long span) {
    int length = follower.frames().epochsPerSpan();
    long first = span * length;
    BitSet epochs = new BitSet();
    for (Range<Long> run : follower.catalog().outsideGaps(first, first + length)) {
      epochs.set((int) (run.lowerEndpoint() - first), (int) (run.upperEndpoint() - first));
    }
    return new Slice(0, span, epochs);
  }
}
