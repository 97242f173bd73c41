package throng.index.series;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.function.IntBinaryOperator;
import throng.model.FormatException;
import throng.model.Input;
import throng.model.Output;

/** Finished series, end to end in one array. It is written as keys, lengths, then the series. */
public final class PackedTable extends SeriesTable {
  public static final PackedTable EMPTY = new PackedTable(new int[0], new int[1], new byte[0]);

  private final int[] starts;
  private final byte[] bytes;

  private PackedTable(int[] keys, int[] starts, byte[] bytes) {
    super(keys);
    this.starts = starts;
    this.bytes = bytes;
  }

  /** Packs a table, so that the new slot {@code i} is the old slot {@code order[i]}. */
  public static PackedTable of(SeriesTable table, int[] order) {
    int[] values = new int[order.length];
    return of(
        Arrays.copyOf(table.keys, table.size()),
        order.length,
        (entry, slot) -> {
          if (slot == 0) {
            expand(table.reader(entry), values);
          }
          return values[order[slot]];
        });
  }

  /** Packs some rising keys' values, for which it asks entry by entry and slot by slot. */
  public static PackedTable of(int[] keys, int slots, IntBinaryOperator values) {
    int[] starts = new int[keys.length + 1];
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (int entry = 0; entry < keys.length; entry++) {
      Series series = new Series();
      int last = 0;
      for (int slot = 0; slot < slots; slot++) {
        int value = values.applyAsInt(entry, slot);
        if (value != last) {
          series.append(slot, value - last);
          last = value;
        }
      }
      bytes.writeBytes(series.toByteArray());
      starts[entry + 1] = bytes.size();
    }
    return new PackedTable(keys, starts, bytes.toByteArray());
  }

  private static void expand(Series.Reader series, int[] values) {
    int value = 0;
    int from = 0;
    while (series.next(values.length)) {
      Arrays.fill(values, from, series.slot(), value);
      from = series.slot();
      value += series.change();
    }
    Arrays.fill(values, from, values.length, value);
  }

  public static PackedTable read(Input in, int keyLimit) {
    int[] keys = readKeys(in, keyLimit);
    int[] starts = new int[keys.length + 1];
    for (int entry = 0; entry < keys.length; entry++) {
      starts[entry + 1] = starts[entry] + in.upTo(in.remaining() - starts[entry]);
    }
    byte[] bytes = in.bytes();
    if (bytes.length != starts[keys.length]) {
      throw FormatException.corrupt("a table's series have the wrong length");
    }
    return new PackedTable(keys, starts, bytes);
  }

  public void write(Output out) {
    writeKeys(out);
    for (int entry = 0; entry < size; entry++) {
      out.unsigned(starts[entry + 1] - starts[entry]);
    }
    out.bytes(bytes);
  }

  @Override
  public Series.Reader reader(int entry) {
    return new Series.Reader(bytes, starts[entry], starts[entry + 1]);
  }

  public int heapBytes() {
    return bytes.length + 2 * Integer.BYTES * size;
  }
}
