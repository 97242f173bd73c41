package throng.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;

/** Moves each partition that has a {@link Backlog} past the records that are too old to count. */
final class BacklogSkipper {
  /** No partition is read during a search, and it can be made again. */
  private static final Duration SEARCH = Duration.ofSeconds(1);

  private final Consumer<byte[], byte[]> consumer;
  private final LogProbe probe;
  private final Sink sink;
  private final LongSupplier clock;
  private final ObjLongConsumer<Partition> skipTo;

  BacklogSkipper(
      Consumer<byte[], byte[]> consumer,
      LogProbe probe,
      Sink sink,
      LongSupplier clock,
      ObjLongConsumer<Partition> skipTo) {
    this.consumer = consumer;
    this.probe = probe;
    this.sink = sink;
    this.clock = clock;
    this.skipTo = skipTo;
  }

  /** Since {@code known} is from before the search, no record before those ends escapes it. */
  void skip(Map<TopicPartition, Partition> held, long oldestMillis, TopicWatch.Ends known) {
    Map<TopicPartition, Long> targets = new HashMap<>();
    for (Partition partition : held.values()) {
      if (partition.backlog.isFound()) {
        targets.put(partition.id, partition.backlog.search(oldestMillis, sink.usefulForMillis()));
      }
    }
    if (targets.isEmpty()) {
      return;
    }
    consumer.resume(targets.keySet());
    Map<TopicPartition, OffsetAndTimestamp> found = Backlog.firstStamped(consumer, targets, SEARCH);
    long began = clock.getAsLong();
    BooleanSupplier hasTime = () -> clock.getAsLong() - began < LogProbe.TURN_MILLIS;
    try {
      for (Map.Entry<TopicPartition, Long> target : targets.entrySet()) {
        Partition partition = Objects.requireNonNull(held.get(target.getKey()));
        OffsetAndTimestamp first = found.get(partition.id);
        long end = known.offsets().getOrDefault(partition.id, 0L);
        long offset = first == null ? end : first.offset();
        long expired = partition.expiredUpTo(began, sink);
        if (offset < partition.position && expired > partition.position) {
          offset =
              partition.backlog.isTooSlow(oldestMillis, sink.usefulForMillis()) ? end : expired;
        }
        if (offset > partition.position) {
          partition.backlog.skipped(oldestMillis);
          skipTo.accept(partition, offset);
        } else if (partition.position < end && hasTime.getAsBoolean()) {
          scan(partition, target.getValue(), hasTime);
        }
      }
    } catch (RetriableException e) {
      // The backlog's next records will bring another search.
    }
  }

  /** Kafka's search is of no use once a newly stamped record lies behind the reader. */
  private void scan(Partition partition, long stampMillis, BooleanSupplier hasTime) {
    if (partition.backlog.isMixedAt(partition.position)) {
      return;
    }
    long offset = probe.firstStamped(partition.id, partition.position, stampMillis, hasTime);
    if (hasTime.getAsBoolean() || offset - partition.position <= LogProbe.SAMPLE_RECORDS) {
      partition.backlog.scanned(partition.position, offset);
    }
    if (offset > partition.position) {
      skipTo.accept(partition, offset);
    }
  }
}
