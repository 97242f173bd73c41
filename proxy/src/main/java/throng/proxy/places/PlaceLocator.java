package throng.proxy.places;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.doubles.DoubleList;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.stream.IntStream;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import throng.model.Grid;
import throng.model.Place;

/**
 * Finds the places that hold a position. A scan asks about thousands of places in no order, so the
 * time goes into cache misses: a tree of boxes and a tree of edges for each took a quarter of the
 * whole scan. Here a hash of the position's square leads to its candidates in one flat array.
 *
 * <pre>
 * id | first slot | end slot | west | south | east | north | its length | rings
 * </pre>
 *
 * <p>A ring is its points, with two NaNs between one and the next. A place with many points has no
 * rings here.
 */
final class PlaceLocator {
  /** The bits of an id in the result of {@link #at}. */
  static final int ID_BITS = 17;

  private static final int ID = 0;
  private static final int FROM = 1;
  private static final int UNTIL = 2;
  private static final int WEST = 3;
  private static final int SOUTH = 4;
  private static final int EAST = 5;
  private static final int NORTH = 6;
  private static final int LENGTH = 7;
  private static final int RINGS = 8;

  /** That of a place with four corners. */
  private static final int USUAL_LENGTH = RINGS + 2 * 5;

  private static final int MAX_FLAT_POINTS = 64;

  /** A square's side is 2<sup>shift</sup> units. Each place takes the finest that it is few of. */
  private static final int FINEST_SHIFT = 15;

  private static final int PART_BITS = 3;
  private static final int DOUBLES_A_LINE = 8;
  private static final int SHIFT_STEP = 3;
  private static final int MAX_SQUARES_ACROSS = 8;

  /** By id, those that have no rings here. */
  private final Int2ObjectMap<PlaceShapes.Shape> intricate = new Int2ObjectOpenHashMap<>();

  private final double[] flat;

  /**
   * Two longs for each candidate, by the hash of its square: a bit for each of the square's 8 by 8
   * parts that its box touches; and where it begins in {@link #flat}.
   */
  private final long[] candidates;

  /** Where each hash's candidates begin, and where the last one's end. */
  private final int[] firsts;

  private final int[] shifts;

  /** Keeps the compiler from dropping the loads that bring places into the cache. */
  @SuppressWarnings("UnusedVariable")
  private long fetched;

  PlaceLocator(Iterator<PlaceShapes.Shape> shapes) {
    IntSortedSet used = new IntRBTreeSet();
    DoubleList all = new DoubleArrayList();
    LongArrayList squares = new LongArrayList();
    LongArrayList parts = new LongArrayList();
    LongArrayList starts = new LongArrayList();
    while (shapes.hasNext()) {
      PlaceShapes.Shape shape = shapes.next();
      double[] place = flatten(shape);
      if (place.length == RINGS) {
        intricate.put(shape.place().id(), shape);
      }
      used.add(addSquares(place, squares, parts));
      while (starts.size() < squares.size()) {
        starts.add(all.size());
      }
      all.addElements(all.size(), place);
    }
    shifts = used.toIntArray();
    all.size(all.size() + USUAL_LENGTH);
    flat = all.toDoubleArray();
    firsts = new int[HashCommon.nextPowerOfTwo(2 * squares.size() + 1) + 1];
    long[] sorted =
        IntStream.range(0, squares.size())
            .mapToLong(i -> (long) hash(squares.getLong(i)) << Integer.SIZE | i)
            .sorted()
            .toArray();
    candidates = new long[2 * sorted.length + 1];
    for (int i = 0; i < sorted.length; i++) {
      candidates[2 * i] = parts.getLong((int) sorted[i]);
      candidates[2 * i + 1] = starts.getLong((int) sorted[i]);
      firsts[(int) (sorted[i] >>> Integer.SIZE) + 1] += 2;
    }
    for (int hash = 1; hash < firsts.length; hash++) {
      firsts[hash] += firsts[hash - 1];
    }
  }

  /**
   * As {@link #at}, for so many positions. A high half is a latitude. Each stage is a loop whose
   * misses overlap, and that has few branches.
   *
   * @param spare at least as long as the count
   */
  void locate(long[] positions, int count, long slot, long[] into, long[] spare) {
    Arrays.fill(into, 0, count, 0);
    for (int shift : shifts) {
      for (int i = 0; i < count; i++) {
        spare[i] = firsts[hash(shift, (int) positions[i], latitude(positions[i]))];
      }
      for (int i = 0; i < count; i++) {
        spare[i] = candidates[(int) spare[i]];
      }
      // Each is a position's index (high half), and where a place begins that may hold it.
      int pairs = 0;
      for (int i = 0; i < count; i++) {
        int hash = hash(shift, (int) positions[i], latitude(positions[i]));
        int part = part(shift, (int) positions[i], latitude(positions[i]));
        for (int at = firsts[hash]; at < firsts[hash + 1]; at += 2) {
          if (pairs == spare.length) {
            addHolding(positions, spare, pairs, slot, into);
            pairs = 0;
          }
          spare[pairs] = (long) i << Integer.SIZE | candidates[at + 1];
          pairs += (int) (candidates[at] >>> part) & 1;
        }
      }
      addHolding(positions, spare, pairs, slot, into);
    }
  }

  private void addHolding(long[] positions, long[] pairs, int count, long slot, long[] into) {
    long lines = 0;
    for (int each = 0; each < count; each++) {
      int at = (int) pairs[each];
      lines |= bits(flat[at]) | bits(flat[at + DOUBLES_A_LINE]) | bits(flat[at + USUAL_LENGTH - 1]);
    }
    fetched = lines;
    int boxed = 0;
    for (int each = 0; each < count; each++) {
      long pair = pairs[each];
      long position = positions[(int) (pair >>> Integer.SIZE)];
      pairs[boxed] = pair;
      boxed += isInBox((int) pair, degrees((int) position), degrees(latitude(position)), slot);
    }
    for (int each = 0; each < boxed; each++) {
      int at = (int) pairs[each];
      int i = (int) (pairs[each] >>> Integer.SIZE);
      if (isInRings(at, degrees((int) positions[i]), degrees(latitude(positions[i])))) {
        into[i] = inserted(into[i], (int) flat[at + ID]);
      }
    }
  }

  /** The ids of the places that hold a position during a slot, the lowest in the lowest bits. */
  long at(int longitudeE7, int latitudeE7, long slot) {
    double x = degrees(longitudeE7);
    double y = degrees(latitudeE7);
    long ids = 0;
    for (int shift : shifts) {
      int hash = hash(shift, longitudeE7, latitudeE7);
      int part = part(shift, longitudeE7, latitudeE7);
      for (int i = firsts[hash]; i < firsts[hash + 1]; i += 2) {
        int at = (int) candidates[i + 1];
        if ((candidates[i] >>> part & 1) != 0
            && isInBox(at, x, y, slot) == 1
            && isInRings(at, x, y)) {
          ids = inserted(ids, (int) flat[at + ID]);
        }
      }
    }
    return ids;
  }

  /** The feed rounded the position down, so the middle of its unit is the best guess. */
  private static double degrees(int units) {
    return (units + 0.5) / Grid.UNITS_PER_DEGREE;
  }

  private static int latitude(long position) {
    return (int) (position >> Integer.SIZE);
  }

  /** 1 if a place is in force and its box holds a point, and otherwise 0. */
  private int isInBox(int at, double x, double y, long slot) {
    long outside =
        bits(x - flat[at + WEST])
            | bits(flat[at + EAST] - x)
            | bits(y - flat[at + SOUTH])
            | bits(flat[at + NORTH] - y)
            | bits(slot - flat[at + FROM])
            | ~bits(slot - flat[at + UNTIL]);
    return (int) (~outside >>> 63);
  }

  /** Counts the edges to the east. One with a NaN for an end is not. */
  private boolean isInRings(int at, double x, double y) {
    if (flat[at + LENGTH] == RINGS) {
      return intricate.get((int) flat[at + ID]).holds(new Coordinate(x, y));
    }
    long inside = 0;
    for (int i = at + RINGS, end = at + (int) flat[at + LENGTH]; i + 3 < end; i += 2) {
      double along = (y - flat[i + 1]) / (flat[i + 3] - flat[i + 1]);
      long west = bits(x - (flat[i] + along * (flat[i + 2] - flat[i])));
      long isNumber = (west & Long.MAX_VALUE) - bits(Double.POSITIVE_INFINITY) - 1;
      inside ^= (bits(y - flat[i + 1]) ^ bits(y - flat[i + 3])) & west & isNumber;
    }
    return inside < 0;
  }

  /** The sign of a difference compares two numbers with no branch. */
  private static long bits(double value) {
    return Double.doubleToRawLongBits(value);
  }

  /** Keeps the lowest {@link Place#MAX_DEPTH} ids. */
  private static long inserted(long ids, int id) {
    int bits = 0;
    while (ids >>> bits != 0 && (ids >>> bits & Place.MAX_ID) < id) {
      bits += ID_BITS;
    }
    if ((ids >>> bits & Place.MAX_ID) == id) {
      // Squares of two sizes may have one hash.
      return ids;
    }
    long all = (ids & ((1L << bits) - 1)) | (ids >>> bits << ID_BITS | id) << bits;
    return all & ((1L << (Place.MAX_DEPTH * ID_BITS)) - 1);
  }

  private static double[] flatten(PlaceShapes.Shape shape) {
    Place place = shape.place();
    Envelope box = shape.outline().getEnvelopeInternal();
    DoubleList flat =
        DoubleArrayList.of(place.id(), (double) place.fromSlot(), (double) place.untilSlot());
    flat.addAll(DoubleList.of(box.getMinX(), box.getMinY(), box.getMaxX(), box.getMaxY(), 0));
    if (shape.outline().getNumPoints() <= MAX_FLAT_POINTS) {
      Geometry rings = shape.outline().getBoundary();
      for (int ring = 0; ring < rings.getNumGeometries(); ring++) {
        flat.addAll(ring == 0 ? DoubleList.of() : DoubleList.of(Double.NaN, Double.NaN));
        for (Coordinate point : rings.getGeometryN(ring).getCoordinates()) {
          flat.addAll(DoubleList.of(point.x, point.y));
        }
      }
    }
    flat.set(LENGTH, flat.size());
    return flat.toDoubleArray();
  }

  /** Adds the keys and touched parts of its squares, and gives their shift. */
  private static int addSquares(double[] place, LongArrayList keys, LongArrayList parts) {
    double side = Math.max(place[EAST] - place[WEST], place[NORTH] - place[SOUTH]);
    int shift = FINEST_SHIFT;
    while (side * Grid.UNITS_PER_DEGREE > (long) MAX_SQUARES_ACROSS << shift) {
      shift += SHIFT_STEP;
    }
    for (int y = square(place[SOUTH], shift); y <= square(place[NORTH], shift); y++) {
      for (int x = square(place[WEST], shift); x <= square(place[EAST], shift); x++) {
        keys.add(key(shift, x, y));
        parts.add(touchedParts(place, shift, x, y));
      }
    }
    return shift;
  }

  private static long touchedParts(double[] place, int shift, int x, int y) {
    int fine = shift - PART_BITS;
    int west = Math.max(x << PART_BITS, square(place[WEST], fine));
    int east = Math.min(((x + 1) << PART_BITS) - 1, square(place[EAST], fine));
    int north = Math.min(((y + 1) << PART_BITS) - 1, square(place[NORTH], fine));
    long parts = 0;
    for (int row = Math.max(y << PART_BITS, square(place[SOUTH], fine)); row <= north; row++) {
      for (int column = west; column <= east; column++) {
        parts |= 1L << part(shift, column << fine, row << fine);
      }
    }
    return parts;
  }

  private static int part(int shift, int longitudeE7, int latitudeE7) {
    int fine = shift - PART_BITS;
    int mask = (1 << PART_BITS) - 1;
    return (latitudeE7 >> fine & mask) << PART_BITS | (longitudeE7 >> fine & mask);
  }

  private int hash(int shift, int longitudeE7, int latitudeE7) {
    return hash(key(shift, longitudeE7 >> shift, latitudeE7 >> shift));
  }

  private int hash(long key) {
    return (int) HashCommon.mix(key) & (firsts.length - 2);
  }

  private static long key(int shift, int x, int y) {
    return (long) (x << Byte.SIZE | shift) << Integer.SIZE | Integer.toUnsignedLong(y);
  }

  static int square(double degrees, int shift) {
    return (int) ((long) Math.floor(degrees * Grid.UNITS_PER_DEGREE) >> shift);
  }
}
