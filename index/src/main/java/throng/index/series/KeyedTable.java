package throng.index.series;

import java.util.Arrays;
import throng.model.Input;
import throng.model.Output;

/** Entries in the order of their keys. Subclasses keep the values in parallel arrays. */
public abstract class KeyedTable {
  int[] keys;
  int size;

  protected KeyedTable(int[] keys) {
    this.keys = keys;
    size = keys.length;
  }

  public final int size() {
    return size;
  }

  public final int key(int entry) {
    return keys[entry];
  }

  /** The entry with a key, or a negative number. */
  public final int find(int key) {
    return Arrays.binarySearch(keys, 0, size, key);
  }

  /** The first entry whose key is at least this one, or else the size. */
  public final int ceiling(int key) {
    int found = find(key);
    return found < 0 ? -found - 1 : found;
  }

  /** Writes the number of keys, then the step to each. */
  final void writeKeys(Output out) {
    out.unsigned(size);
    for (int entry = 0; entry < size; entry++) {
      out.unsigned(keys[entry] - (entry == 0 ? 0 : keys[entry - 1] + 1L));
    }
  }

  /** Reads rising keys that are all below {@code limit}. */
  public static int[] readKeys(Input in, int limit) {
    int[] keys = new int[in.length()];
    int next = 0;
    for (int entry = 0; entry < keys.length; entry++) {
      keys[entry] = next + in.upTo(limit - 1 - next);
      next = keys[entry] + 1;
    }
    return keys;
  }
}
