package throng.index.geometry;

import throng.model.Motions;

/**
 * The part of an area's boundary that lies in one region, as seen by people who cross it. A
 * region's users are taken to be spread evenly over it, so in one epoch the boundary lets in those
 * in the strip that their vector carries across it.
 */
public final class BoundaryFlux {
  /** Rates are fixed point with this many bits after the point. */
  public static final int RATE_BITS = 20;

  /** Keeps an epoch's sum within a long. Only a comb of hundreds of teeth in a cell reaches it. */
  private static final long MAX_RATE = Integer.MAX_VALUE;

  /**
   * The mean speed of a mixed object's users, in metres a second: some drive, and some are still.
   */
  private static final double DRIFT_SPEED = 8;

  private final ReferenceFrame frame;
  private final MotionZone zone;
  private final double areaOfRegion;

  /** For each heading, the area of the strip at the table's lowest speed. */
  private final double[] strips = new double[Motions.HEADINGS];

  private boolean open;

  public BoundaryFlux(ReferenceFrame frame, MotionZone zone, double areaOfRegion) {
    this.frame = frame;
    this.zone = zone;
    this.areaOfRegion = areaOfRegion;
  }

  /** Adds an edge that has the area on its left. */
  void add(double eastward, double northward) {
    open = true;
    for (int heading = 0; heading < strips.length; heading++) {
      int motion = 1 + heading;
      strips[heading] +=
          Math.max(0, eastward * zone.stepNorth(motion) - northward * zone.stepEast(motion));
    }
  }

  /** Whether any of the boundary lies in the region. */
  public boolean open() {
    return open;
  }

  /** The entries that one user of a moving class makes in one epoch, rounded down. */
  public long rate(int motion) {
    return rateOf(strips[(motion - 1) % Motions.HEADINGS] * frame.pace(motion));
  }

  /**
   * As {@link #rate}, for one user of a mixed object, who is as likely to go any way as another.
   */
  public long driftRate() {
    double sum = 0;
    for (double strip : strips) {
      sum += strip;
    }
    // The first moving class goes due north at the lowest speed.
    return rateOf(sum / strips.length * DRIFT_SPEED / frame.motions().north(1));
  }

  private long rateOf(double strip) {
    return Math.min(MAX_RATE, (long) (strip / areaOfRegion * (1 << RATE_BITS)));
  }
}
