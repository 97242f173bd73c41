package throng.proxy.holding;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.MultimapBuilder;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import throng.proxy.memory.BufferPool;
import throng.proxy.memory.MemoryAccount.Claim;
import throng.proxy.peers.PeerClient;
import throng.proxy.peers.Stragglers;
import throng.proxy.wire.ProxyProtocol;
import throng.proxy.wire.ProxyProtocol.Duty;
import throng.proxy.wire.ProxyProtocol.Mirror;
import throng.proxy.wire.ProxyProtocol.Pull;
import throng.proxy.wire.ProxyProtocol.Relayed;
import throng.proxy.wire.ProxyProtocol.TallyTask;

/** Fetches the parcels of one frozen epoch that this proxy lacks, to tally or to stand by. */
final class ParcelFetcher {
  private final HeldEpoch reports;
  private final PeerClient peers;
  private final Stragglers stragglers;
  private final BufferPool pool;
  private final Map<Fetch, CompletableFuture<Void>> fetches = new HashMap<>();

  private record Fetch(String source, List<Integer> shards) {}

  ParcelFetcher(HeldEpoch reports, PeerClient peers, Stragglers stragglers, BufferPool pool) {
    this.pool = pool;
    this.reports = reports;
    this.peers = peers;
    this.stragglers = stragglers;
  }

  /**
   * Fetches what a task's sources have, and gives those that failed or were late. A receipt means
   * two sites, so one is not waited for, unless another is in doubt.
   */
  CompletableFuture<Set<String>> unite(TallyTask task) {
    ListMultimap<String, Integer> wanted =
        MultimapBuilder.linkedHashKeys().arrayListValues().build();
    for (Duty duty : task.duties()) {
      duty.sources().stream()
          .filter(source -> mayAdd(source, duty))
          .forEach(source -> wanted.put(source, duty.shard()));
    }
    Set<String> unreached = new TreeSet<>(wanted.keySet());
    Map<String, CompletableFuture<?>> pulls = new LinkedHashMap<>();
    // One source goes first, since the others mostly have what it has.
    CompletableFuture<Void> othersTurn = new CompletableFuture<>();
    for (String source : wanted.keySet()) {
      Supplier<CompletableFuture<?>> pull =
          () ->
              pullOnce(new Fetch(source, wanted.get(source)), task.sealer())
                  .thenRun(() -> unreached.remove(source));
      pulls.put(
          source,
          pulls.isEmpty()
              ? stragglers
                  .ifLate(pull.get(), () -> othersTurn.complete(null))
                  .whenComplete((done, failure) -> othersTurn.complete(null))
              : othersTurn.thenCompose(turn -> pull.get()));
    }
    return stragglers.among(pulls, task.doubtful()).thenApply(late -> new TreeSet<>(unreached));
  }

  private boolean mayAdd(String source, Duty duty) {
    List<Long> strays = duty.strays().get(source);
    return strays == null || !reports.shards().get(duty.shard()).hasAll(strays);
  }

  /** Completes once this proxy has the very sets of parcels that another has tallied. */
  CompletableFuture<Void> mirror(Mirror mirror) {
    List<Integer> lacking = List.copyOf(lacking(mirror).keySet());
    return lacking.isEmpty()
        ? completedFuture(null)
        : pullOnce(new Fetch(mirror.tallier(), lacking), mirror.sealer())
            .thenCompose(done -> singleOut(mirror));
  }

  /** This proxy may have other parcels besides, so the tallier says which are the ones. */
  private CompletableFuture<Void> singleOut(Mirror mirror) {
    SortedMap<Integer, Long> unclear = lacking(mirror);
    Mirror question = new Mirror(mirror.epoch(), mirror.sealer(), mirror.tallier(), unclear);
    return unclear.isEmpty()
        ? completedFuture(null)
        : peers
            .work(mirror.tallier(), ProxyProtocol.LIST_PARCELS, question)
            .thenAccept(
                list ->
                    list.fingerprints()
                        .forEach((shard, parcels) -> reports.shards().get(shard).name(parcels)));
  }

  private SortedMap<Integer, Long> lacking(Mirror mirror) {
    return new TreeMap<>(
        Maps.filterEntries(
            mirror.digests(),
            wanted -> reports.shards().get(wanted.getKey()).asOf(wanted.getValue()).isEmpty()));
  }

  /** A sealer that keeps trying must not fill a slow link with the same request. */
  private CompletableFuture<Void> pullOnce(Fetch fetch, String sealer) {
    CompletableFuture<Void> call = fetches.get(fetch);
    if (call == null || call.isDone()) {
      call = pull(fetch.source, sealer, new TreeSet<>(fetch.shards));
      fetches.put(fetch, call);
    }
    return call;
  }

  private CompletableFuture<Void> pull(String source, String sealer, SortedSet<Integer> wanted) {
    Pull pull =
        new Pull(
            reports.epoch(),
            new TreeMap<>(Maps.asMap(wanted, shard -> reports.shards().get(shard).fingerprints())));
    return peers
        .work(source, ProxyProtocol.PULL, pull)
        // The sealer has heard from both ends, so it gets round a link that is cut between them.
        .exceptionallyCompose(
            failure -> peers.work(sealer, ProxyProtocol.RELAY, new Relayed(source, pull)))
        .thenCompose(
            batch -> {
              // Whoever asked may have given up, and the epoch be gone.
              if (reports.isReleased()) {
                return CompletableFuture.<Void>completedFuture(null);
              }
              long length = batch.parcels().stream().mapToLong(each -> each.rows().length).sum();
              if (!pool.fitsArena(Claim.PARCELS, length)) {
                throw ScanRunner.noRoom("those parcels");
              }
              batch.parcels().forEach(reports::add);
              return length < ProxyProtocol.PULL_BYTES
                  ? CompletableFuture.<Void>completedFuture(null)
                  : pull(
                      source, sealer, wanted.tailSet(Iterables.getLast(batch.parcels()).shard()));
            });
  }
}
