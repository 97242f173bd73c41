package throng.proxy.places;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.doubles.DoubleList;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import throng.model.Grid;
import throng.model.Place;

/**
 * Finds the places that hold a position. A scan asks about thousands of places in no order, so the
 * time goes into cache misses: a tree of boxes and a tree of edges for each took a quarter of the
 * whole scan. Here a hash of the position's square leads to each candidate as one flat array.
 *
 * <pre>
 * id | its index among the shapes | first slot | end slot | west | south | east | north | rings
 * </pre>
 *
 * <p>A ring is its points, and then two NaNs. A place with many points has no rings here.
 */
final class PlaceLocator {
  /** The bits of an id in the result of {@link #at}. */
  static final int ID_BITS = 16;

  private static final int ID = 0;
  private static final int SHAPE = 1;
  private static final int FROM = 2;
  private static final int UNTIL = 3;
  private static final int WEST = 4;
  private static final int SOUTH = 5;
  private static final int EAST = 6;
  private static final int NORTH = 7;
  private static final int RINGS = 8;

  private static final int MAX_FLAT_POINTS = 64;

  /** A square's side is 2<sup>shift</sup> units. Each place takes the finest that it is few of. */
  private static final int FINEST_SHIFT = 15;

  private static final int SHIFT_STEP = 3;
  private static final int MAX_SQUARES_ACROSS = 8;

  private final List<PlaceShapes.Shape> shapes;
  private final Long2ObjectMap<double[][]> bySquare = new Long2ObjectOpenHashMap<>();
  private final int[] shifts;

  PlaceLocator(List<PlaceShapes.Shape> shapes) {
    this.shapes = shapes;
    IntSortedSet used = new IntRBTreeSet();
    for (int i = 0; i < shapes.size(); i++) {
      used.add(add(flatten(i)));
    }
    shifts = used.toIntArray();
  }

  /** The ids of the places that hold a position during a slot, the lowest in the lowest bits. */
  long at(int longitudeE7, int latitudeE7, long slot) {
    // The feed rounded the position down, so the middle of its unit is the best guess.
    double x = (longitudeE7 + 0.5) / Grid.UNITS_PER_DEGREE;
    double y = (latitudeE7 + 0.5) / Grid.UNITS_PER_DEGREE;
    long ids = 0;
    for (int shift : shifts) {
      double[][] candidates = bySquare.get(key(shift, longitudeE7 >> shift, latitudeE7 >> shift));
      for (int i = 0; candidates != null && i < candidates.length; i++) {
        double[] place = candidates[i];
        if (place[FROM] <= slot && slot < place[UNTIL] && holds(place, x, y)) {
          ids = inserted(ids, (int) place[ID]);
        }
      }
    }
    return ids;
  }

  private boolean holds(double[] place, double x, double y) {
    if (x < place[WEST] || x > place[EAST] || y < place[SOUTH] || y > place[NORTH]) {
      return false;
    }
    if (place.length == RINGS) {
      return shapes.get((int) place[SHAPE]).holds(new Coordinate(x, y));
    }
    // Counts the edges to the east. One with a NaN for an end fails the last comparison.
    boolean inside = false;
    for (int i = RINGS; i + 3 < place.length; i += 2) {
      if (place[i + 1] > y != place[i + 3] > y) {
        double along = (y - place[i + 1]) / (place[i + 3] - place[i + 1]);
        inside ^= x < place[i] + along * (place[i + 2] - place[i]);
      }
    }
    return inside;
  }

  /** Keeps the lowest {@link Place#MAX_DEPTH} ids. */
  private static long inserted(long ids, int id) {
    int bits = 0;
    while (ids >>> bits != 0 && (ids >>> bits & Place.MAX_ID) < id) {
      bits += ID_BITS;
    }
    long all = (ids & ((1L << bits) - 1)) | (ids >>> bits << ID_BITS | id) << bits;
    return all & ((1L << (Place.MAX_DEPTH * ID_BITS)) - 1);
  }

  private double[] flatten(int index) {
    PlaceShapes.Shape shape = shapes.get(index);
    Place place = shape.place();
    Envelope box = shape.outline().getEnvelopeInternal();
    DoubleList flat =
        DoubleArrayList.of(
            place.id(), index, (double) place.fromSlot(), (double) place.untilSlot());
    flat.addAll(DoubleList.of(box.getMinX(), box.getMinY(), box.getMaxX(), box.getMaxY()));
    if (shape.outline().getNumPoints() <= MAX_FLAT_POINTS) {
      Geometry rings = shape.outline().getBoundary();
      for (int ring = 0; ring < rings.getNumGeometries(); ring++) {
        for (Coordinate point : rings.getGeometryN(ring).getCoordinates()) {
          flat.addAll(DoubleList.of(point.x, point.y));
        }
        flat.addAll(DoubleList.of(Double.NaN, Double.NaN));
      }
    }
    return flat.toDoubleArray();
  }

  /** Gives the shift of its squares. */
  private int add(double[] place) {
    double side = Math.max(place[EAST] - place[WEST], place[NORTH] - place[SOUTH]);
    int shift = FINEST_SHIFT;
    while (side * Grid.UNITS_PER_DEGREE > (long) MAX_SQUARES_ACROSS << shift) {
      shift += SHIFT_STEP;
    }
    for (int y = square(place[SOUTH], shift); y <= square(place[NORTH], shift); y++) {
      for (int x = square(place[WEST], shift); x <= square(place[EAST], shift); x++) {
        double[][] others = bySquare.getOrDefault(key(shift, x, y), new double[0][]);
        double[][] all = Arrays.copyOf(others, others.length + 1);
        all[others.length] = place;
        bySquare.put(key(shift, x, y), all);
      }
    }
    return shift;
  }

  private static long key(int shift, int x, int y) {
    return (long) (x << Byte.SIZE | shift) << Integer.SIZE | Integer.toUnsignedLong(y);
  }

  static int square(double degrees, int shift) {
    return (int) ((long) Math.floor(degrees * Grid.UNITS_PER_DEGREE) >> shift);
  }
}
