package throng.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.Verdict;
import throng.model.Epochs;

class ReplayTest extends Recordings {
  @ParameterizedTest
  @ValueSource(ints = {100, ROOMY})
  void rowsWithNoPositionInTheAreaNeverMoveTime(int capacity) {
    Cluster cluster = new Cluster(NOW, capacity);
    for (long epoch : recording(NOW + 1, 10, 50)) {
      double latitude = cluster.rows % 2 == 0 ? Double.NaN : 10;
      cluster.addUnplaced(cluster.rows, epoch, latitude);
    }
    cluster.replay(List.of());
    assertThat(cluster.visited).isEmpty();
    assertThat(cluster.refused)
        .hasSize(500)
        .containsEntry(1L, Verdict.INACCURATE)
        .containsEntry(2L, Verdict.OUTSIDE);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void rowsFromOutsideGoAlongWithTheRestHoweverManyTheyAre(int outsideForEachInside) {
    Cluster cluster = new Cluster(Epochs.NONE, 2000);
    for (long epoch : recording(NOW, 200, 30)) {
      cluster.add(List.of(epoch));
      for (int i = 0; i < outsideForEachInside; i++) {
        cluster.addUnplaced(-cluster.rows, epoch, 10);
      }
    }
    assertThat(cluster.replay(List.of()).refused).isEmpty();
    assertThat(cluster.visited).isEqualTo(recording(NOW, 200, 1));
  }

  @Test
  void takesRowsInAnyOrderThatFitTheWindow() {
    for (int seed = 0; seed < 20; seed++) {
      List<Long> rows = recording(NOW, 30, 40);
      rows.addAll(recording(NOW + 5 * HOUR, 30, 40));
      Collections.shuffle(rows, new Random(seed));
      Cluster cluster = new Cluster(Epochs.NONE, ROOMY).replay(rows);
      assertThat(cluster.refused).as("seed %d", seed).isEmpty();
      assertThat(cluster.visited).as("seed %d", seed).hasSize(60).isSorted();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {25, 300, 5000})
  void takesALongRecordingWhoseRowsAreALittleOutOfOrder(int rowsEach) {
    List<Long> rows = recording(NOW, 30_000 / rowsEach, rowsEach);
    Random random = new Random(rowsEach);
    for (int from = 0; from + 330 < rows.size(); from += 330) {
      Collections.shuffle(rows.subList(from, from + 330), random);
    }
    assertThat(new Cluster(Epochs.NONE, 1000).replay(rows).refused).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {-NOW, -1024 * 7 * DAY, HOUR / 2, 330 * DAY})
  void refusesAStrayTimeAloneWhereverItIs(long offset) {
    for (long clock : List.of(Epochs.NONE, NOW)) {
      for (int capacity : List.of(100, ROOMY)) {
        for (int at : List.of(0, 250, 500)) {
          List<Long> rows = recording(NOW, 10, 50);
          rows.add(at, NOW + offset);
          Cluster cluster = new Cluster(clock, capacity).replay(rows);
          assertThat(cluster.refused)
              .isEqualTo(Map.of(at + 1L, offset < 0 ? Verdict.LATE : Verdict.FUTURE));
          assertThat(cluster.visited).isEqualTo(recording(NOW, 10, 1));
        }
      }
      Cluster alone = new Cluster(clock, ROOMY).replay(List.of(NOW + offset));
      assertThat(alone.refused).hasSize(1);
      assertThat(alone.visited).isEmpty();
    }
  }

  @Test
  void doesNotFollowAPhoneWhoseClockIsAlwaysWrong() {
    List<Long> rows = new ArrayList<>();
    for (long epoch = NOW; epoch < NOW + 100; epoch++) {
      rows.addAll(recording(epoch, 1, 50));
      rows.add(epoch + HOUR / 2);
    }
    for (int capacity : List.of(200, ROOMY)) {
      Cluster cluster = new Cluster(Epochs.NONE, capacity).replay(rows);
      assertThat(cluster.refused.values()).hasSize(100).containsOnly(Verdict.FUTURE);
      assertThat(cluster.clock).isEqualTo(NOW + 99);
    }
  }

  @Test
  void doesNotFollowAPhoneThatIsTwoMinutesFastInAFileOrAStream() {
    for (boolean stream : List.of(false, true)) {
      Cluster cluster = new Cluster(Epochs.NONE, ROOMY);
      for (long epoch = NOW; epoch < NOW + 30; epoch++) {
        cluster.add(recording(epoch, 1, 25)).add(List.of(epoch + 12));
        for (int pauses = 0; stream && pauses < 3; pauses++) {
          cluster.replay.pause();
          assertThat(cluster.clock).isEqualTo(epoch);
        }
        cluster.add(recording(epoch, 1, 25));
      }
      assertThat(cluster.replay(List.of()).refused.values())
          .hasSize(12)
          .containsOnly(Verdict.FUTURE);
      assertThat(cluster.clock).isEqualTo(NOW + 29);
    }
  }

  @Test
  void followsACrowdThatThinsOutForGood() {
    List<Long> rows = recording(NOW, 3, 500);
    rows.addAll(recording(NOW + 3, 10, 25));
    Cluster stream = new Cluster(Epochs.NONE, ROOMY).add(rows);
    stream.replay.pause();
    assertThat(stream.clock).isEqualTo(NOW + 12);
    assertThat(new Cluster(Epochs.NONE, ROOMY).replay(rows).refused).isEmpty();
  }

  @Test
  void aRowThatWaitedTooLongIsRefusedWithoutTheCrowdThatJoinedIt() {
    for (boolean ends : List.of(false, true)) {
      for (int skew = 1; skew < 40; skew++) {
        Cluster cluster = new Cluster(Epochs.NONE, 2000, new Survey.Stated(ends, ends));
        Set<Long> fast = new HashSet<>();
        for (long epoch = NOW; epoch < NOW + 40; epoch++) {
          cluster.add(-1, epoch + skew);
          fast.add(cluster.rows);
          cluster.add(recording(epoch, 1, 200));
        }
        assertThat(cluster.replay(List.of()).refused.keySet()).isSubsetOf(fast);
      }
    }
  }

  @Test
  void wrongClocksNeverMoveTimeOrCostAnotherRow() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      int crowd = List.of(20, 60, 400).get(random.nextInt(3));
      int length = 2 + random.nextInt(60);
      // Under k phones, or under a tenth of the crowd.
      long[] skews = new long[1 + random.nextInt(Math.max(PARAMETERS.k() - 1, crowd / 11))];
      List<Long> usual = List.of(3L, 18L, 120L, HOUR, 2 * DAY, 365 * DAY);
      long shared = usual.get(random.nextInt(usual.size()));
      Arrays.setAll(skews, i -> random.nextInt(3) > 0 ? shared : 3 + random.nextInt(200));
      boolean stream = random.nextBoolean();
      int capacity = crowd == 400 && random.nextBoolean() ? 4000 : ROOMY;
      Cluster cluster = new Cluster(random.nextBoolean() ? NOW : Epochs.NONE, capacity);
      Set<Long> wrong = new HashSet<>();
      for (long epoch = NOW; epoch < NOW + length; epoch++) {
        cluster.add(recording(epoch, 1, crowd));
        for (int phone = 0; phone < skews.length; phone++) {
          cluster.add(-1 - phone, epoch + skews[phone]);
          wrong.add(cluster.rows);
          if (stream && random.nextInt(10) == 0) {
            cluster.replay.pause();
          }
        }
      }
      assertThat(cluster.replay(List.of()).refused.keySet())
          .as("seed %d", seed)
          .allMatch(wrong::contains);
      assertThat(cluster.clock).as("seed %d", seed).isEqualTo(NOW + length - 1);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, 0, 1, 18, HOUR, 330 * DAY})
  void aFewPhonesAloneNeverMoveTimeHoweverMuchTheySend(long offset) {
    for (long clock : List.of(Epochs.NONE, NOW)) {
      for (int capacity : List.of(100, ROOMY)) {
        List<Long> rows = recording(NOW + offset, 50, PARAMETERS.k() - 1);
        Cluster cluster = new Cluster(clock, capacity);
        for (int row = 0; row < rows.size(); row++) {
          cluster.add(row % (PARAMETERS.k() - 1), rows.get(row));
        }
        assertThat(cluster.replay(List.of()).visited).isEmpty();
        assertThat(cluster.taken).isZero();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {100, ROOMY})
  void aWholeFileOverADayAheadNeedsItsEndNamed(int capacity) {
    List<Long> rows = recording(NOW + 2 * DAY, 10, 40);
    Cluster doubted = new Cluster(NOW, capacity).replay(rows);
    assertThat(doubted.visited).isEmpty();
    assertThat(doubted.refused.values()).hasSize(400).containsOnly(Verdict.FUTURE);
    assertThat(new Cluster(NOW, capacity, END_NAMED).replay(rows).refused).isEmpty();
    assertThat(new Cluster(NOW, capacity).replay(recording(NOW + DAY, 10, 40)).refused).isEmpty();
  }

  @Test
  void phonesThatLeaveAreSentAmongAnyNumberOfRowsFromOutside() {
    Cluster cluster = new Cluster(Epochs.NONE, 2000);
    for (long epoch = NOW; epoch < NOW + 16; epoch++) {
      cluster.add(recording(epoch, 1, epoch < NOW + 3 ? 120 : 20));
      for (int phone = 0; phone < 300; phone++) {
        cluster.addUnplaced(-1 - phone, epoch, 10);
      }
    }
    assertThat(cluster.replay(List.of()).refused).isEmpty();
  }

  @Test
  void anEarlyRowFromOutsideIsRefusedWithoutTheOthersOfItsEpoch() {
    for (int skew = 1; skew < 40; skew++) {
      Cluster cluster = new Cluster(Epochs.NONE, 2000);
      cluster.addUnplaced(-1, NOW + skew, Double.NaN);
      for (long epoch = NOW; epoch < NOW + 40; epoch++) {
        cluster.add(recording(epoch, 1, 190));
        for (int phone = 0; phone < 10; phone++) {
          cluster.addUnplaced(-2 - phone, epoch, 10);
        }
      }
      assertThat(cluster.replay(List.of()).refused.keySet()).isSubsetOf(1L);
    }
  }

  @Test
  void aCrowdThatIsOnlyALittleLateGoesToTheOpenEpoch() {
    assertThat(new Cluster(NOW, ROOMY).replay(recording(NOW - 1, 1, 40)).visited)
        .containsExactly(NOW);
  }

  @Test
  void anInputThatBreaksOffSendsNothingThatWaits() {
    Cluster cluster = new Cluster(Epochs.NONE, ROOMY).add(recording(NOW, 10, 100));
    cluster.replay.abandon();
    assertThat(cluster.visited).isEmpty();
    assertThat(cluster.refused.values()).hasSize(1000).containsOnly(Verdict.UNAVAILABLE);
  }

  @Test
  @ExpectedToFail("feed-6: with no --rows, a CSV that is cut between two phones closes its epochs")
  void aRecordingThatIsCutAtTheEndOfALineClosesNothing() {
    Cluster cluster = new Cluster(Epochs.NONE, ROOMY);
    int phones = 400;
    for (int row = 0; row < phones * 12 / 2; row++) {
      cluster.add(row / 12, NOW + row % 12);
    }
    assertThat(cluster.replay(List.of()).visited).isEmpty();
  }

  @Test
  void doesNotJumpMonthsForAFewRowsOrAFewInAHundred() {
    assertThat(new Cluster(NOW, ROOMY).replay(recording(NOW + 330 * DAY, 3, 1)).visited).isEmpty();
    List<Long> rows = recording(NOW, 10, 100);
    rows.addAll(recording(NOW + 330 * DAY, 1, 30));
    assertThat(new Cluster(NOW, ROOMY).replay(rows).clock).isEqualTo(NOW + 9);
  }

  @ParameterizedTest
  @ValueSource(longs = {-1024 * 7 * DAY, 330 * DAY})
  void doesNotFollowAFewStraysInASmallFirstFile(long offset) {
    List<Long> rows = recording(NOW, 1, 40);
    rows.addAll(recording(NOW + offset, 1, 5));
    Cluster cluster = new Cluster(Epochs.NONE, ROOMY).replay(rows);
    assertThat(cluster.refused).hasSize(5);
    assertThat(cluster.visited).containsExactly(NOW);
  }

  @Test
  void doesNotExpireHistoryForOnePhoneHoweverMuchItSends() {
    assertThat(new Cluster(NOW, ROOMY).replay(recording(NOW + 330 * DAY, 500, 1)).visited)
        .isEmpty();
    Cluster stuck = new Cluster(NOW, ROOMY);
    for (int row = 0; row < 500; row++) {
      stuck.add(7, NOW + 330 * DAY);
    }
    assertThat(stuck.replay(List.of()).visited).isEmpty();
  }

  @Test
  void followsASparseRecordingAcrossAHoleOnlyToAnEndThatIsNamed() {
    List<Long> rows = recording(NOW + HOUR, 20, 2);
    rows.addAll(recording(NOW + 6 * HOUR, 20, 1));
    assertThat(new Cluster(NOW, ROOMY).replay(rows).visited).isEmpty();
    Cluster cluster = new Cluster(NOW, ROOMY, END_NAMED).replay(rows);
    assertThat(cluster.refused).isEmpty();
    assertThat(cluster.clock).isEqualTo(NOW + 6 * HOUR + 19);
  }

  @Test
  void noRowOfASortedFileOfThinDaysIsLateOrFuture() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      List<Long> rows = new ArrayList<>();
      long day = NOW;
      for (int days = 2 + random.nextInt(5); days > 0; days--) {
        day += (1 + random.nextInt(20)) * DAY;
        rows.addAll(recording(day, 2 + random.nextInt(60), 1));
      }
      Cluster cluster = new Cluster(seed % 2 == 0 ? Epochs.NONE : NOW, ROOMY).replay(rows);
      assertThat(cluster.refused.values()).as("seed %d", seed).allMatch(Verdict.SPARSE::equals);
    }
  }

  @Test
  void aSmallCrowdDaysBeforeTheBulkIsReplayed() {
    List<Long> rows = recording(NOW, 1, PARAMETERS.k());
    rows.addAll(recording(NOW + 3 * DAY, 10, 100));
    assertThat(new Cluster(Epochs.NONE, ROOMY).replay(rows).refused).isEmpty();
  }

  @Test
  void noRowIsAStrayTowardsAnEndThatTheUserNamed() {
    List<Long> rows = recording(NOW, 10, 100);
    rows.addAll(List.of(NOW - 330 * DAY, NOW + 330 * DAY));
    assertThat(new Cluster(Epochs.NONE, ROOMY, new Survey.Stated(true, false)).replay(rows).refused)
        .isEqualTo(Map.of(1002L, Verdict.FUTURE));
    assertThat(new Cluster(Epochs.NONE, ROOMY, END_NAMED).replay(rows).refused)
        .isEqualTo(Map.of(1001L, Verdict.LATE));
  }

  @Test
  void crossesAHoleWithMostOfItsPhonesAndAsksForTheEndIfFewComeBack() {
    for (int back : List.of(PARAMETERS.k(), 50, 51, 100)) {
      List<Long> rows = recording(NOW, 50, 100);
      rows.addAll(recording(NOW + 3 * HOUR, 1, back));
      assertThat(new Cluster(NOW, ROOMY).add(rows).fails()).as("%d", back).isEqualTo(back <= 50);
      assertThat(new Cluster(NOW, ROOMY, END_NAMED).replay(rows).refused).isEmpty();
    }
  }

  @Test
  void atAPauseSendsTheBulkAndKeepsAStrayUntilOthersBearItOut() {
    Cluster cluster = new Cluster(Epochs.NONE, ROOMY).add(recording(NOW, 2, 30));
    cluster.add(List.of(NOW + HOUR)).replay.pause();
    assertThat(cluster.taken).isEqualTo(60);
    assertThat(cluster.clock).isEqualTo(NOW + 1);
    assertThat(cluster.replay(recording(NOW + HOUR, 1, 30)).refused).isEmpty();
  }
}
