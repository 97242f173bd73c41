package throng.rivals.accuracy;

import static java.util.Objects.requireNonNull;
import static throng.rivals.accuracy.OutlineTrial.metresFrom;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.util.AffineTransformation;
import throng.cloak.Doubt;
import throng.gateway.answer.Estimate;
import throng.gateway.read.EpochSnapshot;
import throng.index.area.Area;
import throng.model.Bounds;
import throng.model.Grid;
import throng.model.Parameters;
import throng.rivals.FixReducer;

/**
 * Asks about circles around a standing crowd whose phones report the points of one to three network
 * cells. Two such points in three are within the stated accuracy of it.
 */
final class CellTrial {
  private static final List<Integer> METRES_ACROSS = List.of(300, 700, 1400, 3000);
  private static final long EPOCH = Population.epoch("17:00");

  /** An accuracy is so many deviations on each axis. */
  private static final double DEVIATIONS = 1.51;

  private static final int TWIN_ACCURACY = 2000;

  /** The neighbours live up to so far each way, in metres. */
  private static final double SURROUNDINGS = 6000;

  /** Those who live evenly around the crowd. */
  enum Neighbours {
    NOBODY(0, false),
    WITH_GPS(300, false),
    FEW_ON_THE_NETWORK(50, true),
    MANY_ON_THE_NETWORK(500, true),
    MANY_WITH_GPS(1500, false);

    private final int phonesASquareKm;
    private final boolean coarse;

    Neighbours(int phonesASquareKm, boolean coarse) {
      this.phonesASquareKm = phonesASquareKm;
      this.coarse = coarse;
    }
  }

  private final Bounds bounds;
  private final Pipeline pipeline;
  private final Samples<AccuracyMeasure> samples;
  private final Random random;
  private long epoch = EPOCH;

  CellTrial(Population population, Samples<AccuracyMeasure> samples) {
    this.samples = samples;
    bounds = population.city().bounds();
    pipeline = new Pipeline(population, Parameters.MAX_CARRY_MILLIS);
    random = new Random(31 * population.seed() + population.city().name().hashCode());
  }

  /**
   * Files the ranges of some crowds of 700 to 10,000, and the share that have one. An answer that
   * there are too few to count is a miss. One that says that it can't tell has no range to judge.
   */
  void run(String group, Neighbours neighbours, int accuracy, int crowds) {
    for (int i = 0; i < crowds; i++) {
      Scene scene = scene(neighbours, accuracy, 10_000);
      List<Estimate> estimates = scene.estimates(scene.release(scene.keys));
      for (int circle = 0; circle < estimates.size(); circle++) {
        boolean judged = !estimates.get(circle).equals(Estimate.UNKNOWN);
        AccuracyMeasure.addRatio(samples, group, judged ? 1 : 0, 1);
        if (judged) {
          AccuracyMeasure.addRange(samples, group, estimates.get(circle), scene.truth[circle]);
        }
      }
    }
  }

  /**
   * One circle around a crowd, and in a twin town. That has no crowd: the same phones stand about
   * where the crowd's positions were spread to, and fall back on cells of {@link #TWIN_ACCURACY}.
   *
   * @param storedAlike whether the two towns' blocks and manifests are the same
   */
  record Twins(Estimate estimate, int truth, int truthOfTwin, boolean storedAlike) {}

  /** The circles around some crowds of up to some size. */
  List<Twins> twins(Neighbours neighbours, int accuracy, int crowds, int largest) {
    List<Twins> all = new ArrayList<>();
    for (int i = 0; i < crowds; i++) {
      Scene scene = scene(neighbours, accuracy, largest);
      EpochSnapshot own = scene.release(scene.keys);
      EpochSnapshot twin = scene.release(scene.keysOfTwin);
      boolean alike = own.summary().equals(twin.summary()) && own.blocks().equals(twin.blocks());
      List<Estimate> estimates = scene.estimates(own);
      for (int circle = 0; circle < estimates.size(); circle++) {
        all.add(
            new Twins(
                estimates.get(circle), scene.truth[circle], scene.truthOfTwin[circle], alike));
      }
    }
    return all;
  }

  private Scene scene(Neighbours neighbours, int accuracy, int largest) {
    double longitude =
        bounds.west() + random.nextDouble(0.35, 0.65) * (bounds.east() - bounds.west());
    double latitude =
        bounds.south() + random.nextDouble(0.35, 0.65) * (bounds.north() - bounds.south());
    Scene scene = new Scene(longitude, latitude, accuracy);
    scene.addCrowd((int) (700 * Math.pow(largest / 700.0, random.nextDouble())));
    scene.add(neighbours);
    epoch += Population.EPOCHS.perSlot();
    return scene;
  }

  /** One epoch's phones. Positions are in metres from the crowd. */
  private final class Scene {
    final LongArrayList keys = new LongArrayList();
    final int[] truth = new int[METRES_ACROSS.size()];
    final LongArrayList keysOfTwin = new LongArrayList();
    final int[] truthOfTwin = new int[METRES_ACROSS.size()];
    private final Random ofTwin = new Random(epoch);
    private int coarse;
    private final double longitude;
    private final double latitude;
    private final AffineTransformation site;
    private final int accuracy;

    Scene(double longitude, double latitude, int accuracy) {
      this.longitude = longitude;
      this.latitude = latitude;
      site = metresFrom(longitude, latitude);
      this.accuracy = accuracy;
    }

    EpochSnapshot release(LongArrayList some) {
      return pipeline.release(epoch, some.toLongArray(), 0, coarse);
    }

    List<Estimate> estimates(EpochSnapshot release) {
      List<Area> circles =
          METRES_ACROSS.stream()
              .map(across -> Zone.circle(longitude, latitude, across).asked().apply(pipeline.frame))
              .toList();
      return StoredSpan.counts(release, circles).stream()
          .map(stored -> requireNonNull(Pipeline.people(stored).estimate()))
          .toList();
    }

    void addCrowd(int phones) {
      Coordinate middle = new Coordinate(0, 0);
      List<Coordinate> points = List.of(off(middle), off(middle), off(middle));
      int cells = 1 + random.nextInt(points.size());
      for (int phone = 0; phone < phones; phone++) {
        addCoarse(middle, points.get(phone % cells));
      }
    }

    void add(Neighbours neighbours) {
      double squareKm = 4e-6 * SURROUNDINGS * SURROUNDINGS;
      for (int phone = 0; phone < neighbours.phonesASquareKm * squareKm; phone++) {
        Coordinate at =
            new Coordinate(
                random.nextDouble(-SURROUNDINGS, SURROUNDINGS),
                random.nextDouble(-SURROUNDINGS, SURROUNDINGS));
        if (neighbours.coarse) {
          addCoarse(at, off(at));
        } else {
          count(at, truth);
          count(at, truthOfTwin);
          long key = OutlineTrial.report(pipeline, random, site.transform(at, at), 0, 0);
          keys.add(key);
          keysOfTwin.add(key);
        }
      }
    }

    private void addCoarse(Coordinate at, Coordinate point) {
      count(at, truth);
      coarse++;
      long phone = random.nextLong();
      Coordinate spread = off(point);
      keys.add(key(phone, point, spread, accuracy));
      Coordinate twin = off(spread, TWIN_ACCURACY, ofTwin);
      count(twin, truthOfTwin);
      keysOfTwin.add(key(phone, twin, spread, TWIN_ACCURACY));
    }

    private long key(long phone, Coordinate point, Coordinate spread, int metres) {
      return Doubt.key(
          pipeline.frame.grid(),
          phone,
          cell(point),
          cell(spread),
          metres,
          0,
          Parameters.MAX_CARRY_MILLIS);
    }

    private static void count(Coordinate at, int[] inside) {
      double across = 2 * Math.sqrt(at.x * at.x + at.y * at.y);
      for (int circle = 0; circle < inside.length; circle++) {
        inside[circle] += across <= METRES_ACROSS.get(circle) ? 1 : 0;
      }
    }

    private Coordinate off(Coordinate from) {
      return off(from, accuracy, random);
    }

    /** Like a proxy's spread, it stays in the service area. */
    private Coordinate off(Coordinate from, int metres, Random dice) {
      double sd = metres / DEVIATIONS;
      Coordinate to = new Coordinate(dice.nextGaussian(from.x, sd), dice.nextGaussian(from.y, sd));
      return cell(to) < 0 ? from : to;
    }

    private long cell(Coordinate at) {
      Grid grid = pipeline.frame.grid();
      Coordinate degrees = site.transform(at, new Coordinate());
      return grid.cellAt(FixReducer.units(degrees.x), FixReducer.units(degrees.y));
    }
  }
}
