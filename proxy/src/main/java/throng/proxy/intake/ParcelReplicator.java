package throng.proxy.intake;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import throng.client.wire.Batch;
import throng.client.wire.Parcel;
import throng.client.wire.Receipt;
import throng.model.Node;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.proxy.peers.PeerClient;
import throng.proxy.wire.ProxyProtocol;

/**
 * Copies each parcel to a proxy in another site: the first in its shard's order that takes it in
 * time.
 */
final class ParcelReplicator {
  /** A holder that takes longer than this is given a substitute. */
  private static final long HEDGE_MILLIS = 200;

  private final String self;
  private final Loop loop;
  private final PeerClient peers;
  private final long hedgeMillis;

  ParcelReplicator(NodeContext context, PeerClient peers) {
    this.peers = peers;
    self = context.self().name();
    loop = context.loop();
    hedgeMillis = context.settings().parameters().clock().timeoutMillis(HEDGE_MILLIS);
  }

  /** Gives whether every parcel has a second copy. */
  CompletableFuture<Boolean> copy(Batch batch) {
    return copy(batch, Set.of());
  }

  private CompletableFuture<Boolean> copy(Batch batch, Set<Node> tried) {
    List<Node> candidates = new ArrayList<>(peers.others());
    candidates.removeIf(
        node ->
            tried.contains(node)
                || !peers.up(node)
                || !peers.shards().sites().apart(self, node.name()));
    Map<Node, List<Parcel>> shares = new LinkedHashMap<>();
    for (Parcel parcel : batch.parcels()) {
      Optional<Node> holder =
          peers.shards().preference(parcel.shard()).stream()
              .filter(candidates::contains)
              .findFirst();
      if (holder.isEmpty()) {
        return completedFuture(false);
      }
      shares.computeIfAbsent(holder.get(), unused -> new ArrayList<>()).add(parcel);
    }
    CompletableFuture<Boolean> all = completedFuture(true);
    for (Map.Entry<Node, List<Parcel>> share : shares.entrySet()) {
      all =
          all.thenCombine(
              copyTo(share.getKey(), new Batch(batch.epoch(), share.getValue()), tried),
              Boolean::logicalAnd);
    }
    return all;
  }

  /** Races a holder against its substitutes, which are tried once it fails or is slow. */
  private CompletableFuture<Boolean> copyTo(Node holder, Batch batch, Set<Node> tried) {
    CompletableFuture<Boolean> copied = new CompletableFuture<>();
    Supplier<CompletableFuture<Boolean>> substitutes =
        Suppliers.memoize(() -> copy(batch, Sets.union(tried, Set.of(holder))));
    Runnable onSlow =
        () -> loop.when(substitutes.get(), held -> completeIf(held, copied), failure -> {});
    loop.when(
        loop.hedged(peers.call(holder, ProxyProtocol.HOLD, batch), hedgeMillis, onSlow)
            .handle((receipt, failure) -> receipt == Receipt.HELD)
            .thenCompose(held -> held ? completedFuture(true) : substitutes.get()),
        copied::complete,
        copied::completeExceptionally);
    return copied;
  }

  private static void completeIf(boolean held, CompletableFuture<Boolean> copied) {
    if (held) {
      copied.complete(true);
    }
  }
}
