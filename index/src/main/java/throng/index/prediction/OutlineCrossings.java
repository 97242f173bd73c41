package throng.index.prediction;

import throng.index.geometry.OutlineBand;
import throng.index.geometry.OverlapTimes;
import throng.model.Box;

/**
 * Works out the steps at which a moving box may be on a shape's outline. A <em>crossing</em> is the
 * run of steps at which it touches one {@link OutlineBand}. If it jumps the band between two steps,
 * the run is empty: its last step is the one before its first.
 */
final class OutlineCrossings {
  private final OutlineBand[] bands;
  private final double first;
  private final double last;

  /** The bands that are near, where each lies across the motion, and how far it reaches across. */
  private final OutlineBand[] near;

  private final double[] across;
  private final double[] reach;
  private int nearby;
  private double east;
  private double north;

  /** In the order of their first steps. */
  private final int[] firstSteps;

  private final int[] lastSteps;

  OutlineCrossings(OutlineBand[] bands, int first, int last) {
    this.bands = bands;
    this.first = first;
    this.last = last;
    near = new OutlineBand[bands.length];
    across = new double[bands.length];
    reach = new double[bands.length];
    firstSteps = new int[bands.length];
    lastSteps = new int[bands.length];
  }

  /**
   * Gets ready for boxes that start within one, and move so far at each step.
   *
   * @return whether they may meet any band
   */
  boolean aim(Box around, double east, double north) {
    this.east = east;
    this.north = north;
    double halfWidth = (around.east() - around.west()) / 2.0;
    double halfHeight = (around.north() - around.south()) / 2.0;
    double x = around.west() + halfWidth + east * (first + last) / 2;
    double y = around.south() + halfHeight + north * (first + last) / 2;
    double pathHalfWidth = halfWidth + Math.abs(east) * (last - first) / 2;
    double pathHalfHeight = halfHeight + Math.abs(north) * (last - first) / 2;
    double boxAcross = across(x, y);
    double boxReach = reach(halfWidth, halfHeight);
    nearby = 0;
    for (OutlineBand band : bands) {
      across[nearby] = across(band.x(), band.y());
      reach[nearby] = reach(band.halfWidth(), band.halfHeight());
      if (Math.abs(across[nearby] - boxAcross) <= reach[nearby] + boxReach
          && Math.abs(band.x() - x) <= band.halfWidth() + pathHalfWidth
          && Math.abs(band.y() - y) <= band.halfHeight() + pathHalfHeight) {
        near[nearby++] = band;
      }
    }
    return nearby > 0;
  }

  /** Finds the crossings of a box, given its place at step 0, and says how many there are. */
  int find(double w, double s, double e, double n) {
    double halfWidth = (e - w) / 2;
    double halfHeight = (n - s) / 2;
    double x = w + halfWidth;
    double y = s + halfHeight;
    double boxAcross = across(x, y);
    double boxReach = reach(halfWidth, halfHeight);
    double perEast = OverlapTimes.per(east);
    double perNorth = OverlapTimes.per(north);
    int found = 0;
    for (int i = 0; i < nearby; i++) {
      if (Math.abs(across[i] - boxAcross) > reach[i] + boxReach) {
        continue;
      }
      // They touch while they overlap along all three axes: east, north and the band's normal.
      OutlineBand band = near[i];
      double dx = band.x() - x;
      double dy = band.y() - y;
      double perNormal = OverlapTimes.per(east * band.normalX() + north * band.normalY());
      double depth = halfWidth * Math.abs(band.normalX()) + halfHeight * Math.abs(band.normalY());
      double atX = dx * perEast;
      double atY = dy * perNorth;
      double atNormal = (dx * band.normalX() + dy * band.normalY()) * perNormal;
      double forX = (band.halfWidth() + halfWidth) * Math.abs(perEast);
      double forY = (band.halfHeight() + halfHeight) * Math.abs(perNorth);
      double forNormal = (band.halfThickness() + depth) * Math.abs(perNormal);
      double enters =
          Math.max(Math.max(first, atX - forX), Math.max(atY - forY, atNormal - forNormal));
      double leaves =
          Math.min(Math.min(last, atX + forX), Math.min(atY + forY, atNormal + forNormal));
      if (enters <= leaves) {
        insert(found++, (int) Math.ceil(enters), (int) leaves);
      }
    }
    return found;
  }

  int firstStep(int crossing) {
    return firstSteps[crossing];
  }

  int lastStep(int crossing) {
    return lastSteps[crossing];
  }

  private void insert(int found, int firstStep, int lastStep) {
    int at = found;
    for (; at > 0 && firstSteps[at - 1] > firstStep; at--) {
      firstSteps[at] = firstSteps[at - 1];
      lastSteps[at] = lastSteps[at - 1];
    }
    firstSteps[at] = firstStep;
    lastSteps[at] = lastStep;
  }

  private double across(double x, double y) {
    return y * east - x * north;
  }

  private double reach(double halfWidth, double halfHeight) {
    return halfHeight * Math.abs(east) + halfWidth * Math.abs(north);
  }
}
