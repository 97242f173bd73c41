package throng.model;

import java.util.stream.LongStream;

/**
 * The starts of the windows whose different visitors are released at the end of a slot: the last
 * four slots, the quarter-hours of the last hour, and the hours of the last 25.
 */
public final class VisitorLadder {
  /** No start is more slots than this before its end. */
  public static final int REACH = 300;

  /** No two neighbouring starts are more slots apart. */
  public static final int HOUR = 12;

  public static final int MAX_STARTS = 32;

  private static final int RECENT = 4;
  private static final int QUARTER = 3;

  private VisitorLadder() {}

  /** The first slots of the windows that end where slot {@code end} begins, the latest first. */
  public static long[] starts(long end) {
    return LongStream.rangeClosed(1, REACH)
        .filter(age -> (end - age) % (age <= RECENT ? 1 : age <= HOUR ? QUARTER : HOUR) == 0)
        .map(age -> end - age)
        .toArray();
  }
}
