package throng.proxy.sources;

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

  private final int k;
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
    LATE
  }

  public SourceNoise(Holdback holdback, int k, long epoch) {
    this.k = k;
    counts = holdback.noise(Holdback.Stream.SOURCE_COUNTS, HoldbackSpec.STILL, epoch);
    patches = holdback.noise(Holdback.Stream.SOURCE_PATCHES, OF_PATCH, epoch);
    plots = holdback.noise(Holdback.Stream.COVERAGE_INNER, OF_PATCH, epoch);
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

  /** A patch's count with its noise. {@code ground} names the patch in any service area. */
  double noisyIn(Counted kind, int source, Patches.PatchLevel level, long ground, double count) {
    int part = kind.ordinal() * Patches.PatchLevel.values().length + level.ordinal();
    long left = Math.round(count) - patches.draw(ground + STRIDE * source, part);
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
    return Math.sqrt(Math.pow(patches.spec().sd(), 2) + ((double) k * k - 1) / 12);
  }

  /** About the least count that is shown. */
  double floor() {
    return k + patches.spec().mean();
  }
}
