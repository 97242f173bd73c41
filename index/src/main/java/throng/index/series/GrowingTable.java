package throng.index.series;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;

/** Series that grow by a slot at a time. Only those that change are touched. */
public final class GrowingTable extends SeriesTable {
  /** A series object, its array's header, and its three places in this table. */
  private static final int BYTES_PER_ENTRY = 24 + 16 + 12;

  private int[] values = new int[0];
  private Series[] series = new Series[0];

  public GrowingTable() {
    super(new int[0]);
  }

  /**
   * Gives every series its value for the next slot: zero, unless its key is among the rising keys.
   */
  public void append(int slot, IntList newKeys, IntList newValues) {
    int entry = 0;
    for (int i = 0; i < newKeys.size(); i++) {
      int key = newKeys.getInt(i);
      while (entry < size && keys[entry] < key) {
        set(entry++, slot, 0);
      }
      if (entry == size || keys[entry] != key) {
        insert(entry, key);
      }
      set(entry++, slot, newValues.getInt(i));
    }
    while (entry < size) {
      set(entry++, slot, 0);
    }
  }

  @Override
  public Series.Reader reader(int entry) {
    return series[entry].reader();
  }

  public long heapBytes() {
    long bytes = (long) size * BYTES_PER_ENTRY;
    for (int entry = 0; entry < size; entry++) {
      bytes += series[entry].capacity();
    }
    return bytes;
  }

  private void set(int entry, int slot, int value) {
    if (values[entry] != value) {
      series[entry].append(slot, value - values[entry]);
      values[entry] = value;
    }
  }

  private void insert(int entry, int key) {
    if (size == keys.length) {
      int capacity = size + size / 2 + 1;
      keys = Arrays.copyOf(keys, capacity);
      values = Arrays.copyOf(values, capacity);
      series = Arrays.copyOf(series, capacity);
    }
    System.arraycopy(keys, entry, keys, entry + 1, size - entry);
    System.arraycopy(values, entry, values, entry + 1, size - entry);
    System.arraycopy(series, entry, series, entry + 1, size - entry);
    size++;
    keys[entry] = key;
    values[entry] = 0;
    series[entry] = new Series();
  }
}
