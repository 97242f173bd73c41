package throng.flink;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.runtime.state.FunctionInitializationContext;
import org.apache.flink.runtime.state.FunctionSnapshotContext;
import org.apache.flink.streaming.api.checkpoint.CheckpointedFunction;
import org.apache.flink.streaming.api.functions.ProcessFunction;
import org.apache.flink.util.Collector;
import org.jspecify.annotations.Nullable;

/**
 * The phones in primitive tables, one for each of the topic's partitions. A phone keeps to one
 * partition, so its reports need no shuffle.
 */
final class HandBuiltTables extends ProcessFunction<TallyJob.Rows, Long>
    implements CheckpointedFunction {
  private static final int BUCKET_BITS = 8;

  private final @Nullable Table[] tables = new Table[Producer.PARTITIONS];
  private transient @Nullable ListState<byte[]> saved;

  private static final class Table {
    final Bucket[] buckets =
        Stream.generate(Bucket::new).limit(1 << BUCKET_BITS).toArray(Bucket[]::new);
    long open = TallyRule.FIRST_EPOCH;
  }

  @Override
  public void processElement(TallyJob.Rows record, Context context, Collector<Long> changes) {
    Table table = tableOf(record.partition);
    for (; TallyRule.EPOCHS.endMillis(table.open) <= context.timestamp(); table.open++) {
      for (Bucket bucket : table.buckets) {
        bucket.close(table.open, changes);
      }
    }
    ByteBuffer rows = ByteBuffer.wrap(record.bytes);
    for (int at = 0; at < rows.limit(); at += TallyRule.ROW_BYTES) {
      long phone = TallyRule.phone(rows, at);
      table.buckets[(int) (phone >>> (Long.SIZE - BUCKET_BITS))].add(
          phone, TallyRule.time(rows, at), TallyRule.key(rows, at));
    }
  }

  private Table tableOf(int partition) {
    Table table = tables[partition];
    if (table == null) {
      table = new Table();
      tables[partition] = table;
    }
    return table;
  }

  @Override
  public void snapshotState(FunctionSnapshotContext context) throws Exception {
    List<byte[]> all = new ArrayList<>();
    for (int partition = 0; partition < tables.length; partition++) {
      Table table = tables[partition];
      if (table != null) {
        int size = Arrays.stream(table.buckets).mapToInt(Bucket::savedBytes).sum();
        ByteBuffer bytes = ByteBuffer.allocate(12 + size).putInt(partition).putLong(table.open);
        Arrays.stream(table.buckets).forEach(bucket -> bucket.save(bytes));
        all.add(bytes.array());
      }
    }
    requireNonNull(saved).update(all);
  }

  @Override
  public void initializeState(FunctionInitializationContext context) throws Exception {
    saved = TallyJob.savedBytes(context.getOperatorStateStore());
    for (byte[] each : saved.get()) {
      ByteBuffer bytes = ByteBuffer.wrap(each);
      Table table = tableOf(bytes.getInt());
      table.open = bytes.getLong();
      Arrays.stream(table.buckets).forEach(bucket -> bucket.restore(bytes));
    }
  }
}
