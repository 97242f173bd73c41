package throng.cloak;

import throng.model.Grid;
import throng.model.Motions;

/**
 * How old and how coarse a position is, in a few steps, and the tally's key for one that is either.
 *
 * <p>Such a position has no vector, and is in no region of the finest size. So its key has the step
 * of its blur in a class that no motion uses, and the step of its age in its cell's last two bits.
 */
public final class Doubt {
  /** A position moves along its velocity for so long, and is in doubt after that. */
  public static final int FRESH_MILLIS = 30_000;

  /** The last age of each step but the oldest. */
  private static final int[] AGE_MILLIS = {FRESH_MILLIS, 120_000, 480_000};

  public static final int AGES = AGE_MILLIS.length + 1;

  /** Step n is an accuracy of up to 2<sup>n</sup> cells. The last has all that are worse too. */
  public static final int BLURS = 7;

  static final int FIRST_CLASS = (1 << Motions.BITS) - BLURS;

  private Doubt() {}

  public static int ageStep(int ageMillis) {
    int step = 0;
    while (step < AGE_MILLIS.length && ageMillis > AGE_MILLIS[step]) {
      step++;
    }
    return step;
  }

  /** The least age that has a later step, or {@link Integer#MAX_VALUE} if none has. */
  public static int nextStepMillis(int ageMillis) {
    int step = ageStep(ageMillis);
    return step == AGE_MILLIS.length ? Integer.MAX_VALUE : AGE_MILLIS[step] + 1;
  }

  public static int blurStep(Grid grid, int accuracyMetres) {
    int cells = Math.max(0, accuracyMetres - 1) / grid.minCell();
    return Math.min(BLURS - 1, Integer.SIZE - Integer.numberOfLeadingZeros(cells));
  }

  /** A {@link CellTally#key}. A tile of one cell has no room for the age, which counts as blur. */
  public static long key(Grid grid, long cell, int ageStep, int blurStep) {
    return grid.topLevel() == 0
        ? CellTally.key(cell, FIRST_CLASS + Math.max(blurStep, ageStep - 1))
        : CellTally.key((cell & -AGES) | ageStep, FIRST_CLASS + blurStep);
  }

  /** Whether a tally's class has no vector. */
  public static boolean isStill(int tallyClass) {
    return tallyClass == Motions.STILL || tallyClass >= FIRST_CLASS;
  }
}
