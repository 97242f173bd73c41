package throng.proxy.storage;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import throng.model.Catalog;
import throng.model.ManifestId;
import throng.model.Node;
import throng.net.node.NodeContext;
import throng.net.rpc.RpcMethod;
import throng.protocol.AnchoredRead;
import throng.protocol.EpochSummary;
import throng.protocol.PublishProtocol;
import throng.protocol.ReadProtocol;
import throng.protocol.ReplicaReader;
import throng.protocol.Slice;

/** Reads stored epochs back, from whichever servers have them. */
public final class HistoryReader {
  private static final ReplicaReader.Timeouts TIMEOUTS = new ReplicaReader.Timeouts(1000, 20_000);

  /** A block of 100 million phones is about a quarter of this. */
  private static final int MAX_REPLY_BYTES = 4 << 20;

  private final NodeContext context;
  private final ReplicaReader replicas;
  private final ManifestId anchor;

  /** Reads the history that ends in {@code anchor}. */
  public HistoryReader(NodeContext context, Catalog catalog, ManifestId anchor) {
    this.context = context;
    this.anchor = anchor;
    replicas = new ReplicaReader(context.loop(), catalog, context.settings().parameters().epochs());
  }

  CompletableFuture<List<EpochSummary>> summaries(long epoch) {
    ReadProtocol.Range range = new ReadProtocol.Range(epoch, epoch + 1);
    return replicas.any(TIMEOUTS, server -> call(server, ReadProtocol.SUMMARIES, range));
  }

  public CompletableFuture<byte[]> block(long epoch, int partition) {
    List<byte[]> blocks = new ArrayList<>();
    return replicas
        .gather(
            Slice.covering(replicas.placement(), List.of(partition), epoch, epoch + 1),
            TIMEOUTS,
            (server, slices) -> call(server, ReadProtocol.BLOCKS, slices),
            held -> blocks.addAll(held.value()))
        .thenApply(done -> Iterables.getOnlyElement(blocks));
  }

  private <Q, R> CompletableFuture<R> call(
      Node server, RpcMethod<AnchoredRead<Q>, R> method, Q request) {
    return context
        .network()
        .call(
            server,
            method.replyingWithin(MAX_REPLY_BYTES),
            new AnchoredRead<>(anchor, request),
            PublishProtocol.CALL_MILLIS);
  }
}
