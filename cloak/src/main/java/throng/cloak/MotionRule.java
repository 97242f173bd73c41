package throng.cloak;

import throng.model.Grid;
import throng.model.Motions;
import throng.model.MoverLevels;
import throng.model.Parameters;

/** Which regions may hold which motion classes. */
final class MotionRule {
  /** A class is slow, as walkers are, under this many metres a second. */
  private static final double SLOW_UNDER = 3;

  /** The slow classes and the fast ones, a bit each. */
  final long slow;

  final long fast;

  /** The level of the narrowest regions for slow classes. */
  final int slowLevel;

  /** The level of the narrowest regions for fast classes, and of the widest for slow ones. */
  final int fastLevel;

  /** The northward class of the middle fast speed. */
  private final int middle;

  MotionRule(Parameters parameters, Grid grid) {
    int speeds = parameters.speeds().size();
    int slowSpeeds = (int) parameters.speeds().stream().filter(s -> s < SLOW_UNDER).count();
    slow = classes(slowSpeeds);
    fast = classes(speeds) & ~slow;
    MoverLevels levels = MoverLevels.of(grid);
    slowLevel = levels.slow();
    fastLevel = levels.fast();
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
}
