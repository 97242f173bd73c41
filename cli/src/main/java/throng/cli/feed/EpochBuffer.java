package throng.cli.feed;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.function.Consumer;

/** One epoch's rows in the input's order, packed, so that millions cost the collector nothing. */
final class EpochBuffer {
  private static final int VALUES = 5;

  final long epoch;

  private final LongArrayList ids = new LongArrayList(3);
  private final DoubleArrayList values = new DoubleArrayList(VALUES);
  private BitSet placed = new BitSet();

  EpochBuffer(long epoch) {
    this.epoch = epoch;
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

  /** Whether it has at least so many different phones in the service area. */
  boolean hasPhones(int wanted) {
    return placed.stream().mapToLong(this::phone).distinct().limit(wanted).count() == wanted;
  }

  /** Removes the rows that are numbered up to {@code last}, and returns how many they were. */
  int takeThrough(long last, Consumer<Row> action) {
    int taken = 0;
    for (; taken < size() && ids.getLong(3 * taken) <= last; taken++) {
      action.accept(row(taken));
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

  private Row row(int i) {
    return new Row(
        ids.getLong(3 * i),
        phone(i),
        ids.getLong(3 * i + 2),
        placed.get(i),
        values.getDouble(VALUES * i),
        values.getDouble(VALUES * i + 1),
        values.getDouble(VALUES * i + 2),
        values.getDouble(VALUES * i + 3),
        values.getDouble(VALUES * i + 4));
  }
}
