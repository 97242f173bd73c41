package throng.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Verdict;
import throng.model.Epochs;

/** Tells the last epochs of a recording from those of its fast clocks. */
class ReplayEndingTest extends Recordings {
  /** Two phones an epoch are under k in 30 s, but not in 2 minutes. */
  @Test
  void rowsThatAreLeftAreJudgedByTheCarryThatTheRecordingHasReached() {
    for (long from : List.of(Long.MAX_VALUE, NOW + 10)) {
      Cluster cluster = new Cluster(NOW, ROOMY);
      cluster.longerCarryFrom = from;
      cluster.add(recording(NOW, 30, 1000));
      for (int row = 0; row < 24; row++) {
        cluster.add(5000 + row, NOW + 40 + row / 2);
      }
      boolean raised = from < Long.MAX_VALUE;

      assertThat(cluster.fails()).isEqualTo(raised);
      assertThat(cluster.refused.values())
          .hasSize(24)
          .containsOnly(raised ? Verdict.FUTURE : Verdict.SPARSE);
    }
  }

  /**
   * The right crowd thins from 1,000 to 200, and then stops. The fast one goes on for 15 minutes.
   */
  @Test
  void fastClocksDoNotMoveTimePastACrowdThatHasShrunk() {
    Cluster cluster = new Cluster(Epochs.NONE, 4 * ROOMY);
    for (int epoch = 0; epoch < 160; epoch++) {
      for (int phone = 0; phone < 1000; phone++) {
        cluster.add(5000 + phone, NOW + epoch + 15 * MINUTE);
        if (phone >= 5 * epoch) {
          cluster.add(phone, NOW + epoch);
        }
      }
    }

    assertThat(cluster.replay(List.of()).clock - NOW).isLessThanOrEqualTo(163);
  }

  @Test
  void followsARecordingThatStopsEarlyInItsLastEpoch() {
    List<Long> rows = recording(NOW, 10, 1000);
    rows.addAll(recording(NOW + 10, 1, 30));
    assertThat(new Cluster(Epochs.NONE, ROOMY).replay(rows).refused).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 25, 57, 110})
  void aSmallTownLosesNoRowAtTheEndOfAFile(int town) {
    for (int pace : List.of(2, 3, 6)) {
      for (int length : List.of(6, 7, 60)) {
        Cluster cluster = new Cluster(NOW - 1, ROOMY);
        for (int epoch = 0; epoch < length; epoch++) {
          for (int phone = epoch % pace; phone < town; phone += pace) {
            cluster.add(phone, NOW + epoch);
          }
        }
        assertThat(cluster.replay(List.of()).refused).as("%d, %d", pace, length).isEmpty();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 25, 57, 108})
  void norDoesItWhenTheFileIsOrderedByPhone(int town) {
    for (int pace : List.of(2, 3, 6)) {
      Cluster cluster = new Cluster(NOW - 1, ROOMY);
      for (int phone = 0; phone < town; phone++) {
        for (int epoch = phone % pace; epoch < 60; epoch += pace) {
          cluster.add(phone, NOW + epoch);
        }
      }
      assertThat(cluster.replay(List.of()).refused).as("pace %d", pace).isEmpty();
    }
  }

  @Test
  void rowsThatWouldMakeACrowdWithinTheCarryAreNotCalledSparse() {
    Cluster cluster = new Cluster(NOW, ROOMY);
    for (int epoch = 0; epoch < 60; epoch++) {
      for (int phone = epoch % 6; phone < 108; phone += 6) {
        cluster.add(phone, NOW + 3 * DAY + epoch);
      }
    }
    assertThat(cluster.replay(List.of()).refused.values())
        .hasSize(1080)
        .containsOnly(Verdict.FUTURE);
  }

  @Test
  void aFewPhonesThatWereThereFromTheStartAndGoOnAreALoss() {
    Cluster cluster = new Cluster(NOW, ROOMY).add(recording(NOW, 10, 100));
    assertThat(cluster.add(recording(NOW + 10, 5, 2)).fails()).isTrue();
    assertThat(cluster.clock).isEqualTo(NOW + 9);
  }

  @Test
  void aQuietEndingOfPhonesThatWereThereFromTheStartIsFollowed() {
    for (int pace : List.of(1, 6)) {
      List<Long> rows = new ArrayList<>();
      for (int epoch = 0; epoch < 30; epoch++) {
        rows.addAll(recording(NOW + epoch, 1, epoch % pace == 0 && epoch < 25 ? 5300 : 300));
      }
      assertThat(new Cluster(NOW, 2 * ROOMY).replay(rows).refused).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 12, 40, 120})
  void sortingAFileDoesNotLetItsFastPhonesMoveTime(int skew) {
    // The crowd, the epochs between its reports, and the fast phones.
    for (int[] mix :
        new int[][] {
          {500, 1, 1}, {500, 1, 40}, {500, 6, 1}, {57, 3, 3}, {24, 6, 1}, {24, 1, 19}, {57, 3, 10}
        }) {
      Cluster cluster = new Cluster(NOW, ROOMY);
      for (int epoch = 0; epoch < 60 + skew; epoch++) {
        for (int phone = epoch % mix[1]; epoch < 60 && phone < mix[0]; phone += mix[1]) {
          cluster.add(phone, NOW + epoch);
        }
        for (int phone = 0; epoch >= skew && phone < mix[2]; phone++) {
          cluster.add(-1 - phone, NOW + epoch);
        }
      }
      assertThat(cluster.replay(List.of()).clock).as(Arrays.toString(mix)).isEqualTo(NOW + 59);
    }
  }

  @Test
  void aThinEndingOfPhonesThatJoinedLaterIsALoss() {
    for (int more : List.of(1, 5)) {
      Cluster cluster = new Cluster(NOW, ROOMY).add(recording(NOW, 10, 100));
      for (int epoch = 10; epoch < 10 + more; epoch++) {
        cluster.add(-1, NOW + epoch);
        cluster.add(-2, NOW + epoch);
      }
      assertThat(cluster.fails()).as("%d more", more).isTrue();
      assertThat(cluster.clock).isEqualTo(NOW + 9);
    }
  }

  @Test
  void aLastEpochThatIsTooThinToFollowIsALossInAnyOrder() {
    Cluster cluster = new Cluster(NOW, ROOMY);
    for (int phone = 0; phone < 100; phone++) {
      for (int epoch = 0; epoch < (phone < 2 ? 11 : 10); epoch++) {
        cluster.add(phone, NOW + epoch);
      }
    }

    assertThat(cluster.fails()).isTrue();
  }

  @Test
  void aFewPhonesBesideTheLastFilesCrowdAreALossAndNotSparse() {
    Cluster cluster = new Cluster(NOW, ROOMY).add(recording(NOW, 2, 5));
    assertThat(cluster.fails()).isTrue();
    assertThat(cluster.refused.values()).containsOnly(Verdict.FUTURE);
  }

  @Test
  void oneRowThatIsTooFarOutOfPlaceIsALoss() {
    for (int at : List.of(0, 5000)) {
      List<Long> rows = recording(NOW, 100, 50);
      rows.add(at, NOW + 50);
      Cluster cluster = new Cluster(NOW, 200).add(rows);
      assertThat(cluster.fails()).as("row %d", at).isTrue();
      assertThat(cluster.refused).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-NOW, -1024 * 7 * DAY, HOUR / 2, 330 * DAY})
  void aStrayThatNoCrowdIsNearIsNoLoss(long offset) {
    Cluster cluster = new Cluster(NOW, ROOMY).add(List.of(NOW + offset));
    assertThat(cluster.add(recording(NOW, 10, 50)).fails()).isFalse();
    assertThat(cluster.refused).hasSize(1);
  }

  /** Phones come and go, and report at irregular times. The file is in one of three orders. */
  @Test
  void aRunFailsExactlyIfItRefusedARowThatACrowdWasNear() {
    int failures = 0;
    for (int seed = 0; seed < 600; seed++) {
      Random random = new Random(seed);
      List<long[]> rows = new ArrayList<>();
      for (int phone = 25 + random.nextInt(100); phone > 0; phone--) {
        int end = 30 + (random.nextInt(100) == 0 ? random.nextInt(12) : 0);
        int start = random.nextInt(3) == 0 ? random.nextInt(end) : random.nextInt(3);
        for (int epoch = start; epoch < end; epoch += 1 + random.nextInt(3)) {
          rows.add(new long[] {phone, NOW + epoch});
        }
      }
      if (seed % 3 == 0) {
        rows.sort(Comparator.comparingLong(row -> row[1]));
      } else if (seed % 3 == 1) {
        Collections.shuffle(rows, random);
      }
      Cluster cluster = new Cluster(NOW, ROOMY);
      rows.forEach(row -> cluster.add(row[0], row[1]));
      boolean fails = cluster.fails();
      boolean lost =
          cluster.refused.keySet().stream()
              .anyMatch(number -> rows.get(number.intValue() - 1)[1] <= cluster.clock + 4);
      assertThat(fails).as("seed %d", seed).isEqualTo(lost);
      failures += fails ? 1 : 0;
    }
    assertThat(failures).isBetween(100, 500);
  }

  @ParameterizedTest
  @ValueSource(ints = {60, 150, 210, 400, 500})
  void halfOfThePhonesNeverMoveTimeWithOneFastClock(int fast) {
    for (long skew : List.of(3L, 12L, 40L, HOUR)) {
      // In a file that is longer than the window, over a third can pass for new names.
      for (int capacity : fast < 250 ? List.of(8000, ROOMY) : List.of(ROOMY)) {
        for (boolean stream : List.of(false, true)) {
          Cluster cluster = withFastGroup(fast, skew, capacity, stream);
          String run = "skew %d, capacity %d, stream %b".formatted(skew, capacity, stream);
          assertThat(cluster.fails()).as(run).isTrue();
          assertThat(cluster.clock).as(run).isEqualTo(NOW + 59);
        }
      }
    }
  }

  /** Each phone stays for so many epochs, and a fifth of them are an hour fast. */
  @ParameterizedTest
  @ValueSource(ints = {1, 6})
  void norDoFastPhonesThatComeAndGo(int stay) {
    for (boolean stream : List.of(false, true)) {
      Cluster cluster = new Cluster(NOW, ROOMY);
      for (int epoch = 0; epoch < 90; epoch++) {
        for (int phone = 100 * epoch; phone < 100 * (epoch + stay); phone++) {
          cluster.add(phone, NOW + epoch + (phone % 5 == 0 ? HOUR : 0));
        }
        if (stream) {
          cluster.replay.pause();
        }
      }
      assertThat(cluster.fails()).isTrue();
      assertThat(cluster.clock).isBetween(stay == 1 ? NOW : NOW + 89, NOW + 89);
    }
  }

  @Test
  void norDoAFewThatReportMuchMoreOften() {
    Cluster cluster = new Cluster(NOW, ROOMY);
    for (int epoch = 0; epoch < 120; epoch++) {
      for (int phone = epoch % 30; phone < 2000; phone += 30) {
        cluster.add(phone, NOW + epoch);
      }
      for (int phone = 0; phone < 160; phone++) {
        cluster.add(-1 - phone, NOW + epoch + 60);
      }
    }
    assertThat(cluster.replay(List.of()).clock).isEqualTo(NOW + 119);
  }

  /** It is also, byte for byte, a shorter recording of several groups with fast clocks. */
  @ParameterizedTest
  @CsvSource({"1, 4000", "30, 4000", "1, 100000", "30, 100000"})
  void aFileThatRenamesAllItsPhonesNeedsTheEndNamed(int every, int capacity) {
    Cluster doubted = new Cluster(NOW, capacity);
    Cluster told = new Cluster(NOW, capacity, END_NAMED);
    for (int epoch = 0; epoch < 180; epoch++) {
      for (int phone = 0; phone < 200; phone++) {
        doubted.add(epoch / every * 1000 + phone, NOW + epoch);
        told.add(epoch / every * 1000 + phone, NOW + epoch);
      }
    }
    assertThat(doubted.fails()).isTrue();
    assertThat(doubted.clock).isEqualTo(NOW + Math.max(every - 1, MINUTE));
    assertThat(told.replay(List.of()).refused).isEmpty();
  }

  /** There are more phones than {@link Survey} keeps, and they report at irregular times. */
  @ParameterizedTest
  @ValueSource(ints = {0, 40_000})
  void aLargeRecordingIsJudgedLikeASmallOne(int fast) {
    Random random = new Random(fast);
    Cluster cluster = new Cluster(NOW, 20 * ROOMY);
    for (int epoch = 0; epoch < 12; epoch++) {
      for (int phone = -fast; phone < 160_000; phone++) {
        if (random.nextInt(3) == 0) {
          cluster.add(phone, NOW + epoch + (phone < 0 ? HOUR : 0));
        }
      }
    }
    assertThat(cluster.fails()).isEqualTo(fast > 0);
    assertThat(cluster.clock).isEqualTo(NOW + 11);
  }

  private static Cluster withFastGroup(int fast, long skew, int capacity, boolean stream) {
    Cluster cluster = new Cluster(NOW, capacity);
    for (long epoch = NOW; epoch < NOW + 60; epoch++) {
      cluster.add(recording(epoch, 1, 500));
      for (int phone = 0; phone < fast; phone++) {
        cluster.add(-1 - phone, epoch + skew);
      }
      if (stream) {
        cluster.replay.pause();
      }
    }
    return cluster;
  }

  @Test
  void aCrowdThatFadesIsFollowedThoughItsFirstPhonesAreGone() {
    Cluster cluster = new Cluster(NOW, ROOMY).add(recording(NOW, 1, 400));
    for (int epoch = 1; epoch < 90; epoch++) {
      for (int phone = 0; phone < Math.max(50, 400 - 6 * epoch); phone++) {
        cluster.add(-1 - phone, NOW + epoch);
      }
    }
    assertThat(cluster.replay(List.of()).refused).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"200, 900, 1", "200, 350, 3", "500, 900, 1"})
  void andOneThatSurges(int atStart, int most, int surge) {
    Cluster cluster = new Cluster(NOW, ROOMY);
    for (int epoch = 0; epoch < 180; epoch++) {
      int phones = epoch < 6 ? atStart : epoch >= 140 - surge && epoch < 140 ? most : 200;
      for (int phone = 0; phone < phones; phone++) {
        cluster.add(phone, NOW + epoch);
      }
    }
    assertThat(cluster.replay(List.of()).refused).isEmpty();
  }

  /** No name lasts, so nothing tells this from an end after which 200 fast clocks go on. */
  @Test
  void aLastingFallAmongPhonesThatGetNewNamesNeedsTheEndNamed() {
    Cluster doubted = new Cluster(NOW, ROOMY);
    Cluster told = new Cluster(NOW, ROOMY, END_NAMED);
    for (int epoch = 0; epoch < 180; epoch++) {
      for (int phone = 0; phone < (epoch < 150 ? 350 : 200); phone++) {
        doubted.add((epoch + phone) / 30 * 1000 + phone, NOW + epoch);
        told.add((epoch + phone) / 30 * 1000 + phone, NOW + epoch);
      }
    }
    assertThat(doubted.fails()).isTrue();
    assertThat(doubted.clock).isEqualTo(NOW + 149);
    assertThat(told.replay(List.of()).refused).isEmpty();
  }

  @Test
  void timeNeverPassesRowsThatWereRefusedForADoubt() {
    Cluster cluster = new Cluster(NOW, 4000).add(recording(NOW, 60, 500));
    for (int row = 0; row < 30_000; row++) {
      cluster.add(-1 - row % 100, NOW + 60 + row / 100);
    }

    assertThat(cluster.add(recording(NOW + 360, 30, 500)).fails()).isTrue();
    assertThat(cluster.clock).isEqualTo(NOW + 59);
  }

  @Test
  void clocksThatJumpAheadInTheMiddleOfAFileDoNotMoveTime() {
    Cluster cluster = new Cluster(NOW, ROOMY);
    for (int epoch = 0; epoch < 180; epoch++) {
      for (int phone = 0; phone < 200; phone++) {
        cluster.add(phone, NOW + epoch + (phone < 60 && epoch > 50 ? 60 : 0));
      }
    }

    assertThat(cluster.fails()).isTrue();
    assertThat(cluster.clock).isEqualTo(NOW + 179);
  }

  @ParameterizedTest
  @ValueSource(ints = {25, 100})
  void aFewNewPhonesThatGoOnAfterTheCrowdNeedTheEndNamedHoweverLong(int left) {
    for (int length = 8000 / left; length < 16_000 / left; length += 7) {
      Cluster doubted = new Cluster(NOW, 4000);
      Cluster told = new Cluster(NOW, 4000, END_NAMED);
      for (Cluster cluster : List.of(doubted, told)) {
        cluster.add(recording(NOW, 60, 500));
        for (int row = 0; row < length * left; row++) {
          cluster.add(-1 - row % left, NOW + 60 + row / left);
        }
      }
      assertThat(doubted.fails()).as("%d epochs", length).isTrue();
      assertThat(doubted.clock).isEqualTo(NOW + 59);
      assertThat(told.replay(List.of()).refused).as("%d epochs", length).isEmpty();
    }
  }

  @Test
  void aFirstFileThatIsYearsAheadOfTheMachinesClockNeedsItsEndNamed() {
    List<Long> rows = recording(NOW + 7 * 365 * DAY, 10, 40);
    Cluster doubted = new Cluster(Epochs.NONE, ROOMY).add(rows);
    assertThat(doubted.fails()).isTrue();
    assertThat(doubted.visited).isEmpty();
    assertThat(new Cluster(Epochs.NONE, ROOMY, END_NAMED).replay(rows).refused).isEmpty();
  }
}
