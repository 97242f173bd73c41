package throng.cloak;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import throng.cloak.CellTally.Cursor;
import throng.cloak.CellTally.Writer;

/**
 * Makes a {@link CellTally} from others, and from the users that have come and gone since. An
 * instance serves one thread, and uses its memory again for each tally.
 */
public final class TallyChanges {
  public static final CellTally EMPTY = new CellTally(new byte[0]);

  /** Fewer are sorted faster by comparing them. */
  private static final int MANY = 512;

  private final Writer writer = new Writer();
  private final LongArrayList changes = new LongArrayList();
  private long[] spare = {};

  /** A user that comes to a key if the sign is 1, and leaves it if it is -1. */
  public static long of(long key, int sign) {
    return key << 1 | sign >>> 31;
  }

  /** The changes that are to be applied next, to add to. */
  public LongArrayList changes() {
    return changes;
  }

  /** A tally after the {@link #changes}, of which none are then left. */
  public CellTally applyTo(CellTally tally) {
    int size = changes.size();
    long[] sorted = sort(changes.elements(), size);
    changes.clear();
    Cursor old = new Cursor(tally);
    for (int i = 0; i < size; ) {
      long key = sorted[i] >>> 1;
      int users = 0;
      for (; i < size && sorted[i] >>> 1 == key; i++) {
        users += 1 - 2 * ((int) sorted[i] & 1);
      }
      write(writer, old, key, users);
    }
    return finish(writer, old);
  }

  public static CellTally sum(List<CellTally> tallies) {
    int size = tallies.size();
    if (size < 2) {
      return size == 0 ? EMPTY : tallies.get(0);
    }
    return sum(sum(tallies.subList(0, size / 2)), sum(tallies.subList(size / 2, size)));
  }

  public static CellTally sum(CellTally one, CellTally other) {
    Writer writer = new Writer();
    Cursor old = new Cursor(one);
    for (Cursor more = new Cursor(other); more.key != Cursor.END; more.advance()) {
      write(writer, old, more.key, more.users);
    }
    return finish(writer, old);
  }

  /** Copies the old keys up to one, to which it adds some users. */
  private static void write(Writer writer, Cursor old, long key, int added) {
    copyBefore(writer, old, key);
    int users = added;
    if (old.key == key) {
      users += old.users;
      old.advance();
    }
    if (users < 0) {
      throw new IllegalStateException("more users have left a cell than were in it");
    }
    if (users > 0) {
      writer.add(key, users);
    }
  }

  private static CellTally finish(Writer writer, Cursor old) {
    copyBefore(writer, old, Cursor.END);
    return writer.finish();
  }

  private static void copyBefore(Writer writer, Cursor old, long key) {
    for (; old.key < key; old.advance()) {
      writer.add(old.key, old.users);
    }
  }

  /** Sorts so many changes, into their own array or the spare one. */
  private long[] sort(long[] joined, int size) {
    if (size < MANY) {
      Arrays.sort(joined, 0, size);
      return joined;
    }
    long any = 1;
    for (int i = 0; i < size; i++) {
      any |= joined[i];
    }
    spare = LongArrays.grow(spare, size, 0);
    return CellTally.sortByBits(joined, spare, size, 0, Long.SIZE - Long.numberOfLeadingZeros(any));
  }
}
