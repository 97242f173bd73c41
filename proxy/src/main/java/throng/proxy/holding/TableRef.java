package throng.proxy.holding;

import io.netty.util.AbstractReferenceCounted;
import io.netty.util.ReferenceCounted;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import throng.proxy.phones.PhoneTable;

/** A phone table that is, or is being, made. Its memory goes back when its last user lets go. */
final class TableRef extends AbstractReferenceCounted {
  /** The same on every proxy that scans the same table and parcels under the same context. */
  final long name;

  final CompletableFuture<PhoneTable> table;

  /** Ends when all work that has been given the table has. */
  private CompletableFuture<?> idle = CompletableFuture.completedFuture(null);

  TableRef(long name, CompletableFuture<PhoneTable> table) {
    this.name = name;
    this.table = table;
  }

  /**
   * Starts some work once its tables are made, and all earlier work on them has ended. Scans change
   * a table's entries in place, so they must take turns.
   */
  static <T> CompletableFuture<T> inTurn(List<TableRef> refs, Supplier<CompletableFuture<T>> work) {
    refs.forEach(TableRef::retain);
    CompletableFuture<?>[] earlier =
        refs.stream()
            .flatMap(ref -> Stream.of(ref.table, ref.idle))
            .filter(each -> !each.isDone() || each.isCompletedExceptionally())
            .toArray(CompletableFuture[]::new);
    CompletableFuture<T> result =
        CompletableFuture.allOf(earlier)
            .thenCompose(ready -> work.get())
            .whenComplete((value, failure) -> refs.forEach(TableRef::release));
    CompletableFuture<?> ended = result.handle((value, failure) -> true);
    refs.forEach(ref -> ref.idle = ended);
    return result;
  }

  /** Ends when all work that has been given the table so far has. */
  CompletableFuture<?> idle() {
    return idle;
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // A table that failed has nothing to give back.
  protected void deallocate() {
    table.thenAccept(PhoneTable::free);
  }

  @Override
  public ReferenceCounted touch(Object hint) {
    return this;
  }
}
