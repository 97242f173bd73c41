package throng.cloak;

import java.util.Arrays;
import java.util.List;
import throng.cloak.CellTally.Cursor;
import throng.cloak.CellTally.Writer;

/** Makes a {@link CellTally} from others, and from the users that have come and gone since. */
public final class TallyChanges {
  public static final CellTally EMPTY = new CellTally(new byte[0]);

  /** Fewer are sorted faster by comparing them. */
  private static final int MANY = 512;

  private TallyChanges() {}

  /** A user that comes to a key if the sign is 1, and leaves it if it is -1. */
  public static long of(long key, int sign) {
    return key << 1 | sign >>> 31;
  }

  /** A tally after some changes, which it may overwrite. */
  public static CellTally apply(CellTally tally, long[] changes) {
    long[] sorted = sort(changes);
    Writer writer = new Writer();
    Cursor old = new Cursor(tally);
    for (int i = 0; i < sorted.length; ) {
      long key = sorted[i] >>> 1;
      int users = 0;
      for (; i < sorted.length && sorted[i] >>> 1 == key; i++) {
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

  /** A radix sort from the lowest digit, which may leave its result in another array. */
  private static long[] sort(long[] values) {
    if (values.length < MANY) {
      Arrays.sort(values);
      return values;
    }
    long any = 1;
    for (long value : values) {
      any |= value;
    }
    return CellTally.sortByBits(
        values, values.length, 0, Long.SIZE - Long.numberOfLeadingZeros(any));
  }
}
