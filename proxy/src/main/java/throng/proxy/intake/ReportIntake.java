package throng.proxy.intake;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import throng.client.wire.Batch;
import throng.client.wire.FeedProtocol;
import throng.client.wire.Parcel;
import throng.client.wire.Receipt;
import throng.model.Epochs;
import throng.net.CallException;
import throng.net.node.NodeContext;
import throng.net.rpc.Empty;
import throng.proxy.clock.ClusterClock;
import throng.proxy.holding.ReportHolder;
import throng.proxy.metrics.ProxyMetrics;
import throng.proxy.peers.PeerClient;

/** Takes a feed's batch, holds it, and has it copied. So a receipt always means two copies. */
public final class ReportIntake {
  private final ClusterClock clock;
  private final ReportHolder holder;
  private final ClusterOptOuts optOuts;
  private final ProxyMetrics metrics;
  private final ParcelReplicator replicator;
  private final CopyWindow window;

  public ReportIntake(
      NodeContext context,
      ClusterClock clock,
      PeerClient peers,
      ReportHolder holder,
      IntFunction<List<String>> tableHolders,
      ClusterOptOuts optOuts,
      ProxyMetrics metrics) {
    this.optOuts = optOuts;
    this.clock = clock;
    this.holder = holder;
    this.metrics = metrics;
    window = new CopyWindow(context.loop(), CopyWindow.BYTES);
    replicator =
        new ParcelReplicator(
            context, peers, tableHolders, window, () -> !holder.activity().freezing().isEmpty());
    context.router().on(FeedProtocol.SUBMIT, this::receive);
    context
        .router()
        .answer(
            FeedProtocol.LATENESS,
            lateness -> {
              metrics.late(lateness);
              return Empty.VALUE;
            });
  }

  /** The proxies whose links from here are too thin for them to stand in for another. */
  public Set<String> onThinLinks() {
    return replicator.onThinLinks();
  }

  /** For how long batches now wait for their turn. */
  public long waitMillis() {
    return window.waitMillis();
  }

  private CompletableFuture<Receipt> receive(Batch batch) {
    return optOuts
        .screen(batch)
        .thenCompose(
            taken ->
                taken.map(this::submit).orElse(CompletableFuture.completedFuture(Receipt.RETRY)))
        .thenApply(receipt -> count(batch, receipt));
  }

  private CompletableFuture<Receipt> submit(Batch batch) {
    long epoch = batch.epoch();
    if (!Epochs.isTime(epoch)) {
      throw new CallException(CallException.Code.INVALID, "that epoch is not a time");
    }
    Optional<Receipt> refusal = clock.refusal(epoch);
    if (refusal.isPresent()) {
      return CompletableFuture.completedFuture(refusal.get());
    }
    return window.run(batch.parcels().stream().mapToLong(Parcel::length).sum(), () -> take(batch));
  }

  private CompletableFuture<Receipt> take(Batch batch) {
    Receipt own = holder.hold(batch);
    if (own != Receipt.HELD) {
      return CompletableFuture.completedFuture(own);
    }
    return replicator.copy(batch).thenApply(copied -> copied ? Receipt.HELD : Receipt.RETRY);
  }

  private Receipt count(Batch batch, Receipt receipt) {
    metrics.received(batch, receipt);
    return receipt;
  }
}
