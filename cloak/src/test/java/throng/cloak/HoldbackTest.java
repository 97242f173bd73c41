package throng.cloak;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static throng.cloak.Holdback.Stream.CELLS;
import static throng.cloak.Holdback.Stream.PLACE_PRESENT;
import static throng.model.HoldbackSpec.STILL;

import com.google.common.math.PairedStatsAccumulator;
import com.google.common.math.Stats;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HoldbackTest {
  private static final int KEYS = 40_000;
  private static final Holdback HOLDBACK = new Holdback(new byte[] {1}, 1);

  @Test
  void drawsHaveTheirMeanAndDeviationInEveryEpoch() {
    for (Spectrum spectrum : Spectrum.values()) {
      for (long epoch : new long[] {0, 2, 2048, -7, 179_000_123}) {
        Stats stats = Stats.of(draws(HOLDBACK.noise(CELLS, STILL, spectrum, epoch), 0));
        assertThat(stats.mean()).isCloseTo(80, within(0.3));
        assertThat(stats.populationStandardDeviation()).isCloseTo(15, within(0.25));
      }
    }
  }

  @Test
  void theGroupsThatBoundsSettleAreThoseThatTheDrawLeaves() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 200; round++) {
      Holdback holdback = new Holdback(new byte[] {(byte) round}, round % 8 / 2.0);
      Spectrum spectrum = random.nextBoolean() ? Spectrum.STAYING : Spectrum.PASSING;
      SmoothNoise noise = holdback.noise(CELLS, STILL, spectrum, random.nextInt());
      int k = random.nextInt(1, 40);
      int[] users = random.ints(10_000, 0, 400).toArray();

      assertThat(
              IntStream.range(0, users.length)
                  .map(key -> noise.groupsLeft(key, 7, users[key], k))
                  .toArray())
          .isEqualTo(
              IntStream.range(0, users.length)
                  .map(key -> Math.max(0, users[key] - noise.draw(key, 7)) / k)
                  .toArray());
    }
  }

  @Test
  void knotsHaveNormalTails() {
    Knots knots = HOLDBACK.knots(CELLS);
    double[] all =
        IntStream.range(0, 1_000_000).mapToDouble(i -> knots.gaussian(i, 0, 0, 0)).toArray();
    assertThat(Arrays.stream(all).filter(z -> z > 1).count()).isCloseTo(158_655, within(1500L));
    assertThat(Arrays.stream(all).filter(z -> z < -3).count()).isCloseTo(1350, within(150L));
  }

  @Test
  void noiseForgetsItsPastScaleByScale() {
    int[] first = draws(HOLDBACK.noise(CELLS, STILL, 0), 0);
    double left = 1;
    for (int scale = 0; scale < Spectrum.SCALES - 1; scale++) {
      left -= Spectrum.STAYING.share(scale);
      int[] later = draws(HOLDBACK.noise(CELLS, STILL, 1L << (2 * scale)), 0);
      assertThat(correlation(first, later)).isCloseTo(left, within(0.025));
    }
  }

  @Test
  void secretsStreamsAndPartsAreIndependent() {
    int[] first = draws(HOLDBACK.noise(CELLS, STILL, 5), 0);
    assertThat(draws(new Holdback(new byte[] {1}, 1).noise(CELLS, STILL, 5), 0)).isEqualTo(first);
    for (int[] other :
        new int[][] {
          draws(new Holdback(new byte[] {2}, 1).noise(CELLS, STILL, 5), 0),
          draws(HOLDBACK.noise(PLACE_PRESENT, STILL, 5), 0),
          draws(HOLDBACK.noise(CELLS, STILL, 5), 1)
        }) {
      assertThat(correlation(first, other)).isCloseTo(0, within(0.02));
    }
  }

  @Test
  void theSettingScalesEveryDraw() {
    assertThat(draws(new Holdback(new byte[] {1}, 0).noise(CELLS, STILL, 5), 0)).containsOnly(0);
    Stats half = Stats.of(draws(new Holdback(new byte[] {1}, 0.5).noise(CELLS, STILL, 5), 0));
    assertThat(half.mean()).isCloseTo(40, within(0.2));
    assertThat(half.populationStandardDeviation()).isCloseTo(7.5, within(0.15));
  }

  private static int[] draws(SmoothNoise noise, int part) {
    return IntStream.range(0, KEYS).map(key -> noise.draw(key, part)).toArray();
  }

  private static double correlation(int[] some, int[] others) {
    PairedStatsAccumulator pairs = new PairedStatsAccumulator();
    for (int i = 0; i < some.length; i++) {
      pairs.add(some[i], others[i]);
    }
    return pairs.pearsonsCorrelationCoefficient();
  }
}
