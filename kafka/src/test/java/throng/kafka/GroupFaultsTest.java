package throng.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetCommitCallback;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;

/** A member in virtual time, whose group or topic goes away. */
class GroupFaultsTest {
  private static final TopicPartition ONLY = new TopicPartition("t", 0);

  private long now;
  private final Map<TopicPartition, OffsetAndMetadata> groupOffsets = new HashMap<>();
  private final Checkpoints checkpoints = new Checkpoints();
  private final MockConsumer<byte[], byte[]> consumer =
      new MockConsumer<>("earliest") {
        @Override
        public synchronized void commitAsync(
            Map<TopicPartition, OffsetAndMetadata> offsets, OffsetCommitCallback callback) {
          groupOffsets.putAll(offsets);
          super.commitAsync(offsets, callback);
        }
      };
  private final GroupMember member =
      new GroupMember(
          consumer,
          new LogProbe(new MockConsumer<>("earliest")),
          "t",
          takingAll(),
          checkpoints,
          () -> new TopicWatch.Ends(Map.of(ONLY, now), Map.of(ONLY, now), now, 0),
          () -> now);

  @Test
  void aRecreatedTopicGetsNoOffsetOfTheOldOne() {
    run(100);
    assign();
    consumer.addRecord(new ConsumerRecord<>("t", 0, 50, null, new byte[1]));
    run(100);

    // Kafka deletes a group's offsets with the topic. The record's verdict comes after that.
    consumer.rebalance(List.of());
    groupOffsets.clear();
    assign();
    checkpoints.answered(1);
    run(10_000);

    assertThat(groupOffsets.values()).noneMatch(committed -> committed.offset() > 0);
  }

  @Test
  void noLeaderEpochIsCommitted() {
    run(100);
    assign();
    consumer.addRecord(
        new ConsumerRecord<>(
            "t",
            0,
            50,
            0,
            TimestampType.CREATE_TIME,
            0,
            1,
            null,
            new byte[1],
            new RecordHeaders(),
            Optional.of(2)));
    run(100);
    checkpoints.answered(1);
    run(1000);

    assertThat(groupOffsets.get(ONLY).offset()).isEqualTo(51);
    assertThat(groupOffsets.get(ONLY).leaderEpoch()).isEmpty();
  }

  /** While the topic's brokers and the proxies answer, /healthz goes by this status alone. */
  @Test
  void aMemberThatCannotJoinIsToldFromOneThatWasGivenNoPartition() {
    run(60_000);
    GroupMember.Status outside = member.status();

    consumer.rebalance(List.of());
    run(1000);

    assertThat(outside).isNotEqualTo(member.status());
    assertThat(outside.joiningMillis()).isGreaterThan(59_000);
    assertThat(member.status().joiningMillis()).isZero();
  }

  private void assign() {
    consumer.rebalance(List.of(ONLY));
    consumer.seek(ONLY, 0);
  }

  private void run(long millis) {
    for (long end = now + millis; now < end; now += 100) {
      member.step();
    }
  }

  private Sink takingAll() {
    return Reflection.newProxy(
        Sink.class,
        (sink, method, arguments) ->
            switch (method.getName()) {
              case "oldestUsefulMillis" -> OptionalLong.of(now - 25_000);
              case "usefulForMillis" -> 25_000L;
              case "hasRoom" -> true;
              case "isTooFast" -> false;
              case "epochMillis" -> 10_000L;
              case "send" -> now;
              default -> null;
            });
  }
}
