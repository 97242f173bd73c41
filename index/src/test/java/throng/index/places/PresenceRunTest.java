package throng.index.places;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.ImmutableIntArray;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import throng.index.counts.Approximation;
import throng.index.geometry.Figure;
import throng.model.PlaceBlock;
import throng.model.PlaceNotes;

class PresenceRunTest {
  private static final int EPOCHS = 360;
  private static final int SEEDS = 1000;

  @Test
  void aFewEpochsHaveEveryPeakOfARunToTheLastBit() {
    int extremes = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      PlaceErrors errors = new PlaceErrors(new Figure(800, random.nextInt(5000, 50_000)), 0);
      List<PlaceSample> samples = anHour(random);
      PresenceRun run = new PresenceRun(samples.get(0));
      for (PlaceSample sample : samples) {
        PlaceBlock.Entry entry = sample.entry();
        PlaceNotes notes = Objects.requireNonNullElse(entry.notes(), PlaceNotes.USUAL);
        run.add(
            entry.present(),
            entry.visits(),
            notes.withUncounted(),
            notes.withAtEdge(),
            notes.settled());
      }
      List<PresenceSum> each = samples.stream().map(one -> PresenceSum.of(one, errors)).toList();
      PresenceSum all = new PresenceSum();
      each.forEach(all::add);
      List<PresenceSum> few =
          Arrays.stream(run.extremes()).mapToObj(epoch -> each.get((int) epoch)).toList();

      assertThat(run.sum(errors).estimate()).as("seed %s", seed).isEqualTo(all.estimate());
      assertThat(peaks(few)).as("seed %s", seed).isEqualTo(peaks(each));
      extremes += few.size();
    }
    assertThat(extremes).isLessThan(SEEDS * EPOCHS / 5);
  }

  private static List<Double> peaks(List<PresenceSum> epochs) {
    return Stream.<ToDoubleFunction<PresenceSum>>of(
            one -> one.estimate().value(),
            one -> one.estimate().low(),
            one -> one.estimate().high(),
            one -> (double) one.most(),
            one -> one.isBlank() ? (double) one.most() : 0,
            one -> one.isBlank() && one.mayLackCrowd() ? 1 : 0)
        .map(number -> epochs.stream().mapToDouble(number).reduce(0, Math::max))
        .toList();
  }

  private static List<PlaceSample> anHour(SplittableRandom random) {
    int k = random.nextInt(2, 50);
    int depth = random.nextInt(1, 4);
    double holdback = random.nextInt(5) / 2.0;
    boolean noted = random.nextInt(4) > 0;
    double admitted = Math.min(1, random.nextDouble(0.1, 2));
    Approximation kept = Approximation.between(0.8, 0.95, 1).times(admitted);
    double usual = StrictMath.pow(10, random.nextDouble(0.5, 5));
    double growth = random.nextBoolean() ? 0 : random.nextDouble(-1, 1) / EPOCHS;
    double atEdge = random.nextDouble(1.2);
    int visits = (int) (usual * random.nextInt(3));
    List<PlaceSample> samples = new ArrayList<>();
    for (int epoch = 0; epoch < EPOCHS; epoch++) {
      int present = stored(usual * (1 + growth * epoch), k, random);
      int base = Math.max(present, visits);
      PlaceNotes notes =
          new PlaceNotes(
              random.nextInt(9) > 0,
              stored(base + k, k, random),
              0,
              PlaceNotes.USUAL.returns(),
              stored(base + atEdge * present, k, random),
              0);
      PlaceBlock.Entry entry =
          new PlaceBlock.Entry(
              1, depth, present, visits, ImmutableIntArray.of(), noted ? notes : null);
      samples.add(new PlaceSample(epoch, 0, entry, k, holdback, admitted, kept, true, 3));
    }
    return samples;
  }

  private static int stored(double phones, int k, SplittableRandom random) {
    int noisy = (int) random.nextGaussian(phones, 12);
    return noisy < k ? 0 : noisy;
  }
}
