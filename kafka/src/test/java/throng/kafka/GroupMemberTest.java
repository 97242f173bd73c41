package throng.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatRuntimeException;

import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.common.KafkaException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupMemberTest extends MemberOnATopic {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void noOffsetIsCommittedBeforeEveryEarlierVerdict(long seed) {
    Random random = new Random(seed);
    for (int step = 0; step < 300; step++) {
      run(100);
      for (Sent waiting : sent) {
        assertThat(committed.getOrDefault(waiting.partition(), 0L))
            .isLessThanOrEqualTo(waiting.offset());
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
    now = 599_900;
    // The member learns its partitions in this step, and their positions in the next.
    run(100);
    run(3000);

    List<Sent> first = sent.stream().filter(row -> row.partition() == 0).toList();
    assertThat(first.stream().filter(row -> row.ageMillis() > USEFUL_MILLIS).count())
        .isLessThan(250);
    assertThat(first.stream().filter(row -> row.offset() >= 57_510).count())
        .isEqualTo(now / 10 - 57_510);
    assertThat(skipped[0] + first.size()).isEqualTo(now / 10);
    assertThat(member.status())
        .isEqualTo(new GroupMember.Status(2, 0, 0, false, skipped[0] + skipped[1], 0));
  }

  @Test
  void recordsBehindAnOpenTransactionAreLag() {
    openTransaction = 100;
    run(20_000);
    assertThat(member.status()).isEqualTo(new GroupMember.Status(2, 3800, 18_900, true, 0, 0));

    openTransaction = Long.MAX_VALUE;
    run(2000);
    assertThat(member.status()).isEqualTo(new GroupMember.Status(2, 0, 0, false, 0, 0));
  }

  @Test
  void aPartitionThatStallsBeforeItsFirstRecordIsSaidToBeBehind() {
    openTransaction = 0;
    run(8000);
    assertThat(sent).isEmpty();
    assertThat(behinds).isEqualTo(Map.of(0, true, 1, true));
    assertThat(used).isEmpty();

    openTransaction = Long.MAX_VALUE;
    run(2000);
    assertThat(behinds).isEqualTo(Map.of(0, false, 1, false));
    assertThat(used).containsOnly(0, 1);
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

    assertThat(sent.stream().filter(row -> row.ageMillis() > USEFUL_MILLIS).count())
        .isLessThan(1500);
    assertThat(sent.stream().filter(row -> row.offset() >= 57_550).count())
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

    assertThat(sent).anyMatch(row -> row.ageMillis() < 1000);
  }

  @Test
  void itReadsNothingWhileTheClusterIsFullAndShowsItsLag() {
    run(1000);
    room = false;
    run(10_000);

    assertThat(sent).hasSize(200);
    assertThat(member.status()).isEqualTo(new GroupMember.Status(2, 2000, 9900, false, 0, 0));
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
    assertThat(sent).isNotEmpty().allMatch(row -> row.offset() >= 5000);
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

  /** The topic brings 2,000 records an epoch, and a poll up to 100. */
  @ParameterizedTest
  @ValueSource(longs = {10_000, 20_000})
  void aBacklogWaitsForRoomInLaterEpochs(long behind) {
    roomInEpoch = 2600;
    mostInAPoll = 50;
    now = behind;
    run(100_000);

    assertThat(sentIn.entrySet()).allMatch(epoch -> epoch.getCount() < 2700);
    assertThat(sent).hasSize((int) (now / 5));
  }

  @Test
  void anOverloadIsLeftToBeShedSinceWaitingGainsNothing() {
    roomInEpoch = 1500;
    run(45_000);
    sent.clear();
    run(60_000);

    assertThat(sent).hasSize(12_000).allMatch(row -> row.ageMillis() <= 100);
  }
}
