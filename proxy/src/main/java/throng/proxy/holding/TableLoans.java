package throng.proxy.holding;

import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import throng.net.loop.Loop;
import throng.proxy.memory.BufferPool;
import throng.proxy.memory.MemoryAccount.Claim;
import throng.proxy.phones.PastShares;
import throng.proxy.phones.TableImage;
import throng.proxy.wire.ProxyProtocol.TablePart;
import throng.proxy.wire.ProxyProtocol.TableRequest;

/** Keeps an image of each table that another proxy is copying, while later epochs go on here. */
final class TableLoans {
  /** A call for one part has failed by now, so its copy has ended. */
  private static final long IDLE_MILLIS = 20_000;

  private final Loop loop;
  private final TableStore tables;
  private final BufferPool pool;
  private final Map<Long, Loan> byName = new HashMap<>();

  private static final class Loan {
    final CompletableFuture<TableImage> image;
    int readers;
    long endsAt;

    Loan(CompletableFuture<TableImage> image) {
      this.image = image;
    }
  }

  TableLoans(Loop loop, TableStore tables, BufferPool pool) {
    this.pool = pool;
    this.loop = loop;
    this.tables = tables;
  }

  /** The part that is asked for, if its table is here. */
  Optional<CompletableFuture<TablePart>> part(TableRequest request, PastShares past) {
    return Optional.ofNullable(byName.get(request.table()))
        .or(() -> tables.find(request.shard(), request.table()).map(this::lend))
        .map(loan -> read(loan, request.firstPiece(), past));
  }

  void endIdle() {
    for (Iterator<Loan> loans = byName.values().iterator(); loans.hasNext(); ) {
      Loan loan = loans.next();
      if (loan.readers == 0 && loan.endsAt <= loop.elapsedMillis()) {
        loans.remove();
        loop.when(loan.image, TableImage::free, failure -> {});
      }
    }
  }

  private Loan lend(TableRef ref) {
    if (!pool.fitsArena(Claim.LOAN, tables.meanBytes(pool.account()))) {
      throw ScanRunner.noRoom("a copy of that table");
    }
    Loan loan =
        new Loan(TableRef.inTurn(List.of(ref), () -> loop.offload(ref.table.join()::image)));
    byName.put(ref.name, loan);
    return loan;
  }

  private CompletableFuture<TablePart> read(Loan loan, int firstPiece, PastShares past) {
    loan.readers++;
    return loan.image
        .thenCompose(image -> loop.offload(() -> TableCopier.part(image, firstPiece, past)))
        .whenComplete(
            (part, failure) -> {
              loan.readers--;
              loan.endsAt =
                  loop.elapsedMillis() + (failure != null || part.last() ? 0 : IDLE_MILLIS);
              endIdle();
            });
  }
}
