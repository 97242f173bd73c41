package throng.cloak;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import throng.model.Grid;
import throng.model.Input;
import throng.model.Motions;
import throng.model.Output;
import throng.model.Partitions;

/**
 * Users per finest cell and motion class. Tallies of different users add up, which is why proxies
 * can be sharded by phone. A tally is nearly a list of positions, and stays on the trusted side.
 *
 * <p>The bytes go in key order. Each entry is twice the step from the last key, plus one if the
 * number of users follows; otherwise there is one user.
 */
@SuppressWarnings("ArrayRecordComponent")
public record CellTally(byte[] bytes) {
  /** One number for a cell, as {@link Grid#cellAt} gives it, and a motion class. */
  public static long key(long cell, int motion) {
    return cell << Motions.BITS | motion;
  }

  public static int tile(Grid grid, long key) {
    return (int) (key >>> tileShift(grid));
  }

  /** The bits of a key below its tile. */
  public static int tileShift(Grid grid) {
    return 2 * grid.topLevel() + Motions.BITS;
  }

  /** Counts the first {@code size} keys, one a user, and leaves them as they are. */
  public static CellTally of(Grid grid, long[] keys, int size) {
    Writer writer = new Writer();
    count(grid, keys, size, tile -> writer);
    return writer.finish();
  }

  /** As {@link #of}, with a tally for each partition that has a user. */
  public static SortedMap<Integer, CellTally> byPartition(Grid grid, long[] keys, int size) {
    Int2ObjectMap<Writer> writers = new Int2ObjectOpenHashMap<>();
    count(
        grid,
        keys,
        size,
        tile -> writers.computeIfAbsent(Partitions.ofTile(grid, tile), unused -> new Writer()));
    SortedMap<Integer, CellTally> tallies = new TreeMap<>();
    writers.forEach((partition, writer) -> tallies.put(partition, writer.finish()));
    return tallies;
  }

  /** Counts tile by tile, so that the counters stay in the processor's cache. */
  private static void count(Grid grid, long[] keys, int size, IntFunction<Writer> writerOfTile) {
    int shift = tileShift(grid);
    long[] sorted = RadixSort.sort(Arrays.copyOf(keys, size), new long[size], size, shift);
    int[] users = new int[1 << shift];
    long[] classesAt = new long[grid.regionsPerTile(0)];
    long[] cellsUsed = new long[(classesAt.length + Long.SIZE - 1) / Long.SIZE];
    for (int i = 0; i < size; ) {
      long tile = sorted[i] >>> shift;
      for (; i < size && sorted[i] >>> shift == tile; i++) {
        int inTile = (int) sorted[i] & users.length - 1;
        int cell = inTile >>> Motions.BITS;
        users[inTile]++;
        classesAt[cell] |= 1L << inTile % Long.SIZE;
        cellsUsed[cell / Long.SIZE] |= 1L << cell % Long.SIZE;
      }
      Writer writer = writerOfTile.apply((int) tile);
      for (int word = 0; word < cellsUsed.length; word++) {
        for (long cells = cellsUsed[word]; cells != 0; cells &= cells - 1) {
          int cell = word * Long.SIZE + Long.numberOfTrailingZeros(cells);
          for (long classes = classesAt[cell]; classes != 0; classes &= classes - 1) {
            int inTile = cell << Motions.BITS | Long.numberOfTrailingZeros(classes);
            writer.add(tile << shift | inTile, users[inTile]);
            users[inTile] = 0;
          }
          classesAt[cell] = 0;
        }
        cellsUsed[word] = 0;
      }
    }
  }

  static final class Writer {
    private final Output out = new Output();
    private long last;

    void add(long key, int users) {
      out.unsigned((key - last) << 1 | (users > 1 ? 1 : 0));
      if (users > 1) {
        out.unsigned(users);
      }
      last = key;
    }

    /** It may then write another. */
    CellTally finish() {
      CellTally tally = new CellTally(out.toByteArray());
      out.clear();
      last = 0;
      return tally;
    }
  }

  /** Takes the users of one cell and motion class. */
  @FunctionalInterface
  public interface Visitor {
    void visit(long cell, int motion, int users);
  }

  public void forEach(Visitor visitor) {
    for (Cursor cursor = new Cursor(this); cursor.key != Cursor.END; cursor.advance()) {
      visitor.visit(
          cursor.key >>> Motions.BITS, (int) cursor.key & ((1 << Motions.BITS) - 1), cursor.users);
    }
  }

  /** Walks a tally in key order. */
  static final class Cursor {
    /** The key after the last. */
    static final long END = Long.MAX_VALUE;

    private static final VarHandle WORD =
        MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final byte[] bytes;
    private int at;
    long key;
    int users;

    Cursor(CellTally tally) {
      bytes = tally.bytes;
      advance();
    }

    /**
     * No branch could be predicted on an entry's length. So one with a step of up to four bytes and
     * under 128 users, as nearly all have, is read from one word.
     */
    void advance() {
      if (at > bytes.length - Long.BYTES) {
        advanceAnyhow();
        return;
      }
      long word = (long) WORD.get(bytes, at);
      int bits = Long.numberOfTrailingZeros(~word & 0x8080808080808080L) + 1;
      int counted = (int) word & 1;
      int more = (((int) (word >>> bits) & 0xff) - 1) & -counted;
      if (bits > Integer.SIZE || more >= 0x7f) {
        advanceAnyhow();
        return;
      }
      long step = word & ((1L << bits) - 1);
      key +=
          ((step & 0x7f) | (step & 0x7f00) >> 1 | (step & 0x7f0000) >> 2 | (step & 0x7f000000) >> 3)
              >> 1;
      users = 1 + more;
      at += (bits >> 3) + counted;
    }

    private void advanceAnyhow() {
      if (at == bytes.length) {
        key = END;
        return;
      }
      Input in = new Input(bytes, at, bytes.length);
      long entry = in.unsigned();
      key = Math.addExact(key, entry >>> 1);
      users = (entry & 1) == 0 ? 1 : in.upTo(Integer.MAX_VALUE);
      at = bytes.length - in.remaining();
    }
  }
}
