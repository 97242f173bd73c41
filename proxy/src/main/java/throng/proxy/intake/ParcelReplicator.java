package throng.proxy.intake;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

  /** After so many, the feed tries another proxy. Each further try adds to an overload. */
  private static final int MAX_HOLDERS = 4;

  private final Loop loop;
  private final PeerClient peers;
  private final ThinLinks thinLinks;

  /** The holder of each copy that is late. */
  private final Multiset<Node> overdue = HashMultiset.create();

  ParcelReplicator(NodeContext context, PeerClient peers) {
    this.peers = peers;
    loop = context.loop();
    thinLinks = new ThinLinks(context, peers);
  }

  Set<String> onThinLinks() {
    return thinLinks.thin();
  }

  /** Gives whether every parcel has a second copy. */
  CompletableFuture<Boolean> copy(Batch batch) {
    return copy(batch, Set.of());
  }

  private CompletableFuture<Boolean> copy(Batch batch, Set<Node> tried) {
    List<Node> candidates = peers.apart().stream().filter(node -> !tried.contains(node)).toList();
    if (candidates.isEmpty() || tried.size() >= MAX_HOLDERS) {
      return completedFuture(false);
    }
    // More copies would only lengthen the queue before a holder that is behind.
    boolean congested = congested();
    Comparator<Node> promptFirst =
        Comparator.comparing(node -> !congested && overdue.contains(node));
    Map<Node, List<Parcel>> shares = new LinkedHashMap<>();
    for (Parcel parcel : batch.parcels()) {
      Node holder =
          peers.shards().preference(parcel.shard()).stream()
              .filter(candidates::contains)
              .min(promptFirst)
              .orElseThrow();
      shares.computeIfAbsent(holder, unused -> new ArrayList<>()).add(parcel);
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

  /** When most holders are late, the cause is load, and substitutes would only add to it. */
  private boolean congested() {
    int late = overdue.elementSet().size();
    return late > 1 && 2L * late > peers.apart().size();
  }

  /**
   * Races a holder against its substitutes, which are tried once it fails, or the first is slow.
   */
  private CompletableFuture<Boolean> copyTo(Node holder, Batch batch, Set<Node> tried) {
    CompletableFuture<Boolean> copied = new CompletableFuture<>();
    Supplier<CompletableFuture<Boolean>> substitutes =
        Suppliers.memoize(() -> copy(batch, Sets.union(tried, Set.of(holder))));
    CompletableFuture<Receipt> call = peers.call(holder, ProxyProtocol.HOLD, batch);
    long bytes = batch.parcels().stream().mapToLong(parcel -> parcel.rows().length).sum();
    thinLinks.time(holder, bytes, call);
    Runnable onSlow =
        () -> {
          overdue.add(holder);
          loop.when(call, late -> overdue.remove(holder), failure -> overdue.remove(holder));
          if (tried.isEmpty() && !congested()) {
            loop.when(substitutes.get(), held -> completeIf(held, copied), failure -> {});
          }
        };
    loop.when(
        loop.hedged(call, peers.hedgeMillis(HEDGE_MILLIS), onSlow)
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
