package throng.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.wire.Account.Reread;

/** The tables are lost at 30 s, when reports from 15 s on are worth sending again. */
class RereaderTest extends MemberOnATopic implements Rereader.Target {
  private final Map<Integer, Reread> declared = new HashMap<>();
  private final List<Sent> resent = new ArrayList<>();
  private final List<Long> marked = new ArrayList<>();
  private long lastOffset;
  private boolean broken;
  private final Topic past =
      new Topic() {
        @Override
        public synchronized ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
          if (broken) {
            throw new KafkaException("a damaged batch");
          }
          return super.poll(timeout);
        }
      };
  private final Rereader rereader =
      new Rereader(past, new Recorder(), this, checkpoints, () -> now);
  private long loss;
  private int current;

  @BeforeEach
  void loseTheTables() {
    runBoth(30_000);
    assertThat(resent).isEmpty();
    answerAll();
    answer(each -> true);
    loss = 1;
  }

  @Test
  void theLastCarryIsSentOnceAndDeclaredOnlyWhenItHasItsVerdicts() {
    runBoth(3000);

    assertThat(resent.stream().filter(each -> each.partition() == 1).map(Sent::offset))
        .containsExactlyElementsOf(LongStream.range(1520, 3020).boxed().toList());
    assertThat(sent).as("live records").hasSize(600);
    assertThat(declared).isEmpty();
    answerAll();
    assertThat(declared.values())
        .hasSize(2)
        .allMatch(each -> each.loss() == 1 && each.rows() == 1500 && each.pauseMillis() == 10)
        .allMatch(each -> each.times().first() == 15_190);
    runBoth(3000);
    assertThat(resent).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLastCarrysLateAndUnreadableRowsAreMarkedAgain(boolean stampedAsReported) {
    timeOf =
        offset ->
            switch ((int) offset) {
              case 100, 2000 -> -7_200_000;
              case 200, 2500 -> Sink.NO_TIME;
              default -> offset * 10;
            };
    stampOf = offset -> stampedAsReported && offset == 2000 ? 0 : offset * 10;
    runBoth(3000);

    assertThat(marked).containsExactlyInAnyOrder(2000L, 2000L, 2500L, 2500L);
    answerAll();
    assertThat(declared).hasSize(2);
  }

  @Test
  void aHoleInTheLogIsDeclared() {
    compacted = offset -> offset >= 2000 && offset < 2500;
    runBoth(1000);
    answerAll();

    assertThat(declared.get(0).pauseMillis()).isEqualTo(5010);
  }

  @Test
  void anotherLossStartsItOver() {
    runBoth(1000);
    answerAll();
    loss = 2;
    runBoth(1000);

    assertThat(declared).isEmpty();
    assertThat(resent).hasSize(3000);
  }

  @Test
  void aReadingThatLosesARowIsNotDeclaredAndIsTriedOnlyThrice() {
    for (int tries = 0; tries < 3; tries++) {
      runBoth(1000);
      checkpoints.lost(resent.get(resent.size() - 1).row());
      answerAll();
    }
    runBoth(1000);

    assertThat(resent).isEmpty();
    assertThat(declared).isEmpty();
  }

  @Test
  void itWaitsForRoom() {
    roomInEpoch = 1;
    runBoth(1000);
    assertThat(resent).isEmpty();

    roomInEpoch = Integer.MAX_VALUE / 20_000;
    runBoth(1000);
    assertThat(resent).isNotEmpty();
  }

  @Test
  void aLogThatCannotBeReadAgainCostsNoLiveRecord() {
    broken = true;
    runBoth(1000);

    assertThat(sent).hasSize(200);
    answerAll();
    assertThat(declared).isEmpty();
  }

  private void runBoth(long millis) {
    for (long end = now + millis; now < end; ) {
      run(100);
      member.lend(rereader);
    }
  }

  private void answerAll() {
    resent.forEach(each -> checkpoints.answered(each.row()));
    resent.clear();
    answer(each -> true);
    runBoth(100);
  }

  @Override
  public long lostTables() {
    return loss;
  }

  @Override
  public void turnToPastOf(int partition) {
    current = partition;
  }

  @Override
  public void expect(List<ConsumerRecord<byte[], byte[]>> records) {}

  @Override
  public long resend(LongSupplier row, ConsumerRecord<byte[], byte[]> record, long oldestMillis) {
    lastOffset = record.offset();
    long time = timeOf.applyAsLong(lastOffset);
    if (time >= oldestMillis) {
      resent.add(new Sent(row.getAsLong(), current, record.offset(), now - time));
    }
    return time;
  }

  @Override
  public void markLast() {
    marked.add(lastOffset);
  }

  @Override
  public void noteReread(int partition, @Nullable Reread whole) {
    declared.compute(partition, (unused, before) -> whole);
  }
}
