package throng.kafka;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Searches a partition by reading here and there, with a consumer that is in no group. Each call
 * throws a {@link TimeoutException} if the broker is slow.
 */
final class LogProbe {
  static final int SAMPLE_RECORDS = 100;

  private static final Duration POLL = Duration.ofMillis(20);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final Consumer<byte[], byte[]> consumer;

  LogProbe(Consumer<byte[], byte[]> consumer) {
    this.consumer = consumer;
  }

  /**
   * The first offset from {@code from} on that can be read, or the end. Kafka does not say where a
   * damaged batch ends. The strides grow slowly, so as not to step over a sound batch.
   */
  long firstSound(TopicPartition id, long from, long end) {
    long damaged = from - 1;
    long sound = from;
    while (sound < end && isDamaged(id, sound)) {
      damaged = sound;
      sound = Math.min(end, sound + 1 + (sound - from) / 4);
    }
    while (sound - damaged > 1) {
      long middle = (damaged + sound) / 2;
      if (isDamaged(id, middle)) {
        damaged = middle;
      } else {
        sound = middle;
      }
    }
    return sound;
  }

  /**
   * An offset shortly before most records are stamped at or after a time. Kafka's own search stops
   * at the first such record, even if that one's stamp is wrong.
   */
  long lastOlder(TopicPartition id, long from, long end, long stampMillis) {
    long old = from;
    long recent = end;
    while (recent - old > SAMPLE_RECORDS / 2) {
      long middle = (old + recent) / 2;
      List<ConsumerRecord<byte[], byte[]>> sample = soundRecords(id, middle);
      if (2 * sample.stream().filter(each -> each.timestamp() < stampMillis).count()
          > sample.size()) {
        old = middle;
      } else {
        recent = middle;
      }
    }
    return old;
  }

  /** Bad bytes fail in many ways, and most have no type of their own. A broker's refusals have. */
  static boolean mayBeDamage(RuntimeException failure) {
    return failure instanceof CorruptRecordException
        || failure instanceof InvalidRecordException
        || !(failure instanceof ApiException
            || failure instanceof InvalidOffsetException
            || failure instanceof InterruptException);
  }

  private boolean isDamaged(TopicPartition id, long offset) {
    return read(id, offset).isEmpty();
  }

  private List<ConsumerRecord<byte[], byte[]>> soundRecords(TopicPartition id, long offset) {
    return read(id, offset).orElse(List.of());
  }

  /** Empty if the batch at the offset is damaged. */
  private Optional<List<ConsumerRecord<byte[], byte[]>>> read(TopicPartition id, long offset) {
    // This drops what was fetched before, and any failure that is kept with it.
    consumer.unsubscribe();
    consumer.assign(List.of(id));
    consumer.seek(id, offset);
    Stopwatch waited = Stopwatch.createStarted();
    try {
      while (waited.elapsed().compareTo(TIMEOUT) < 0) {
        List<ConsumerRecord<byte[], byte[]>> records = consumer.poll(POLL).records(id);
        if (consumer.position(id, TIMEOUT) > offset) {
          return Optional.of(records);
        }
      }
    } catch (InvalidOffsetException e) {
      // Retention has deleted it.
      return Optional.of(List.of());
    } catch (RuntimeException e) {
      if (mayBeDamage(e)) {
        return Optional.empty();
      }
      throw e;
    }
    throw new TimeoutException("no records came from " + id);
  }
}
