package throng.proxy.holding;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import throng.client.Verdict;
import throng.client.wire.FeedProtocol.Ask;
import throng.client.wire.FeedProtocol.Ruling;
import throng.client.wire.FeedProtocol.Rulings;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.proxy.decisions.Decision;
import throng.proxy.decisions.LedgerState;
import throng.proxy.metrics.ProxyMetrics;
import throng.proxy.phones.RowOutcomes;
import throng.proxy.wire.ProxyProtocol;

/** Keeps the verdicts of what this proxy scanned, for a while after each epoch is decided. */
public final class RulingStore {
  private static final long KEEP_MILLIS = 90_000;

  /** Feeds have asked for their verdicts this long after they are ready. */
  private static final long COLLECT_MILLIS = 3000;

  private final String self;
  private final Loop loop;
  private final ProxyMetrics metrics;
  private final NavigableMap<Long, Ruled> ruled = new TreeMap<>();

  /** Rulings by shard, then by feed. */
  private record ShardRulings(Map<Integer, Map<Long, Ruling>> byShard) {}

  /** For each shard, the rulings that its own are among. */
  private record Ruled(
      long openedAt, long at, Map<Integer, CompletableFuture<ShardRulings>> shards) {}

  public RulingStore(NodeContext context, ProxyMetrics metrics) {
    this.metrics = metrics;
    self = context.self().name();
    loop = context.loop();
    context.router().on(ProxyProtocol.RULE, this::rule);
  }

  /**
   * The shards that this proxy tallied are ruled on first: the others may still be being scanned.
   */
  void add(
      Decision decision, long openedAt, Map<Integer, CompletableFuture<RowOutcomes>> outcomes) {
    Map<Integer, CompletableFuture<ShardRulings>> shards = new HashMap<>();
    for (boolean tallied : List.of(true, false)) {
      Map<Integer, CompletableFuture<RowOutcomes>> some =
          Map.copyOf(
              Maps.filterKeys(
                  outcomes,
                  shard -> (decision.shards().get(shard).holders().indexOf(self) == 0) == tallied));
      if (!some.isEmpty()) {
        CompletableFuture<ShardRulings> rules =
            CompletableFuture.allOf(some.values().toArray(CompletableFuture[]::new))
                .thenCompose(scanned -> loop.offload(() -> rule(decision, some, tallied)))
                .exceptionally(failure -> new ShardRulings(Map.of()));
        some.keySet().forEach(shard -> shards.put(shard, rules));
      }
    }
    ruled.put(decision.epoch(), new Ruled(openedAt, loop.elapsedMillis(), shards));
  }

  void forgetOld() {
    while (ruled.size() > LedgerState.RECENT
        || (!ruled.isEmpty()
            && loop.elapsedMillis() - ruled.firstEntry().getValue().at > KEEP_MILLIS)) {
      ruled.pollFirstEntry();
    }
  }

  /** Whether feeds may yet ask about an epoch that was opened by some moment. */
  boolean awaited(long openedBy) {
    long collected = loop.elapsedMillis() - COLLECT_MILLIS;
    return ruled.values().stream()
        .anyMatch(epoch -> epoch.openedAt <= openedBy && epoch.at >= collected);
  }

  /** The rulings that this proxy can prove from what it held. */
  public CompletableFuture<Rulings> rule(Ask ask) {
    Ruled epoch = ruled.get(ask.epoch());
    List<CompletableFuture<ShardRulings>> needed =
        epoch == null
            ? List.of()
            : ask.shards().stream()
                .flatMap(shard -> Stream.ofNullable(epoch.shards.get(shard)))
                .distinct()
                .toList();
    return CompletableFuture.allOf(needed.toArray(CompletableFuture[]::new))
        .thenApply(
            done -> {
              List<Ruling> rulings = new ArrayList<>();
              for (CompletableFuture<ShardRulings> rules : needed) {
                for (int shard : ask.shards()) {
                  Map<Long, Ruling> byFeed = rules.join().byShard.get(shard);
                  if (byFeed != null) {
                    rulings.add(byFeed.getOrDefault(ask.feed(), Ruling.nothing(shard)));
                  }
                }
              }
              return new Rulings(rulings);
            });
  }

  private ShardRulings rule(
      Decision decision, Map<Integer, CompletableFuture<RowOutcomes>> outcomes, boolean tallied) {
    BitSet dense = new BitSet();
    decision.denseTiles().forEach(dense::set);
    long[] totals = new long[Verdict.values().length];
    Map<Integer, Map<Long, Ruling>> byShard = new HashMap<>();
    outcomes.forEach((shard, rows) -> byShard.put(shard, rows.join().rule(dense, totals)));
    if (tallied) {
      metrics.ruled(totals);
    }
    return new ShardRulings(byShard);
  }
}
