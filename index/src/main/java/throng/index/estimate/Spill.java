package throng.index.estimate;

import com.google.common.primitives.Doubles;

/**
 * The users of cut regions that were put on one side of an outline, though they may be on the
 * other.
 *
 * <p>An object does not say where in its region its users are, and movers have only wide regions.
 * So a crowd spills over an outline that is drawn along its edge. That shows in the cut regions
 * being heavier than their neighbours on the side that it spills to. Closed answers rest on the
 * constants; journal/bug-est-63-a-walking-crowd-spills.md has how they were chosen.
 *
 * @param compared those of the users whose regions have such neighbours
 * @param excess how many of those are beyond the neighbours' mean; may be negative
 */
public record Spill(double users, double compared, double excess) {
  public static final Spill NONE = new Spill(0, 0, 0);

  /** Passers-by dilute a crowd's contrast, so it stands for so many times its share. */
  private static final double GAIN = 3;

  /**
   * Along a broad area's outline, a weak contrast is mostly chance. So it is raised to a power,
   * which grows by one for so many cells of breadth.
   */
  private static final double CELLS_PER_POWER = 3.5;

  /** Each heading passes its own leftover up, so movers hide up to so many times their excess. */
  private static final double PASSED_UP = 2;

  /**
   * How many of those outside an area may belong to a crowd in it. If nothing could be compared,
   * all may.
   *
   * @param cells the area's breadth
   * @param uncompared the most that a standing crowd can have in regions that were not compared
   */
  double mayBeInside(double cells, double uncompared) {
    double contrast = compared > 0 ? contrast() : 1;
    return Math.min(1, GAIN * StrictMath.pow(contrast, 1 + cells / CELLS_PER_POWER))
        * Math.min(users, compared + PASSED_UP * Math.max(0, excess) + uncompared);
  }

  /** How many of those inside an area so many cells broad may belong to a crowd beside it. */
  double mayBeOutside(double cells) {
    double contrast = compared > 0 ? contrast() : 0;
    return Math.min(1, GAIN * StrictMath.pow(contrast, cells / CELLS_PER_POWER)) * users;
  }

  /** With more users, who are in no region. */
  Spill plus(double more) {
    return new Spill(users + more, compared, excess);
  }

  private double contrast() {
    return Doubles.constrainToRange(excess / compared, 0, 1);
  }
}
