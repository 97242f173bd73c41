package throng.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatRuntimeException;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.clients.consumer.OffsetCommitCallback;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One member in virtual time. Each of two partitions gets a record every 10 ms, from time 0. */
class GroupMemberTest {
  private static final long USEFUL_MILLIS = 25_000;
  private static final List<TopicPartition> BOTH =
      List.of(new TopicPartition("t", 0), new TopicPartition("t", 1));

  private long now;
  private int topicPartitions = 2;
  private int mostInAPoll = 200;
  private boolean inTouch = true;
  private boolean room = true;
  private LongUnaryOperator timeOf = offset -> offset * 10;
  private long stampError;
  private boolean damageThrows = true;
  private long stampedAhead = Long.MAX_VALUE;
  private LongPredicate damagedInSecond = offset -> false;
  private final List<String> damage = new ArrayList<>();
  private long openTransaction = Long.MAX_VALUE;
  private Set<Integer> held = Set.of();
  private int declaredCount;
  private final Map<Integer, Boolean> behinds = new HashMap<>();
  private final long[] skipped = new long[2];
  private final List<Sent> sent = new ArrayList<>();
  private final Map<Integer, Long> committed = new HashMap<>();
  private final Checkpoints checkpoints = new Checkpoints();
  private final Topic topic = new Topic();
  private final GroupMember member =
      new GroupMember(
          topic,
          new LogProbe(new Topic()),
          "t",
          new Recorder(),
          checkpoints,
          this::ends,
          () -> now);

  private record Sent(long row, int partition, long offset, long ageMillis) {}

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void noOffsetIsCommittedBeforeEveryEarlierVerdict(long seed) {
    Random random = new Random(seed);
    for (int step = 0; step < 300; step++) {
      run(100);
      for (Sent waiting : sent) {
        assertThat(committed.getOrDefault(waiting.partition, 0L))
            .isLessThanOrEqualTo(waiting.offset);
      }
      answer(row -> random.nextInt(8) == 0);
    }
    assertThat(committed.get(0)).isPositive();
    room = false;
    answer(row -> true);
    run(1000);
    assertThat(committed).isEqualTo(Map.of(0, 3000L, 1, 3000L));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -120_000})
  void aBacklogIsSkippedAndDeclaredAndNothingUsefulIsLostByASlowProducersClock(long error) {
    stampError = error;
    now = 600_000;
    run(3000);

    List<Sent> first = sent.stream().filter(row -> row.partition == 0).toList();
    assertThat(first.stream().filter(row -> row.ageMillis > USEFUL_MILLIS).count()).isLessThan(250);
    assertThat(first.stream().filter(row -> row.offset >= 57_510).count())
        .isEqualTo(now / 10 - 57_510);
    assertThat(skipped[0] + first.size()).isEqualTo(now / 10);
    assertThat(member.status())
        .isEqualTo(new GroupMember.Status(2, 0, 0, false, skipped[0] + skipped[1]));
  }

  @Test
  void recordsBehindAnOpenTransactionAreLag() {
    openTransaction = 100;
    run(20_000);
    assertThat(member.status()).isEqualTo(new GroupMember.Status(2, 3800, 18_900, true, 0));

    openTransaction = Long.MAX_VALUE;
    run(2000);
    assertThat(member.status()).isEqualTo(new GroupMember.Status(2, 0, 0, false, 0));
  }

  @Test
  void aPartitionThatStallsBeforeItsFirstRecordIsSaidToBeBehind() {
    openTransaction = 0;
    run(8000);
    assertThat(sent).isEmpty();
    assertThat(behinds).isEqualTo(Map.of(0, true, 1, true));

    openTransaction = Long.MAX_VALUE;
    run(2000);
    assertThat(behinds).isEqualTo(Map.of(0, false, 1, false));
  }

  @Test
  void aFewFastClocksDoNotHideABacklog() {
    timeOf = offset -> offset * 10 + (offset % 20 == 0 ? 3_600_000 : 0);
    now = 600_000;
    run(3000);

    assertThat(member.status().lagRecords()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 30_000})
  void aRecordThatIsStampedAheadDoesNotHideABacklog(long offset) {
    stampedAhead = offset;
    now = 600_000;
    run(3000);

    assertThat(sent.stream().filter(row -> row.ageMillis > USEFUL_MILLIS).count()).isLessThan(1500);
    assertThat(sent.stream().filter(row -> row.offset >= 57_550).count())
        .isEqualTo(2 * (now / 10 - 57_550));
  }

  @Test
  void damagedBatchesAreSkippedAndDeclaredAndCostNothingElse() {
    damagedInSecond = offset -> (offset >= 300 && offset < 437) || offset == 500;
    now = 10_000;
    run(3000);
    room = false;
    assertThat(sent).hasSize(2600 - 138);
    answer(row -> true);
    run(1000);

    assertThat(damage).containsExactly("1: 300 to 437", "1: 500 to 501");
    assertThat(skipped).containsExactly(0, 138);
    assertThat(committed).isEqualTo(Map.of(0, 1300L, 1, 1300L));
  }

  @Test
  void damageThatTheConsumerOnlyRetriesIsSkippedOnceItIsTooOldToCount() {
    damagedInSecond = offset -> offset == 500;
    damageThrows = false;
    run(70_000);

    assertThat(member.status().lagRecords()).isZero();
    assertThat(skipped[0]).isZero();
    assertThat(skipped[1] + sent.size()).isEqualTo(14_000);
  }

  @Test
  void aFailureThatIsNoDamageIsThrown() {
    run(1000);
    topic.setPollException(new KafkaException("fenced"));

    assertThatRuntimeException().isThrownBy(() -> run(100)).withMessage("fenced");
  }

  @Test
  void aThirdOfSlowClocksIsNoBacklog() {
    timeOf = offset -> offset * 10 - (offset % 3 == 0 ? 3_600_000 : 0);
    stampError = -3_600_000;
    run(60_000);

    assertThat(sent).hasSize(12_000);
  }

  @Test
  void aReaderThatIsTooSlowGoesToThePresent() {
    now = 600_000;
    mostInAPoll = 5;
    run(60_000);

    assertThat(sent).anyMatch(row -> row.ageMillis < 1000);
  }

  @Test
  void itReadsNothingWhileTheClusterIsFullAndShowsItsLag() {
    run(1000);
    room = false;
    run(10_000);

    assertThat(sent).hasSize(200);
    assertThat(member.status()).isEqualTo(new GroupMember.Status(2, 2000, 9900, false, 0));
    room = true;
    run(1000);
    assertThat(sent).hasSize(2400);
  }

  @Test
  void itLeavesTheGroupWhileItCannotReachTheCluster() {
    run(1000);
    inTouch = false;
    run(2000);

    assertThat(sent).hasSize(200);
    assertThat(topic.subscription()).isEmpty();
    assertThat(held).isEmpty();
    assertThat(member.status().lagRecords()).isEqualTo(400);
    inTouch = true;
    run(100);
    assertThat(held).containsOnly(0, 1);
  }

  @Test
  void afterAStallItDoesNotDeclareWhatOthersHaveRead() {
    run(1000);
    now += 60_000;
    committed.putAll(Map.of(0, 5000L, 1, 5000L));
    answer(row -> true);
    topic.evicted = true;
    run(2000);

    assertThat(skipped).containsOnly(0);
    assertThat(sent).isNotEmpty().allMatch(row -> row.offset >= 5000);
    assertThat(committed.values()).containsOnly(5000L);
  }

  @Test
  void aPartitionThatWasHandedOverIsCommittedOnceWhenItsVerdictsCome() {
    run(1000);
    topic.rebalance(BOTH.subList(0, 1));
    answer(row -> true);
    run(1000);

    assertThat(committed).isEqualTo(Map.of(0, 100L, 1, 100L));
    assertThat(held).containsOnly(0);
    committed.clear();
    run(10_000);
    assertThat(committed).isEqualTo(Map.of(0, 100L));
  }

  @Test
  void newPartitionsAreDeclaredBeforeAnyMemberHoldsThem() {
    run(100);
    topicPartitions = 5;
    run(100);

    assertThat(declaredCount).isEqualTo(5);
    topicPartitions = 1025;
    assertThatIllegalArgumentException()
        .isThrownBy(() -> run(100))
        .withMessageContaining("1025 partitions");
  }

  private void run(long millis) {
    for (long end = now + millis; now < end; ) {
      now += 100;
      member.step();
    }
  }

  private void answer(Predicate<Sent> which) {
    List<Sent> answered = sent.stream().filter(which).toList();
    answered.forEach(row -> checkpoints.answered(row.row));
    sent.removeAll(Set.copyOf(answered));
  }

  private TopicWatch.Ends ends() {
    return new TopicWatch.Ends(allAt(stable()), allAt(now / 10), now);
  }

  private long stable() {
    return Math.min(now / 10, openTransaction);
  }

  private Map<TopicPartition, Long> allAt(long offset) {
    return IntStream.range(0, topicPartitions)
        .boxed()
        .collect(Collectors.toMap(index -> new TopicPartition("t", index), index -> offset));
  }

  private final class Topic extends MockConsumer<byte[], byte[]> {
    boolean evicted;

    Topic() {
      super("earliest");
    }

    @Override
    public synchronized ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
      if (assignment().isEmpty()) {
        evicted = false;
        rebalance(BOTH);
        BOTH.forEach(id -> seek(id, committed.getOrDefault(id.partition(), 0L)));
      }
      TopicPartition second = BOTH.get(1);
      if (damageThrows
          && assignment().contains(second)
          && position(second) < stable()
          && damagedInSecond.test(position(second))) {
        throw new KafkaException("a failure that names no partition");
      }
      for (TopicPartition id : Sets.difference(assignment(), paused())) {
        long end = Math.min(stable(), position(id) + mostInAPoll);
        for (long offset = position(id); offset < end; offset++) {
          if (id.equals(second) && damagedInSecond.test(offset)) {
            break;
          }
          addRecord(
              new ConsumerRecord<>(
                  "t",
                  id.partition(),
                  offset,
                  offset == stampedAhead ? Long.MAX_VALUE : offset * 10 + stampError,
                  TimestampType.CREATE_TIME,
                  0,
                  0,
                  null,
                  null,
                  new RecordHeaders(),
                  Optional.empty()));
        }
      }
      return super.poll(timeout);
    }

    @Override
    public synchronized Map<TopicPartition, OffsetAndTimestamp> offsetsForTimes(
        Map<TopicPartition, Long> times) {
      return Maps.transformValues(
          times,
          time ->
              new OffsetAndTimestamp(
                  Math.min(stampedAhead, Math.min(now, time - stampError) / 10), time));
    }

    @Override
    public synchronized Map<TopicPartition, Long> endOffsets(Collection<TopicPartition> ids) {
      return allAt(stable());
    }

    @Override
    public synchronized void commitAsync(
        Map<TopicPartition, OffsetAndMetadata> offsets, OffsetCommitCallback callback) {
      if (!evicted) {
        offsets.forEach((id, offset) -> committed.put(id.partition(), offset.offset()));
      }
      super.commitAsync(offsets, callback);
    }
  }

  private final class Recorder implements Sink {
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
    public void hold(Set<Integer> partitions, int count) {
      held = partitions;
      declaredCount = count;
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
    public long send(long row, ConsumerRecord<byte[], byte[]> record) {
      long time = timeOf.applyAsLong(record.offset());
      sent.add(new Sent(row, current, record.offset(), now - time));
      return time;
    }

    @Override
    public void damaged(int partition, long from, long to) {
      damage.add(partition + ": " + from + " to " + to);
    }

    @Override
    public void skipped(long records) {
      skipped[current] += records;
    }
  }
}
