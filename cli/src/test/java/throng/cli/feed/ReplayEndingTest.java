package throng.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.Verdict;
import throng.model.Epochs;

/** Tells the last epochs of a recording from those of its fast clocks. */
class ReplayEndingTest extends Recordings {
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
    assertThat(cluster.add(recording(NOW + 10, 5, 2)).replay.finish()).isTrue();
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
  void aLastEpochThatIsTooThinToFollowIsALossButAFastClockIsNot() {
    for (int more : List.of(1, 5)) {
      Cluster cluster = new Cluster(NOW, ROOMY).add(recording(NOW, 10, 100));
      for (int epoch = 10; epoch < 10 + more; epoch++) {
        cluster.add(-1, NOW + epoch);
        cluster.add(-2, NOW + epoch);
      }
      assertThat(cluster.replay.finish()).isEqualTo(more == 1);
      assertThat(cluster.clock).isEqualTo(NOW + 9);
    }
  }

  @Test
  @ExpectedToFail("feed-26: a last epoch that is too thin is a loss only if its rows come last")
  void aLastEpochThatIsTooThinToFollowIsALossInAnyOrder() {
    Cluster cluster = new Cluster(NOW, ROOMY);
    for (int phone = 0; phone < 100; phone++) {
      for (int epoch = 0; epoch < (phone < 2 ? 11 : 10); epoch++) {
        cluster.add(phone, NOW + epoch);
      }
    }

    assertThat(cluster.replay.finish()).isTrue();
  }
}
