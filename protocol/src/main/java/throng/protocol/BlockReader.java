package throng.protocol;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import throng.model.Block;
import throng.model.ManifestId;
import throng.model.Partitions;
import throng.net.rpc.Network;

/** Reads the stored objects back from storage, whole epochs at a time. Use it on its loop. */
public final class BlockReader {
  private static final ReplicaReader.Timeouts TIMEOUTS = new ReplicaReader.Timeouts(1000, 60_000);
  private static final long CALL_MILLIS = 20_000;

  /**
   * All that is stored for one epoch.
   *
   * @param blocks one for each partition in order, or none for a gap
   */
  public record StoredEpoch(EpochSummary summary, List<Block> blocks) {}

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
    AnchoredRead<ReadProtocol.Range> range =
        new AnchoredRead<>(anchor, new ReadProtocol.Range(from, to));
    return replicas
        .any(
            TIMEOUTS,
            server -> network.call(server, ReadProtocol.FULL_SUMMARIES, range, CALL_MILLIS))
        .thenCombine(blocks(from, to), BlockReader::join);
  }

  private CompletableFuture<Map<Long, List<Block>>> blocks(long from, long to) {
    Map<Long, List<Block>> byEpoch = new TreeMap<>();
    return replicas
        .gather(
            Slice.covering(replicas.placement(), Partitions.ALL, from, to),
            TIMEOUTS,
            (server, slices) ->
                network.call(
                    server, ReadProtocol.BLOCKS, new AnchoredRead<>(anchor, slices), CALL_MILLIS),
            held -> {
              for (byte[] bytes : held.value()) {
                Block block = Block.decode(bytes);
                byEpoch.computeIfAbsent(block.epoch(), epoch -> new ArrayList<>()).add(block);
              }
            })
        .thenApply(done -> byEpoch);
  }

  private static List<StoredEpoch> join(
      List<EpochSummary> summaries, Map<Long, List<Block>> blocks) {
    return summaries.stream()
        .map(
            summary ->
                new StoredEpoch(
                    summary,
                    blocks.getOrDefault(summary.epoch(), List.of()).stream()
                        .sorted(Comparator.comparingInt(Block::partition))
                        .toList()))
        .toList();
  }
}
