package throng.rivals.privacy;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.apache.commons.numbers.gamma.Erfc;
import org.apache.commons.numbers.gamma.InverseErfc;
import throng.cloak.Spectrum;
import throng.model.HoldbackSpec;

/**
 * Prints the bounds of docs/reference/privacy.md. For each count that a phone is in, it finds a
 * change of the noise's knots that hides the phone exactly, and adds up their squared lengths. Any
 * such change gives a valid bound, so one that is not the shortest only makes it looser. Every
 * start is tried.
 */
public final class HoldbackBound {
  private static final double ODDS = 20;
  private static final int ITERATIONS = 60;
  private static final int DRIVE = 180;

  /** A kind of count, the epochs of one visit to it, and how many such visits a claim has. */
  private record Visits(HoldbackSpec spec, Spectrum spectrum, int epochs, int times) {
    static Visits still(int epochs, int times) {
      return new Visits(HoldbackSpec.STILL, Spectrum.STAYING, epochs, times);
    }

    static Visits moving(int epochs, int times) {
      return new Visits(HoldbackSpec.MOVING, Spectrum.PASSING, epochs, times);
    }

    double squaredDistance() {
      // Scales much slower than the visit hardly help to hide it.
      int scales = epochs < 30 ? 3 : epochs < 300 ? 4 : 5;
      double worst =
          IntStream.range(0, 1 << (2 * scales))
              .parallel()
              .mapToDouble(start -> new Shift(spectrum, scales, start, epochs).squaredLength())
              .max()
              .orElseThrow();
      return times * worst / (spec.sd() * spec.sd());
    }

    double clipped() {
      return (double) times * epochs * 2 * normal((0.5 - spec.mean()) / spec.sd());
    }
  }

  /** A change of some knots, with the fresh noise of each epoch making up what they miss. */
  private static final class Shift {
    private final int scales;
    private final double fresh;
    private final double[] signal;
    private final int knots;

    /** By epoch and scale: the knot before, its weight, and the next knot's. */
    private final int[] before;

    private final double[] early;
    private final double[] late;

    Shift(Spectrum spectrum, int scales, int start, int epochs) {
      this.scales = scales;
      fresh = spectrum.share(0);
      int slowest = 1 << (2 * scales);
      signal = new double[(6 + epochs / slowest) * slowest];
      Arrays.fill(signal, 2 * slowest + start, 2 * slowest + start + epochs, 1);
      before = new int[signal.length * scales];
      early = new double[before.length];
      late = new double[before.length];
      int first = 0;
      for (int scale = 1; scale <= scales; scale++) {
        int spacing = 1 << (2 * scale);
        for (int epoch = 0; epoch < signal.length; epoch++) {
          double along = (double) (epoch % spacing) / spacing;
          double size =
              Math.sqrt(spectrum.share(scale) / (along * along + (1 - along) * (1 - along)));
          int at = epoch * scales + scale - 1;
          before[at] = first + epoch / spacing;
          // The outermost knots stay as they are, so that no epoch outside the array changes.
          early[at] = epoch < spacing ? 0 : size * (1 - along);
          late[at] = epoch >= signal.length - spacing ? 0 : size * along;
        }
        first += signal.length / spacing + 1;
      }
      knots = first;
    }

    /** Least squares by conjugate gradients, with each knot scaled by its own reach. */
    double squaredLength() {
      double[] reach = new double[knots];
      Arrays.fill(reach, fresh);
      for (int at = 0; at < before.length; at++) {
        reach[before[at]] += early[at] * early[at];
        reach[before[at] + 1] += late[at] * late[at];
      }
      double[] change = new double[knots];
      double[] residual = gather(signal);
      double[] direction = new double[knots];
      double last = 1;
      for (int iteration = 0; iteration < ITERATIONS; iteration++) {
        double[] scaled = new double[knots];
        Arrays.setAll(scaled, knot -> residual[knot] / reach[knot]);
        double now = dot(scaled, residual);
        add(scaled, now / last, direction);
        direction = scaled;
        double[] effect = gather(blend(direction));
        add(effect, fresh, direction);
        double step = now / dot(direction, effect);
        add(change, step, direction);
        add(residual, -step, effect);
        last = now;
      }
      double[] missed = blend(change);
      add(missed, -1, signal);
      return dot(change, change) + dot(missed, missed) / fresh;
    }

    private double[] blend(double[] byKnot) {
      double[] byEpoch = new double[signal.length];
      for (int at = 0; at < before.length; at++) {
        byEpoch[at / scales] += early[at] * byKnot[before[at]] + late[at] * byKnot[before[at] + 1];
      }
      return byEpoch;
    }

    private double[] gather(double[] byEpoch) {
      double[] byKnot = new double[knots];
      for (int at = 0; at < before.length; at++) {
        byKnot[before[at]] += early[at] * byEpoch[at / scales];
        byKnot[before[at] + 1] += late[at] * byEpoch[at / scales];
      }
      return byKnot;
    }
  }

  private HoldbackBound() {}

  public static void main(String[] arguments) {
    System.out.println("| Claim | Squared distance | Clipped | Rightly sure, at most |");
    System.out.println("|---|---|---|---|");
    row("A stay of 5 minutes", List.of(Visits.still(30, 5)));
    row("A stay of an hour", List.of(Visits.still(360, 5)));
    row("A stay of 8 hours", List.of(Visits.still(2880, 5)));
    Visits tiles = Visits.still(13, DRIVE / 13 + 1);
    row("30 minutes at 12 m/s on an empty road", List.of(tiles));
    row(
        "The same, where every region on the way is full of traffic",
        List.of(
            tiles,
            Visits.moving(13, DRIVE / 13 + 1),
            Visits.moving(7, DRIVE / 7 + 1),
            Visits.moving(4, DRIVE * 3 / 10)));
  }

  private static void row(String claim, List<Visits> counts) {
    double squared = counts.stream().mapToDouble(Visits::squaredDistance).sum();
    double clipped = counts.stream().mapToDouble(Visits::clipped).sum();
    double sure = 1;
    for (int i = 0; i < 10_000; i++) {
      double threshold = -Math.sqrt(2) * InverseErfc.value(2 * sure / ODDS);
      sure = Math.min(1, normal(threshold + Math.sqrt(squared)) + clipped);
    }
    System.out.printf(
        Locale.ROOT,
        "| %s | %.2f | %.3f%% | %.2f%% |%n",
        claim,
        squared,
        100 * clipped,
        100 * sure);
  }

  private static double normal(double z) {
    return Erfc.value(-z / Math.sqrt(2)) / 2;
  }

  private static double dot(double[] some, double[] others) {
    double sum = 0;
    for (int i = 0; i < some.length; i++) {
      sum += some[i] * others[i];
    }
    return sum;
  }

  private static void add(double[] to, double factor, double[] others) {
    for (int i = 0; i < to.length; i++) {
      to[i] += factor * others[i];
    }
  }
}
