package throng.proxy.wire;

import throng.model.Parameters;

/** The round values by which phones' silences are sorted, so that a source can name its carry. */
public final class CarrySteps {
  private static final long MINUTE = 60_000;

  private static final long[] MILLIS = {
    Parameters.DEFAULT_CARRY_MILLIS,
    MINUTE,
    2 * MINUTE,
    5 * MINUTE,
    10 * MINUTE,
    20 * MINUTE,
    30 * MINUTE,
    Parameters.MAX_CARRY_MILLIS
  };

  public static final int COUNT = MILLIS.length;

  private CarrySteps() {}

  /** The first step under which a report of some age stands, or else the last. */
  public static int covering(int ageMillis) {
    int step = 0;
    while (step < COUNT - 1 && MILLIS[step] < ageMillis) {
      step++;
    }
    return step;
  }

  public static long millis(int step) {
    return MILLIS[step];
  }
}
