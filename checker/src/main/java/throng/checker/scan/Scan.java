package throng.checker.scan;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Envelope;
import throng.checker.scan.ScanArea.Overlap;
import throng.checker.scan.StoredObjects.Group;
import throng.checker.scan.StoredObjects.Placed;
import throng.model.Motions;
import throng.model.Parameters;

/**
 * Counts one area object by object, as {@code docs/counts.md} defines the numbers. It skips only
 * those whose box does not meet the area's. A gap's numbers are null. It remembers what it has
 * worked out, and is for one thread.
 */
public final class Scan {
  private static final double RATE_STEPS = 1 << 20;
  private static final double DRIFT_SPEED = 8;

  /** What holds for every user of one shape, in its own epoch. */
  private record Measured(Overlap overlap, double rate, boolean still, boolean rest) {}

  /** One stored epoch's numbers, of still and of moving objects. */
  private record Sums(Numbers still, Numbers moving, double inflow, double drift) {}

  private final StoredObjects history;
  private final Parameters parameters;
  private final ScanArea area;
  private final PredictionScan predictionScan;
  private final BitSet tiles = new BitSet();
  private final Int2ObjectMap<Measured> measured = new Int2ObjectOpenHashMap<>();
  private final Map<Long, Sums> sums = new HashMap<>();

  public Scan(StoredObjects history, ScanArea wholeArea) {
    this.history = history;
    parameters = history.parameters();
    area = wholeArea.clip(parameters.bounds());
    predictionScan = new PredictionScan(history, area);
    List<Envelope> regions = history.tiles();
    for (int tile = 0; tile < regions.size(); tile++) {
      tiles.set(tile, area.overlap(regions.get(tile)).any());
    }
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
    return stored == null ? null : stored.still.plus(predictionScan.meeting(base, first, last));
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

  /** The most people that the blank tiles of a stored epoch may hide; 0 for a gap. */
  public int withheldAtMost(long epoch) {
    StoredObjects.Objects objects = history.objects(epoch);
    BitSet blank = (BitSet) tiles.clone();
    blank.andNot(objects == null ? tiles : objects.tiles());
    return (parameters.k() - 1) * blank.cardinality();
  }

  private @Nullable Sums sums(long epoch) {
    StoredObjects.Objects objects = history.objects(epoch);
    return objects == null ? null : sums.computeIfAbsent(epoch, unused -> sum(objects));
  }

  private Sums sum(StoredObjects.Objects objects) {
    NumbersSum still = new NumbersSum();
    NumbersSum moving = new NumbersSum();
    double inflow = 0;
    double drift = 0;
    for (Group group : objects.byTile().values()) {
      for (int i = 0; i < group.shapes().size() && area.box().intersects(group.box()); i++) {
        Measured shape = measure(group.shapes().getInt(i));
        int weight = group.weights().getInt(i);
        if (shape.rest) {
          addRest(weight, shape.overlap, still);
        } else if (shape.still) {
          still.add(weight, shape.overlap);
          drift += weight * shape.rate;
        } else {
          moving.add(weight, shape.overlap);
          inflow += weight * shape.rate;
        }
      }
    }
    return new Sums(still.numbers(), moving.numbers(), inflow, drift);
  }

  private void addRest(int weight, Overlap overlap, NumbersSum tally) {
    long limit = (parameters.k() - 1L + parameters.margin()) * tiles.cardinality();
    long most = weight >= 2L * parameters.k() ? Math.min(weight, limit) : weight;
    double count = weight * overlap.share();
    tally.add(Math.min(count, (double) most), overlap.all() ? weight : 0, overlap.any() ? most : 0);
  }

  private Measured measure(int number) {
    Measured known = measured.get(number);
    if (known == null) {
      Placed placed = history.shape(number);
      double entries = placed.still() ? driftEntries(placed) : entries(placed);
      known =
          new Measured(
              area.overlap(placed.region()),
              Math.floor(entries * RATE_STEPS) / RATE_STEPS,
              placed.still(),
              placed.shape().rest());
      measured.put(number, known);
    }
    return known;
  }

  private double entries(Placed placed) {
    return entries(placed.region(), placed.shape().eastMps(), placed.shape().northMps());
  }

  private double entries(Envelope region, double eastMps, double northMps) {
    return area.entries(
        region, history.travel(eastMps, northMps, parameters.epochMillis() / 1000.0));
  }

  private double driftEntries(Placed placed) {
    if (!placed.mixed()) {
      return 0;
    }
    Motions table = parameters.motions();
    double sum = 0;
    for (int slowest = 1; slowest <= Motions.HEADINGS; slowest++) {
      sum += entries(placed.region(), table.east(slowest), table.north(slowest));
    }
    return sum / Motions.HEADINGS * DRIFT_SPEED / parameters.speeds().get(0);
  }
}
