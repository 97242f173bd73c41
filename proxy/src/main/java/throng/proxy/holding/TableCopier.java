package throng.proxy.holding;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import throng.net.CallException;
import throng.net.loop.Loop;
import throng.proxy.memory.BufferPool;
import throng.proxy.memory.MemoryAccount;
import throng.proxy.memory.MemoryAccount.Use;
import throng.proxy.peers.PeerClient;
import throng.proxy.phones.PastShares;
import throng.proxy.phones.PhoneTable;
import throng.proxy.phones.TableImage;
import throng.proxy.places.Visits;
import throng.proxy.wire.ProxyProtocol;
import throng.proxy.wire.ProxyProtocol.TablePart;
import throng.proxy.wire.ProxyProtocol.TableRequest;

/**
 * Carries one phone table from a proxy to another, in parts.
 *
 * @param room whether a table of so many bytes may be taken over
 * @param pace gives each part its turn
 * @param onKept hears which shares of phones the table has kept, before the table is used
 */
record TableCopier(
    Loop loop,
    PeerClient peers,
    BufferPool pool,
    LongPredicate room,
    Pace pace,
    Consumer<Map<Long, Integer>> onKept) {
  /** A megabyte, so that copies of new reports don't wait long behind it. */
  private static final int BYTES_A_CALL = 1 << 20;

  /** About as many as one call carries. */
  static final int PHONES_A_CALL = BYTES_A_CALL / TableImage.PHONE_BYTES;

  /**
   * What came of asking for a table.
   *
   * @param table the caller's to free; null if nobody gave it
   * @param unanswered the proxies that have not said that they lack it
   * @param full whether this proxy has no room for it
   */
  record Copy(@Nullable PhoneTable table, List<String> unanswered, boolean full) {}

  /** Makes a call for a part of a shard's table, when it sees fit. */
  interface Pace {
    CompletableFuture<TablePart> run(int shard, Supplier<CompletableFuture<TablePart>> call);
  }

  /** Those of a table that have come. */
  private static final class Pieces {
    final List<ByteBuffer> chunks = new ArrayList<>();
    final Visits.Copy visits = new Visits.Copy();
    final List<long[]> sums = new ArrayList<>();
    final List<long[]> flows = new ArrayList<>();
    long phones;
    boolean full;
  }

  /** Asks each source in turn, until one has the table or it is no longer {@code wanted}. */
  CompletableFuture<Copy> copy(TableRequest request, List<String> sources, BooleanSupplier wanted) {
    CompletableFuture<Copy> result = completedFuture(new Copy(null, List.of(), false));
    for (String source : sources) {
      result =
          result.thenCompose(
              sofar ->
                  sofar.table == null && !sofar.full
                      ? copy(request, source, sofar, wanted)
                      : completedFuture(sofar));
    }
    return result;
  }

  private CompletableFuture<Copy> copy(
      TableRequest request, String source, Copy sofar, BooleanSupplier wanted) {
    BufferPool.Arena arena = pool.arena(Use.COPIES);
    Pieces pieces = new Pieces();
    // One that is silent is passed over, but a copy that has begun outlasts a busy moment.
    CompletableFuture<Optional<PhoneTable>> copied =
        peers.up(source)
            ? copyParts(source, request, pieces, arena, wanted)
            : unavailable(source + " is silent");
    return copied.handle(
        (table, failure) -> {
          List<String> unanswered = new ArrayList<>(sofar.unanswered);
          if (failure != null) {
            unanswered.add(source);
          }
          if (failure != null || table.isEmpty()) {
            arena.release();
            return new Copy(null, unanswered, pieces.full);
          }
          return new Copy(table.get(), unanswered, false);
        });
  }

  private CompletableFuture<Optional<PhoneTable>> copyParts(
      String source,
      TableRequest request,
      Pieces sofar,
      BufferPool.Arena arena,
      BooleanSupplier wanted) {
    if (!wanted.getAsBoolean()) {
      return unavailable("that table is no longer wanted");
    }
    sofar.full = !room.test(sofar.phones * MemoryAccount.TABLE_BYTES_A_PHONE);
    if (sofar.full) {
      return unavailable("there is no room for that table");
    }
    return pace.run(request.shard(), () -> peers.work(source, ProxyProtocol.FETCH_TABLE, request))
        .thenCompose(
            part -> {
              if (!part.found()) {
                return completedFuture(Optional.empty());
              }
              part.chunks()
                  .forEach(bytes -> sofar.chunks.add(arena.allocate(bytes.length).put(0, bytes)));
              sofar.phones +=
                  part.chunks().stream().mapToLong(bytes -> bytes.length).sum()
                      / TableImage.PHONE_BYTES;
              part.visits().forEach(sofar.visits::add);
              sofar.sums.addAll(part.sums());
              sofar.flows.addAll(part.flows());
              if (part.last()) {
                Optional.ofNullable(part.kept()).ifPresent(onKept);
                TableImage image =
                    new TableImage(
                        part.epoch(),
                        part.tick(),
                        sofar.chunks,
                        sofar.visits.finish(),
                        sofar.sums,
                        sofar.flows,
                        arena);
                return loop.offload(() -> Optional.of(image.toTable(pool)));
              }
              int piece =
                  request.firstPiece()
                      + part.chunks().size()
                      + part.visits().size()
                      + part.sums().size()
                      + part.flows().size();
              TableRequest next =
                  new TableRequest(request.epoch(), request.shard(), request.table(), piece);
              return copyParts(source, next, sofar, arena, wanted);
            });
  }

  private static <T> CompletableFuture<T> unavailable(String reason) {
    return CompletableFuture.failedFuture(
        new CallException(CallException.Code.UNAVAILABLE, reason));
  }

  /** The part of a table that begins with one of its pieces. */
  static TablePart part(TableImage table, int first, PastShares past) {
    List<byte[]> chunks = new ArrayList<>();
    List<byte[]> visits = new ArrayList<>();
    List<long[]> sums = new ArrayList<>();
    List<long[]> flows = new ArrayList<>();
    int firstOfVisits = table.chunks().size();
    int firstOfSums = firstOfVisits + table.visits().parts();
    int firstOfFlows = firstOfSums + table.sums().size();
    int pieces = firstOfFlows + table.flows().size();
    int piece = first;
    for (long bytes = 0; piece < pieces && bytes < BYTES_A_CALL; piece++) {
      if (piece >= firstOfSums) {
        boolean sum = piece < firstOfFlows;
        long[] some =
            sum ? table.sums().get(piece - firstOfSums) : table.flows().get(piece - firstOfFlows);
        (sum ? sums : flows).add(some);
        bytes += (long) some.length * Long.BYTES;
      } else {
        boolean chunk = piece < firstOfVisits;
        byte[] copy = chunk ? table.copyOfChunk(piece) : table.visits().part(piece - firstOfVisits);
        (chunk ? chunks : visits).add(copy);
        bytes += copy.length;
      }
    }
    boolean last = piece == pieces;
    return new TablePart(
        true,
        table.epoch(),
        table.tick(),
        chunks,
        visits,
        sums,
        flows,
        last,
        last ? past.byEpoch() : null);
  }
}
