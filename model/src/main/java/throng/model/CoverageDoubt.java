package throng.model;

import java.util.ArrayList;
import java.util.List;

/**
 * How far an area's coverage could be off, since nothing says where in a patch its phones stand.
 * That matters only for the patches that the area cuts, and only if their losses differ.
 */
final class CoverageDoubt {
  /** With more doubt, the coverage may be off by over the 0.02 that is promised. */
  private static final double MOST = 0.01;

  /** The smallest area whose coverage is promised. A smaller one may be off by as many phones. */
  private static final double FEWEST_PHONES = 8_000;

  private final List<Overlap> overlaps = new ArrayList<>();
  private double lowest = 1;
  private double highest;

  private record Overlap(double phones, double inside, double lost) {}

  /** Takes ground with so many phones, the share of it that is in the area, and its loss. */
  void add(double phones, double inside, double lost) {
    if (inside > 0) {
      overlaps.add(new Overlap(phones, inside, lost));
      lowest = Math.min(lowest, lost);
      highest = Math.max(highest, lost);
    }
  }

  /** Whether an area that seems to have these phones can't be given a coverage. */
  boolean tooGreat(double present, double missing) {
    double lost = missing / (present + missing);
    double variance = 0;
    for (Overlap each : overlaps) {
      // A loss between two others may be a mix of those.
      double spread =
          (each.lost - lost) * (each.lost - lost) + (each.lost - lowest) * (highest - each.lost);
      variance += each.phones * each.phones * each.inside * (1 - each.inside) * spread;
    }
    return Math.sqrt(variance) > MOST * Math.max(FEWEST_PHONES, present + missing);
  }
}
