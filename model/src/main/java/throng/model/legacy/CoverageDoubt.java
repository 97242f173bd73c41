package throng.model.legacy;

import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import throng.model.HoldbackSpec;

/**
 * How far an area's coverage could be off. Nothing says where in a patch its phones stand, which
 * matters for the patches that the area cuts. And noise decides which part of a district a patch is
 * listed in, which matters for all. Neither does where the loss is even.
 */
final class CoverageDoubt {
  /** With more doubt, the coverage may be off by over the 0.02 that is promised. */
  private static final double MOST = 0.01;

  /** The smallest area whose coverage is promised. A smaller one may be off by as many phones. */
  private static final double FEWEST_PHONES = 8_000;

  /** The deviation of a patch's loss at the default holdback, and half again to be safe. */
  private static final double PATCH_SD = 3 * HoldbackSpec.STILL.sd();

  private final double sd;
  private final List<Overlap> overlaps = new ArrayList<>();

  private record Overlap(int district, double phones, double inside, double lost) {}

  CoverageDoubt(double holdback) {
    sd = PATCH_SD * holdback;
  }

  /** Takes ground of a district that the area cuts: its phones, the area's share, and its loss. */
  void add(int district, double phones, double inside, double lost) {
    overlaps.add(new Overlap(district, phones, inside, lost));
  }

  /** Whether an area that seems to have these phones can't be given a coverage. */
  boolean tooGreat(double present, double missing) {
    double most = MOST * Math.max(FEWEST_PHONES, present + missing);
    double variance = ofPlaces(missing / (present + missing));
    // Noise moves phones between losses, and an area that is nearly whole or empty has few to move.
    if (Math.min(present, missing) > 2 * most) {
      variance +=
          Multimaps.index(overlaps, Overlap::district).asMap().values().stream()
              .mapToDouble(this::ofNoise)
              .sum();
    }
    return Math.sqrt(variance) > most;
  }

  private double ofPlaces(double lost) {
    List<Overlap> met = overlaps.stream().filter(each -> each.inside > 0).toList();
    DoubleSummaryStatistics losses = losses(met);
    double variance = 0;
    for (Overlap each : met) {
      // A loss between two others may be a mix of those.
      double spread =
          (each.lost - lost) * (each.lost - lost)
              + (each.lost - losses.getMin()) * (losses.getMax() - each.lost);
      variance += each.phones * each.phones * each.inside * (1 - each.inside) * spread;
    }
    return variance;
  }

  /** A district's parts add up to its own numbers, so what all its patches share cancels. */
  private double ofNoise(Collection<Overlap> district) {
    DoubleSummaryStatistics losses = losses(district);
    double all = 0;
    double inside = 0;
    double squares = 0;
    for (Overlap each : district) {
      double variance =
          Math.pow(Math.min(sd, each.phones * (losses.getMax() - losses.getMin())), 2);
      all += variance;
      inside += variance * each.inside;
      squares += variance * each.inside * each.inside;
    }
    return all == 0 ? 0 : Math.max(0, squares - inside * inside / all);
  }

  private static DoubleSummaryStatistics losses(Collection<Overlap> some) {
    return some.stream().mapToDouble(Overlap::lost).summaryStatistics();
  }
}
