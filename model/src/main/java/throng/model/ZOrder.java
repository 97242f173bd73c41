package throng.model;

import java.util.stream.IntStream;

/** Interleaves the bits of a column and a row. */
final class ZOrder {
  /** Proxies find a cell for every report. */
  private static final int[] SPREAD =
      IntStream.range(0, 1 << Byte.SIZE).map(ZOrder::spreadBits).toArray();

  private ZOrder() {}

  /** Moves bit {@code i} of a byte to bit {@code 2i}. */
  static int spread(int value) {
    return SPREAD[value & 0xff];
  }

  private static int spreadBits(int value) {
    int bits = (value | value << 4) & 0x0f0f;
    bits = (bits | bits << 2) & 0x3333;
    return (bits | bits << 1) & 0x5555;
  }

  /** Undoes {@link #spread}, ignoring odd bits. */
  static int compact(int value) {
    int bits = value & 0x5555;
    bits = (bits | bits >> 1) & 0x3333;
    bits = (bits | bits >> 2) & 0x0f0f;
    return (bits | bits >> 4) & 0xff;
  }
}
