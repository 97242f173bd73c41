package throng.cli.feed;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.Consumer;

/** One epoch's rows, packed, so that millions of them cost the collector nothing. */
final class EpochBuffer {
  final long epoch;

  /** How many of the rows came since the input last paused. */
  int fresh;

  private final LongArrayList ids = new LongArrayList(3);
  private final DoubleArrayList values = new DoubleArrayList(4);

  EpochBuffer(long epoch) {
    this.epoch = epoch;
  }

  void add(Row row) {
    fresh++;
    ids.add(row.number());
    ids.add(row.phone());
    ids.add(row.timeMillis());
    values.add(row.latitude());
    values.add(row.longitude());
    values.add(row.speed());
    values.add(row.heading());
  }

  int size() {
    return ids.size() / 3;
  }

  /** Whether the rows are of at least so many different phones. */
  boolean hasPhones(int wanted) {
    LongSet phones = new LongOpenHashSet();
    for (int i = 0; i < size() && phones.size() < wanted; i++) {
      phones.add(ids.getLong(3 * i + 1));
    }
    return phones.size() == wanted;
  }

  long firstNumber() {
    return ids.getLong(0);
  }

  void forEach(Consumer<Row> action) {
    for (int i = 0; i < size(); i++) {
      action.accept(
          new Row(
              ids.getLong(3 * i),
              ids.getLong(3 * i + 1),
              epoch,
              ids.getLong(3 * i + 2),
              values.getDouble(4 * i),
              values.getDouble(4 * i + 1),
              values.getDouble(4 * i + 2),
              values.getDouble(4 * i + 3)));
    }
  }
}
