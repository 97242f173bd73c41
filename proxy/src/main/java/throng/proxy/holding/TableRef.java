package throng.proxy.holding;

import io.netty.util.AbstractReferenceCounted;
import io.netty.util.ReferenceCounted;
import java.util.concurrent.CompletableFuture;
import throng.proxy.phones.PhoneTable;

/** A phone table that is, or is being, made. Its memory goes back when its last user lets go. */
final class TableRef extends AbstractReferenceCounted {
  /** The same on every proxy that scans the same table and parcels under the same context. */
  final long name;

  final CompletableFuture<PhoneTable> table;

  TableRef(long name, CompletableFuture<PhoneTable> table) {
    this.name = name;
    this.table = table;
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
