package throng.proxy.places;

import it.unimi.dsi.fastutil.ints.IntArrayList;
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

  /**
   * Two longs for each 64 pages: a bit for each that is not empty, and how many such come before.
   * That is small enough to stay in the cache, as an int for each page is not.
   */
  private final long[] used;

  /** Where each such page begins in the bits. The empty one is first, in both. */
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
    IntArrayList found = new IntArrayList();
    used = new long[2 * (pages.length / Long.SIZE + 1)];
    for (int page = 0; page < pages.length; page++) {
      if (page % Long.SIZE == 0) {
        used[2 * (page / Long.SIZE) + 1] = found.size();
      }
      if (page == 0 || pages[page] != EMPTY) {
        used[2 * (page / Long.SIZE)] |= 1L << page;
        found.add(placed.computeIfAbsent(pages[page], unused -> joined.size()).intValue());
        if (found.topInt() == joined.size()) {
          joined.addElements(joined.size(), pages[page]);
        }
      }
    }
    starts = found.toIntArray();
    bits = joined.toLongArray();
  }

  boolean holds(int longitudeE7, int latitudeE7) {
    return bit(indexOf(squareOf(longitudeE7, latitudeE7))) == 1;
  }

  /**
   * Gives 1 for each of so many positions that it holds, and otherwise 0. The first loop is vector
   * code, and the others are so short that many of their misses overlap.
   */
  void find(long[] positions, int count, long[] into) {
    for (int i = 0; i < count; i++) {
      into[i] =
          squareOf(positions[i] << Integer.SIZE >> Integer.SIZE, positions[i] >> Integer.SIZE);
    }
    for (int i = 0; i < count; i++) {
      into[i] = indexOf(into[i]);
    }
    for (int i = 0; i < count; i++) {
      into[i] = bit(into[i]);
    }
  }

  /** Its page, and its row and column there; or 0 if it is in none. */
  private long squareOf(long longitudeE7, long latitudeE7) {
    long x = (longitudeE7 >> SQUARE_BITS) - west;
    long y = (latitudeE7 >> SQUARE_BITS) - south;
    long inside = ((-1 - (x | y)) & ((x >> PAGE_BITS) - columns) & ((y >> PAGE_BITS) - rows)) >> 63;
    long page = 1 + (y >> PAGE_BITS) * columns + (x >> PAGE_BITS);
    return ((page << PAGE_BITS | (y & PAGE_MASK)) << PAGE_BITS | (x & PAGE_MASK)) & inside;
  }

  /** A square's index among all the bits. */
  private long indexOf(long square) {
    int page = (int) (square >>> (2 * PAGE_BITS));
    int at = 2 * (page >>> 6);
    long upTo = used[at] << ~page;
    int rank = ((int) used[at + 1] + Long.bitCount(upTo) - 1) & (int) (upTo >> 63);
    return ((long) starts[rank] << PAGE_BITS) + (square & ((1 << (2 * PAGE_BITS)) - 1));
  }

  private long bit(long index) {
    return bits[(int) (index >>> PAGE_BITS)] >>> index & 1;
  }

  private void add(long[][] pages, Envelope box) {
    int left = square(box.getMinX()) - west;
    int right = square(box.getMaxX()) - west;
    int bottom = square(box.getMinY()) - south;
    int top = square(box.getMaxY()) - south;
    for (int row = bottom >> PAGE_BITS; row <= top >> PAGE_BITS; row++) {
      for (int column = left >> PAGE_BITS; column <= right >> PAGE_BITS; column++) {
        long[] page = pages[1 + row * columns + column].clone();
        long across = span(left, right, column);
        for (long up = span(bottom, top, row); up != 0; up &= up - 1) {
          page[Long.numberOfTrailingZeros(up)] |= across;
        }
        pages[1 + row * columns + column] = Arrays.equals(page, FULL) ? FULL : page;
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
