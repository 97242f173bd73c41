package throng.index.counts;

import java.math.BigInteger;
import throng.index.geometry.BoundaryFlux;
import throng.index.geometry.Share;
import throng.model.FormatException;
import throng.model.Input;
import throng.model.Output;

/**
 * The numbers of any epochs and partitions, added up exactly.
 *
 * @param fixedCount in units of 2<sup>-32</sup> users
 * @param fixedInflow in units of 2<sup>-20</sup> entries
 * @param fixedDrift in the same units
 */
public record Total(
    WideInteger fixedCount, long min, long max, WideInteger fixedInflow, WideInteger fixedDrift) {
  public static final Total ZERO =
      new Total(WideInteger.ZERO, 0, 0, WideInteger.ZERO, WideInteger.ZERO);

  /** So many for certain and perhaps more, with no entries. */
  public static Total atLeast(long count, long max) {
    return new Total(new WideInteger(count, 0), count, max, WideInteger.ZERO, WideInteger.ZERO);
  }

  public Total plus(Total other) {
    return new Total(
        fixedCount.plus(other.fixedCount),
        min + other.min,
        max + other.max,
        fixedInflow.plus(other.fixedInflow),
        fixedDrift.plus(other.fixedDrift));
  }

  public double count() {
    return fixedCount.scaled(Share.BITS);
  }

  /** The entries into the area that the stored vectors foretell, each epoch for one epoch. */
  public double inflow() {
    return fixedInflow.scaled(BoundaryFlux.RATE_BITS);
  }

  /** The entries that the users of mixed objects would make, if they moved in all directions. */
  public double drift() {
    return fixedDrift.scaled(BoundaryFlux.RATE_BITS);
  }

  public void write(Output out) {
    out.bytes(bytes(fixedCount)).unsigned(min).unsigned(max);
    out.bytes(bytes(fixedInflow)).bytes(bytes(fixedDrift));
  }

  public static Total read(Input in) {
    return new Total(wide(in), in.unsigned(), in.unsigned(), wide(in), wide(in));
  }

  private static byte[] bytes(WideInteger sum) {
    return sum.toBigInteger().toByteArray();
  }

  private static WideInteger wide(Input in) {
    byte[] bytes = in.bytes();
    if (bytes.length == 0 || bytes.length > (WideInteger.BITS + 1) / Byte.SIZE) {
      throw FormatException.corrupt("a total has the wrong length");
    }
    return WideInteger.of(new BigInteger(bytes));
  }
}
