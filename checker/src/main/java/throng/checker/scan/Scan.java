package throng.checker.scan;

import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import throng.checker.scan.Area.Overlap;
import throng.model.Bounds;
import throng.model.Epochs;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Parameters;
import throng.model.Wgs84;

/**
 * Counts one area by looking at every stored object, as {@code docs/counts.md} defines the numbers.
 * A gap's numbers are null. It remembers what it has worked out, and is for one thread.
 */
public final class Scan {
  private static final double RATE_STEPS = 1 << 20;
  private static final double DRIFT_SPEED = 8;

  /** The shapes that are out of reach are listed once for each multiple of this. */
  private static final double REACH_SECONDS = 310;

  private final History history;
  private final Area area;
  private final Epochs epochs;
  private final int k;
  private final int margin;
  private final BitSet tiles = new BitSet();
  private final Set<Envelope> mixedRegions = new HashSet<>();
  private final double unitsPerMetreEast;
  private final double unitsPerMetreNorth;
  private final Int2ObjectMap<Overlap> unmoved = new Int2ObjectOpenHashMap<>();
  private final Map<Long, Numbers> counted = new HashMap<>();
  private final Int2DoubleMap rates = new Int2DoubleOpenHashMap();
  private final Map<Long, Double> inflows = new HashMap<>();
  private final Map<Long, Double> drifts = new HashMap<>();
  private final Map<Double, BitSet> outOfReach = new HashMap<>();

  public Scan(History history, Area wholeArea) {
    Parameters parameters = history.parameters();
    Bounds bounds = parameters.bounds();
    this.history = history;
    area = wholeArea.clip(bounds);
    epochs = parameters.epochs();
    k = parameters.k();
    margin = parameters.margin();
    Grid grid = history.grid();
    for (int tile = 0; tile < grid.tiles(); tile++) {
      Envelope region = Area.units(history.degrees(grid.tileBox(tile)));
      tiles.set(tile, area.overlap(region).any());
      if (grid.topLevel() > 0
          && !grid.tileBox(tile).equals(grid.box(grid.region(tile, grid.topLevel() - 1, 0)))) {
        mixedRegions.add(region);
      }
    }
    double middle = (bounds.south() + bounds.north()) / 2;
    unitsPerMetreEast = Area.UNITS_PER_DEGREE / Wgs84.metresPerDegreeOfLongitude(middle);
    unitsPerMetreNorth = Area.UNITS_PER_DEGREE / Wgs84.metresPerDegreeOfLatitude(middle);
  }

  /** The people present in a stored epoch. */
  public @Nullable Numbers present(long epoch) {
    return counted.computeIfAbsent(epoch, unused -> sum(epoch, 0, this::unmoved));
  }

  /** The people present in a later epoch, if those of {@code base} keep to their vectors. */
  public @Nullable Numbers predicted(long base, long epoch) {
    double seconds = (epochs.referenceMillis(epoch) - epochs.referenceMillis(base)) / 1000.0;
    return moved(
        base,
        seconds,
        shape -> {
          Envelope region = Area.units(shape.region());
          Coordinate moved = travel(shape, seconds);
          region.translate(moved.x, moved.y);
          return area.overlap(region);
        });
  }

  /** The people of {@code base} who meet the area at some time in the later epochs named. */
  public @Nullable Numbers passing(long base, long first, long last) {
    if (first == last) {
      return predicted(base, first);
    }
    double from = (epochs.startMillis(first) - epochs.referenceMillis(base)) / 1000.0;
    double to = (epochs.endMillis(last) - epochs.referenceMillis(base)) / 1000.0;
    Map<Coordinate, Area> swept = new HashMap<>();
    return moved(
        base,
        to,
        shape ->
            swept
                .computeIfAbsent(
                    travel(shape, 1),
                    unused -> area.sweep(travel(shape, -from), travel(shape, -to)))
                .overlap(Area.units(shape.region())));
  }

  /** How many people a stored epoch's vectors carry into the area during it; 0 for a gap. */
  public double inflow(long epoch) {
    return inflows.computeIfAbsent(epoch, unused -> flow(epoch, false));
  }

  /**
   * As {@link #inflow}, for the users of mixed objects, who are taken to move in all directions.
   */
  public double drift(long epoch) {
    return drifts.computeIfAbsent(epoch, unused -> flow(epoch, true));
  }

  /** The most people that the blank tiles of a stored epoch may hide; 0 for a gap. */
  public int withheldAtMost(long epoch) {
    History.Objects objects = history.objects(epoch);
    BitSet blank = (BitSet) tiles.clone();
    blank.andNot(objects == null ? tiles : objects.tiles());
    return (k - 1) * blank.cardinality();
  }

  private double flow(long epoch, boolean ofStill) {
    History.Objects objects = history.objects(epoch);
    BitSet far = outOfReach(0);
    double inflow = 0;
    for (int i = 0; objects != null && i < objects.shapes().size(); i++) {
      int number = objects.shapes().getInt(i);
      if (!far.get(number) && still(history.shape(number)) == ofStill) {
        inflow += objects.weights().getInt(i) * rates.computeIfAbsent(number, this::rate);
      }
    }
    return inflow;
  }

  private double rate(int number) {
    Shape shape = history.shape(number);
    double entries = still(shape) ? driftEntries(shape) : entries(shape);
    return Math.floor(entries * RATE_STEPS) / RATE_STEPS;
  }

  private double entries(Shape shape) {
    return area.entries(Area.units(shape.region()), travel(shape, epochs.lengthMillis() / 1000.0));
  }

  private double driftEntries(Shape shape) {
    if (shape.rest() || !mixedRegions.contains(Area.units(shape.region()))) {
      return 0;
    }
    Motions table = history.parameters().motions();
    double sum = 0;
    for (int slowest = 1; slowest <= Motions.HEADINGS; slowest++) {
      sum += entries(new Shape(shape.region(), table.east(slowest), table.north(slowest), false));
    }
    return sum / Motions.HEADINGS * DRIFT_SPEED / history.parameters().speeds().get(0);
  }

  private @Nullable Numbers moved(long base, double seconds, Function<Shape, Overlap> ofMoving) {
    return sum(
        base,
        seconds,
        number -> {
          Shape shape = history.shape(number);
          return still(shape) ? unmoved(number) : ofMoving.apply(shape);
        });
  }

  private @Nullable Numbers sum(long epoch, double seconds, IntFunction<Overlap> overlaps) {
    History.Objects objects = history.objects(epoch);
    if (objects == null) {
      return null;
    }
    BitSet far = outOfReach(seconds);
    double count = 0;
    long min = 0;
    long max = 0;
    for (int i = 0; i < objects.shapes().size(); i++) {
      int number = objects.shapes().getInt(i);
      Overlap overlap = far.get(number) ? Overlap.NONE : overlaps.apply(number);
      if (overlap.any()) {
        int weight = objects.weights().getInt(i);
        boolean capped = history.shape(number).rest() && weight >= 2L * k;
        long most = capped ? Math.min(weight, (k - 1L + margin) * tiles.cardinality()) : weight;
        count +=
            Math.min(weight * overlap.share(), history.revised(epoch) ? (double) most : weight);
        min += overlap.all() ? weight : 0;
        max += most;
      }
    }
    return new Numbers(count, (double) min, (double) max);
  }

  /** Shapes that come nowhere near the area in some seconds from their reference time. */
  private BitSet outOfReach(double seconds) {
    return outOfReach.computeIfAbsent(
        Math.ceil(seconds / REACH_SECONDS) * REACH_SECONDS,
        reach -> {
          BitSet far = new BitSet();
          for (int number = 0; number < history.shapeCount(); number++) {
            Shape shape = history.shape(number);
            Envelope way = Area.units(shape.region());
            Envelope end = way.copy();
            Coordinate moved = travel(shape, reach);
            end.translate(moved.x, moved.y);
            way.expandToInclude(end);
            far.set(number, !area.isNear(way));
          }
          return far;
        });
  }

  private Overlap unmoved(int number) {
    return unmoved.computeIfAbsent(
        number, (int unused) -> area.overlap(Area.units(history.shape(number).region())));
  }

  private Coordinate travel(Shape shape, double seconds) {
    return new Coordinate(
        shape.eastMps() * seconds * unitsPerMetreEast,
        shape.northMps() * seconds * unitsPerMetreNorth);
  }

  private static boolean still(Shape shape) {
    return shape.eastMps() == 0 && shape.northMps() == 0;
  }
}
