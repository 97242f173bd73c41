package throng.rivals.margin;

import it.unimi.dsi.fastutil.ints.IntIntBiConsumer;
import throng.model.Grid;
import throng.model.Input;
import throng.model.Motions;
import throng.model.Output;

/**
 * Users per finest cell and motion class. Tallies of different users add up, which is why proxies
 * can be sharded by phone. A tally is nearly a list of positions, and stays on the trusted side.
 *
 * <p>The bytes are pairs of numbers in key order: the step from the last key, and the users.
 */
@SuppressWarnings("ArrayRecordComponent")
public record Tally(byte[] bytes) {
  /** One number for a cell, as {@link Grid#cellAt} gives it, and a motion class. */
  public static int key(long cell, int motion) {
    return (int) cell << Motions.BITS | motion;
  }

  public static int tile(Grid grid, int key) {
    return key >>> tileShift(grid);
  }

  /** The bits of a key below its tile. */
  static int tileShift(Grid grid) {
    return 2 * grid.topLevel() + Motions.BITS;
  }

  /**
   * Counts the first {@code size} keys, one a user. They are bucketed by tile first, so that the
   * counting stays in the processor's cache and memory follows the users, not the service area.
   */
  public static Tally of(Grid grid, int[] keys, int size) {
    int shift = tileShift(grid);
    int[] ends = new int[grid.tiles() + 1];
    for (int i = 0; i < size; i++) {
      ends[(keys[i] >>> shift) + 1]++;
    }
    for (int tile = 1; tile < ends.length; tile++) {
      ends[tile] += ends[tile - 1];
    }
    int[] bucketed = new int[size];
    for (int i = 0; i < size; i++) {
      bucketed[ends[keys[i] >>> shift]++] = keys[i];
    }

    Output out = new Output();
    int[] users = new int[1 << shift];
    long[] cellClasses = new long[grid.regionsPerTile(0)];
    int last = 0;
    for (int tile = 0, i = 0; i < size; tile++) {
      if (i == ends[tile]) {
        continue;
      }
      for (; i < ends[tile]; i++) {
        int inTile = bucketed[i] & users.length - 1;
        users[inTile]++;
        cellClasses[inTile >>> Motions.BITS] |= 1L << inTile % Long.SIZE;
      }
      for (int cell = 0; cell < cellClasses.length; cell++) {
        for (long classes = cellClasses[cell]; classes != 0; classes &= classes - 1) {
          int inTile = key(cell, Long.numberOfTrailingZeros(classes));
          int key = tile << shift | inTile;
          out.unsigned(key - last).unsigned(users[inTile]);
          users[inTile] = 0;
          last = key;
        }
        cellClasses[cell] = 0;
      }
    }
    return new Tally(out.toByteArray());
  }

  /** Gives each key and its users, in key order. */
  public void forEach(IntIntBiConsumer action) {
    for (Cursor cursor = new Cursor(this); cursor.key != Cursor.END; cursor.advance()) {
      action.accept(cursor.key, cursor.users);
    }
  }

  /** Walks a tally in key order. */
  static final class Cursor {
    /** The key after the last. */
    static final int END = Integer.MAX_VALUE;

    private final Input in;
    int key;
    int users;

    Cursor(Tally tally) {
      in = new Input(tally.bytes);
      advance();
    }

    void advance() {
      if (in.remaining() == 0) {
        key = END;
      } else {
        key += in.upTo(END - 1 - key);
        users = in.upTo(Integer.MAX_VALUE);
      }
    }
  }
}
