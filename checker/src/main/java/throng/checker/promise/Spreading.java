package throng.checker.promise;

import it.unimi.dsi.fastutil.HashCommon;
import throng.checker.evidence.ReportSheet;
import throng.client.wire.Rows;
import throng.client.wire.Shards;

/**
 * How far, and which way, a coarse fix is spread. Only the keyed draw is taken from the proxies.
 */
record Spreading(double metres, double degrees) {
  /** A fix's accuracy, in deviations of each axis. */
  private static final double DEVIATIONS = 1.51;

  private static final int QUANTILES = 1024;

  static Spreading of(ReportSheet sheet, int phone) {
    long point =
        (long) Rows.units(sheet.latitude(phone)) << Integer.SIZE
            | Integer.toUnsignedLong(Rows.units(sheet.longitude(phone)));
    long rank = Shards.mix(sheet.hash(phone)) & (-1L >>> Shards.BITS);
    long draw = HashCommon.murmurHash3(rank + HashCommon.murmurHash3(point));
    double tail = (Math.floorMod(draw, QUANTILES) + 0.5) / QUANTILES;
    return new Spreading(
        sheet.accuracy(phone) / DEVIATIONS * Math.sqrt(-2 * Math.log(tail)),
        360 * 0x1p-32 * (double) (draw >>> Integer.SIZE));
  }
}
