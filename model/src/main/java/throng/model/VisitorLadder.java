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

  /** Of the starts, for each slot of an hour that may be their end. */
  private static final long[][] AGES =
      LongStream.range(0, HOUR).mapToObj(VisitorLadder::ages).toArray(long[][]::new);

  private VisitorLadder() {}

  /** The first slots of the windows that end where slot {@code end} begins, the latest first. */
  public static long[] starts(long end) {
    long[] starts = AGES[Math.floorMod(end, HOUR)].clone();
    for (int i = 0; i < starts.length; i++) {
      starts[i] = end - starts[i];
    }
    return starts;
  }

  private static long[] ages(long end) {
    return LongStream.rangeClosed(1, REACH)
        .filter(age -> (end - age) % (age <= RECENT ? 1 : age <= HOUR ? QUARTER : HOUR) == 0)
        .toArray();
  }
}
