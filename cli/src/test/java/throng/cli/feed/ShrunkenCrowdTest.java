package throng.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import throng.model.Epochs;

/** Riders come and go at random, and by the recording's end a tenth as many as at its start. */
class ShrunkenCrowdTest extends Recordings {
  private static final int EPOCHS = 180;
  private static final int LONGEST_TRIP = 45;

  private int names;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void fiveTimesAsManyFastClocksDoNotMoveTimePastTheirEnd(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Cluster cluster = new Cluster(Epochs.NONE, 20 * ROOMY);
    ride(cluster, random, ShrunkenCrowdTest::fading, 0);
    ride(cluster, random, epoch -> 50, random.nextLong(MINUTE, 20 * MINUTE));

    assertThat(cluster.fails()).isTrue();
    assertThat(cluster.clock - NOW).isLessThanOrEqualTo(EPOCHS);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void ridersWhoseNumberFallsSlowlyAreFollowedToTheirEnd(int seed) {
    Cluster cluster = new Cluster(Epochs.NONE, 20 * ROOMY);
    ride(cluster, new SplittableRandom(seed), epoch -> 100 - epoch * 0.2, 0);

    assertThat(cluster.fails()).isFalse();
    assertThat(cluster.clock - NOW).isEqualTo(EPOCHS - 1);
  }

  /** 1,000 right phones thin out at some pace, and the last of them stop at once. */
  @ParameterizedTest
  @CsvSource({
    "200, 5, 1000, 2000000",
    "60, 6, 1000, 2000000",
    "30, 6.1, 1000, 2000000",
    "30, 10, 1000, 2000000",
    "30, 10, 5000, 2000000",
    "30, 10, 5000, 600000",
    "100, 10, 9000, 2000000",
    "200, 8, 9000, 2000000",
    "200, 8, 20000, 2000000"
  })
  void aLargeFastCrowdDoesNotHideTheirStop(int last, double leaving, int fast, int window) {
    Cluster cluster = new Cluster(Epochs.NONE, window);
    for (int epoch = 0; epoch < 160; epoch++) {
      report(cluster, 0, Math.max(last, (int) (1000 - leaving * epoch)), epoch);
      report(cluster, 50_000, fast, epoch + 15 * MINUTE);
    }

    assertThat(cluster.fails()).isTrue();
    assertThat(cluster.clock - NOW).isLessThan(160);
  }

  @Test
  void norDoTenThousandTimesAsManyInASortedFile() {
    Cluster cluster = new Cluster(Epochs.NONE, 20 * ROOMY);
    int k = PARAMETERS.k();
    for (int epoch = 0; epoch < 166; epoch++) {
      report(cluster, 0, epoch < 160 ? Math.max(k, 1000 - 10 * epoch) : 0, epoch);
      report(cluster, 50_000, epoch < 158 ? 0 : 10_000 * k, epoch);
    }

    assertThat(cluster.fails()).isTrue();
    assertThat(cluster.clock - NOW).isEqualTo(159);
  }

  /** They are 135,000, so that {@link Survey} keeps a sample. */
  @ParameterizedTest
  @CsvSource({"0, false, 0", "0, true, 0", "50, false, 0", "0, false, 200"})
  void morePhonesThanCanBeFollowedMoveTimeToTheirTrueEnd(int steady, boolean named, int fast) {
    Cluster cluster = new Cluster(Epochs.NONE, 20 * ROOMY, new Survey.Stated(false, named));
    for (int epoch = 0; epoch < 45; epoch++) {
      report(cluster, 3000 * epoch, 9000, epoch);
      report(cluster, -steady, steady, epoch);
      report(cluster, 500_000 + fast * epoch, 3 * fast, epoch + MINUTE);
    }

    assertThat(cluster.fails()).isEqualTo(fast > 0);
    assertThat(cluster.clock - NOW).isEqualTo(44);
  }

  private static void report(Cluster cluster, int firstName, int phones, long epoch) {
    for (int phone = 0; phone < phones; phone++) {
      cluster.add(firstName + phone, NOW + epoch);
    }
  }

  private static double fading(int epoch) {
    return Math.max(10, Math.min(100, 100 - epoch * 0.7));
  }

  private void ride(
      Cluster cluster, SplittableRandom random, IntToDoubleFunction arrivals, long fastBy) {
    for (double time = -LONGEST_TRIP; time < EPOCHS; names++) {
      int first = (int) Math.floor(time);
      int end = Math.min(EPOCHS, first + random.nextInt(15, LONGEST_TRIP));
      for (int epoch = Math.max(0, first); epoch < end; epoch++) {
        cluster.add(names, NOW + epoch + fastBy);
      }
      time += random.nextExponential() / arrivals.applyAsDouble(first);
    }
  }
}
