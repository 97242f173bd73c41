package throng.proxy.phones;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.stream.IntStream;

/**
 * Moves a coarse fix by a normal offset, so that the phones of a network's cell fill it, and don't
 * stand on its one point. The offset follows from the phone and the point, so no phone flickers.
 */
final class FixSpread {
  /** Two fixes in three are within their accuracy, which is so many deviations of each axis. */
  private static final double DEVIATIONS = 1.51;

  private static final int DISTANCES = 1024;

  /** Quantiles of the offset's length, in hundred-thousandths of the accuracy. */
  private static final int[] LENGTHS =
      IntStream.range(0, DISTANCES)
          .map(
              i ->
                  (int)
                      (1e5
                          / DEVIATIONS
                          * StrictMath.sqrt(-2 * StrictMath.log((i + 0.5) / DISTANCES))))
          .toArray();

  private FixSpread() {}

  /** Each draw of a phone and point has an offset of its own. */
  static long of(long rank, long point, int accuracyMetres, int draw) {
    long bits = HashCommon.murmurHash3(rank + HashCommon.murmurHash3(point) + draw);
    int heading = (int) (((bits >>> Integer.SIZE) * 36_000) >>> Integer.SIZE);
    return DeadReckoning.move(
        point, accuracyMetres, heading, LENGTHS[(int) bits & (DISTANCES - 1)]);
  }
}
