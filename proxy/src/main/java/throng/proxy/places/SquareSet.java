package throng.proxy.places;

import java.util.Arrays;
import java.util.List;
import org.locationtech.jts.geom.Envelope;

/**
 * The squares of 2<sup>12</sup> × 10<sup>-7</sup> degree (46 m or less) that some boxes touch, as a
 * bitmap in pages of 64 × 64 squares. Empty pages share their memory, and so do full ones.
 */
final class SquareSet {
  private static final int SQUARE_BITS = 12;
  private static final int PAGE_BITS = 6;
  private static final int PAGE_MASK = Long.SIZE - 1;
  private static final long[] EMPTY = new long[Long.SIZE];
  private static final long[] FULL = new long[Long.SIZE];

  static {
    Arrays.fill(FULL, -1L);
  }

  private final int west;
  private final int south;
  private final int columns;
  private final int rows;
  private final long[][] pages;

  /** The boxes are in degrees. */
  SquareSet(List<Envelope> boxes) {
    Envelope all = boxes.isEmpty() ? new Envelope(0, 0, 0, 0) : new Envelope();
    boxes.forEach(all::expandToInclude);
    west = square(all.getMinX());
    south = square(all.getMinY());
    columns = ((square(all.getMaxX()) - west) >> PAGE_BITS) + 1;
    rows = ((square(all.getMaxY()) - south) >> PAGE_BITS) + 1;
    pages = new long[columns * rows][];
    Arrays.fill(pages, EMPTY);
    boxes.forEach(this::add);
  }

  boolean holds(int longitudeE7, int latitudeE7) {
    int x = (longitudeE7 >> SQUARE_BITS) - west;
    int y = (latitudeE7 >> SQUARE_BITS) - south;
    if (x >>> PAGE_BITS >= columns || y >>> PAGE_BITS >= rows) {
      return false;
    }
    long[] page = pages[(y >> PAGE_BITS) * columns + (x >> PAGE_BITS)];
    return (page[y & PAGE_MASK] >>> x & 1) != 0;
  }

  private void add(Envelope box) {
    int left = square(box.getMinX()) - west;
    int right = square(box.getMaxX()) - west;
    int bottom = square(box.getMinY()) - south;
    int top = square(box.getMaxY()) - south;
    for (int row = bottom >> PAGE_BITS; row <= top >> PAGE_BITS; row++) {
      for (int column = left >> PAGE_BITS; column <= right >> PAGE_BITS; column++) {
        long[] page = pages[row * columns + column].clone();
        long across = span(left, right, column);
        for (long up = span(bottom, top, row); up != 0; up &= up - 1) {
          page[Long.numberOfTrailingZeros(up)] |= across;
        }
        pages[row * columns + column] = Arrays.equals(page, FULL) ? FULL : page;
      }
    }
  }

  /** A bit for each of the squares {@code first..last} that is in a page. */
  private static long span(int first, int last, int page) {
    int start = page << PAGE_BITS;
    return -1L << Math.max(0, first - start) & -1L >>> Math.max(0, start + PAGE_MASK - last);
  }

  private static int square(double degrees) {
    return PlaceLocator.square(degrees, SQUARE_BITS);
  }
}
