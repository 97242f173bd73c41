package throng.model.flows;

import java.util.Arrays;
import java.util.stream.IntStream;

/** The bins of travel and dwell times. The first ends at 60 s, and each next one 12% later. */
public final class DurationBins {
  public static final int BITS = 6;
  public static final int COUNT = 1 << BITS;

  /** In place of a bin. */
  public static final int NONE = -1;

  private static final double FIRST_SECONDS = 60;
  private static final double RATIO = 1.12;
  private static final double[] UPPER_EDGES =
      IntStream.range(0, COUNT)
          .mapToDouble(i -> FIRST_SECONDS * StrictMath.pow(RATIO, i))
          .toArray();

  private DurationBins() {}

  /** The last bin has all that is longer than 21 hours. */
  public static int of(int seconds) {
    int found = Arrays.binarySearch(UPPER_EDGES, seconds);
    return Math.min(COUNT - 1, found < 0 ? ~found : found);
  }

  /** The geometric middle of a bin. */
  public static long seconds(int bin) {
    return Math.round(UPPER_EDGES[bin] / Math.sqrt(RATIO));
  }
}
