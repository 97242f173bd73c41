package throng.proxy.flows;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.PrimitiveIterator;
import java.util.function.LongPredicate;
import throng.proxy.memory.BufferPool;
import throng.proxy.memory.MemoryAccount.Use;
import throng.proxy.memory.Pages;

/**
 * The stays and pauses of phones whose entries are gone. When an entry goes depends on how many
 * other phones there are, and a phone's trips must not: see {@code journal/flows-privacy.md}.
 *
 * <p>It is a hash table in the pool's memory. A phone takes less here than its entry gave back, so
 * shedding needs no room for it.
 */
public final class AbsentPhones {
  /** What a stay or a pause counts as. Holders of any release must agree on it. */
  private static final int BYTES_EACH = 32;

  // A slot is the phone's complement, or 0 if it is empty, and then these.
  private static final int STAY = 1;
  private static final int PAUSE = 2;
  private static final int WORDS = 3;

  private static final int LEAST_SLOTS = 32;

  private final BufferPool pool;
  private Pages table;
  private int slots;

  /** A slot stays its phone's until the table is made again. */
  private int taken;

  private int fixes;

  AbsentPhones(BufferPool pool) {
    this.pool = pool;
    table = new Pages(pool, Use.ABSENT);
  }

  /** A pause that is not still decides nothing, so it is not kept. */
  void put(long phone, long stay, long pause) {
    if (stay != Fix.NONE) {
      set(phone, STAY, stay);
    }
    if (Fix.isMarked(pause)) {
      set(phone, PAUSE, pause);
    }
  }

  /** Gives a phone's stay up, or {@link Fix#NONE}. */
  public long takeStay(long phone) {
    return take(phone, STAY);
  }

  public long takePause(long phone) {
    return take(phone, PAUSE);
  }

  /** Drops the fixes that a rule would, if it were given them. */
  void forget(LongPredicate isForgotten) {
    remake(isForgotten, 0);
  }

  /** Gives memory back if most phones have returned. */
  void trim() {
    if (fixes < taken / 2) {
      remake(fix -> false, 0);
    }
  }

  long bytes() {
    return (long) BYTES_EACH * fixes;
  }

  void free() {
    table.trim(0);
  }

  void write(LongArrayList out) {
    for (int word = STAY; word <= PAUSE; word++) {
      int sizeAt = out.size();
      out.add(0);
      for (int at = 0; at < slots * WORDS; at += WORDS) {
        if (table.get(at + word) != Fix.NONE) {
          out.add(~table.get(at));
          out.add(table.get(at + word));
        }
      }
      out.set(sizeAt, (out.size() - sizeAt) / 2);
    }
  }

  void read(PrimitiveIterator.OfLong in) {
    for (int word = STAY; word <= PAUSE; word++) {
      int size = Math.toIntExact(in.nextLong());
      // Phones in another table's order would collide in one that grows.
      remake(fix -> false, size);
      for (int i = 0; i < size; i++) {
        set(in.nextLong(), word, in.nextLong());
      }
    }
  }

  private long take(long phone, int word) {
    return fixes == 0 ? Fix.NONE : swap(find(phone) + word, Fix.NONE);
  }

  private void set(long phone, int word, long fix) {
    if (taken >= slots / 4 * 3) {
      remake(each -> false, 1);
    }
    int at = find(phone);
    taken += table.get(at) == 0 ? 1 : 0;
    table.set(at, ~phone);
    swap(at + word, fix);
  }

  private long swap(int at, long fix) {
    long old = table.get(at);
    table.set(at, fix);
    fixes += (fix == Fix.NONE ? 0 : 1) - (old == Fix.NONE ? 0 : 1);
    return old;
  }

  /** Where its slot begins, or an empty one. */
  private int find(long phone) {
    int slot = (int) (((HashCommon.mix(phone) >>> Integer.SIZE) * slots) >>> Integer.SIZE);
    while (table.get(slot * WORDS) != 0 && table.get(slot * WORDS) != ~phone) {
      slot = slot + 1 == slots ? 0 : slot + 1;
    }
    return slot * WORDS;
  }

  /** Makes a table that is half full once so many more phones have come. */
  private void remake(LongPredicate isForgotten, int more) {
    Pages old = table;
    int end = slots * WORDS;
    int phones = more;
    for (int at = 0; at < end; at += WORDS) {
      for (int word = STAY; word <= PAUSE; word++) {
        if (old.get(at + word) != Fix.NONE && isForgotten.test(old.get(at + word))) {
          swap(at + word, Fix.NONE);
        }
      }
      phones += hasFix(old, at) ? 1 : 0;
    }
    slots = phones == 0 ? 0 : Math.max(LEAST_SLOTS, 2 * phones);
    table = new Pages(pool, Use.ABSENT);
    table.reserve(slots * WORDS);
    table.clear();
    taken = phones - more;
    for (int at = 0; at < end; at += WORDS) {
      if (hasFix(old, at)) {
        int to = find(~old.get(at));
        for (int word = 0; word < WORDS; word++) {
          table.set(to + word, old.get(at + word));
        }
      }
    }
    old.trim(0);
  }

  private static boolean hasFix(Pages table, int at) {
    return table.get(at + STAY) != Fix.NONE || table.get(at + PAUSE) != Fix.NONE;
  }
}
