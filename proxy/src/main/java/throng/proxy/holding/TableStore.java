package throng.proxy.holding;

import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Shards;
import throng.proxy.decisions.Decision;
import throng.proxy.flows.ShardLegs;
import throng.proxy.memory.MemoryAccount;
import throng.proxy.memory.MemoryAccount.Use;
import throng.proxy.phones.PhoneTable;
import throng.proxy.phones.TableSize;

/** The newest phone table that this proxy has of each shard. */
final class TableStore {
  private final @Nullable TableRef[] tables = new TableRef[Shards.COUNT];

  /**
   * What each shard's visits take of the heap. While a table is being made, what its last one's
   * did.
   */
  private final long[] visitorBytes = new long[Shards.COUNT];

  /** Each shard's newest table that has been made. It may have been freed since. */
  private final @Nullable PhoneTable[] made = new PhoneTable[Shards.COUNT];

  /** The table of a shard, if it has this name. To use it later, retain it. */
  Optional<TableRef> find(int shard, long name) {
    return Optional.ofNullable(tables[shard])
        .filter(ref -> ref.name == name && !ref.table.isCompletedExceptionally());
  }

  /** Takes over one use of a table, and lets go of the shard's last. */
  void put(int shard, @Nullable TableRef table) {
    TableRef last = tables[shard];
    tables[shard] = table;
    if (table == null) {
      visitorBytes[shard] = 0;
      made[shard] = null;
    } else {
      table.table.thenAccept(
          done -> {
            visitorBytes[shard] = done.visits().heapBytes();
            made[shard] = done;
          });
    }
    if (last != null) {
      last.release();
    }
  }

  /** The phones in all tables, unless some are still being made. */
  Optional<TableSize> size() {
    TableSize size = TableSize.NONE;
    for (TableRef ref : tables) {
      if (ref != null && !ref.table.isDone()) {
        return Optional.empty();
      } else if (ref != null && !ref.table.isCompletedExceptionally()) {
        size = size.plus(ref.table.join().sizes());
      }
    }
    return Optional.of(size);
  }

  /** A shard's legs as of some decided table, even while a scan has the entries. */
  private Optional<ShardLegs> keptLegs(int shard) {
    return Optional.ofNullable(made[shard]).flatMap(PhoneTable::keptLegs);
  }

  /** The same, for the caller to release. */
  Optional<ShardLegs> retainLegs(int shard) {
    return Optional.ofNullable(made[shard]).flatMap(PhoneTable::retainLegs);
  }

  int count() {
    return (int) Arrays.stream(tables).filter(Objects::nonNull).count();
  }

  boolean has(int shard) {
    return tables[shard] != null;
  }

  /** About what one table takes, since a keyed hash deals the phones out. */
  long meanBytes(MemoryAccount account) {
    return account.bytes(Use.TABLES) / Math.max(1, count());
  }

  /** With what flows keep on the heap, which shares their allowance. */
  long visitorBytes() {
    return IntStream.range(0, Shards.COUNT)
        .mapToLong(
            shard -> visitorBytes[shard] + keptLegs(shard).map(ShardLegs::heapBytes).orElse(0L))
        .sum();
  }

  boolean haveFlows() {
    return IntStream.range(0, Shards.COUNT).anyMatch(shard -> keptLegs(shard).isPresent());
  }

  long flowBytes(int shard) {
    return keptLegs(shard).map(ShardLegs::bytes).orElse(0L);
  }

  /** Each shard's table's name, or {@link Decision#NONE}. */
  long[] names() {
    return Arrays.stream(tables)
        .mapToLong(
            ref -> ref == null || ref.table.isCompletedExceptionally() ? Decision.NONE : ref.name)
        .toArray();
  }
}
