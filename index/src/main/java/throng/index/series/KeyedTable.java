package throng.index.series;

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
    int entry = ceiling(key);
    return entry < size && keys[entry] == key ? entry : -1;
  }

  /** The first entry whose key is at least this one, or else the size. */
  public final int ceiling(int key) {
    // With no branch, since each would go either way. A count makes hundreds of searches.
    int first = 0;
    for (int left = size; left > 0; left >>>= 1) {
      int below = (int) (((long) keys[first + (left >>> 1)] - key) >> Integer.SIZE);
      first += below & (left - (left >>> 1));
    }
    return first;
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
