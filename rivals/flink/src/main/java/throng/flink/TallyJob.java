package throng.flink;

import java.nio.file.Path;
import java.util.List;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.OperatorStateStore;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.reader.deserializer.KafkaRecordDeserializationSchema;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Flink's process: one local cluster, which ends with its parent. */
public final class TallyJob {
  /** Where the phones are kept. */
  enum State {
    KEYED,
    TABLES
  }

  /** A Kafka record. Its fields are public so that Flink can serialize it. */
  public static final class Rows {
    public int partition;
    public byte[] bytes = {};
  }

  private static final class RowsReader implements KafkaRecordDeserializationSchema<Rows> {
    @Override
    public void deserialize(ConsumerRecord<byte[], byte[]> record, Collector<Rows> out) {
      Rows rows = new Rows();
      rows.partition = record.partition();
      rows.bytes = record.value();
      out.collect(rows);
    }

    @Override
    public TypeInformation<Rows> getProducedType() {
      return Types.POJO(Rows.class);
    }
  }

  private TallyJob() {}

  /** Takes the state, broker, parallelism, seconds between checkpoints, and their folder. */
  public static void main(String[] args) throws Exception {
    ProcessHandle.current()
        .parent()
        .ifPresent(parent -> parent.onExit().thenRun(() -> Runtime.getRuntime().halt(1)));
    int parallelism = Integer.parseInt(args[2]);
    StreamExecutionEnvironment flink =
        StreamExecutionEnvironment.createLocalEnvironment(
            parallelism, configuration(Integer.parseInt(args[3]), Path.of(args[4])));
    KafkaSource<Rows> topic =
        KafkaSource.<Rows>builder()
            .setBootstrapServers(args[1])
            .setTopics(Producer.TOPIC)
            .setDeserializer(new RowsReader())
            .setProperty("fetch.min.bytes", "1048576")
            .setProperty("fetch.max.wait.ms", "100")
            .setProperty("max.poll.records", "10000")
            .setProperty("receive.buffer.bytes", "-1")
            .build();
    DataStream<Rows> rows =
        flink.fromSource(topic, WatermarkStrategy.forMonotonousTimestamps(), "reports");
    changes(State.valueOf(args[0]), rows)
        .transform("batches", TypeInformation.of(long[].class), new Changes(parallelism))
        .partitionCustom(Changes::receiver, (long[] batch) -> batch[0])
        .transform("sums", Types.VOID, new CellSums());
    flink.execute();
  }

  private static DataStream<Long> changes(State state, DataStream<Rows> rows) {
    return switch (state) {
      case KEYED ->
          rows.flatMap(new KeyedPhones.Reports())
              .keyBy(report -> report[KeyedPhones.PHONE], Types.LONG)
              .process(new KeyedPhones());
      case TABLES -> rows.process(new HandBuiltTables());
    };
  }

  static ListState<byte[]> savedBytes(OperatorStateStore store) throws Exception {
    return store.getListState(new ListStateDescriptor<>("bytes", byte[].class));
  }

  private static Configuration configuration(int checkpointSeconds, Path checkpoints) {
    Configuration settings = new Configuration();
    for (String key :
        List.of("jobmanager.bind-host", "taskmanager.bind-host", "rest.bind-address")) {
      settings.setString(key, "127.0.0.1");
    }
    settings.setString("pipeline.object-reuse", "true");
    settings.setString("pipeline.generic-types", "false");
    settings.setString("restart-strategy.type", "none");
    settings.setString("taskmanager.memory.network.min", "512m");
    settings.setString("taskmanager.memory.network.max", "512m");
    settings.setString("taskmanager.memory.segment-size", "128kb");
    if (checkpointSeconds > 0) {
      settings.setString("execution.checkpointing.interval", checkpointSeconds + "s");
      settings.setString("execution.checkpointing.dir", checkpoints.toUri().toString());
      settings.setString("execution.checkpointing.write-buffer-size", "262144");
    }
    return settings;
  }
}
