package throng.index.estimate;

import java.util.Arrays;
import java.util.List;

/**
 * Finds a cut region's <em>lean</em>: how many more of its users are inside the area if the density
 * changes at the outline, than if they are spread evenly.
 *
 * <p>A density for each side is fitted to the region and its neighbours, by least squares. Along an
 * arbitrary outline the leans mostly cancel. Along a crowd's edge they add up.
 */
final class Leans {
  /** It keeps the fit flat where the outline cuts all the neighbours nearly alike. */
  private static final double RIDGE = 0.002;

  /** By epoch: the users of a region that lay wholly inside, or wholly outside. */
  private final double[] inner;

  private final double[] outer;

  Leans(int epochs) {
    inner = new double[epochs];
    outer = new double[epochs];
  }

  /** Adds the lean of some users of a region, in each epoch. {@code around} includes the region. */
  void add(CutRegion region, List<RegionUsers> around, double[] users, double[] into) {
    fit(around);
    for (int i = 0; i < users.length; i++) {
      if (users[i] > 0) {
        double in = inner[i] > 0 ? region.inside * inner[i] : 0;
        double out = outer[i] > 0 ? (1 - region.inside) * outer[i] : 0;
        into[i] += users[i] * (in / (in + out) - region.inside);
      }
    }
  }

  private void fit(List<RegionUsers> around) {
    double mean = 0;
    double squares = 0;
    for (RegionUsers each : around) {
      mean += each.cut.inside / around.size();
      squares += each.cut.inside * each.cut.inside / around.size();
    }
    Arrays.fill(inner, 0);
    Arrays.fill(outer, 0);
    for (RegionUsers each : around) {
      double slope = (each.cut.inside - mean) / (squares - mean * mean + RIDGE);
      double toInner = (1 + slope * (1 - mean)) / around.size();
      double toOuter = (1 - slope * mean) / around.size();
      each.addUsers(toInner, inner, toOuter, outer);
    }
  }
}
