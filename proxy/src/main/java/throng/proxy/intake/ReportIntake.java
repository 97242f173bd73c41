package throng.proxy.intake;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import throng.client.wire.Batch;
import throng.client.wire.FeedProtocol;
import throng.client.wire.Parcel;
import throng.client.wire.Receipt;
import throng.model.Epochs;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.Place;
import throng.net.CallException;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.net.rpc.Empty;
import throng.proxy.clock.ClusterClock;
import throng.proxy.holding.ReportHolder;
import throng.proxy.metrics.ProxyMetrics;
import throng.proxy.peers.PeerClient;
import throng.proxy.places.PlaceFinder;
import throng.proxy.wire.ProxyProtocol;
import throng.proxy.wire.ProxyProtocol.Copy;

/**
 * Takes a feed's batch: reduces it, holds it, and copies each parcel to one other proxy. That is
 * the first in the shard's order that answers, so a receipt always means two copies.
 */
public final class ReportIntake {
  /** A holder that takes longer than this is given a substitute. */
  private static final long HEDGE_MILLIS = 200;

  private final Loop loop;
  private final Parameters parameters;
  private final ClusterClock clock;
  private final PeerClient peers;
  private final ReportHolder holder;
  private final ProxyMetrics metrics;
  private final ReportReducer reducer;
  private PlaceFinder places;

  public ReportIntake(
      NodeContext context,
      ClusterClock clock,
      PeerClient peers,
      ReportHolder holder,
      ProxyMetrics metrics) {
    this.clock = clock;
    this.peers = peers;
    this.holder = holder;
    this.metrics = metrics;
    loop = context.loop();
    parameters = context.settings().parameters();
    reducer = new ReportReducer(parameters);
    places = new PlaceFinder(parameters.grid(), List.of());
    int middle = (int) (parameters.epochMillis() / 2);
    context.router().on(FeedProtocol.SUBMIT, this::receive);
    context.router().on(FeedProtocol.SUBMIT_UNTIMED, batch -> receive(batch.widen(middle)));
    context
        .router()
        .answer(
            FeedProtocol.LATENESS,
            lateness -> {
              metrics.late(lateness);
              return Empty.VALUE;
            });
  }

  public void adopt(List<Place> named) {
    places = new PlaceFinder(parameters.grid(), named);
  }

  private CompletableFuture<Receipt> receive(Batch batch) {
    return submit(batch).thenApply(receipt -> count(batch, receipt));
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
    long slot = parameters.epochs().slot(epoch);
    List<Parcel> reduced =
        batch.parcels().stream().map(parcel -> reducer.reduce(parcel, places, slot)).toList();
    Copy copy = new Copy(places.newest(), new Batch(epoch, reduced));
    Receipt own = holder.hold(copy);
    if (own != Receipt.HELD) {
      return CompletableFuture.completedFuture(own);
    }
    return copy(copy, Set.of()).thenApply(copied -> copied ? Receipt.HELD : Receipt.RETRY);
  }

  /** Copies each parcel to a proxy not yet tried, and says whether all were. */
  private CompletableFuture<Boolean> copy(Copy copy, Set<Node> tried) {
    List<Node> candidates = new ArrayList<>(peers.others());
    candidates.removeIf(node -> tried.contains(node) || !peers.up(node));
    if (candidates.isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    Map<Node, List<Parcel>> shares = new LinkedHashMap<>();
    for (Parcel parcel : copy.batch().parcels()) {
      for (Node node : peers.shards().preference(parcel.shard())) {
        if (candidates.contains(node)) {
          shares.computeIfAbsent(node, unused -> new ArrayList<>()).add(parcel);
          break;
        }
      }
    }
    CompletableFuture<Boolean> all = CompletableFuture.completedFuture(true);
    for (Map.Entry<Node, List<Parcel>> share : shares.entrySet()) {
      Copy part = new Copy(copy.newestPlace(), new Batch(copy.batch().epoch(), share.getValue()));
      all = all.thenCombine(new Copying(part, share.getKey(), tried).start(), Boolean::logicalAnd);
    }
    return all;
  }

  private Receipt count(Batch batch, Receipt receipt) {
    metrics.received(batch, receipt);
    return receipt;
  }

  /** A copy to one proxy, raced against a substitute if that proxy fails or is slow. */
  private final class Copying {
    private final CompletableFuture<Boolean> copied = new CompletableFuture<>();
    private final Copy copy;
    private final Node to;
    private final Set<Node> tried;
    private boolean substituted;
    private int failures;

    Copying(Copy copy, Node to, Set<Node> triedBefore) {
      this.copy = copy;
      this.to = to;
      tried = new HashSet<>(triedBefore);
      tried.add(to);
    }

    CompletableFuture<Boolean> start() {
      long timeout = parameters.clock().timeoutMillis(HEDGE_MILLIS);
      loop.when(
          loop.hedged(peers.call(to, ProxyProtocol.HOLD, copy), timeout, this::substitute),
          receipt -> end(receipt == Receipt.HELD),
          failure -> end(false));
      return copied;
    }

    private void end(boolean held) {
      if (held || ++failures == 2) {
        copied.complete(held);
      }
      substitute();
    }

    private void substitute() {
      if (!substituted && !copied.isDone()) {
        substituted = true;
        loop.when(copy(copy, tried), this::end, failure -> end(false));
      }
    }
  }
}
