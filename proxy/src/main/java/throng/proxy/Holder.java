package throng.proxy;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import throng.client.wire.Batch;
import throng.client.wire.FeedProtocol.Ask;
import throng.client.wire.FeedProtocol.Ruling;
import throng.client.wire.FeedProtocol.Rulings;
import throng.client.wire.Receipt;
import throng.client.wire.Shards;
import throng.model.Epochs;
import throng.model.Grid;
import throng.net.CallException;
import throng.net.Empty;
import throng.net.Loop;
import throng.net.NodeContext;
import throng.net.Router;
import throng.proxy.ProxyProtocol.Copy;
import throng.proxy.ProxyProtocol.Freeze;
import throng.proxy.ProxyProtocol.Inventory;

/** Holds reports until their epoch is decided, and their verdicts for a while after. */
final class Holder {
  private static final int MAX_EPOCHS = 128;
  private static final long RULINGS_MILLIS = 90_000;

  /** Feeds have asked for their verdicts this long after they are ready. */
  private static final long COLLECT_MILLIS = 3000;

  /** A process that stands still this long may miss all of an epoch's grace. */
  private static final long STALL_MILLIS = 1000;

  private final Loop loop;
  private final Grid grid;
  private final ClusterClock clock;
  private final Peers peers;
  private final Dockets dockets;
  private final long maxBytes;
  private final long startedAt;
  private final BufferPool buffers = new BufferPool();
  private final NavigableMap<Long, HeldEpoch> held = new TreeMap<>();
  private final NavigableMap<Long, Ruled> ruled = new TreeMap<>();
  private long frozenThrough = Epochs.NONE;
  private long runningAt;

  /** By shard, then by feed. */
  private record Ruled(
      long openedAt, long at, CompletableFuture<Map<Integer, Map<Long, Ruling>>> rulings) {}

  /** It refuses reports while it holds {@code maxBytes} of them. */
  Holder(NodeContext context, ClusterClock clock, Peers peers, Dockets dockets, long maxBytes) {
    this.clock = clock;
    this.peers = peers;
    this.dockets = dockets;
    this.maxBytes = maxBytes;
    loop = context.loop();
    grid = context.settings().parameters().grid();
    startedAt = loop.elapsedMillis();
    runningAt = startedAt;
    Router router = context.router();
    router.answer(ProxyProtocol.HOLD, this::hold);
    router.answer(ProxyProtocol.FREEZE, this::freeze);
    router.answer(
        ProxyProtocol.PULL, pull -> new Batch(pull.epoch(), frozen(pull.epoch()).parcels(pull)));
    router.on(ProxyProtocol.TALLY, task -> frozen(task.epoch()).tally(task.duties()));
    router.on(
        ProxyProtocol.UNITE,
        task -> frozen(task.epoch()).unite(task.duties()).thenApply(unreached -> Empty.VALUE));
    router.on(ProxyProtocol.RULE, this::rule);
  }

  long rows() {
    return held.values().stream().mapToLong(HeldEpoch::rows).sum();
  }

  /** The time since the first parcel of the oldest epoch came, or 0 if none is held. */
  long heldMillis() {
    return held.isEmpty() ? 0 : loop.elapsedMillis() - held.firstEntry().getValue().openedAt();
  }

  /** Whether nothing here could still be asked for soon. */
  boolean idle() {
    return !needed(Long.MAX_VALUE);
  }

  /**
   * Whether some reports or verdicts here may have had their other copy on a proxy that lost it.
   */
  boolean underReplicated() {
    return needed(peers.lastLossAt());
  }

  /** Whether an epoch that was opened by some moment could still be asked for. */
  private boolean needed(long openedBy) {
    long collected = loop.elapsedMillis() - COLLECT_MILLIS;
    return held.values().stream().anyMatch(epoch -> epoch.openedAt() <= openedBy)
        || ruled.values().stream()
            .anyMatch(epoch -> epoch.openedAt <= openedBy && epoch.at >= collected);
  }

  Receipt hold(Copy copy) {
    long epoch = copy.batch().epoch();
    if (epoch <= frozenThrough) {
      return Receipt.LATE;
    }
    if (!hasRoomFor(epoch)) {
      if (clock.hasDeadlines() && held.containsKey(epoch)) {
        held.get(epoch).markMissed();
      }
      return Receipt.OVERLOADED;
    }
    if (!copy.batch().parcels().isEmpty()) {
      held.computeIfAbsent(
              epoch, unused -> new HeldEpoch(epoch, grid, loop, peers, buffers.arena()))
          .add(copy);
    }
    return Receipt.HELD;
  }

  /** Turns the reports of decided epochs into verdicts, and forgets the reports. */
  void onDecided(Decided decided) {
    for (Decision decision : decided.recent()) {
      HeldEpoch epoch = held.remove(decision.epoch());
      if (epoch != null) {
        ruled.put(
            decision.epoch(),
            new Ruled(epoch.openedAt(), loop.elapsedMillis(), epoch.rule(decision)));
        epoch.release();
      }
    }
    forgetThrough(decided.lastEpoch());
  }

  /** Drops the reports of epochs that will never be sealed, and verdicts that are too old. */
  void forgetThrough(long epoch) {
    frozenThrough = Math.max(frozenThrough, epoch);
    held.headMap(epoch, true).values().forEach(HeldEpoch::release);
    held.headMap(epoch, true).clear();
    while (ruled.size() > Decided.RECENT
        || (!ruled.isEmpty()
            && loop.elapsedMillis() - ruled.firstEntry().getValue().at > RULINGS_MILLIS)) {
      ruled.pollFirstEntry();
    }
  }

  /**
   * To be called several times a second. Feeds could not deliver the last reports of an epoch that
   * ended while this process stood still.
   */
  void noticeStall() {
    long now = loop.elapsedMillis();
    if (clock.hasDeadlines() && now - runningAt >= STALL_MILLIS) {
      held.tailMap(frozenThrough, false)
          .forEach(
              (epoch, reports) -> {
                if (epoch < clock.current()) {
                  reports.markMissed();
                }
              });
    }
    runningAt = now;
  }

  /** The rulings that this proxy can prove from what it held. */
  CompletableFuture<Rulings> rule(Ask ask) {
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

  /**
   * Under the feed clock, time waits for the slowest feed. So epochs beyond that feed's reach get
   * only half the room, lest they fill what it needs to move on.
   */
  private boolean hasRoomFor(long epoch) {
    int shares = clock.beyondSlowestFeed(epoch) ? 2 : 1;
    long bytes = held.values().stream().mapToLong(HeldEpoch::bytes).sum();
    return bytes < maxBytes / shares
        && (held.size() < MAX_EPOCHS / shares || held.containsKey(epoch));
  }

  private Inventory freeze(Freeze freeze) {
    noticeStall();
    frozenThrough = Math.max(frozenThrough, freeze.through());
    long uptime = loop.elapsedMillis() - startedAt;
    Map.Entry<Long, HeldEpoch> oldest = held.higherEntry(freeze.after());
    if (oldest == null || oldest.getKey() > freeze.through()) {
      return new Inventory(
          Epochs.NONE,
          new long[Shards.COUNT],
          new int[Shards.COUNT],
          0,
          List.of(),
          0,
          uptime,
          false,
          dockets.all());
    }
    return oldest.getValue().inventory(uptime, dockets.all());
  }

  private HeldEpoch frozen(long epoch) {
    HeldEpoch found = held.get(epoch);
    if (found == null || epoch > frozenThrough) {
      throw new CallException(CallException.Code.UNAVAILABLE, "that epoch is not frozen here");
    }
    return found;
  }
}
