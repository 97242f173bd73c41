package throng.proxy.places;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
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

  /** Where each page begins among the bits, and last where an empty one does. */
  private final int[] starts;

  private final long[] bits;

  /** The boxes are in degrees. */
  SquareSet(List<Envelope> boxes) {
    Envelope all = boxes.isEmpty() ? new Envelope(0, 0, 0, 0) : new Envelope();
    boxes.forEach(all::expandToInclude);
    west = square(all.getMinX());
    south = square(all.getMinY());
    columns = ((square(all.getMaxX()) - west) >> PAGE_BITS) + 1;
    rows = ((square(all.getMaxY()) - south) >> PAGE_BITS) + 1;
    long[][] pages = new long[columns * rows + 1][];
    Arrays.fill(pages, EMPTY);
    boxes.forEach(box -> add(pages, box));
    LongArrayList joined = new LongArrayList();
    IdentityHashMap<long[], Integer> placed = new IdentityHashMap<>();
    starts = new int[pages.length];
    for (int page = 0; page < pages.length; page++) {
      starts[page] = placed.computeIfAbsent(pages[page], unused -> joined.size());
      if (starts[page] == joined.size()) {
        joined.addElements(joined.size(), pages[page]);
      }
    }
    bits = joined.toLongArray();
  }

  boolean holds(int longitudeE7, int latitudeE7) {
    return bit(wordOf(longitudeE7, latitudeE7), longitudeE7) == 1;
  }

  /** Gives 1 for each of so many positions that it holds, and otherwise 0. The misses overlap. */
  void find(long[] positions, int count, long[] into) {
    for (int i = 0; i < count; i++) {
      into[i] = wordOf((int) positions[i], (int) (positions[i] >> Integer.SIZE));
    }
    for (int i = 0; i < count; i++) {
      into[i] = bit((int) into[i], (int) positions[i]);
    }
  }

  private int wordOf(int longitudeE7, int latitudeE7) {
    int y = (latitudeE7 >> SQUARE_BITS) - south;
    int column = ((longitudeE7 >> SQUARE_BITS) - west) >>> PAGE_BITS;
    int row = y >>> PAGE_BITS;
    return starts[column < columns && row < rows ? row * columns + column : starts.length - 1]
        + (y & PAGE_MASK);
  }

  private int bit(int word, int longitudeE7) {
    return (int) (bits[word] >>> ((longitudeE7 >> SQUARE_BITS) - west)) & 1;
  }

  private void add(long[][] pages, Envelope box) {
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
