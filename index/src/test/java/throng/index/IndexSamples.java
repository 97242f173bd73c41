package throng.index;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import throng.index.area.Area;
import throng.index.area.AreaException;
import throng.index.counts.Counts;
import throng.index.geometry.Polygons;
import throng.index.geometry.ReferenceFrame;
import throng.model.Block;
import throng.model.Bounds;
import throng.model.Box;
import throng.model.CloakedObjects;
import throng.model.ClockSource;
import throng.model.Grid;
import throng.model.Parameters;
import throng.model.Partitions;
import throng.model.Rules;

/** A seeded service area, with areas and epochs to go with it. */
public final class IndexSamples {
  public static final ReferenceFrame HALVERN =
      new ReferenceFrame(
          Parameters.defaults(new Bounds(9.62, 44.73, 10.38, 45.27), ClockSource.WALL));

  /** Where the first two bands of the grid end, with the default cells. */
  private static final double[] BAND_EDGES = {36.96, 50.29, -36.96, -50.29};

  public final Random random;
  public final ReferenceFrame frame;
  public final Grid grid;

  private final Map<Long, Integer> weights = new TreeMap<>();

  /**
   * All three grids, either hemisphere, tiles of 1 to 64 cells a side, and edges that cut tiles
   * short. Many lie across the equator, the prime meridian, a band's edge or a motion zone's.
   */
  private IndexSamples(long seed) {
    random = new Random(seed * 0x9e3779b97f4a7c15L);
    double width = random.nextDouble(0.01, 0.15);
    double height = random.nextDouble(0.005, 0.12);
    double west = random.nextInt(4) == 0 ? -width / 2 : random.nextDouble(-179, 179);
    double south =
        switch (random.nextInt(5)) {
          case 0 -> -height / 2;
          case 1 -> random.nextInt(-140, 140) / 2.0 - height / 2;
          case 2, 3 -> BAND_EDGES[random.nextInt(BAND_EDGES.length)] - height / 2;
          default -> random.nextDouble(-70, 70);
        };
    double east = west + width;
    double north = south + height;
    Parameters parameters =
        new Parameters(
            new Bounds(west, south, east, north),
            random.nextInt(2, 30),
            100,
            100 << random.nextInt(7),
            random.nextBoolean() ? Parameters.DEFAULT_SPEEDS : List.of(0.7, 3.3),
            random.nextBoolean() ? 10_000 : 60_000,
            0,
            Parameters.DEFAULT_RETENTION_MILLIS,
            ClockSource.FEED);
    Rules banded = parameters.initialRules().inVersion(1 + (int) (seed % 3));
    frame = new ReferenceFrame(parameters, seed % 3 == 0 ? parameters.versionOneRules() : banded);
    grid = frame.grid();
  }

  public static void forSeeds(int seeds, Consumer<IndexSamples> check) {
    for (int seed = 0; seed < seeds * Integer.getInteger("throng.effort", 1); seed++) {
      try {
        check.accept(new IndexSamples(seed));
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
      }
    }
  }

  /** Everything in some counts, for comparing. */
  public static List<String> rows(Counts counts) {
    List<String> rows = new ArrayList<>();
    for (long epoch = counts.first(); epoch < counts.first() + counts.length(); epoch++) {
      rows.add(epoch + " " + counts.total(epoch) + " blank " + counts.blankTiles(epoch));
    }
    return rows;
  }

  public Area area() {
    return random.nextInt(4) == 0 ? served(this::circle) : polygon();
  }

  public Area polygon() {
    return served(
        () -> Area.of(frame, Polygons.map(shape(), grid::longitude, grid::latitude), "area"));
  }

  /** An area as JTS polygons on the grid. */
  public Geometry onGrid(Area area) {
    return Polygons.map(
        area.geometry(), x -> Polygons.snap(grid.x(x)), y -> Polygons.snap(grid.y(y)));
  }

  public long region() {
    return grid.regionOfCell(cell(), random.nextInt(grid.topLevel() + 1));
  }

  private long cell() {
    return grid.nearestCell(
        random.nextInt(grid.extent().east()), random.nextInt(grid.extent().north()));
  }

  /** The next epoch: much like the last, with some large jumps, and now and then empty. */
  public List<Block> epoch(long epoch) {
    double churn = random.nextInt(20) == 0 ? 1 : 0.1 * random.nextDouble();
    weights.values().removeIf(weight -> random.nextDouble() < churn);
    weights.replaceAll(
        (key, weight) -> Math.max(1, weight + (int) (random.nextGaussian() * weight / 10)));
    while (churn < 1 && weights.size() < 300) {
      int motion = random.nextBoolean() ? 0 : random.nextInt(frame.motions().size());
      weights.put(CloakedObjects.key(region(), motion), 1 << random.nextInt(8));
    }
    CloakedObjects.Builder objects = new CloakedObjects.Builder();
    weights.forEach((key, weight) -> objects.add(key, weight * frame.k()));
    return Partitions.split(grid, epoch, objects.build());
  }

  private static Area served(Supplier<Area> maker) {
    while (true) {
      try {
        return maker.get();
      } catch (AreaException e) {
        if (e.kind() != AreaException.Kind.OUTSIDE) {
          throw e;
        }
      }
    }
  }

  private Area circle() {
    Coordinate centre = point();
    double metres = size() / grid.unitsPerMetreNorth(0);
    return Area.circle(frame, grid.longitude(centre.x), grid.latitude(centre.y), metres, "area");
  }

  private Geometry shape() {
    Coordinate centre = point();
    double size = size();
    return switch (random.nextInt(8)) {
      case 0 -> rectangle(centre, new Coordinate(centre.x + size, centre.y + size()));
      case 1 -> alignedRectangle();
      case 2 -> alignedRectangle().union(alignedRectangle());
      case 3 -> alignedDiamond();
      case 4 -> star(centre, size).difference(star(centre, size / 3));
      case 5 -> star(centre, size).union(star(point(), size()));
      case 6 -> chequers(centre);
      default -> star(centre, size);
    };
  }

  private Geometry star(Coordinate centre, double size) {
    Coordinate[] ring = new Coordinate[random.nextInt(5, random.nextBoolean() ? 10 : 80)];
    double roughness = random.nextBoolean() ? 0 : 0.5;
    for (int i = 0; i < ring.length - 1; i++) {
      double angle = 2 * Math.PI * (i + random.nextDouble(0.5)) / (ring.length - 1);
      double reach = size * (1 - roughness * random.nextDouble());
      ring[i] =
          new Coordinate(centre.x + reach * Math.cos(angle), centre.y + reach * Math.sin(angle));
    }
    ring[ring.length - 1] = ring[0].copy();
    return Polygons.FACTORY.createPolygon(ring);
  }

  private Geometry alignedRectangle() {
    Box box = grid.servedBox(region());
    return rectangle(
        new Coordinate(box.west(), box.south()),
        new Coordinate(
            box.east() + random.nextInt(4) * (box.east() - box.west()),
            box.north() + random.nextInt(4) * (box.north() - box.south())));
  }

  /** Whole cells, with holes and islands, many of them touching at a corner. */
  private Geometry chequers(Coordinate near) {
    List<Geometry> cells = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      long cell =
          grid.nearestCell(
              (int) Math.abs(near.x) - random.nextInt(7) * grid.cellWidth(0),
              (int) Math.abs(near.y) - random.nextInt(7) * grid.cellHeight());
      Box box = grid.servedBox(grid.regionOfCell(cell, 0));
      cells.add(
          rectangle(
              new Coordinate(box.west(), box.south()), new Coordinate(box.east(), box.north())));
    }
    return Polygons.FACTORY.buildGeometry(cells).union();
  }

  /** Its edges run through the corners of cells. */
  private Geometry alignedDiamond() {
    long cell = cell();
    Box box = grid.box(grid.regionOfCell(cell, 0));
    Coordinate centre = new Coordinate(box.west(), box.south());
    int cells = random.nextInt(1, 20);
    double x = cells * grid.cellWidth(grid.tileOfCell(cell));
    double y = cells * grid.cellHeight();
    return Polygons.FACTORY.createPolygon(
        new Coordinate[] {
          new Coordinate(centre.x + x, centre.y),
          new Coordinate(centre.x, centre.y + y),
          new Coordinate(centre.x - x, centre.y),
          new Coordinate(centre.x, centre.y - y),
          new Coordinate(centre.x + x, centre.y)
        });
  }

  private static Geometry rectangle(Coordinate a, Coordinate b) {
    return Polygons.FACTORY.toGeometry(new Envelope(a, b));
  }

  private Coordinate point() {
    return new Coordinate(
        random.nextDouble(-0.1, 1.1) * grid.extent().east(),
        random.nextDouble(-0.1, 1.1) * grid.extent().north());
  }

  /** From a third of a cell to the whole service area, in units. */
  private double size() {
    return grid.cellHeight() * Math.exp(random.nextDouble(-1, 5));
  }
}
