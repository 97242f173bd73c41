package throng.proxy.holding;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import throng.cloak.flows.BlindSpell;
import throng.cloak.flows.FlowTally;
import throng.model.Epochs;
import throng.model.flows.FlowPeriod;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.proxy.catalog.GeographyCache;
import throng.proxy.flows.FlowSchedule;
import throng.proxy.flows.ShardLegs;
import throng.proxy.wire.FlowProtocol;
import throng.proxy.wire.FlowProtocol.Closing;
import throng.proxy.wire.FlowProtocol.Legs;
import throng.proxy.wire.FlowProtocol.LegsRequest;

/** Counts a closed period's legs in the logs that this proxy has. No scan waits for that. */
final class FlowTallier {
  /** An hour and a day, each for its own shards and for those of a few lost holders. */
  private static final int REMEMBERED = 8;

  private static final long KEEP_MILLIS = 60_000;

  private final Loop loop;
  private final TableStore tables;
  private final GeographyCache geographies;

  /** All parts come from one pass over the logs, and are asked for one by one. */
  private final Cache<Work, CompletableFuture<List<Legs>>> recent =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(REMEMBERED).build();

  private record Work(Closing closing, List<Integer> held, List<Integer> lacking) {}

  FlowTallier(NodeContext context, TableStore tables, GeographyCache geographies) {
    this.tables = tables;
    this.geographies = geographies;
    loop = context.loop();
  }

  CompletableFuture<Legs> legs(LegsRequest request) {
    Closing closing = request.closing();
    Map<Integer, ShardLegs> logs = new TreeMap<>();
    List<Integer> lacking = new ArrayList<>();
    List<ShardLegs> retained = new ArrayList<>();
    for (int shard : request.shards()) {
      Optional<ShardLegs> kept = tables.retainLegs(shard);
      kept.ifPresent(retained::add);
      kept.filter(log -> log.throughMillis() >= closing.closesMillis())
          .filter(log -> log.keeps(closing.period()))
          .ifPresentOrElse(log -> logs.put(shard, log), () -> lacking.add(shard));
    }
    Work work = new Work(closing, List.copyOf(logs.keySet()), lacking);
    CompletableFuture<List<Legs>> parts = recent.getIfPresent(work);
    if (parts == null || parts.isCompletedExceptionally()) {
      parts =
          geographies
              .flows(closing.catalog())
              .thenCompose(schedule -> loop.offload(() -> count(work, schedule, logs)));
      recent.put(work, parts);
      loop.schedule(KEEP_MILLIS, () -> recent.invalidate(work));
    }
    return parts
        .whenComplete((all, failure) -> retained.forEach(ShardLegs::release))
        .thenApply(all -> all.get(request.part()).page(request.from(), FlowProtocol.PAGE_BYTES));
  }

  private static List<Legs> count(Work work, FlowSchedule schedule, Map<Integer, ShardLegs> logs) {
    FlowPeriod period = work.closing.period();
    long before =
        Math.min(work.closing.logsBeforeMillis(), period.untilSlot() * Epochs.SLOT_MILLIS);
    List<ShardLegs> counted =
        logs.values().stream().filter(log -> log.sinceMillis() < before).toList();
    // A younger log lacks the origins of some trips, and a younger flow place the starts of visits.
    long settled = period.followedFromSlot() * Epochs.SLOT_MILLIS;
    int whole =
        schedule.addsPlacesShortlyBefore(period)
            ? 0
            : (int) counted.stream().filter(log -> log.sinceMillis() <= settled).count();
    List<BlindSpell> blind =
        Stream.concat(
                Stream.of(schedule.beforePlacesOf(period)),
                counted.stream().flatMap(log -> log.blind().stream()))
            .distinct()
            .toList();
    return FlowTally.encodeAll(counted, (log, parts) -> log.count(schedule, period, parts)).stream()
        .map(part -> Legs.of(part, work.lacking, counted.size(), whole, blind))
        .toList();
  }
}
