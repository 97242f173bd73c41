package throng.rivals.accuracy;

import static java.util.Objects.requireNonNull;
import static throng.rivals.accuracy.OutlineTrial.metresFrom;

import com.google.common.math.Quantiles;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.util.AffineTransformation;
import throng.cloak.Doubt;
import throng.gateway.answer.Estimate;
import throng.gateway.read.SpanCounts;
import throng.model.Bounds;
import throng.rivals.FixReducer;

/**
 * Asks about circles in a town whose phones report their nearest mast, with the accuracy that holds
 * two in three of that mast's phones. Positions are in metres from the town's middle.
 */
final class MastTrial {
  static final List<Integer> METRES_ACROSS = List.of(500, 1000, 2000, 3000, 5000);

  private static final int CIRCLES_OF_A_WIDTH = 30;
  private static final double HALF_SIDE = 6000;
  private static final int CENTRES = 16;

  /** An accuracy is so many deviations on each axis. */
  private static final double DEVIATIONS = 1.51;

  /**
   * @param spacing of the masts, in metres
   * @param jitter how far they lie off a square grid, as a share of that
   * @param phonesASquareKm of those who live evenly. A third as many more are in centres.
   * @param withGps the share of phones that send a fine fix instead
   */
  record Town(int spacing, double jitter, int phonesASquareKm, double withGps) {}

  /** A circle's stored counts, and the phones that were really in it. */
  record Asked(int across, SpanCounts stored, int truth) {}

  private final Pipeline pipeline;
  private final long carryMillis;
  private final Bounds bounds;
  private final Random random;
  private long epoch = Population.epoch("17:00");

  MastTrial(Population population, long carryMillis) {
    this.carryMillis = carryMillis;
    pipeline = new Pipeline(population, carryMillis);
    bounds = population.city().bounds();
    random = new Random(31 * population.seed() + population.city().name().hashCode());
  }

  static String group(int estimator, int across) {
    return estimator + " " + across;
  }

  /** Files one such town's ranges for each of {@link Pipeline#COMPARED}, and the share with one. */
  void run(Town town, Samples<AccuracyMeasure> samples) {
    for (Asked asked : ask(town)) {
      for (int estimator : Pipeline.COMPARED) {
        String group = group(estimator, asked.across);
        Estimate estimate =
            requireNonNull(Pipeline.people(Pipeline.under(estimator, asked.stored)).estimate());
        boolean judged = !estimate.equals(Estimate.UNKNOWN);
        AccuracyMeasure.addRatio(samples, group, judged ? 1 : 0, 1);
        if (judged) {
          AccuracyMeasure.addRange(samples, group, estimate, asked.truth);
          samples.add(group, AccuracyMeasure.ERROR, 100.0 * estimate.value() / asked.truth - 100);
        }
      }
    }
  }

  List<Asked> ask(Town town) {
    AffineTransformation site =
        metresFrom(
            bounds.west() + random.nextDouble(0.45, 0.55) * (bounds.east() - bounds.west()),
            bounds.south() + random.nextDouble(0.45, 0.55) * (bounds.north() - bounds.south()));
    List<Coordinate> phones = phones(town);
    StoredSpan stored = new StoredSpan();
    epoch += Population.EPOCHS.perSlot();
    LongArrayList keys = new LongArrayList();
    int coarse = report(town, phones, site, keys);
    stored.add(pipeline.release(epoch, keys.toLongArray(), 0, coarse));
    List<Asked> all = new ArrayList<>();
    for (int i = 0; i < CIRCLES_OF_A_WIDTH * METRES_ACROSS.size(); i++) {
      int across = METRES_ACROSS.get(i % METRES_ACROSS.size());
      Coordinate middle = anywhere(HALF_SIDE / 2);
      Coordinate degrees = site.transform(middle, new Coordinate());
      Zone circle = Zone.circle(degrees.x, degrees.y, across);
      all.add(
          new Asked(
              across,
              stored.read(circle.asked().apply(pipeline.frame), epoch, epoch + 1),
              (int)
                  phones.stream().filter(at -> 4 * squared(at, middle) < across * across).count()));
    }
    return all;
  }

  private List<Coordinate> phones(Town town) {
    int even = (int) (4e-6 * HALF_SIDE * HALF_SIDE * town.phonesASquareKm);
    List<Coordinate> phones = new ArrayList<>();
    IntStream.range(0, even).forEach(phone -> phones.add(anywhere(HALF_SIDE)));
    for (int centre = 0; centre < CENTRES; centre++) {
      Coordinate middle = anywhere(0.6 * HALF_SIDE);
      double sd = random.nextDouble(100, 400);
      IntStream.range(0, even / 3 / CENTRES).forEach(phone -> phones.add(near(middle, sd)));
    }
    return phones;
  }

  /** Adds each phone's key, and gives the number of coarse ones. */
  private int report(
      Town town, List<Coordinate> phones, AffineTransformation site, LongArrayList keys) {
    Masts masts = new Masts(town);
    Map<Coordinate, List<Coordinate>> served = new LinkedHashMap<>();
    for (Coordinate at : phones) {
      if (random.nextDouble() < town.withGps) {
        keys.add(OutlineTrial.report(pipeline, random, site.transform(at, new Coordinate()), 0, 0));
      } else {
        served.computeIfAbsent(masts.nearest(at), mast -> new ArrayList<>()).add(at);
      }
    }
    int fine = keys.size();
    served.forEach(
        (mast, its) -> {
          int accuracy =
              (int) Quantiles.scale(3).index(2).compute(its.stream().map(mast::distance).toList());
          long stated = cell(site, mast);
          for (int i = 0; i < its.size() && stated >= 0; i++) {
            long spread = cell(site, near(mast, accuracy / DEVIATIONS));
            keys.add(
                Doubt.key(
                    pipeline.frame.grid(),
                    random.nextLong(),
                    stated,
                    spread < 0 ? stated : spread,
                    accuracy,
                    0,
                    carryMillis));
          }
        });
    return keys.size() - fine;
  }

  private final class Masts {
    private final int spacing;
    private final int half;
    private final Coordinate[][] grid;

    Masts(Town town) {
      spacing = town.spacing;
      half = (int) (HALF_SIDE / spacing) + 2;
      grid = new Coordinate[2 * half + 1][2 * half + 1];
      for (int i = 0; i < grid.length; i++) {
        for (int j = 0; j < grid.length; j++) {
          Coordinate off = anywhere(town.jitter * spacing);
          grid[i][j] = new Coordinate((i - half) * spacing + off.x, (j - half) * spacing + off.y);
        }
      }
    }

    Coordinate nearest(Coordinate at) {
      int column = half + (int) Math.round(at.x / spacing);
      int row = half + (int) Math.round(at.y / spacing);
      return IntStream.range(0, 9)
          .mapToObj(i -> grid[column + i % 3 - 1][row + i / 3 - 1])
          .min(Comparator.comparingDouble(mast -> squared(mast, at)))
          .orElseThrow();
    }
  }

  private static double squared(Coordinate a, Coordinate b) {
    return (a.x - b.x) * (a.x - b.x) + (a.y - b.y) * (a.y - b.y);
  }

  private Coordinate anywhere(double within) {
    return new Coordinate(within * random.nextDouble(-1, 1), within * random.nextDouble(-1, 1));
  }

  private Coordinate near(Coordinate middle, double sd) {
    return new Coordinate(random.nextGaussian(middle.x, sd), random.nextGaussian(middle.y, sd));
  }

  private long cell(AffineTransformation site, Coordinate at) {
    Coordinate degrees = site.transform(at, new Coordinate());
    return pipeline.frame.grid().cellAt(FixReducer.units(degrees.x), FixReducer.units(degrees.y));
  }
}
