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
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Envelope;
import throng.model.Block;
import throng.model.Bounds;
import throng.model.Box;
import throng.model.CloakedObjects;
import throng.model.Completeness;
import throng.model.EpochTotals;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Parameters;
import throng.model.Place;
import throng.model.PlaceBlock;
import throng.model.Rules;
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
  record Objects(Frame frame, Map<Integer, Group> byTile, List<MovingObject> moving, BitSet tiles) {
    int restWeight() {
      Group rest = byTile.get(-1);
      return rest == null ? 0 : rest.weights.getInt(0);
    }
  }

  private final Parameters parameters;
  private final Motions motions;
  private final Map<Rules, Frame> frames = new HashMap<>();
  private final List<Placed> shapes = new ArrayList<>();
  private final Map<Rules, Object2IntMap<ObjectShape>> shapeNumbers = new HashMap<>();
  private final Map<Long, Objects> objects = new HashMap<>();
  private final Map<Long, EpochSummary> manifests = new HashMap<>();

  private final Map<Integer, NavigableMap<Long, PlaceSample>> places = new HashMap<>();

  public StoredObjects(Parameters parameters) {
    this.parameters = parameters;
    this.motions = parameters.motions();
  }

  /**
   * Adds the output of {@code dump}, made under some rules. That has no manifests, so it can't show
   * coverage or place counts, nor tell an epoch in which every report was refused from a gap.
   */
  public void readDump(Reader csv, Rules rules) throws IOException {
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
          rules,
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
    Rules rules = manifest.totals().rules(parameters);
    Grid grid = objectsOf(epoch, rules).frame.grid();
    for (Block block : storedEpoch.blocks()) {
      CloakedObjects stored = block.objects();
      for (int i = 0; i < stored.size(); i++) {
        int motion = stored.motion(i);
        Bounds region = Frame.degrees(grid, grid.box(stored.region(i)));
        ObjectShape shape =
            new ObjectShape(region, motions.east(motion), motions.north(motion), false);
        add(epoch, rules, shape, stored.weight(i));
      }
    }
    for (PlaceBlock block : storedEpoch.placeBlocks()) {
      int admitted = Math.max(1, ((EpochTotals.V2) manifest.totals()).coverage().admitted());
      for (PlaceBlock.Entry entry : block.entries()) {
        places
            .computeIfAbsent(entry.place(), unused -> new TreeMap<>())
            .put(epoch, new PlaceSample(epoch, block.since(), rules, admitted, entry));
      }
    }
    int restWeight = manifest.totals().restWeight();
    if (restWeight > 0) {
      Box box =
          manifest.totals() instanceof EpochTotals.V1 old && old.rest() != null
              ? old.rest().box()
              : grid.extent();
      add(epoch, rules, new ObjectShape(Frame.degrees(grid, box), 0, 0, true), restWeight);
    }
  }

  public void add(long epoch, Rules rules, ObjectShape shape, int weight) {
    Objects list = objectsOf(epoch, rules);
    int number =
        shapeNumbers
            .computeIfAbsent(rules, unused -> new Object2IntOpenHashMap<>())
            .computeIfAbsent(shape, unused -> shapes.size());
    if (number == shapes.size()) {
      shapes.add(place(list.frame, shape));
    }
    Placed placed = shapes.get(number);
    list.byTile
        .computeIfAbsent(placed.tile, unused -> new Group())
        .add(number, weight, placed.region);
    if (!placed.still()) {
      list.moving.add(
          MovingObject.of(
              placed.region,
              list.frame.travel(placed.tile, shape.eastMps(), shape.northMps(), 1),
              weight));
    }
    if (!shape.rest()) {
      list.tiles.set(placed.tile);
    }
  }

  private static Placed place(Frame frame, ObjectShape shape) {
    Envelope region =
        ScanArea.units(shape.region()).intersection(ScanArea.units(frame.rules().bounds()));
    if (shape.rest()) {
      return new Placed(shape, region, -1, false);
    }
    Grid grid = frame.grid();
    int tile = grid.nearestTile(grid.x(shape.region().west()), grid.y(shape.region().south()));
    boolean mixed =
        ScanArea.units(shape.region())
                .equals(ScanArea.units(Frame.degrees(grid, grid.tileBox(tile))))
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

  /** The share of phones that an epoch left out for an overload. */
  public double shedShare(long epoch) {
    EpochSummary manifest = manifests.get(epoch);
    return manifest != null && manifest.totals() instanceof EpochTotals.V2 totals
        ? 1 - (double) totals.coverage().admitted() / Completeness.WHOLE
        : 0;
  }

  /** Whether an epoch is not a gap. */
  public boolean isStored(long epoch) {
    return objects.containsKey(epoch);
  }

  boolean isVersionOne(long epoch) {
    Objects list = objects.get(epoch);
    return list != null && list.frame.rules().version() == 1;
  }

  /** What is stored about a named place, by epoch. */
  public NavigableMap<Long, PlaceSample> samples(Place place) {
    return places.getOrDefault(place.id(), Collections.emptyNavigableMap());
  }

  public Parameters parameters() {
    return parameters;
  }

  @Nullable Objects objects(long epoch) {
    return objects.get(epoch);
  }

  public @Nullable EpochSummary manifest(long epoch) {
    return manifests.get(epoch);
  }

  boolean hasManifests() {
    return !manifests.isEmpty();
  }

  Placed shape(int number) {
    return shapes.get(number);
  }

  private Objects objectsOf(long epoch, Rules rules) {
    Frame frame = frames.computeIfAbsent(rules, unused -> Frame.of(parameters, rules));
    return objects.computeIfAbsent(
        epoch, unused -> new Objects(frame, new HashMap<>(), new ArrayList<>(), new BitSet()));
  }
}
