package throng.proxy.holding;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Shards;
import throng.model.Node;
import throng.net.CallException;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.proxy.decisions.Decision;
import throng.proxy.peers.PeerClient;
import throng.proxy.phones.BufferPool;
import throng.proxy.phones.PhoneTable;
import throng.proxy.places.Visits;
import throng.proxy.wire.ProxyProtocol;
import throng.proxy.wire.ProxyProtocol.TablePart;
import throng.proxy.wire.ProxyProtocol.TableRequest;

/**
 * Copies the phone tables that this proxy should have and lacks, one at a time, and serves its own.
 * It should have a shard's if the last decision names it, or if feeds send that shard to it.
 *
 * <p>The sealer may have passed over a sound holder, to which only its own link is bad. That holder
 * keeps its old table, and the new standby makes the next from that and the parcels. So neither the
 * table nor the verdicts depend on the tallier alone.
 */
final class TableFetcher {
  /** A megabyte, so that copies of new reports don't wait long behind it. */
  private static final int BYTES_A_CALL = 1 << 20;

  private static final long RETRY_MILLIS = 250;
  private static final int COPIES = 2;

  private final String self;
  private final Loop loop;
  private final PeerClient peers;
  private final TableStore tables;
  private final BufferPool pool;

  /** For each shard, a table that every other proxy has said that it lacks. */
  private final long[] lost = new long[Shards.COUNT];

  /** The shards whose old table is yet to be fetched, for this proxy to make the new one. */
  private final Set<Integer> making = new HashSet<>();

  private @Nullable Decision before;
  private @Nullable Decision decision;
  private boolean fetching;
  private int turn;

  TableFetcher(NodeContext context, PeerClient peers, TableStore tables, BufferPool pool) {
    this.peers = peers;
    this.tables = tables;
    this.pool = pool;
    self = context.self().name();
    loop = context.loop();
    context.router().on(ProxyProtocol.FETCH_TABLE, this::serve);
  }

  /** Takes the newest decision, once this proxy has made what it can of it. */
  void follow(Decision newest) {
    before = decision;
    decision = newest;
    making.clear();
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      Decision.Shard decided = newest.shards().get(shard);
      boolean spare =
          isSentTo(self, peers.shards(), shard) && tables.find(shard, decided.base()).isPresent();
      if (!spare && tables.find(shard, decided.table()).isEmpty()) {
        tables.put(shard, null);
      }
    }
  }

  /**
   * Fetches the old tables of the shards that lack only that, one at a time, from the holders that
   * the newest decision passed over. Each is put in the store for {@code make} to replace.
   */
  CompletableFuture<?> fetchBases(IntPredicate hasParcels, IntConsumer make) {
    Decision last = before;
    Decision newest = decision;
    CompletableFuture<?> steps = completedFuture(null);
    for (int shard = 0; last != null && newest != null && shard < Shards.COUNT; shard++) {
      Decision.Shard decided = newest.shards().get(shard);
      Optional<String> source =
          last.shards().get(shard).holders().stream()
              .filter(name -> !decided.holders().contains(name))
              .findFirst();
      if (source.isPresent() && lacks(shard) && hasParcels.test(shard)) {
        making.add(shard);
        TableRequest request = new TableRequest(last.epoch(), shard, decided.base(), 0);
        steps = steps.thenCompose(done -> fetchBase(newest, source.get(), request, make));
      }
    }
    return steps;
  }

  @SuppressWarnings("ReferenceEquality")
  private CompletableFuture<?> fetchBase(
      Decision decided, String source, TableRequest request, IntConsumer make) {
    int shard = request.shard();
    boolean worthAsking = decided == decision && !peers.slow().contains(source);
    CompletableFuture<Optional<PhoneTable>> copied =
        worthAsking ? copy(source, request) : completedFuture(Optional.empty());
    CompletableFuture<?> used =
        copied.thenAccept(
            table -> {
              if (table.isPresent() && decided == decision && making.remove(shard)) {
                tables.put(shard, new TableRef(request.table(), completedFuture(table.get())));
                make.accept(shard);
              } else {
                table.ifPresent(PhoneTable::free);
              }
            });
    return peers
        .unlessSlow(List.of(source), used)
        .handle((done, failure) -> decided == decision && making.remove(shard));
  }

  /** How many tables it has yet to fetch. */
  long lacking() {
    return IntStream.range(0, Shards.COUNT).filter(this::lacks).count();
  }

  void poll() {
    Decision newest = decision;
    for (int tried = 0; tried < Shards.COUNT && !fetching && newest != null; tried++) {
      int shard = turn++ & (Shards.COUNT - 1);
      if (lacks(shard) && !making.contains(shard)) {
        fetching = true;
        Decision.Shard wanted = newest.shards().get(shard);
        Set<String> sources = new LinkedHashSet<>(wanted.holders());
        peers.shards().preference(shard).forEach(node -> sources.add(node.name()));
        sources.retainAll(peers.others().stream().map(Node::name).toList());
        TableRequest request = new TableRequest(newest.epoch(), shard, wanted.table(), 0);
        loop.when(
            fetch(request, List.copyOf(sources), true),
            settled -> resume(settled ? 0 : RETRY_MILLIS),
            failure -> resume(RETRY_MILLIS));
      }
    }
  }

  private void resume(long delayMillis) {
    loop.schedule(
        delayMillis,
        () -> {
          fetching = false;
          poll();
        });
  }

  private boolean lacks(int shard) {
    if (decision == null) {
      return false;
    }
    Decision.Shard decided = decision.shards().get(shard);
    return decided.table() != Decision.NONE
        && decided.table() != lost[shard]
        && tables.find(shard, decided.table()).isEmpty()
        && (decided.holders().contains(self) || isSentTo(self, peers.shards(), shard));
  }

  /** Whether a proxy holds a shard's reports while all are up. */
  static boolean isSentTo(String proxy, Shards shards, int shard) {
    return shards.preference(shard).stream()
        .limit(COPIES)
        .anyMatch(node -> node.name().equals(proxy));
  }

  /** Asks each source in turn. Gives whether the table is now here, or known to be nowhere. */
  private CompletableFuture<Boolean> fetch(
      TableRequest request, List<String> sources, boolean allDenied) {
    if (sources.isEmpty()) {
      lost[request.shard()] = allDenied ? request.table() : lost[request.shard()];
      return completedFuture(allDenied);
    }
    List<String> rest = sources.subList(1, sources.size());
    return copy(sources.get(0), request)
        .handle(
            (table, failure) -> {
              if (failure != null || table.isEmpty()) {
                return fetch(request, rest, allDenied && failure == null);
              }
              keep(request, table.get());
              return completedFuture(true);
            })
        .thenCompose(next -> next);
  }

  private CompletableFuture<Optional<PhoneTable>> copy(String source, TableRequest request) {
    BufferPool.Arena arena = pool.arena();
    return copy(source, request, new ArrayList<>(), new Visits.Copy(), arena)
        .whenComplete(
            (table, failure) -> {
              if (failure != null || table.isEmpty()) {
                arena.release();
              }
            });
  }

  private CompletableFuture<Optional<PhoneTable>> copy(
      String source,
      TableRequest request,
      List<ByteBuffer> chunks,
      Visits.Copy visits,
      BufferPool.Arena arena) {
    return peers
        .call(source, ProxyProtocol.FETCH_TABLE, request)
        .thenCompose(
            part -> {
              if (!part.found()) {
                return completedFuture(Optional.empty());
              }
              part.chunks()
                  .forEach(bytes -> chunks.add(arena.allocate(bytes.length).put(0, bytes)));
              part.visits().forEach(visits::add);
              if (part.last()) {
                return completedFuture(
                    Optional.of(new PhoneTable(part.epoch(), chunks, visits.finish(), arena)));
              }
              int piece = request.firstPiece() + part.chunks().size() + part.visits().size();
              TableRequest next =
                  new TableRequest(request.epoch(), request.shard(), request.table(), piece);
              return copy(source, next, chunks, visits, arena);
            });
  }

  private void keep(TableRequest request, PhoneTable table) {
    if (decision != null && decision.shards().get(request.shard()).table() == request.table()) {
      tables.put(request.shard(), new TableRef(request.table(), completedFuture(table)));
    } else {
      table.free();
    }
  }

  private CompletableFuture<TablePart> serve(TableRequest request) {
    TableRef ref = tables.find(request.shard(), request.table()).orElse(null);
    if (ref == null) {
      if (decision == null || decision.epoch() < request.epoch()) {
        throw new CallException(CallException.Code.UNAVAILABLE, "this proxy is behind the ledger");
      }
      if (making.contains(request.shard())) {
        throw new CallException(CallException.Code.UNAVAILABLE, "that table is yet to be made");
      }
      return completedFuture(new TablePart(false, 0, List.of(), List.of(), true));
    }
    ref.retain();
    return ref.table
        .thenCompose(table -> loop.offload(() -> part(table, request.firstPiece())))
        .whenComplete((part, failure) -> ref.release());
  }

  private static TablePart part(PhoneTable table, int first) {
    List<byte[]> chunks = new ArrayList<>();
    List<byte[]> visits = new ArrayList<>();
    int pieces = table.chunks() + table.visits().parts();
    int piece = first;
    for (long bytes = 0; piece < pieces && bytes < BYTES_A_CALL; piece++) {
      boolean chunk = piece < table.chunks();
      byte[] copy = chunk ? table.copyOfChunk(piece) : table.visits().part(piece - table.chunks());
      (chunk ? chunks : visits).add(copy);
      bytes += copy.length;
    }
    return new TablePart(true, table.epoch(), chunks, visits, piece == pieces);
  }
}
