package throng.proxy.intake;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import throng.client.wire.Batch;
import throng.client.wire.FeedProtocol;
import throng.client.wire.OptOutProtocol;
import throng.client.wire.Parcel;
import throng.client.wire.Receipt;
import throng.client.wire.Rows;
import throng.client.wire.Screened;
import throng.model.Epochs;
import throng.net.CallException;
import throng.net.node.NodeContext;
import throng.net.rpc.Empty;
import throng.proxy.clock.ClusterClock;
import throng.proxy.holding.ReportHolder;
import throng.proxy.metrics.ProxyMetrics;
import throng.proxy.peers.PeerClient;
import throng.proxy.shedding.LinkUse;

/** Takes a feed's batch, holds it, and has it copied. So a receipt always means two copies. */
public final class ReportIntake {
  private final ClusterClock clock;
  private final ReportHolder holder;
  private final ClusterOptOuts optOuts;
  private final ProxyMetrics metrics;
  private final ParcelReplicator replicator;
  private final LinkQueues queues;
  private final CopyWindow window;
  private final ReplayStall stall;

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
    stall = new ReplayStall(context.loop());
    queues = new LinkQueues(context.loop(), peers);
    // A replay has no deadline, and its links are meant to be full.
    window =
        new CopyWindow(
            context.loop(),
            CopyWindow.LEAST_BYTES,
            CopyWindow.MOST_BYTES,
            () -> clock.hasDeadlines() && queues.areLong());
    replicator =
        new ParcelReplicator(
            context,
            peers,
            tableHolders,
            window,
            queues,
            () -> !holder.activity().freezing().isEmpty());
    context
        .router()
        .on(FeedProtocol.SUBMIT, batch -> receive(batch, false).thenApply(Screened::receipt));
    context.router().on(OptOutProtocol.SUBMIT, batch -> receive(batch, true));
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

  /** What the operator must mend. */
  public Optional<String> problem() {
    return stall.problem();
  }

  public LinkUse linkUse() {
    return queues.use(window.queuedMillis());
  }

  private CompletableFuture<Screened> receive(Batch batch, boolean repacks) {
    if (!Epochs.isTime(batch.epoch())) {
      throw new CallException(CallException.Code.INVALID, "that epoch is not a time");
    }
    return optOuts
        .screen(batch, repacks)
        .thenCompose(
            known ->
                known
                    .map(listed -> submitWithout(batch, listed))
                    .orElse(CompletableFuture.completedFuture(Screened.untaken(Receipt.RETRY))))
        .thenApply(answer -> count(batch, answer));
  }

  /** Two proxies may be sent one parcel and have different lists, so none is ever edited. */
  private CompletableFuture<Screened> submitWithout(Batch batch, LongSet listed) {
    List<Parcel> others =
        listed.isEmpty()
            ? batch.parcels()
            : batch.parcels().stream().filter(parcel -> !hasAny(parcel, listed)).toList();
    return submit(new Batch(batch.epoch(), others))
        .thenApply(answer -> answer.without(listed.toLongArray()));
  }

  private static boolean hasAny(Parcel parcel, LongSet phones) {
    Rows rows = new Rows(parcel.rows());
    return IntStream.range(0, rows.size()).mapToLong(rows::phone).anyMatch(phones::contains);
  }

  private CompletableFuture<Screened> submit(Batch batch) {
    Optional<Receipt> refusal = clock.refusal(batch.epoch());
    if (refusal.isPresent()) {
      return CompletableFuture.completedFuture(Screened.untaken(refusal.get()));
    }
    return window
        .run(batch.parcels().stream().mapToLong(Parcel::length).sum(), () -> take(batch))
        .thenApply(Screened::of);
  }

  private CompletableFuture<Receipt> take(Batch batch) {
    Receipt own = holder.hold(batch);
    // A replay's fast feeds are meant to wait for its slowest.
    if (!clock.hasDeadlines() && !clock.beyondSlowestFeed(batch.epoch())) {
      stall.note(own == Receipt.OVERLOADED);
    }
    if (own != Receipt.HELD) {
      return CompletableFuture.completedFuture(own);
    }
    return replicator.copy(batch).thenApply(copied -> copied ? Receipt.HELD : Receipt.RETRY);
  }

  private Screened count(Batch batch, Screened answer) {
    metrics.received(batch, answer.receipt());
    return answer;
  }
}
