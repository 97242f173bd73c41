package throng.protocol;

import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import throng.model.Block;
import throng.model.BlockId;
import throng.model.ManifestId;
import throng.model.Partitions;
import throng.model.PlaceBlock;
import throng.model.flows.FlowBlock;
import throng.net.rpc.Network;

/** Reads the stored objects back from storage, whole epochs at a time. Use it on its loop. */
public final class BlockReader {
  private static final ReplicaReader.Timeouts TIMEOUTS = new ReplicaReader.Timeouts(1000, 60_000);
  private static final long CALL_MILLIS = 20_000;

  /**
   * All that is stored for one epoch.
   *
   * @param blocks one for each partition of cells in order, or none for a gap
   * @param placeBlocks likewise for the partitions of places
   * @param flowBlocks those of the hour and day of flows that it released, if any
   */
  public record StoredEpoch(
      EpochSummary summary,
      List<Block> blocks,
      List<PlaceBlock> placeBlocks,
      List<FlowBlock> flowBlocks) {
    /** An epoch with no block of flows. */
    public StoredEpoch(EpochSummary summary, List<Block> blocks, List<PlaceBlock> placeBlocks) {
      this(summary, blocks, placeBlocks, List.of());
    }

    /** An epoch with no block of places. */
    public StoredEpoch(EpochSummary summary, List<Block> blocks) {
      this(summary, blocks, List.of());
    }
  }

  private final Network network;
  private final ReplicaReader replicas;
  private final ManifestId anchor;

  /** Reads the history that ends in {@code anchor}. */
  public BlockReader(Network network, ReplicaReader replicas, ManifestId anchor) {
    this.anchor = anchor;
    this.network = network;
    this.replicas = replicas;
  }

  /**
   * The epochs of {@code [from, to)} that have a manifest, in order. The range must be published
   * and not expired, and is held in memory: about 8 bytes an object.
   */
  public CompletableFuture<List<StoredEpoch>> read(long from, long to) {
    return read(from, to, partition -> true);
  }

  /** As {@link #read(long, long)}, with the blocks of only some partitions. */
  public CompletableFuture<List<StoredEpoch>> read(long from, long to, IntPredicate wanted) {
    AnchoredRead<ReadProtocol.Range> range =
        new AnchoredRead<>(anchor, new ReadProtocol.Range(from, to));
    return replicas
        .any(
            TIMEOUTS,
            server -> network.call(server, ReadProtocol.FULL_SUMMARIES, range, CALL_MILLIS))
        .thenCompose(summaries -> withBlocks(summaries, from, to, wanted));
  }

  private CompletableFuture<List<StoredEpoch>> withBlocks(
      List<EpochSummary> summaries, long from, long to, IntPredicate wanted) {
    List<Integer> partitions =
        summaries.stream()
            .flatMap(summary -> summary.partitions().stream())
            .distinct()
            .filter(wanted::test)
            .toList();
    Table<Long, Integer, byte[]> blocks = TreeBasedTable.create();
    return replicas
        .gather(
            Slice.covering(replicas.placement(), partitions, from, to),
            TIMEOUTS,
            (server, slices) ->
                network.call(
                    server, ReadProtocol.BLOCKS, new AnchoredRead<>(anchor, slices), CALL_MILLIS),
            held -> {
              for (byte[] bytes : held.value()) {
                blocks.put(BlockId.of(bytes).epoch(), held.slice().partition(), bytes);
              }
            })
        .thenApply(
            done ->
                summaries.stream().map(each -> decode(each, blocks.row(each.epoch()))).toList());
  }

  private static StoredEpoch decode(EpochSummary summary, Map<Integer, byte[]> encoded) {
    List<Block> blocks = new ArrayList<>();
    List<PlaceBlock> placeBlocks = new ArrayList<>();
    List<FlowBlock> flowBlocks = new ArrayList<>();
    encoded.forEach(
        (partition, bytes) -> {
          if (Partitions.holdsPlaces(partition)) {
            placeBlocks.add(PlaceBlock.decode(bytes));
          } else if (Partitions.holdsFlows(partition)) {
            flowBlocks.add(FlowBlock.decode(bytes));
          } else {
            blocks.add(Block.decode(bytes));
          }
        });
    return new StoredEpoch(summary, blocks, placeBlocks, flowBlocks);
  }
}
