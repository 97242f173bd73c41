package throng.proxy.holding;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import throng.client.wire.Shards;
import throng.net.loop.Loop;
import throng.proxy.decisions.Decision;
import throng.proxy.wire.ProxyProtocol.Mirror;

/**
 * Brings a holder that missed an epoch's close up to that decision. It has the old tables, and the
 * standby that replaced it keeps the parcels during its {@link TableRebuild}. Fetching those is far
 * quicker than any copy of the tables, which the next epoch would wait for.
 *
 * @param isBehind whether this proxy should make a shard's table, and still has the one before
 * @param make scans some shards whose parcels have come
 */
record MissedParcels(
    Loop loop, Tallier tallier, IntPredicate isBehind, Consumer<List<Integer>> make) {
  private static final long RETRY_MILLIS = 1000;

  /** A standby that has its tables, or took this proxy for dead, has let the parcels go. */
  private static final int TRIES = 4;

  /** Completes once it needs the epoch's reports no more. */
  CompletableFuture<Void> fetch(Decision decision) {
    Map<List<String>, SortedMap<Integer, Long>> byHolders = Maps.newLinkedHashMap();
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      Decision.Shard decided = decision.shards().get(shard);
      if (decided.holders().size() > 1 && isBehind.test(shard)) {
        byHolders
            .computeIfAbsent(decided.holders(), unused -> new TreeMap<>())
            .put(shard, decided.parcels());
      }
    }
    return CompletableFuture.allOf(
        Maps.transformEntries(
                byHolders,
                // The tallier passes the parcels on if the link to the standby is cut.
                (holders, digests) ->
                    fetch(
                        new Mirror(decision.epoch(), holders.get(0), holders.get(1), digests),
                        TRIES))
            .values()
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> fetch(Mirror wanted, int tries) {
    if (tries == 0 || behind(wanted).isEmpty()) {
      return completedFuture(null);
    }
    return tallier
        .mirror(wanted)
        .thenRun(() -> make.accept(behind(wanted)))
        .exceptionallyCompose(
            failure -> {
              CompletableFuture<Void> later = new CompletableFuture<>();
              loop.schedule(RETRY_MILLIS, () -> later.complete(null));
              return later.thenCompose(due -> fetch(wanted, tries - 1));
            });
  }

  private List<Integer> behind(Mirror wanted) {
    return wanted.digests().keySet().stream().filter(isBehind::test).toList();
  }
}
