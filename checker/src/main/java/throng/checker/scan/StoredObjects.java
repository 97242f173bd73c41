package throng.checker.scan;

import com.google.common.base.Splitter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import throng.model.Block;
import throng.model.Bounds;
import throng.model.Box;
import throng.model.CloakedObjects;
import throng.model.EpochTotals;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Parameters;
import throng.model.Rest;
import throng.model.Wgs84;
import throng.protocol.BlockReader.StoredEpoch;
import throng.protocol.EpochSummary;

/**
 * Stored objects as plain lists, one for each tile of each epoch, at about 25 bytes an object. Fill
 * it on one thread; then any number may read it. An epoch that it knows nothing of is a gap.
 */
public final class StoredObjects {
  private static final String HEADER = "epoch,west,south,east,north,east_mps,north_mps,weight,kind";

  /**
   * A {@link ObjectShape}, with what every scan needs of it.
   *
   * @param region in the units of an {@link ScanArea}
   * @param tile where it lies; -1 for a rest object
   * @param mixed whether a still object of that region is its tile's mixed one
   */
  record Placed(ObjectShape shape, Envelope region, int tile, boolean mixed) {
    boolean still() {
      return shape.eastMps() == 0 && shape.northMps() == 0;
    }
  }

  /** Some objects: the number of each one's {@link #shape}, its weight, and a box around all. */
  record Group(IntList shapes, IntList weights, Envelope box) {
    Group() {
      this(new IntArrayList(), new IntArrayList(), new Envelope());
    }

    void add(int shape, int weight, Envelope region) {
      shapes.add(shape);
      weights.add(weight);
      box.expandToInclude(region);
    }
  }

  /**
   * One epoch's objects.
   *
   * @param byTile all of them
   * @param moving those with a vector, once more
   * @param tiles those that are not blank
   */
  record Objects(Map<Integer, Group> byTile, List<MovingObject> moving, BitSet tiles) {}

  private final Parameters parameters;
  private final Grid grid;
  private final Motions motions;
  private final double unitsPerMetreEast;
  private final double unitsPerMetreNorth;
  private final List<Envelope> tiles;
  private final List<Placed> shapes = new ArrayList<>();
  private final Object2IntMap<ObjectShape> shapeNumbers = new Object2IntOpenHashMap<>();
  private final Map<Long, Objects> objects = new HashMap<>();
  private final Map<Long, EpochSummary> manifests = new HashMap<>();

  public StoredObjects(Parameters parameters) {
    this.parameters = parameters;
    this.grid = parameters.grid();
    this.motions = parameters.motions();
    double middle = (parameters.bounds().south() + parameters.bounds().north()) / 2;
    this.unitsPerMetreEast = ScanArea.UNITS_PER_DEGREE / Wgs84.metresPerDegreeOfLongitude(middle);
    this.unitsPerMetreNorth = ScanArea.UNITS_PER_DEGREE / Wgs84.metresPerDegreeOfLatitude(middle);
    this.tiles =
        IntStream.range(0, grid.tiles())
            .mapToObj(tile -> ScanArea.units(degrees(grid.tileBox(tile))))
            .toList();
  }

  /**
   * Adds the output of {@code dump}. That has no manifests, so it can't show coverage or place
   * counts, nor tell an epoch in which every report was refused from a gap.
   */
  public void readDump(Reader csv) throws IOException {
    BufferedReader lines = new BufferedReader(csv);
    if (!HEADER.equals(lines.readLine())) {
      throw new IOException("a dump begins with " + HEADER);
    }
    for (String line = lines.readLine(); line != null; line = lines.readLine()) {
      List<String> fields = Splitter.on(',').splitToList(line);
      double[] numbers = fields.subList(1, 7).stream().mapToDouble(Double::parseDouble).toArray();
      Bounds region = new Bounds(numbers[0], numbers[1], numbers[2], numbers[3]);
      add(
          parameters.epochs().at(Instant.parse(fields.get(0)).toEpochMilli()),
          new ObjectShape(region, numbers[4], numbers[5], fields.get(8).equals("rest")),
          Integer.parseInt(fields.get(7)));
    }
  }

  /** Adds an epoch as storage holds it. */
  public void add(StoredEpoch storedEpoch) {
    EpochSummary manifest = storedEpoch.summary();
    long epoch = manifest.epoch();
    manifests.put(epoch, manifest);
    if (manifest.gap()) {
      return;
    }
    objectsOf(epoch);
    for (Block block : storedEpoch.blocks()) {
      CloakedObjects stored = block.objects();
      for (int i = 0; i < stored.size(); i++) {
        int motion = stored.motion(i);
        Bounds region = degrees(grid.box(stored.region(i)));
        ObjectShape shape =
            new ObjectShape(region, motions.east(motion), motions.north(motion), false);
        add(epoch, shape, stored.weight(i));
      }
    }
    Rest rest = ((EpochTotals.V1) manifest.totals()).rest();
    if (rest != null) {
      add(epoch, new ObjectShape(degrees(rest.box()), 0, 0, true), rest.weight());
    }
  }

  public void add(long epoch, ObjectShape shape, int weight) {
    int number = shapeNumbers.computeIfAbsent(shape, unused -> shapes.size());
    if (number == shapes.size()) {
      shapes.add(place(shape));
    }
    Placed placed = shapes.get(number);
    Objects list = objectsOf(epoch);
    list.byTile
        .computeIfAbsent(placed.tile, unused -> new Group())
        .add(number, weight, placed.region);
    if (!placed.still()) {
      list.moving.add(
          MovingObject.of(placed.region, travel(shape.eastMps(), shape.northMps(), 1), weight));
    }
    if (!shape.rest()) {
      list.tiles.set(placed.tile);
    }
  }

  private Placed place(ObjectShape shape) {
    Envelope region = ScanArea.units(shape.region());
    if (shape.rest()) {
      return new Placed(shape, region, -1, false);
    }
    int tile = grid.nearestTile(grid.x(shape.region().west()), grid.y(shape.region().south()));
    boolean mixed =
        region.equals(tiles.get(tile))
            && grid.topLevel() > 0
            && !grid.tileBox(tile).equals(grid.box(grid.region(tile, grid.topLevel() - 1, 0)));
    return new Placed(shape, region, tile, mixed);
  }

  /** The number of users in an epoch's objects. */
  public long weight(long epoch) {
    Objects list = objects.get(epoch);
    return list == null
        ? 0
        : list.byTile.values().stream()
            .flatMapToInt(group -> group.weights.intStream())
            .asLongStream()
            .sum();
  }

  public Parameters parameters() {
    return parameters;
  }

  /** Whether CAMARA gives numbers for a window: no report was lost, and no epoch is a gap. */
  public boolean isWholeEnough(AnswerWindow window) {
    List<EpochSummary> released = released(window.epochs()).toList();
    return released.size() == window.length()
        && released.stream().allMatch(epoch -> epoch.coverage() == 1);
  }

  /** How far a vector goes in some time, in the units of an {@link ScanArea}. */
  Coordinate travel(double eastMps, double northMps, double seconds) {
    return new Coordinate(
        eastMps * seconds * unitsPerMetreEast, northMps * seconds * unitsPerMetreNorth);
  }

  /** The region of each tile, in the units of an {@link ScanArea}. */
  List<Envelope> tiles() {
    return tiles;
  }

  @Nullable Objects objects(long epoch) {
    return objects.get(epoch);
  }

  @Nullable EpochSummary manifest(long epoch) {
    return manifests.get(epoch);
  }

  /** The manifests of those epochs that are not gaps. */
  Stream<EpochSummary> released(LongStream epochs) {
    return epochs.mapToObj(manifests::get).filter(manifest -> manifest != null && !manifest.gap());
  }

  boolean hasManifests() {
    return !manifests.isEmpty();
  }

  Placed shape(int number) {
    return shapes.get(number);
  }

  private Bounds degrees(Box box) {
    return new Bounds(
        grid.longitude(box.west()),
        grid.latitude(box.south()),
        grid.longitude(box.east()),
        grid.latitude(box.north()));
  }

  private Objects objectsOf(long epoch) {
    return objects.computeIfAbsent(
        epoch, unused -> new Objects(new HashMap<>(), new ArrayList<>(), new BitSet()));
  }
}
