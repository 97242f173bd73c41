package throng.proxy.sources;

import com.google.common.math.IntMath;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleBiFunction;
import java.util.stream.IntStream;
import throng.cloak.Holdback;
import throng.cloak.SmoothNoise;
import throng.model.HoldbackSpec;

/**
 * The holdbacks of what one epoch says about its sources. A flag that turned on an exact count
 * would show one phone as well as the count would, so limits are held to noisy counts too.
 */
@SuppressWarnings("EnumOrdinal") // An ordinal only keeps two counts' draws apart.
public final class SourceNoise {
  /** A phone is in a tile, a square and a district, which together show as much as one cell. */
  public static final HoldbackSpec OF_PATCH = HoldbackSpec.STILL.scaled(Math.sqrt(3));

  /** An odd number, so that no two sources' keys for one patch are the same. */
  private static final long STRIDE = 0x9e3779b97f4a7c15L;

  /** So many draws take about a millisecond, which is worth another thread. */
  private static final int DRAWS_OF_TASK = 2048;

  private static final int LEVELS = Patches.PatchLevel.values().length;

  private final Holdback holdback;
  private final long epoch;
  private final int k;
  private final double floor;
  private final double patchSd;
  private final SmoothNoise counts;
  private final SmoothNoise patches;
  private final SmoothNoise plots;

  /** What is counted. Each has draws of its own. */
  enum Counted {
    PHONES,
    OF_SENDER,
    PRESENT,
    ABSENT,
    AWAY,
    UNPLACED,
    REFUSED,
    YOUNG,
    LOST,
    RAN_OUT,
    NEWCOMERS,
    LEFT,
    OUT,
    FEWER,
    LAPSED,
    HEARD,
    CARRIED_UNSHED,
    CARRIED_BACK,
    FIXLESS,
    EXCLUDED,
    MOVED,
    LATE,
    NAMELESS,
    LEFT_OVER_OTHERS,
    WALKED_OUT
  }

  public SourceNoise(Holdback holdback, int k, long epoch) {
    this.holdback = holdback;
    this.epoch = epoch;
    this.k = k;
    counts = holdback.noise(Holdback.Stream.SOURCE_COUNTS, HoldbackSpec.STILL, epoch);
    patches = holdback.noise(Holdback.Stream.SOURCE_PATCHES, OF_PATCH, epoch);
    plots = holdback.noise(Holdback.Stream.COVERAGE_INNER, OF_PATCH, epoch);
    floor = k + patches.spec().mean();
    patchSd = Math.sqrt(Math.pow(patches.spec().sd(), 2) + ((double) k * k - 1) / 12);
  }

  /**
   * Works out a number for each of some keys, at so many draws apiece. A country's take all cores.
   * Each thread has its own copy of this noise, and the work must change nothing else.
   */
  <T> double[] forEach(List<T> keys, int draws, ToDoubleBiFunction<SourceNoise, T> work) {
    double[] results = new double[keys.size()];
    int size = DRAWS_OF_TASK / draws;
    if (keys.size() <= size) {
      Arrays.setAll(results, at -> work.applyAsDouble(this, keys.get(at)));
      return results;
    }
    IntStream.range(0, IntMath.divide(keys.size(), size, RoundingMode.UP))
        .parallel()
        .forEach(
            task -> {
              SourceNoise own = copy();
              for (int at = task * size; at < Math.min(keys.size(), (task + 1) * size); at++) {
                results[at] = work.applyAsDouble(own, keys.get(at));
              }
            });
    return results;
  }

  /** The same draws, for another thread. */
  SourceNoise copy() {
    return new SourceNoise(holdback, k, epoch);
  }

  /** Some phones, with noise; 0 if they are fewer than k. */
  long phones(Counted kind, int source, double phones) {
    long noise = Math.round(counts.spec().mean()) - counts.draw(source, kind.ordinal());
    return phones < k ? 0 : Math.max(k, Math.round(phones) + noise);
  }

  /** A count less its holdback, with the holdback's mean put back; 0 if too few are left. */
  long shown(Counted kind, int source, long count) {
    if (count < k) {
      return 0;
    }
    long left = count - counts.draw(source, kind.ordinal());
    return left < k ? 0 : left + Math.round(counts.spec().mean());
  }

  /** Whether a count is over a share of a total. The holdback never hides over half. */
  boolean over(Counted kind, int source, long count, double share, long total) {
    return (double) shown(kind, source, count) > share * (double) total || count > total / 2;
  }

  /** How many of a patch's phones are held back. {@code ground} names it in any service area. */
  int heldBackIn(Counted kind, int source, Patches.PatchLevel level, long ground) {
    return patches.draw(ground + STRIDE * source, kind.ordinal() * LEVELS + level.ordinal());
  }

  /** A patch's count with its noise. */
  double noisyIn(Patches.PatchLevel level, double count, int heldBack) {
    long left = Math.round(count) - heldBack;
    // The service area's own count is not in groups either, and a coverage compares the two.
    return level == Patches.PatchLevel.WHOLE
        ? (double) (left + Math.round(patches.spec().mean()))
        : inGroups(left);
  }

  /** The counts within a tile, with their noise. */
  double[] noisyPlots(Counted kind, long ground, int[] phones) {
    return IntStream.range(0, phones.length)
        .mapToDouble(
            at ->
                inGroups(
                    (long) phones[at] - plots.draw(ground, kind.ordinal() * phones.length + at)))
        .toArray();
  }

  /** Keeps only whole groups of k, as a cell does, and puts back the mean of all that was taken. */
  private double inGroups(long left) {
    return (double) (left - Math.floorMod(left, k) + putBack(patches.spec(), k));
  }

  /** What a patch's number has beyond its whole groups. */
  public static long putBack(HoldbackSpec spec, int k) {
    return Math.round(spec.mean() + (k - 1) / 2.0);
  }

  /** An estimate of some phones, as the nearest number that is 0 or at least k. */
  long stated(double phones) {
    return 2 * phones < k ? 0 : Math.max(k, Math.round(phones));
  }

  /** Whether a patch has enough phones to show, if its noisy count then reaches the floor. */
  boolean mayShow(double count) {
    return count >= k;
  }

  /** The deviation of a patch's count. */
  double patchSd() {
    return patchSd;
  }

  /** About the least count that is shown. */
  double floor() {
    return floor;
  }

  /** The noise of an empty patch passes this about once in a thousand times. */
  double faintFloor() {
    return Math.max(k, floor / 2);
  }
}
