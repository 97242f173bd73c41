package throng.gateway.read;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import throng.model.Epochs;
import throng.model.Manifest;
import throng.model.Node;
import throng.model.Placement;
import throng.net.loop.Loop;
import throng.protocol.ReplicaReader;

/**
 * Knows which servers have each new manifest. The gateway learns of one from the quickest of all
 * servers, but a server answers for a block only once it has the manifest itself. A read that set
 * out at once would find the block's homes empty-handed, and walk on in vain.
 */
final class ManifestPropagation {
  /** Then reads go ahead all the same: the homes may be dead, and substitutes have the blocks. */
  private static final long MAX_WAIT_MILLIS = 1000;

  /** Time for another proxy, or the servers themselves, to pass on what a dying leader began. */
  private static final long SPREADING_MILLIS = 5000;

  private static final long RETRY_MILLIS = 100;

  private record Pending(List<List<Node>> homes, CompletableFuture<Void> readable) {}

  private final Loop loop;
  private final Map<String, Long> shown = new HashMap<>();
  private final NavigableMap<Long, Pending> pending = new TreeMap<>();
  private long expected = Epochs.NONE;
  private long readableThrough = Epochs.NONE;

  /** Later epochs may still be on their way to some servers. */
  private long spreadThrough = Epochs.NONE;

  ManifestPropagation(Loop loop) {
    this.loop = loop;
  }

  /** The newest epoch whose manifest a server has shown. */
  long shownBy(Node server) {
    return shown.getOrDefault(server.name(), Epochs.NONE);
  }

  /** Starts to wait for one home of each partition to show a new epoch. */
  void expect(Manifest manifest, ReplicaReader replicas) {
    long epoch = manifest.epoch();
    List<List<Node>> homes =
        manifest.blocks().keySet().stream()
            .map(partition -> replicas.rank(partition, replicas.placement().span(epoch)))
            .map(ranking -> ranking.subList(0, Math.min(Placement.COPIES, ranking.size())))
            .toList();
    // Neither is this far unless the history has changed.
    readableThrough = Math.min(readableThrough, epoch - 1);
    spreadThrough = Math.min(spreadThrough, epoch - 1);
    expected = epoch;
    pending.put(epoch, new Pending(homes, new CompletableFuture<>()));
    loop.schedule(MAX_WAIT_MILLIS, () -> release(epoch));
    loop.schedule(SPREADING_MILLIS, () -> spreadThrough = Math.max(spreadThrough, epoch));
  }

  /** Forgets the history, and lets the reads that wait for it go on. */
  void clear() {
    shown.clear();
    expected = Epochs.NONE;
    List<Pending> waiting = List.copyOf(pending.values());
    pending.clear();
    waiting.forEach(epoch -> epoch.readable.complete(null));
  }

  void show(Node server, long epoch) {
    shown.merge(server.name(), epoch, Math::max);
    for (var entry : pending.headMap(epoch, true).descendingMap().entrySet()) {
      if (entry.getValue().homes.stream().allMatch(homes -> anyShown(homes, entry.getKey()))) {
        release(entry.getKey());
        return;
      }
    }
  }

  /**
   * Makes a read of published epochs up to {@code last} once it is worth trying, and again if it
   * fails while that epoch's manifest may still be spreading.
   */
  <T> CompletableFuture<T> read(long last, Supplier<CompletableFuture<T>> read) {
    return readable(last)
        .thenCompose(
            ready -> {
              if (last <= spreadThrough || last > expected) {
                return read.get();
              }
              return read.get()
                  .exceptionallyCompose(failure -> pause().thenCompose(over -> read(last, read)));
            });
  }

  private CompletableFuture<Void> pause() {
    CompletableFuture<Void> over = new CompletableFuture<>();
    loop.schedule(RETRY_MILLIS, () -> over.complete(null));
    return over;
  }

  private CompletableFuture<Void> readable(long epoch) {
    Map.Entry<Long, Pending> next = epoch > readableThrough ? pending.ceilingEntry(epoch) : null;
    return next == null ? CompletableFuture.completedFuture(null) : next.getValue().readable;
  }

  private boolean anyShown(List<Node> servers, long epoch) {
    return servers.stream().anyMatch(server -> shownBy(server) >= epoch);
  }

  private void release(long epoch) {
    readableThrough = Math.max(readableThrough, epoch);
    while (!pending.isEmpty() && pending.firstKey() <= epoch) {
      pending.pollFirstEntry().getValue().readable.complete(null);
    }
  }
}
