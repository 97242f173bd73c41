package throng.index.series;

import java.util.Arrays;
import throng.model.Input;
import throng.model.Output;

/** Each series of a table, summed over all its slots. It is written as keys, then sums. */
public final class SumTable extends KeyedTable {
  private final long[] sums;

  private SumTable(int[] keys, long[] sums) {
    super(keys);
    this.sums = sums;
  }

  public static SumTable of(PackedTable table, int slots) {
    long[] sums = new long[table.size()];
    for (int entry = 0; entry < sums.length; entry++) {
      Series.Reader series = table.reader(entry);
      while (series.next(slots)) {
        sums[entry] += (long) series.change() * (slots - series.slot());
      }
    }
    return new SumTable(table.keys, sums);
  }

  public static SumTable read(Input in, int keyLimit) {
    int[] keys = readKeys(in, keyLimit);
    long[] sums = new long[keys.length];
    Arrays.setAll(sums, entry -> in.unsigned());
    return new SumTable(keys, sums);
  }

  public void write(Output out) {
    writeKeys(out);
    for (long sum : sums) {
      out.unsigned(sum);
    }
  }
}
