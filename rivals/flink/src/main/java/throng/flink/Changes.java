package throng.flink;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.util.Collector;

/**
 * Gathers changes into batches, each for one {@link CellSums}. A change is a long: a key, an epoch,
 * and whether a phone joins the key or leaves it.
 */
final class Changes extends AbstractStreamOperator<long[]>
    implements OneInputStreamOperator<Long, long[]> {
  private static final int BATCH = 1024;
  private static final int KEY_SHIFT = 16;

  private final List<LongArrayList> batches;

  Changes(int receivers) {
    batches = Stream.generate(LongArrayList::new).limit(receivers).toList();
  }

  static void move(long from, long to, long epoch, Collector<Long> changes) {
    if (from != to && from != TallyRule.NO_KEY) {
      changes.collect(from << KEY_SHIFT | epoch << 1);
    }
    if (from != to && to != TallyRule.NO_KEY) {
      changes.collect(to << KEY_SHIFT | epoch << 1 | 1);
    }
  }

  static long key(long change) {
    return change >>> KEY_SHIFT;
  }

  static int epoch(long change) {
    return (char) change >>> 1;
  }

  static int difference(long change) {
    return (int) (change & 1) * 2 - 1;
  }

  static int receiver(long change, int receivers) {
    return (int) (HashCommon.murmurHash3(key(change)) >>> 33) % receivers;
  }

  @Override
  public void processElement(StreamRecord<Long> record) {
    long change = record.getValue();
    LongArrayList batch = batches.get(receiver(change, batches.size()));
    batch.add(change);
    if (batch.size() == BATCH) {
      send(batch);
    }
  }

  @Override
  public void processWatermark(Watermark watermark) throws Exception {
    batches.forEach(this::send);
    super.processWatermark(watermark);
  }

  @Override
  public void prepareSnapshotPreBarrier(long checkpoint) {
    batches.forEach(this::send);
  }

  private void send(LongArrayList batch) {
    if (!batch.isEmpty()) {
      output.collect(new StreamRecord<>(batch.toLongArray()));
      batch.clear();
    }
  }
}
