package throng.cli.feed;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import throng.model.Epochs;

/** One epoch's rows in the input's order, packed, so that millions cost the collector nothing. */
final class EpochBuffer {
  private static final int VALUES = 5;

  final long epoch;

  /** The clock's epoch when the first of these rows came, or {@link Epochs#NONE}. */
  final long waitingSince;

  private final LongArrayList ids = new LongArrayList(3);
  private final DoubleArrayList values = new DoubleArrayList(VALUES);
  private BitSet placed = new BitSet();

  EpochBuffer(long epoch, long waitingSince) {
    this.epoch = epoch;
    this.waitingSince = waitingSince;
  }

  void add(Row row) {
    placed.set(size(), row.placed());
    ids.add(row.number());
    ids.add(row.phone());
    ids.add(row.timeMillis());
    values.add(row.latitude());
    values.add(row.longitude());
    values.add(row.speed());
    values.add(row.heading());
    values.add(row.accuracy());
  }

  int size() {
    return ids.size() / 3;
  }

  /** Whether any row has a position in the service area. */
  boolean anyPlaced() {
    return !placed.isEmpty();
  }

  /** The epoch by which these have had k phones in the service area, or {@link Epochs#NONE}. */
  static long crowdedAt(Iterable<EpochBuffer> buffers, int k) {
    LongSet phones = new LongOpenHashSet();
    for (EpochBuffer buffer : buffers) {
      for (int i = buffer.placed.nextSetBit(0); i >= 0; i = buffer.placed.nextSetBit(i + 1)) {
        if (phones.add(buffer.phone(i)) && phones.size() == k) {
          return buffer.epoch;
        }
      }
    }
    return Epochs.NONE;
  }

  /**
   * Removes the rows that are numbered up to {@code last}, and returns how many they were. They go
   * in time order, since a feed takes a leap in its rows' times for a hole.
   */
  int takeThrough(long last, Consumer<Row> action) {
    int taken = 0;
    while (taken < size() && ids.getLong(3 * taken) <= last) {
      taken++;
    }
    int[] order = IntStream.range(0, taken).toArray();
    // Of a phone's rows with equal times, the first must stay first.
    IntArrays.stableSort(order, (a, b) -> Long.compare(timeMillis(a), timeMillis(b)));
    for (int i : order) {
      action.accept(row(i));
    }
    if (taken > 0) {
      placed = placed.get(taken, size());
      ids.removeElements(0, 3 * taken);
      values.removeElements(0, VALUES * taken);
    }
    return taken;
  }

  private long phone(int i) {
    return ids.getLong(3 * i + 1);
  }

  private long timeMillis(int i) {
    return ids.getLong(3 * i + 2);
  }

  private Row row(int i) {
    return new Row(
        ids.getLong(3 * i),
        phone(i),
        timeMillis(i),
        placed.get(i),
        values.getDouble(VALUES * i),
        values.getDouble(VALUES * i + 1),
        values.getDouble(VALUES * i + 2),
        values.getDouble(VALUES * i + 3),
        values.getDouble(VALUES * i + 4));
  }
}
