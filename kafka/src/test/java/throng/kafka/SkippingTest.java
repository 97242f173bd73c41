package throng.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A member skips nothing that it could have counted, and declares what it skips. */
class SkippingTest extends MemberOnATopic {
  @ParameterizedTest
  @ValueSource(ints = {3, 40, 700})
  void liveRecordsAmongAFlushOfOldOnesAreAllRead(int oneIn) {
    now = 100_000;
    timeOf = offset -> offset >= 10_000 || offset % oneIn == 0 ? 100_000 : 0;
    stampOf = timeOf;
    run(10_000);

    assertThat(
            sent.stream().filter(row -> row.offset() < 10_000 && row.offset() % oneIn == 0).count())
        .isEqualTo(2 * (9999 / oneIn + 1));
    assertThat(sent.size() + skipped[0] + skipped[1]).isEqualTo(22_000);
  }

  @Test
  void aBacklogWithManyRecordsStampedAheadEndsOnceAllOfItIsTooOld() {
    now = 6_000_000;
    stampOf = offset -> offset % 50 == 0 ? Long.MAX_VALUE : offset * 10;
    run(50_000);

    assertThat(member.status().lagRecords()).isZero();
  }

  static List<RuntimeException> ownFailures() {
    return List.of(
        new KafkaException(new KafkaException(new UnsatisfiedLinkError("no zstd-jni"))),
        new KafkaException(new OutOfMemoryError()),
        new IllegalStateException("Unexpected error code 76 while fetching at offset 50"));
  }

  @ParameterizedTest
  @MethodSource("ownFailures")
  void whatOnlyThisMemberCannotReadIsLeftToOthers(RuntimeException own) {
    failure = own;
    damagedInSecond = offset -> offset >= 50;

    assertThatThrownBy(() -> run(3000)).isSameAs(own);
    assertThat(skipped).containsOnly(0);
  }

  /** After a false length, a broker finds no batch until its index's next entry. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void offsetsThatTheBrokerCannotFindAreSkippedAndNamedWhileTheRestCanCount(boolean fails) {
    damageThrows = fails;
    damagedInSecond = offset -> offset >= 50 && offset < 100;
    withheldInSecond = offset -> offset >= 100 && offset < 150;
    now = 5000;
    run(fails ? 1000 : 12_000);

    assertThat(damage).containsExactly("1: 50 to 150");
    assertThat(sent).hasSize((int) (now / 5 - 100));
  }

  /** A broker takes a batch whose format reads as the oldest for one record. */
  @Test
  void aGapThatFollowsDamageIsPartOfIt() {
    damagedInSecond = offset -> offset == 50;
    compacted = offset -> offset > 50 && offset < 100;
    now = 5000;
    run(1000);

    assertThat(damage).containsExactly("1: 50 to 100");
  }

  @Test
  void aSearchThatTimesOutHoldsUpNoOtherPartitionAndEnds() {
    damagedInSecond = offset -> offset == 50;
    beforeProbe =
        () -> {
          throw new TimeoutException();
        };
    run(60_000);

    assertThat(sent.stream().filter(row -> row.partition() == 0 && row.ageMillis() < 1000).count())
        .isEqualTo(6000);
    assertThat(member.status().lagRecords()).isZero();
  }

  @Test
  void aPartitionThatComesBackDuringTheSearchLosesNothing() {
    AtomicInteger probes = new AtomicInteger();
    beforeProbe = probes::incrementAndGet;
    withheldInSecond = offset -> probes.get() < 60 && now < 15_000;
    run(20_000);

    assertThat(sent).hasSize(4000);
  }

  @Test
  void whatAQuotaWithholdsIsNoDamage() {
    throttled = true;
    withheldInSecond = offset -> offset == 50 && now < 12_000;
    run(20_000);

    assertThat(sent).hasSize(4000);
  }

  @ParameterizedTest
  @CsvSource({"50,65536", "0,65536", "150,65536", "200,256", "350,256", "50,128"})
  void aBatchWithAFalseOffsetCostsOnlyItself(long first, long error) {
    numberInSecond = offset -> offset + (offset >= first && offset < first + 50 ? error : 0);
    now = 10_000;
    run(3000);

    assertThat(damage).containsExactly("1: " + first + " to " + (first + 50));
    assertThat(sent).hasSize(2550);
  }

  @Test
  void aBatchWithALoweredOffsetIsDeclared() {
    numberInSecond = offset -> offset - (offset >= 300 && offset < 350 ? 256 : 0);
    now = 10_000;
    run(3000);

    assertThat(sent.size() + skipped[1] + inGaps[1]).isEqualTo(2600);
  }

  @Test
  void aFalseOffsetInTheFirstFetchHidesNothing() {
    numberInSecond = offset -> offset + (offset < 50 ? 256 : 0);
    mostInAPoll = 50;
    now = 10_000;
    run(3000);

    assertThat(sent.size() + skipped[1] + inGaps[1]).isEqualTo(2600);
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 100, 200, 350})
  void whicheverBitOfAnOffsetFlipsEachRecordIsReadOnceOrDeclared(int fetchRecords) {
    for (int batch : new int[] {0, 50, 300, 650, 950, 1250}) {
      for (int bit = 0; bit < 12; bit++) {
        MemberOnATopic each = new MemberOnATopic() {};
        long error = (batch ^ (1L << bit)) - batch;
        each.numberInSecond = at -> at + (at >= batch && at < batch + 50 ? error : 0);
        each.mostInAPoll = fetchRecords;
        each.now = 13_000;
        each.openTransaction = 1300;
        each.run(3000);
        each.openTransaction = Long.MAX_VALUE;
        each.run(5000);

        long lost = each.skipped[1] + each.inGaps[1];
        assertThat(each.sent.size() + lost)
            .as("the batch at %d, off by %d", batch, error)
            .isEqualTo(4200);
        assertThat(lost).isBetween(1L, 100L);
      }
    }
  }

  @Test
  void aNewTopicThatHasAlreadyPassedTheOldOnesPositionIsReadFromItsStart() {
    run(3000);
    sent.clear();
    remade++;
    run(1000);

    assertThat(sent.stream().map(row -> List.of(row.partition(), row.offset())).distinct())
        .hasSize(800);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whatWasReadIsReadAgainOnlyIfTheLogWasCutAndHasGrownBack(boolean cut) {
    run(3000);
    answer(row -> true);
    room = false;
    run(1000);
    inTouch = false;
    run(2000);
    stampOf = offset -> offset * 10 + (cut && offset >= 200 ? 4000 : 0);
    room = true;
    inTouch = true;
    run(1000);

    assertThat(sent).hasSize(cut ? 1400 : 800);
  }

  @Test
  void damageToTheLastRecordThatWasReadStopsNoMember() {
    run(3000);
    answer(row -> true);
    room = false;
    run(1000);
    inTouch = false;
    run(2000);
    damagedInSecond = offset -> offset == 299;
    room = true;
    inTouch = true;
    run(1000);

    assertThat(sent).hasSize(800);
  }

  /** As with auto.offset.reset=latest, once retention has passed the position. */
  @Test
  void aResetBeyondTheLogsStartIsDeclaredAndStallsNothing() {
    run(1000);
    now = 5000;
    logStart = 300;
    BOTH.forEach(id -> topic.seek(id, 500));
    run(2000);

    assertThat(sent).hasSize(600);
    assertThat(inGaps).containsOnly(400);
    assertThat(damage).isEmpty();
  }

  @Test
  void aLoweredOffsetIsDeclaredOnACompactedTopicToo() {
    compacted = offset -> offset == 7;
    numberInSecond = offset -> offset - (offset >= 300 && offset < 350 ? 256 : 0);
    now = 10_000;
    run(3000);

    assertThat(inGaps).containsExactly(0, 50);
  }

  @Test
  void theGapsOfACompactedTopicAreNoDamage() {
    compacted = offset -> offset % 250 < 200;
    now = 10_000;
    run(5000);

    assertThat(skipped).containsOnly(0);
    assertThat(damage).isEmpty();
    assertThat(sent).hasSize(600);
  }

  @Test
  void theMarkersOfCommittedTransactionsAreNoGaps() {
    compacted = offset -> offset % 10 == 9;
    run(5000);

    assertThat(inGaps).containsOnly(0);
    assertThat(sent).hasSize(900);
  }

  /** Producers that commit together leave their markers side by side. */
  @ParameterizedTest
  @ValueSource(ints = {2, 4, 30})
  void norAreThoseOfSeveralProducers(int producers) {
    compacted = offset -> offset % (3 * producers) >= 2 * producers;
    run(8000);
    long[] atFirst = inGaps.clone();
    run(20_000);

    assertThat(inGaps).isEqualTo(atFirst);
  }

  @Test
  void butALoweredOffsetAmongThemIs() {
    compacted = offset -> offset % 12 >= 8;
    numberInSecond = offset -> offset - (offset >= 600 && offset < 650 ? 512 : 0);
    run(4000);
    long atFirst = inGaps[1];
    run(6000);

    assertThat(inGaps[1] - atFirst).isGreaterThanOrEqualTo(50);
  }
}
