package throng.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.clients.consumer.OffsetCommitCallback;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.MetricName;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.metrics.Measurable;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.record.TimestampType;

/** One member in virtual time. Each of two partitions gets a record every 10 ms, from time 0. */
abstract class MemberOnATopic {
  static final long USEFUL_MILLIS = 25_000;
  static final List<TopicPartition> BOTH =
      List.of(new TopicPartition("t", 0), new TopicPartition("t", 1));

  long now;
  int topicPartitions = 2;
  int remade;
  long logStart;
  int mostInAPoll = 200;
  boolean inTouch = true;
  boolean room = true;
  int roomInEpoch = Integer.MAX_VALUE;
  BiConsumer<Double, Double> onInflow = (ofHeld, ofAll) -> {};
  final Multiset<Long> sentIn = HashMultiset.create();
  LongUnaryOperator timeOf = offset -> offset * 10;
  long stampError;
  LongUnaryOperator stampOf = offset -> offset * 10 + stampError;
  LongUnaryOperator numberInSecond = offset -> offset;
  LongPredicate compacted = offset -> false;

  /** A fetch of the second partition at these offsets gives nothing, and no error. */
  LongPredicate withheldInSecond = offset -> false;

  RuntimeException failure = new KafkaException("a failure that names no partition");
  Runnable beforeProbe = () -> {};
  boolean throttled;
  boolean damageThrows = true;
  long stampedAhead = Long.MAX_VALUE;
  LongPredicate damagedInSecond = offset -> false;
  final List<String> damage = new ArrayList<>();
  long openTransaction = Long.MAX_VALUE;
  Set<Integer> held = Set.of();
  int declaredCount;
  final Map<Integer, Boolean> behinds = new HashMap<>();
  final Set<Integer> used = new HashSet<>();
  final long[] skipped = new long[2];
  final long[] inGaps = new long[2];
  final List<Sent> sent = new ArrayList<>();
  final Map<Integer, Long> committed = new HashMap<>();
  final Checkpoints checkpoints = new Checkpoints();
  final Topic topic = new Topic();
  final GroupMember member =
      new GroupMember(
          topic,
          new LogProbe(new Topic()),
          "t",
          new Recorder(),
          checkpoints,
          this::ends,
          () -> now);

  record Sent(long row, int partition, long offset, long ageMillis) {}

  void run(long millis) {
    for (long end = now + millis; now < end; ) {
      now += 100;
      member.step();
    }
  }

  void answer(Predicate<Sent> which) {
    List<Sent> answered = sent.stream().filter(which).toList();
    answered.forEach(row -> checkpoints.answered(row.row));
    sent.removeAll(Set.copyOf(answered));
  }

  TopicWatch.Ends ends() {
    return new TopicWatch.Ends(allAt(stable()), allAt(now / 10), now, remade);
  }

  long stable() {
    return Math.min(now / 10, openTransaction);
  }

  Map<TopicPartition, Long> allAt(long offset) {
    return IntStream.range(0, topicPartitions)
        .boxed()
        .collect(Collectors.toMap(index -> new TopicPartition("t", index), index -> offset));
  }

  class Topic extends MockConsumer<byte[], byte[]> {
    boolean evicted;
    private int fetches;
    private final Map<TopicPartition, OffsetAndMetadata> commits = new HashMap<>();

    Topic() {
      super("earliest");
      updateBeginningOffsets(allAt(0));
    }

    @Override
    public synchronized ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
      if (assignment().isEmpty()) {
        evicted = false;
        rebalance(BOTH);
        BOTH.forEach(id -> seek(id, committed.getOrDefault(id.partition(), 0L)));
      }
      TopicPartition second = BOTH.get(1);
      fetches++;
      if (subscription().isEmpty() && assignment().contains(second)) {
        beforeProbe.run();
      }
      if (damageThrows
          && assignment().contains(second)
          && !paused().contains(second)
          && position(second) < stable()
          && damagedInSecond.test(position(second))) {
        throw failure;
      }
      // This throws what a test has set.
      super.poll(timeout);
      Map<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> all = new HashMap<>();
      Map<TopicPartition, OffsetAndMetadata> next = new HashMap<>();
      for (TopicPartition id : Sets.difference(assignment(), paused())) {
        List<ConsumerRecord<byte[], byte[]>> records = fetch(id, next);
        if (!records.isEmpty()) {
          all.put(id, records);
        }
      }
      next.keySet().retainAll(all.keySet());
      return new ConsumerRecords<>(all, next);
    }

    /** Like Kafka's consumer, it drops a record whose offset is below an earlier one's. */
    private List<ConsumerRecord<byte[], byte[]>> fetch(
        TopicPartition id, Map<TopicPartition, OffsetAndMetadata> nextOffsets) {
      boolean second = id.partition() == 1;
      List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
      long from = position(id);
      long least = from;
      long next = from;
      int fetched = 0;
      for (long offset = least; offset < stable() && fetched < mostInAPoll; offset++) {
        if (second && (damagedInSecond.test(offset) || withheldInSecond.test(offset))) {
          break;
        } else if (compacted.test(offset)) {
          continue;
        }
        long number = second ? numberInSecond.applyAsLong(offset) : offset;
        if (fetched == 0 && number < from) {
          // A broker starts at the first batch that claims to reach the position.
          continue;
        }
        fetched++;
        next = number + 1;
        if (number >= least) {
          least = number + 1;
          records.add(
              new ConsumerRecord<>(
                  "t",
                  id.partition(),
                  number,
                  stamp(offset),
                  TimestampType.CREATE_TIME,
                  0,
                  0,
                  null,
                  null,
                  new RecordHeaders(),
                  Optional.empty()));
        }
      }
      nextOffsets.put(id, new OffsetAndMetadata(next));
      seek(id, Math.max(from, next));
      return records;
    }

    private long stamp(long offset) {
      return offset == stampedAhead ? Long.MAX_VALUE : stampOf.applyAsLong(offset);
    }

    @Override
    public synchronized Map<MetricName, ? extends Metric> metrics() {
      try (Metrics all = new Metrics()) {
        all.addMetric(all.metricName("fetch-total", ""), (Measurable) (config, at) -> fetches);
        all.addMetric(
            all.metricName("fetch-throttle-time-max", ""),
            (Measurable) (config, at) -> throttled ? 50 : 0);
        return Map.copyOf(all.metrics());
      }
    }

    @Override
    public synchronized Map<TopicPartition, OffsetAndTimestamp> offsetsForTimes(
        Map<TopicPartition, Long> times) {
      return Maps.transformValues(
          times,
          time ->
              new OffsetAndTimestamp(
                  LongStream.range(0, now / 10)
                      .filter(offset -> stamp(offset) >= time)
                      .findFirst()
                      .orElse(now / 10),
                  time));
    }

    @Override
    public synchronized Map<TopicPartition, Long> beginningOffsets(Collection<TopicPartition> ids) {
      return allAt(logStart);
    }

    @Override
    public synchronized Map<TopicPartition, Long> endOffsets(Collection<TopicPartition> ids) {
      return allAt(stable());
    }

    @Override
    public synchronized Map<TopicPartition, OffsetAndMetadata> committed(Set<TopicPartition> ids) {
      return Maps.filterKeys(commits, ids::contains);
    }

    @Override
    public synchronized void commitAsync(
        Map<TopicPartition, OffsetAndMetadata> offsets, OffsetCommitCallback callback) {
      if (!evicted) {
        commits.putAll(offsets);
        offsets.forEach((id, offset) -> committed.put(id.partition(), offset.offset()));
      }
      super.commitAsync(offsets, callback);
    }
  }

  final class Recorder implements Sink {
    private int current;

    @Override
    public OptionalLong oldestUsefulMillis() {
      return inTouch ? OptionalLong.of(now - USEFUL_MILLIS) : OptionalLong.empty();
    }

    @Override
    public long usefulForMillis() {
      return USEFUL_MILLIS;
    }

    @Override
    public boolean hasRoom() {
      return room;
    }

    @Override
    public long epochMillis() {
      return 10_000;
    }

    @Override
    public boolean isTooFast() {
      return sentIn.count(now / 10_000) >= roomInEpoch * (now % 10_000 + 100) / 10_000;
    }

    @Override
    public void inflow(double ofHeld, double ofAll) {
      onInflow.accept(ofHeld, ofAll);
    }

    @Override
    public void hold(Set<Integer> partitions, int count) {
      held = partitions;
      declaredCount = count;
    }

    @Override
    public void noteUsed(int partition) {
      used.add(partition);
    }

    @Override
    public void describe(int partition, boolean behind, boolean scattered) {
      behinds.put(partition, behind);
    }

    @Override
    public void turnTo(int partition) {
      assertThat(held).contains(partition);
      current = partition;
    }

    @Override
    public void expect(List<ConsumerRecord<byte[], byte[]>> records) {}

    @Override
    public long send(long row, ConsumerRecord<byte[], byte[]> record) {
      long time = timeOf.applyAsLong(record.offset());
      sentIn.add(now / 10_000);
      sent.add(new Sent(row, current, record.offset(), now - time));
      return time;
    }

    @Override
    public void damaged(int partition, long from, long to) {
      damage.add(partition + ": " + from + " to " + to);
    }

    @Override
    public void gap(int partition, long from, long to) {
      inGaps[partition] += to - from;
    }

    @Override
    public void skipped(long records) {
      skipped[current] += records;
    }
  }
}
