package throng.kafka;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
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

  /** No partition is read while the probe is, so a search goes on in turns of this length. */
  static final long TURN_MILLIS = 100;

  /** The first answers may be to earlier fetches, or only name a replica. */
  private static final int EMPTY_FETCHES = 5;

  private static final Duration POLL = Duration.ofMillis(20);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final Consumer<byte[], byte[]> consumer;

  LogProbe(Consumer<byte[], byte[]> consumer) {
    this.consumer = consumer;
  }

  /** What a fetch at some offset gives. */
  enum Reading {
    SOUND,
    DAMAGED,

    /** The broker answers, but with no records. */
    WITHHELD,

    /** The offset is not in the log, as when retention has deleted it. */
    GONE
  }

  private record Fetched(Reading reading, List<ConsumerRecord<byte[], byte[]>> records) {}

  long beginning(TopicPartition id) {
    return consumer.beginningOffsets(List.of(id), TIMEOUT).getOrDefault(id, 0L);
  }

  long end(TopicPartition id) {
    return consumer.endOffsets(List.of(id), TIMEOUT).getOrDefault(id, 0L);
  }

  /** A batch that claims {@code falseOffset}, or a higher one, is damaged. */
  Reading read(TopicPartition id, long offset, long falseOffset) {
    Fetched fetched = fetch(id, offset);
    return !fetched.records.isEmpty() && fetched.records.get(0).offset() >= falseOffset
        ? Reading.DAMAGED
        : fetched.reading;
  }

  /** The offset of the first record that a fetch from an offset gives. */
  OptionalLong firstRecord(TopicPartition id, long from) {
    return fetch(id, from).records.stream().mapToLong(ConsumerRecord::offset).findFirst();
  }

  /**
   * The first record from an offset on that is stamped at or after a time, or as far as it got
   * while it had time. Kafka's own search always starts at the log's beginning. Stamps come in any
   * order, so each one is looked at.
   */
  long firstStamped(TopicPartition id, long from, long stampMillis, BooleanSupplier hasTime) {
    long reached = from;
    Fetched fetched = fetch(id, from);
    while (fetched.reading == Reading.SOUND) {
      for (ConsumerRecord<byte[], byte[]> record : fetched.records) {
        // A gap may be damage, which is for the member to find.
        if (record.timestamp() >= stampMillis || record.offset() - reached > Quarantine.USUAL_GAP) {
          return reached;
        }
        reached = record.offset() + 1;
      }
      if (!hasTime.getAsBoolean()) {
        break;
      }
      fetched = fetchNext(id);
    }
    return reached;
  }

  /**
   * Bad bytes fail in many ways, and most have no type of their own. A broker's refusals have, or
   * give their code. An {@link Error}, such as a codec that can't be loaded, is this process's own.
   */
  static boolean mayBeDamage(RuntimeException failure) {
    if (Throwables.getCausalChain(failure).stream().anyMatch(Error.class::isInstance)
        || KafkaErrors.describe(failure).contains("Unexpected error code")) {
      return false;
    }
    return failure instanceof CorruptRecordException
        || failure instanceof InvalidRecordException
        || !(failure instanceof ApiException
            || failure instanceof InvalidOffsetException
            || failure instanceof InterruptException);
  }

  private Fetched fetch(TopicPartition id, long offset) {
    // This drops what was fetched before, and any failure that is kept with it.
    consumer.unsubscribe();
    consumer.assign(List.of(id));
    consumer.seek(id, offset);
    return fetchNext(id);
  }

  private Fetched fetchNext(TopicPartition id) {
    Stopwatch waited = Stopwatch.createStarted();
    double firstAnswers = Double.MAX_VALUE;
    try {
      long offset = consumer.position(id, TIMEOUT);
      while (waited.elapsed().compareTo(TIMEOUT) < 0) {
        List<ConsumerRecord<byte[], byte[]>> records = consumer.poll(POLL).records(id);
        if (!records.isEmpty() || consumer.position(id, TIMEOUT) > offset) {
          return new Fetched(Reading.SOUND, records);
        }
        // Only its metrics tell a consumer's empty answers from none. A quota empties them too.
        double answers = metric("fetch-total");
        firstAnswers = Math.min(firstAnswers, answers);
        if (answers - firstAnswers >= EMPTY_FETCHES) {
          if (metric("fetch-throttle-time-max") > 0) {
            break;
          }
          return new Fetched(Reading.WITHHELD, List.of());
        }
      }
    } catch (InvalidOffsetException e) {
      return new Fetched(Reading.GONE, List.of());
    } catch (RuntimeException e) {
      if (mayBeDamage(e)) {
        return new Fetched(Reading.DAMAGED, List.of());
      }
      throw e;
    }
    throw new TimeoutException("no records came from " + id);
  }

  private double metric(String name) {
    return consumer.metrics().values().stream()
        .filter(each -> each.metricName().name().equals(name))
        .mapToDouble(each -> (Double) each.metricValue())
        .sum();
  }
}
