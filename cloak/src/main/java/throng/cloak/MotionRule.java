package throng.cloak;

import throng.model.Motions;
import throng.model.Parameters;

/**
 * Which regions may hold which motion classes. A mover enters a new count with each region that it
 * crosses, and each count tells a little, so the faster it is the wider its regions start.
 */
final class MotionRule {
  /** A class is slow, as walkers are, under this many metres a second. */
  private static final double SLOW_UNDER = 3;

  private static final int SLOW_FROM_METRES = 200;
  private static final int FAST_FROM_METRES = 400;

  /** The slow classes and the fast ones, a bit each. */
  final long slow;

  final long fast;

  /** The level of the narrowest regions for slow classes. */
  final int slowLevel;

  /** The level of the narrowest regions for fast classes, and of the widest for slow ones. */
  final int fastLevel;

  /** The northward class of the middle fast speed. */
  private final int middle;

  MotionRule(Parameters parameters) {
    int speeds = parameters.speeds().size();
    int slowSpeeds = (int) parameters.speeds().stream().filter(s -> s < SLOW_UNDER).count();
    slow = classes(slowSpeeds);
    fast = classes(speeds) & ~slow;
    slowLevel = level(parameters, SLOW_FROM_METRES);
    fastLevel = level(parameters, FAST_FROM_METRES);
    middle = 1 + Motions.HEADINGS * ((slowSpeeds + speeds) / 2);
  }

  /** The class that stands, in a whole tile, for all fast classes with this one's heading. */
  int merged(int fastMotion) {
    return middle + (fastMotion - 1) % Motions.HEADINGS;
  }

  /** The classes of the table's first speeds. */
  private static long classes(int speeds) {
    return ((1L << (Motions.HEADINGS * speeds)) - 1) << 1;
  }

  /** The first level whose regions are so wide, or else the tile's. */
  private static int level(Parameters parameters, int metres) {
    int level = 0;
    while (parameters.minCell() << level < Math.min(metres, parameters.maxCell())) {
      level++;
    }
    return level;
  }
}
