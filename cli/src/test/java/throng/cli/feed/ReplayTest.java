package throng.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Verdict;
import throng.cluster.folder.ClusterSpec;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.Parameters;

class ReplayTest {
  private static final Parameters PARAMETERS =
      Parameters.defaults(ClusterSpec.HALVERN, ClockSource.FEED);
  private static final long NOW = 179_916_840;
  private static final long HOUR = 360;
  private static final long DAY = 24 * HOUR;
  private static final int ROOMY = 100_000;

  /** Stands for the cluster: it takes a row for its current epoch or the next. */
  private static final class Cluster implements Replay.Target {
    final Map<Long, Verdict> refused = new HashMap<>();
    final List<Long> visited = new ArrayList<>();
    final Replay replay;
    long clock;
    long rows;
    long taken;

    Cluster(long clock, int capacity) {
      this(clock, capacity, new Replay.Known(false, false));
    }

    Cluster(long clock, int capacity, Replay.Known known) {
      this.clock = clock;
      replay = new Replay(PARAMETERS, PARAMETERS.k(), clock, capacity, known, this);
    }

    Cluster add(List<Long> epochs) {
      epochs.forEach(
          epoch -> replay.add(new Row(++rows, rows, epoch, epoch * 10_000, 45, 10, 0, 0)));
      return this;
    }

    Cluster replay(List<Long> epochs) {
      add(epochs).replay.finish();
      assertThat(taken + refused.size()).as("rows accounted for").isEqualTo(rows);
      return this;
    }

    @Override
    public void advanceTo(long epoch) {
      assertThat(epoch).isGreaterThanOrEqualTo(clock);
      clock = epoch;
      visited.add(epoch);
    }

    @Override
    public void send(Row row) {
      assertThat(row.epoch()).isLessThanOrEqualTo(clock + 1);
      if (row.epoch() < clock) {
        refuse(row, Verdict.LATE);
      } else {
        taken++;
      }
    }

    @Override
    public void refuse(Row row, Verdict verdict) {
      assertThat(refused.put(row.number(), verdict)).isNull();
    }
  }

  private static List<Long> recording(long first, int epochs, int rowsEach) {
    List<Long> rows = new ArrayList<>();
    LongStream.range(first, first + epochs)
        .forEach(epoch -> rows.addAll(Collections.nCopies(rowsEach, epoch)));
    return rows;
  }

  @ParameterizedTest
  @ValueSource(ints = {100, ROOMY})
  void rowsWithNoPositionInTheAreaNeverMoveTime(int capacity) {
    Cluster cluster = new Cluster(NOW, capacity);
    for (long epoch : recording(NOW + 1, 10, 50)) {
      double latitude = cluster.rows % 2 == 0 ? Double.NaN : 10;
      cluster.replay.addUnplaced(new Row(++cluster.rows, 7, epoch, 0, latitude, 45, 0, 0));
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
        cluster.replay.addUnplaced(new Row(++cluster.rows, 7, epoch, 0, 10, 45, 0, 0));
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
  @ValueSource(ints = {7, 300, 5000})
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
          .hasSize(11)
          .containsOnly(Verdict.FUTURE);
      assertThat(cluster.clock).isEqualTo(NOW + 30);
    }
  }

  @Test
  void followsACrowdThatThinsOut() {
    Cluster cluster = new Cluster(Epochs.NONE, ROOMY).add(recording(NOW, 3, 500));
    cluster.replay.pause();
    cluster.add(recording(NOW + 3, 3, 2)).replay.pause();
    assertThat(cluster.clock).isEqualTo(NOW + 5);
    List<Long> rows = recording(NOW, 3, 500);
    rows.addAll(recording(NOW + 3, 3, 2));
    assertThat(new Cluster(Epochs.NONE, ROOMY).replay(rows).refused).isEmpty();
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
      stuck.replay.add(new Row(++stuck.rows, 7, NOW + 330 * DAY, 0, 45, 10, 0, 0));
    }
    assertThat(stuck.replay(List.of()).visited).isEmpty();
  }

  @Test
  void followsASparseRecordingAcrossAHole() {
    List<Long> rows = recording(NOW + HOUR, 20, 2);
    rows.addAll(recording(NOW + 6 * HOUR, 20, 1));
    Cluster cluster = new Cluster(NOW, ROOMY).replay(rows);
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
    assertThat(new Cluster(Epochs.NONE, ROOMY, new Replay.Known(true, false)).replay(rows).refused)
        .isEqualTo(Map.of(1002L, Verdict.FUTURE));
    assertThat(new Cluster(Epochs.NONE, ROOMY, new Replay.Known(false, true)).replay(rows).refused)
        .isEqualTo(Map.of(1001L, Verdict.LATE));
  }

  @Test
  void followsAShortDenseEndingAfterAHole() {
    List<Long> rows = recording(NOW, 50, 100);
    rows.addAll(recording(NOW + 3 * HOUR, 1, PARAMETERS.k()));
    assertThat(new Cluster(NOW, ROOMY).replay(rows).refused).isEmpty();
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
