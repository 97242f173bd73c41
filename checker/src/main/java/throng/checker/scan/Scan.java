package throng.checker.scan;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import throng.checker.scan.ScanArea.Overlap;
import throng.checker.scan.StoredObjects.Group;
import throng.checker.scan.StoredObjects.Placed;
import throng.model.Bounds;
import throng.model.ManifestParts;
import throng.model.Motions;
import throng.model.Parameters;
import throng.model.Rules;
import throng.model.Wgs84;
import throng.protocol.EpochSummary;

/**
 * Counts one area object by object, as {@code docs/reference/counts.md} defines the numbers. It
 * skips only those whose box does not meet the area's. A gap's numbers are null. It remembers what
 * it has worked out, and is for one thread.
 */
public final class Scan {
  private static final double RATE_STEPS = 1 << 20;
  private static final double DRIFT_SPEED = 8;

  /** What holds for every user of one shape, in its own epoch. */
  private record Measured(
      Overlap overlap, double rate, double sweep, boolean still, boolean rest) {}

  /** One stored epoch's numbers, of still and of moving objects. */
  private record Sums(
      Cut cut,
      Numbers still,
      Numbers moving,
      double inflow,
      double drift,
      double swept,
      int withheld) {}

  /** The area, cut to the service area of some rules. */
  private record Cut(Frame frame, ScanArea area, AreaTiles tiles, PredictionScan predictions) {}

  private final StoredObjects history;
  private final Parameters parameters;
  private final ScanArea wholeArea;
  private final Map<Rules, Cut> cuts = new HashMap<>();
  private final Int2ObjectMap<Measured> measured = new Int2ObjectOpenHashMap<>();
  private final Map<Long, Sums> sums = new HashMap<>();
  private final Map<Long, ScanCoverage> coverages = new HashMap<>();

  public Scan(StoredObjects history, ScanArea wholeArea) {
    this.history = history;
    this.wholeArea = wholeArea;
    parameters = history.parameters();
  }

  /** The people present in a stored epoch. */
  public @Nullable Numbers present(long epoch) {
    Sums stored = sums(epoch);
    return stored == null ? null : stored.still.plus(stored.moving);
  }

  /** The people present in a later epoch, if those of {@code base} keep to their vectors. */
  public @Nullable Numbers predicted(long base, long epoch) {
    return passing(base, epoch, epoch);
  }

  /** The people of {@code base} who meet the area at some time in the later epochs named. */
  public @Nullable Numbers passing(long base, long first, long last) {
    Sums stored = sums(base);
    return stored == null
        ? null
        : stored.still.plus(stored.cut.predictions.meeting(base, first, last));
  }

  /** How many people a stored epoch's vectors carry into the area during it; 0 for a gap. */
  public double inflow(long epoch) {
    Sums stored = sums(epoch);
    return stored == null ? 0 : stored.inflow;
  }

  /**
   * As {@link #inflow}, for the users of mixed objects, who are taken to move in all directions.
   */
  public double drift(long epoch) {
    Sums stored = sums(epoch);
    return stored == null ? 0 : stored.drift;
  }

  /** How much {@link #inflow} would change if the edge turned by a metre across each region. */
  double inflowPerMetre(long epoch) {
    Sums stored = sums(epoch);
    return stored == null ? 0 : stored.swept;
  }

  /** The most people that the blank tiles of a stored epoch may hide; 0 for a gap. */
  public int withheldAtMost(long epoch) {
    Sums stored = sums(epoch);
    return stored == null ? 0 : stored.withheld;
  }

  /** A stored epoch's coverage, which is unknown for a gap, or without its manifest. */
  public ScanCoverage coverageAndDoubt(long epoch) {
    Sums stored = sums(epoch);
    EpochSummary manifest = history.manifest(epoch);
    return stored == null || manifest == null
        ? ScanCoverage.NONE
        : coverages.computeIfAbsent(epoch, unused -> stored.cut.tiles.coverage(manifest.totals()));
  }

  private @Nullable Sums sums(long epoch) {
    StoredObjects.Objects objects = history.objects(epoch);
    if (objects == null) {
      return null;
    }
    Cut cut = cuts.computeIfAbsent(objects.frame().rules(), rules -> cut(objects.frame()));
    return cut.tiles.isEmpty()
        ? null
        : sums.computeIfAbsent(epoch, unused -> sum(cut, objects, history.manifest(epoch)));
  }

  private Cut cut(Frame frame) {
    ScanArea area = wholeArea.clip(frame.rules().bounds());
    return new Cut(
        frame, area, new AreaTiles(parameters, frame, area), new PredictionScan(history, area));
  }

  private Sums sum(Cut cut, StoredObjects.Objects objects, @Nullable EpochSummary manifest) {
    ManifestParts stated = manifest == null ? ManifestParts.NONE : manifest.totals().parts();
    Numbers rest = Numbers.ZERO;
    NumbersSum still = new NumbersSum();
    NumbersSum moving = new NumbersSum();
    double inflow = 0;
    double drift = 0;
    double swept = 0;
    for (Group group : objects.byTile().values()) {
      for (int i = 0; i < group.shapes().size() && cut.area.box().intersects(group.box()); i++) {
        Measured shape = measure(cut, group.shapes().getInt(i));
        int weight = group.weights().getInt(i);
        if (shape.rest) {
          rest = cut.tiles.boxedRest(weight, shape.overlap);
        } else if (shape.still) {
          still.add(weight, shape.overlap);
          drift += weight * shape.rate;
        } else {
          moving.add(weight, shape.overlap);
          inflow += weight * shape.rate;
          swept += weight * shape.sweep;
        }
      }
    }
    if (cut.frame.rules().version() > 1) {
      rest = cut.tiles.sharedRest(objects.restWeight(), objects.tiles(), stated);
    }
    int withheld = cut.tiles.withheldAtMost(objects.restWeight(), objects.tiles(), stated);
    return new Sums(
        cut, still.numbers().plus(rest), moving.numbers(), inflow, drift, swept, withheld);
  }

  private Measured measure(Cut cut, int number) {
    Measured known = measured.get(number);
    if (known == null) {
      Placed placed = history.shape(number);
      double entries =
          placed.still()
              ? driftEntries(cut, placed)
              : entries(cut, placed, placed.shape().eastMps(), placed.shape().northMps());
      Overlap overlap = cut.area.overlap(placed.region());
      known =
          new Measured(
              overlap,
              Math.floor(entries * RATE_STEPS) / RATE_STEPS,
              overlap.any() && !overlap.all() ? sweep(placed.shape()) : 0,
              placed.still(),
              placed.shape().rest());
      measured.put(number, known);
    }
    return known;
  }

  /** An epoch's step, over the region's area. */
  private double sweep(ObjectShape shape) {
    Bounds box = shape.region();
    double width = (box.east() - box.west()) * Wgs84.metresPerDegreeOfLongitude(box.south());
    double height = (box.north() - box.south()) * Wgs84.metresPerDegreeOfLatitude(box.south());
    double seconds = parameters.epochMillis() / 1000.0;
    return Math.hypot(shape.eastMps(), shape.northMps()) * seconds / (width * height);
  }

  private double entries(Cut cut, Placed placed, double eastMps, double northMps) {
    double seconds = parameters.epochMillis() / 1000.0;
    return cut.area.entries(
        placed.region(), cut.frame.travel(placed.tile(), eastMps, northMps, seconds));
  }

  private double driftEntries(Cut cut, Placed placed) {
    if (!placed.mixed()) {
      return 0;
    }
    Motions table = parameters.motions();
    double sum = 0;
    for (int slowest = 1; slowest <= Motions.HEADINGS; slowest++) {
      sum += entries(cut, placed, table.east(slowest), table.north(slowest));
    }
    return sum / Motions.HEADINGS * DRIFT_SPEED / parameters.speeds().get(0);
  }
}
