package throng.proxy.holding;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import throng.client.wire.FeedProtocol.Ask;
import throng.client.wire.FeedProtocol.Ruling;
import throng.client.wire.FeedProtocol.Rulings;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.proxy.decisions.Decision;
import throng.proxy.decisions.LedgerState;
import throng.proxy.wire.ProxyProtocol;

/** Keeps the verdicts of what this proxy held, for a while after each epoch is decided. */
public final class RulingStore {
  private static final long KEEP_MILLIS = 90_000;

  /** Feeds have asked for their verdicts this long after they are ready. */
  private static final long COLLECT_MILLIS = 3000;

  private final Loop loop;
  private final NavigableMap<Long, Ruled> ruled = new TreeMap<>();

  /** By shard, then by feed. */
  private record Ruled(
      long openedAt, long at, CompletableFuture<Map<Integer, Map<Long, Ruling>>> rulings) {}

  public RulingStore(NodeContext context) {
    loop = context.loop();
    context.router().on(ProxyProtocol.RULE, this::rule);
  }

  void add(Decision decision, HeldEpoch reports) {
    ruled.put(
        decision.epoch(),
        new Ruled(reports.openedAt(), loop.elapsedMillis(), reports.rule(decision)));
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
    if (epoch == null) {
      return CompletableFuture.completedFuture(new Rulings(List.of()));
    }
    return epoch.rulings.thenApply(
        shards ->
            new Rulings(
                ask.shards().stream()
                    .filter(shards::containsKey)
                    .map(
                        shard ->
                            shards
                                .getOrDefault(shard, Map.of())
                                .getOrDefault(ask.feed(), Ruling.nothing(shard)))
                    .toList()));
  }
}
