package throng.gateway.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import throng.gateway.memory.LruCache;
import throng.gateway.question.Problem;
import throng.gateway.question.QuestionWorker;
import throng.gateway.read.FlowSlot.Carrier;
import throng.model.BlockId;
import throng.model.Epochs;
import throng.model.FlowProgress;
import throng.model.ManifestPart;
import throng.model.Placement;
import throng.net.MemoryBudget;
import throng.net.rpc.Network;
import throng.protocol.EpochSummary;
import throng.protocol.ReadProtocol;
import throng.protocol.ReplicaReader;
import throng.protocol.Slice;

/**
 * Reads what the manifests say of flows, and the blocks that they name. Blocks are kept as they are
 * stored, in a tenth of the memory that their rows would take. Use it on the loop.
 */
public final class FlowReader {
  /** Each is over a year of a city. */
  private static final long MAX_BLOCK_BYTES = MemoryBudget.partOfMemory(16);

  private static final long MAX_SLOT_BYTES = MemoryBudget.partOfMemory(32);
  private static final int BYTES_PER_ENTRY = 120;
  private static final ReplicaReader.Timeouts TIMEOUTS = new ReplicaReader.Timeouts(500, 20_000);

  /** One part of the tables that an epoch carries. */
  public record Part(Carrier carrier, int part) {
    BlockId id() {
      return new BlockId(carrier.epoch(), carrier.partition(part));
    }
  }

  private final Network network;
  private final ManifestFollower follower;
  private final SummaryCache summaries;
  private final Epochs epochs;
  private final LruCache<BlockId, byte[]> blocks;
  private final LruCache<Long, List<FlowSlot>> finishedSpans;

  public FlowReader(Network network, StorageReaders readers) {
    blocks = readers.heap().cache(MAX_BLOCK_BYTES, (id, bytes) -> BYTES_PER_ENTRY + bytes.length);
    finishedSpans =
        readers
            .heap()
            .cache(
                MAX_SLOT_BYTES,
                (span, slots) -> slots.stream().mapToInt(FlowSlot::heapBytes).sum());
    this.network = network;
    follower = readers.follower();
    summaries = readers.summaries();
    epochs = follower.frames().epochs();
    follower.onNewHistory(blocks::invalidateAll);
    follower.onNewHistory(finishedSpans::invalidateAll);
  }

  /** How far flows were decided in a published epoch. */
  public CompletableFuture<FlowProgress> progress(long epoch) {
    return summaries(epoch, epoch + 1)
        .thenApply(
            found ->
                found.stream()
                    .findFirst()
                    .flatMap(summary -> summary.totals().parts().get(ManifestPart.FLOWS))
                    .orElse(FlowProgress.NONE));
  }

  /** The slots from one on, through that of a published epoch, which may end the last early. */
  public CompletableFuture<List<FlowSlot>> slots(long fromSlot, long last, QuestionWorker worker) {
    Placement placement = follower.replicas().placement();
    long firstSpan = Math.floorDiv(fromSlot, FlowSlot.PER_SPAN);
    long together =
        ReadProtocol.summariesAtOnce(follower.frame(), ReadProtocol.MAX_SUMMARIES)
            / follower.frames().epochsPerSpan();
    List<FlowSlot> all = new ArrayList<>();
    CompletableFuture<?> read = completedFuture(null);
    for (List<Long> spans :
        Lists.partition(
            LongStream.rangeClosed(firstSpan, placement.span(last)).boxed().toList(),
            (int) together)) {
      read = read.thenCompose(done -> spans(spans, last, worker)).thenAccept(all::addAll);
    }
    int before = Math.floorMod(fromSlot, FlowSlot.PER_SPAN);
    return read.thenApply(done -> all.subList(Math.min(before, all.size()), all.size()));
  }

  /** The encoded blocks of some parts. */
  public CompletableFuture<Map<Part, byte[]>> blocks(List<Part> parts) {
    Placement placement = follower.replicas().placement();
    Map<BlockId, byte[]> found =
        new HashMap<>(blocks.getAllPresent(Lists.transform(parts, Part::id)));
    List<Slice> slices =
        parts.stream()
            .map(Part::id)
            .filter(id -> !found.containsKey(id))
            .flatMap(
                id ->
                    Slice.covering(placement, List.of(id.partition()), id.epoch(), id.epoch() + 1)
                        .stream())
            .toList();
    CompletableFuture<?> read =
        slices.isEmpty()
            ? completedFuture(null)
            : follower
                .inOneHistory(
                    () ->
                        follower
                            .propagation()
                            .read(Slice.end(placement, slices) - 1, () -> fetch(slices, found)))
                .thenRun(() -> blocks.putAll(found));
    return read.thenApply(
        done ->
            Maps.toMap(
                parts,
                part -> {
                  byte[] block = found.get(part.id());
                  if (block == null) {
                    throw Problem.unavailable("storage left out a block of flows");
                  }
                  return block;
                }));
  }

  private CompletableFuture<Void> fetch(List<Slice> slices, Map<BlockId, byte[]> into) {
    return follower
        .replicas()
        .<List<byte[]>>gather(
            slices,
            TIMEOUTS,
            (server, some) ->
                network.call(
                    server,
                    ReadProtocol.BLOCKS,
                    follower.anchored(some, some),
                    TIMEOUTS.deadlineMillis()),
            held -> held.value().forEach(bytes -> into.put(BlockId.of(bytes), bytes)));
  }

  private CompletableFuture<List<FlowSlot>> spans(
      List<Long> spans, long last, QuestionWorker worker) {
    Map<Long, List<FlowSlot>> found = new TreeMap<>(finishedSpans.getAllPresent(spans));
    List<Long> missing = spans.stream().filter(span -> !found.containsKey(span)).toList();
    CompletableFuture<?> read = completedFuture(null);
    if (!missing.isEmpty()) {
      long from = follower.lastEpochOf(missing.get(0) - 1) + 1;
      long to = Math.min(last, follower.lastEpochOf(Iterables.getLast(missing))) + 1;
      read =
          follower
              .inOneHistory(
                  () ->
                      summaries(from, to)
                          .thenCompose(
                              all ->
                                  worker
                                      .offLoop()
                                      .compute(() -> Maps.toMap(missing, span -> cut(span, all)))))
              .thenAccept(
                  made -> {
                    found.putAll(made);
                    finishedSpans.putAll(
                        Maps.filterKeys(made, span -> follower.lastEpochOf(span) <= last));
                  });
    }
    return read.thenApply(done -> found.values().stream().flatMap(List::stream).toList());
  }

  private List<FlowSlot> cut(long span, List<EpochSummary> all) {
    int length = epochs.perSlot();
    return LongStream.range(span * FlowSlot.PER_SPAN, (span + 1) * FlowSlot.PER_SPAN)
        .mapToObj(
            slot ->
                FlowSlot.of(
                    epochs, slot, SummaryCache.within(all, slot * length, (slot + 1) * length)))
        .toList();
  }

  private CompletableFuture<List<EpochSummary>> summaries(long from, long to) {
    return follower.propagation().read(to - 1, () -> summaries.read(from, to));
  }
}
