package throng.flink;

import static throng.flink.TallyRule.EPOCHS;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.flink.runtime.state.StateInitializationContext;
import org.apache.flink.runtime.state.StateSnapshotContext;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;

/** Keeps its keys' standing counts, and prints their sum and digest as each epoch closes. */
final class CellSums extends AbstractStreamOperator<Void>
    implements OneInputStreamOperator<long[], Void> {
  static final String LINE = "tally";

  private final Long2IntOpenHashMap counts = new Long2IntOpenHashMap();
  private final LongArrayList waiting = new LongArrayList();
  private int open = TallyRule.FIRST_EPOCH;

  @Override
  public void processElement(StreamRecord<long[]> batch) {
    apply(batch.getValue());
  }

  private void apply(long[] changes) {
    for (long change : changes) {
      int difference = Changes.difference(change);
      if (Changes.epoch(change) > open) {
        waiting.add(change);
      } else if (counts.addTo(Changes.key(change), difference) == -difference) {
        counts.remove(Changes.key(change));
      }
    }
  }

  @Override
  public void processWatermark(Watermark watermark) {
    while (watermark.getTimestamp() >= EPOCHS.endMillis(open) - 1) {
      long phones = 0;
      long digest = 0;
      for (Long2IntMap.Entry count : Long2IntMaps.fastIterable(counts)) {
        phones += count.getIntValue();
        digest += TallyRule.digest(count.getLongKey(), count.getIntValue());
      }
      System.out.println(LINE + " " + open + " " + phones + " " + digest);
      open++;
      long[] later = waiting.toLongArray();
      waiting.clear();
      apply(later);
    }
  }

  @Override
  public void snapshotState(StateSnapshotContext context) throws Exception {
    ByteBuffer bytes = ByteBuffer.allocate(8 + 8 * waiting.size() + 12 * counts.size());
    bytes.putInt(open).putInt(waiting.size());
    waiting.forEach((long change) -> bytes.putLong(change));
    for (Long2IntMap.Entry count : Long2IntMaps.fastIterable(counts)) {
      bytes.putLong(count.getLongKey()).putInt(count.getIntValue());
    }
    TallyJob.savedBytes(getOperatorStateBackend()).update(List.of(bytes.array()));
  }

  @Override
  public void initializeState(StateInitializationContext context) throws Exception {
    for (byte[] saved : TallyJob.savedBytes(context.getOperatorStateStore()).get()) {
      ByteBuffer bytes = ByteBuffer.wrap(saved);
      open = bytes.getInt();
      for (int left = bytes.getInt(); left > 0; left--) {
        waiting.add(bytes.getLong());
      }
      while (bytes.hasRemaining()) {
        counts.put(bytes.getLong(), bytes.getInt());
      }
    }
  }
}
