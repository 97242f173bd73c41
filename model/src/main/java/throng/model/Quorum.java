package throng.model;

import java.util.Arrays;
import java.util.stream.LongStream;

/** The arithmetic of majorities. Any two majorities of the same members share one. */
public final class Quorum {
  private Quorum() {}

  /** The fewest that are a majority of so many members. */
  public static int of(int members) {
    return members / 2 + 1;
  }

  /** Whether so many are a majority. */
  public static boolean reached(long count, int members) {
    return count >= of(members);
  }

  /** The highest value that a majority have reached, given each of one or more members' values. */
  public static long highestReached(LongStream values) {
    long[] sorted = values.toArray();
    Arrays.sort(sorted);
    return sorted[sorted.length - of(sorted.length)];
  }

  /** The fewest that leave no majority among the rest. */
  public static int toBlock(int members) {
    return members - of(members) + 1;
  }

  /** Whether so many leave no majority among the rest, and so share one with every majority. */
  public static boolean blocked(long count, int members) {
    return count >= toBlock(members);
  }
}
