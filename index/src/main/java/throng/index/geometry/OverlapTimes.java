package throng.index.geometry;

import throng.model.Box;

/**
 * Works out when boxes that move along one vector overlap a target rectangle. Time is in epochs
 * after the reference time. It errs towards overlap: it only picks the boxes worth measuring.
 */
public final class OverlapTimes {
  /** In units of the grid; far more than rounding can move a box. */
  public static final double MARGIN = 1e-3;

  private final Rectangle target;
  private final double east;
  private final double north;
  private final double perEast;
  private final double perNorth;
  private final double from;
  private final double to;
  private double enters;
  private double leaves;

  public OverlapTimes(MotionZone zone, int motion, Rectangle target, double from, double to) {
    this.target =
        new Rectangle(
            target.west() - MARGIN,
            target.south() - MARGIN,
            target.east() + MARGIN,
            target.north() + MARGIN);
    east = zone.stepEast(motion);
    north = zone.stepNorth(motion);
    perEast = per(east);
    perNorth = per(north);
    this.from = from;
    this.to = to;
  }

  /** Epochs for a unit. With no motion it is huge, and puts any overlap at all times or none. */
  public static double per(double step) {
    return step == 0 ? Float.MAX_VALUE : 1 / step;
  }

  /** How far east the boxes go at each step. */
  public double stepEast() {
    return east;
  }

  /** How far north the boxes go at each step. */
  public double stepNorth() {
    return north;
  }

  private boolean meetsRow(double s, double n) {
    double a = (target.south() - n) * perNorth;
    double b = (target.north() - s) * perNorth;
    enters = Math.max(from, Math.min(a, b));
    leaves = Math.min(to, Math.max(a, b));
    return enters <= leaves;
  }

  /** Whether a box overlaps the target at some time; if so, notes from when to when. */
  public boolean meets(double w, double s, double e, double n) {
    if (!meetsRow(s, n)) {
      return false;
    }
    double a = (target.west() - e) * perEast;
    double b = (target.east() - w) * perEast;
    enters = Math.max(enters, Math.min(a, b));
    leaves = Math.min(leaves, Math.max(a, b));
    return enters <= leaves;
  }

  /** False if the target is too narrow, across the motion, for all of a box to pass through it. */
  public boolean mayHold(Box box) {
    return (target.east() - target.west() - (box.east() - box.west())) * Math.abs(north)
            + (target.north() - target.south() - (box.north() - box.south())) * Math.abs(east)
        >= 0;
  }

  /** The first whole epoch in which the box just met overlaps. */
  public int firstStep() {
    return (int) Math.ceil(enters);
  }

  /** The last whole epoch in which the box just met overlaps. */
  public int lastStep() {
    return (int) leaves;
  }
}
