package throng.proxy.holding;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import throng.client.wire.Batch;
import throng.client.wire.Receipt;
import throng.client.wire.Shards;
import throng.model.Epochs;
import throng.model.Grid;
import throng.net.CallException;
import throng.net.loop.Loop;
import throng.net.loop.StallDetector;
import throng.net.node.NodeContext;
import throng.net.rpc.Empty;
import throng.net.rpc.Router;
import throng.proxy.clock.ClusterClock;
import throng.proxy.decisions.Decision;
import throng.proxy.decisions.LedgerState;
import throng.proxy.peers.PeerClient;
import throng.proxy.wire.ProxyProtocol;
import throng.proxy.wire.ProxyProtocol.Copy;
import throng.proxy.wire.ProxyProtocol.Freeze;
import throng.proxy.wire.ProxyProtocol.Inventory;

/** Holds reports until their epoch is decided, and then hands them to the {@link RulingStore}. */
public final class ReportHolder {
  private static final int MAX_EPOCHS = 128;

  /** A process that stands still this long may miss all of an epoch's grace. */
  private static final long STALL_MILLIS = 1000;

  private final Loop loop;
  private final Grid grid;
  private final ClusterClock clock;
  private final PeerClient peers;
  private final Dockets dockets;
  private final long maxBytes;
  private final long startedAt;
  private final BufferPool buffers;
  private final NavigableMap<Long, HeldEpoch> held = new TreeMap<>();
  private final RulingStore rulings;
  private long frozenThrough = Epochs.NONE;
  private final StallDetector stalls;

  /** It refuses reports while it holds {@code maxBytes} of them. */
  public ReportHolder(
      NodeContext context,
      ClusterClock clock,
      PeerClient peers,
      Dockets dockets,
      RulingStore rulings,
      long maxBytes) {
    this.clock = clock;
    this.peers = peers;
    this.dockets = dockets;
    this.rulings = rulings;
    this.maxBytes = maxBytes;
    loop = context.loop();
    grid = context.settings().parameters().grid();
    buffers = new BufferPool(loop);
    startedAt = loop.elapsedMillis();
    stalls = new StallDetector(loop, STALL_MILLIS);
    Router router = context.router();
    router.answer(ProxyProtocol.HOLD, this::hold);
    router.answer(ProxyProtocol.FREEZE, this::freeze);
    router.answer(
        ProxyProtocol.PULL, pull -> new Batch(pull.epoch(), frozen(pull.epoch()).parcels(pull)));
    router.on(ProxyProtocol.TALLY, task -> frozen(task.epoch()).tally(task.duties()));
    router.on(
        ProxyProtocol.UNITE,
        task -> frozen(task.epoch()).unite(task.duties()).thenApply(unreached -> Empty.VALUE));
  }

  public long rows() {
    return held.values().stream().mapToLong(HeldEpoch::rows).sum();
  }

  /** The time since the first parcel of the oldest epoch came, or 0 if none is held. */
  public long heldMillis() {
    return held.isEmpty() ? 0 : loop.elapsedMillis() - held.firstEntry().getValue().openedAt();
  }

  /** Whether nothing here could still be asked for soon. */
  public boolean idle() {
    return !needed(Long.MAX_VALUE);
  }

  /**
   * Whether some reports or verdicts here may have had their other copy on a proxy that lost it.
   */
  public boolean underReplicated() {
    return needed(peers.lastLossAt());
  }

  /** Whether an epoch that was opened by some moment could still be asked for. */
  private boolean needed(long openedBy) {
    return held.values().stream().anyMatch(epoch -> epoch.openedAt() <= openedBy)
        || rulings.awaited(openedBy);
  }

  public Receipt hold(Copy copy) {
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
  public void onDecided(LedgerState ledgerState) {
    for (Decision decision : ledgerState.recent()) {
      HeldEpoch epoch = held.remove(decision.epoch());
      if (epoch != null) {
        rulings.add(decision, epoch);
        epoch.release();
      }
    }
    forgetThrough(ledgerState.lastEpoch());
  }

  /** Drops the reports of epochs that will never be sealed, and verdicts that are too old. */
  public void forgetThrough(long epoch) {
    frozenThrough = Math.max(frozenThrough, epoch);
    held.headMap(epoch, true).values().forEach(HeldEpoch::release);
    held.headMap(epoch, true).clear();
    rulings.forgetOld();
  }

  /**
   * To be called several times a second. Feeds could not deliver the last reports of an epoch that
   * ended while this process stood still.
   */
  public void noticeStall() {
    if (stalls.check() > 0 && clock.hasDeadlines()) {
      held.tailMap(frozenThrough, false)
          .forEach(
              (epoch, reports) -> {
                if (epoch < clock.current()) {
                  reports.markMissed();
                }
              });
    }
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
