package throng.flink;

import static throng.flink.TallyRule.EPOCHS;

import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import throng.city.Arrivals;
import throng.city.Fix;
import throng.city.RoughPhones;

/** Sends a share of the phones' good fixes to the topic, as they arrive. */
final class Producer {
  static final String TOPIC = "reports";
  static final int PARTITIONS = 32;

  /** Each has partitions of its own, so that a partition's timestamps never go back. */
  static final int PRODUCERS = 16;

  private static final int STEP_MILLIS = 100;

  private final RoughPhones phones;
  private final int first;
  private final KafkaProducer<byte[], byte[]> kafka;
  private final List<ByteBuffer> records;
  private final Fix fix = new Fix();
  private long now = EPOCHS.startMillis(TallyRule.FIRST_EPOCH);

  Producer(RoughPhones phones, int first, int rowsPerRecord, String broker) {
    this.phones = phones;
    this.first = first;
    records =
        Stream.generate(() -> ByteBuffer.allocate(rowsPerRecord * TallyRule.ROW_BYTES))
            .limit(PARTITIONS)
            .toList();
    kafka =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", broker, "linger.ms", "100", "batch.size", "524288"),
            new ByteArraySerializer(),
            new ByteArraySerializer());
  }

  /** Runs until the simulation's clock, which is this far behind the wall's, reaches a time. */
  void run(long behindMillis, long untilMillis) {
    Arrivals arrivals = new Arrivals(phones, first, PRODUCERS, now);
    try (kafka) {
      for (; now < untilMillis; now += STEP_MILLIS) {
        Uninterruptibles.sleepUninterruptibly(
            Duration.ofMillis(now + STEP_MILLIS + behindMillis - System.currentTimeMillis()));
        arrivals.advanceTo(
            now + STEP_MILLIS, (index, tick) -> add(first + index * PRODUCERS, tick));
        for (int partition = 0; partition < PARTITIONS; partition++) {
          send(partition);
        }
      }
    }
  }

  private void add(int phone, long tick) {
    if (!phones.isPoor(phone, tick)) {
      phones.report(phone, tick, fix);
      ByteBuffer record = records.get(phone % PARTITIONS);
      TallyRule.write(phone, fix, record);
      if (!record.hasRemaining()) {
        send(phone % PARTITIONS);
      }
    }
  }

  private void send(int partition) {
    ByteBuffer record = records.get(partition);
    if (record.position() > 0) {
      byte[] rows = new byte[record.position()];
      record.flip().get(rows).clear();
      kafka.send(new ProducerRecord<>(TOPIC, partition, TallyRule.stamp(now), null, rows));
    }
  }
}
