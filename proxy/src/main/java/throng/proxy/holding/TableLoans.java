package throng.proxy.holding;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import throng.net.loop.Loop;
import throng.proxy.wire.ProxyProtocol.TablePart;
import throng.proxy.wire.ProxyProtocol.TableRequest;

/** Keeps each table that another proxy is copying, though later epochs replace it here. */
final class TableLoans {
  /** A call for one part has failed by now, so its copy has ended. */
  private static final long IDLE_MILLIS = 20_000;

  private final Loop loop;
  private final TableStore tables;
  private final Map<Long, Loan> byName = new HashMap<>();

  private record Loan(TableRef table, long askedAt) {}

  TableLoans(Loop loop, TableStore tables) {
    this.loop = loop;
    this.tables = tables;
  }

  /** The part that is asked for, if its table is here. */
  Optional<CompletableFuture<TablePart>> part(TableRequest request) {
    Loan earlier = byName.get(request.table());
    Optional<TableRef> found =
        earlier == null
            ? tables.find(request.shard(), request.table())
            : Optional.of(earlier.table);
    return found.map(ref -> lend(ref, request.firstPiece()));
  }

  void endIdle() {
    long idle = loop.elapsedMillis() - IDLE_MILLIS;
    List.copyOf(byName.values()).stream()
        .filter(loan -> loan.askedAt < idle)
        .forEach(loan -> end(loan.table.name));
  }

  private CompletableFuture<TablePart> lend(TableRef ref, int firstPiece) {
    if (byName.put(ref.name, new Loan(ref, loop.elapsedMillis())) == null) {
      ref.retain();
    }
    ref.retain();
    return ref.table
        .thenCompose(table -> loop.offload(() -> TableCopier.part(table, firstPiece)))
        .whenComplete(
            (part, failure) -> {
              ref.release();
              if (failure != null || part.last()) {
                end(ref.name);
              }
            });
  }

  private void end(long name) {
    Loan loan = byName.remove(name);
    if (loan != null) {
      loan.table.release();
    }
  }
}
