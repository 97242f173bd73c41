package throng.proxy.intake;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import throng.client.wire.Batch;
import throng.client.wire.Parcel;
import throng.client.wire.Receipt;
import throng.client.wire.Rows;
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

  /** Or so many times as long as the usual copy, while the links are full. */
  private static final int TIMES_LATER = 3;

  /** After so many, the feed tries another proxy. Each further try adds to an overload. */
  private static final int MAX_HOLDERS = 4;

  private final String self;
  private final Loop loop;
  private final PeerClient peers;
  private final ThinLinks thinLinks;
  private final CopyWindow window;
  private final LinkQueues queues;

  /** The holder of each copy that is late. */
  private final Multiset<Node> overdue = HashMultiset.create();

  private final IntFunction<List<String>> tableHolders;
  private final OwedCopies owed;

  /** The holders to which an owed batch is on its way. */
  private final Set<Node> repaid = new HashSet<>();

  /** {@code tableHolders} gives the proxies that the last decision names for a shard. */
  ParcelReplicator(
      NodeContext context,
      PeerClient peers,
      IntFunction<List<String>> tableHolders,
      CopyWindow window,
      LinkQueues queues,
      BooleanSupplier sealing) {
    this.window = window;
    this.queues = queues;
    this.tableHolders = tableHolders;
    this.peers = peers;
    loop = context.loop();
    self = context.self().name();
    owed = new OwedCopies(loop);
    thinLinks =
        new ThinLinks(context, peers, () -> window.queuedMillis() == 0 && !sealing.getAsBoolean());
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
      if (tried.isEmpty()) {
        oweIfPassedOver(batch.epoch(), parcel, holder);
      }
      shares.computeIfAbsent(holder, unused -> new ArrayList<>()).add(parcel);
    }
    CompletableFuture<Boolean> all = completedFuture(true);
    for (Map.Entry<Node, List<Parcel>> share : shares.entrySet()) {
      all =
          all.thenCombine(
              copyTo(share.getKey(), new Batch(batch.epoch(), share.getValue()), tried),
              Boolean::logicalAnd);
    }
    owed.holders().forEach(this::repay);
    return all;
  }

  /** Those are the proxy that should have the shard, and, until it has the table, those that do. */
  private void oweIfPassedOver(long epoch, Parcel parcel, Node chosen) {
    List<Node> order = peers.shards().preference(parcel.shard());
    List<String> withTable = tableHolders.apply(parcel.shard());
    Stream.concat(
            order.stream().filter(node -> peers.shards().sites().apart(self, node.name())).limit(1),
            order.stream().filter(node -> withTable.contains(node.name())))
        .filter(node -> !node.equals(chosen) && !node.name().equals(self))
        .distinct()
        .filter(node -> peers.inContact(node.name()))
        .forEach(node -> owed.add(node, epoch, parcel));
  }

  /** One batch at a time, and only while the holder is prompt, so that a thin link gets no more. */
  private void repay(Node holder) {
    if (peers.up(holder) && !overdue.contains(holder) && !repaid.contains(holder)) {
      owed.take(holder)
          .ifPresent(
              batch -> {
                repaid.add(holder);
                loop.when(
                    send(holder, batch, () -> {}),
                    receipt -> {
                      repaid.remove(holder);
                      repay(holder);
                    },
                    failure -> repaid.remove(holder));
              });
    }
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
    Runnable onSlow =
        () -> {
          if (tried.isEmpty() && !congested()) {
            loop.when(substitutes.get(), held -> completeIf(held, copied), failure -> {});
          }
        };
    loop.when(
        send(holder, batch, onSlow)
            .handle((receipt, failure) -> receipt == Receipt.HELD)
            .thenCompose(held -> held ? completedFuture(true) : substitutes.get()),
        copied::complete,
        copied::completeExceptionally);
    return copied;
  }

  private CompletableFuture<Receipt> send(Node holder, Batch batch, Runnable onSlow) {
    CompletableFuture<Receipt> call = peers.call(holder, ProxyProtocol.HOLD, batch);
    long bytes = batch.parcels().stream().mapToLong(parcel -> parcel.rows().length).sum();
    thinLinks.time(holder, bytes, call);
    queues.add(holder, bytes / Rows.BYTES, call);
    loop.when(call, receipt -> repay(holder), failure -> {});
    return loop.hedged(
        call,
        Math.max(peers.hedgeMillis(HEDGE_MILLIS), TIMES_LATER * window.usualMillis()),
        () -> {
          overdue.add(holder);
          loop.when(call, late -> overdue.remove(holder), failure -> overdue.remove(holder));
          onSlow.run();
        });
  }

  private static void completeIf(boolean held, CompletableFuture<Boolean> copied) {
    if (held) {
      copied.complete(true);
    }
  }
}
