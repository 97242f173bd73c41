package throng.rivals.accuracy;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.function.LongToDoubleFunction;
import java.util.stream.LongStream;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.GeometryFactory;
import throng.city.Fix;
import throng.city.Landmark;
import throng.city.Scenario;
import throng.city.Simulation;
import throng.gateway.read.EpochSnapshot;
import throng.index.area.Area;
import throng.index.geometry.Share;
import throng.model.Block;
import throng.model.CloakedObjects;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Wgs84;

/** What becomes of movers as the stadium empties: who keeps a vector, and where walkers count. */
final class MoversTrial {
  static final String VECTORS = "Movers who keep a vector";
  static final String STADIUM = "The same, within 1 km of the emptying stadium";
  static final String MILLING = "150 walkers heading eight ways, against 150 standing";
  static final String MARCHING = "150 walkers heading one way, against 150 standing";

  private static final List<String> TIMES = List.of("17:20", "17:25", "17:30");
  private static final int WALKERS = 150;
  private static final int HALLS = 60;
  private static final double WALKING_SPEED = 1.4;

  private final Simulation simulation;
  private final Pipeline pipeline;
  private final Grid grid;
  private final Samples<AccuracyMeasure> samples;

  MoversTrial(Population population, Samples<AccuracyMeasure> samples) {
    this.samples = samples;
    simulation = population.living(Scenario.STADIUM);
    pipeline = new Pipeline(population);
    grid = pipeline.frame.grid();
  }

  void run() {
    Landmark stadium = simulation.city().stadium();
    Area around =
        Area.circle(pipeline.frame, stadium.longitude(), stadium.latitude(), 1000, "area");
    for (String time : TIMES) {
      Census census = pipeline.census(simulation, Population.epoch(time));
      EpochSnapshot release = pipeline.release(census);
      addVectors(VECTORS, census, release, region -> 1);
      addVectors(
          STADIUM,
          census,
          release,
          region ->
              (double) Share.count(around.shape().share(grid.servedBox(region))) / Share.WHOLE);
      List<Envelope> halls = halls(census.epoch);
      double without = estimate(release, halls);
      double standing = estimate(withCrowds(census, halls, 0, walker -> 0), halls) - without;
      double milling =
          estimate(withCrowds(census, halls, WALKING_SPEED, walker -> 45 * (walker % 8)), halls);
      double marching = estimate(withCrowds(census, halls, WALKING_SPEED, walker -> 90), halls);
      AccuracyMeasure.addRatio(samples, MILLING, milling - without, standing);
      AccuracyMeasure.addRatio(samples, MARCHING, marching - without, standing);
    }
  }

  private void addVectors(
      String group, Census census, EpochSnapshot release, LongToDoubleFunction shareOfRegion) {
    double kept = 0;
    for (Block block : release.blocks()) {
      CloakedObjects objects = block.objects();
      for (int i = 0; i < objects.size(); i++) {
        kept +=
            objects.motion(i) == Motions.STILL
                ? 0
                : objects.weight(i) * shareOfRegion.applyAsDouble(objects.region(i));
      }
    }
    double movers =
        Arrays.stream(census.keys)
            .filter(Census::moves)
            .mapToDouble(
                key -> shareOfRegion.applyAsDouble(grid.regionOfCell(key >> Motions.BITS, 0)))
            .sum();
    AccuracyMeasure.addRatio(samples, group, kept, movers);
  }

  /** Unnamed areas of 300 by 200 m, around random phones in different tiles. */
  private List<Envelope> halls(long epoch) {
    Random random = new Random(epoch);
    Set<Integer> tiles = new HashSet<>();
    List<Envelope> halls = new ArrayList<>();
    Fix fix = new Fix();
    while (halls.size() < HALLS) {
      simulation.locate(
          random.nextInt(simulation.phones()), Population.EPOCHS.startMillis(epoch), fix);
      if (tiles.add(grid.nearestTile(grid.x(fix.longitude()), grid.y(fix.latitude())))) {
        Envelope hall =
            new Envelope(fix.longitude(), fix.longitude(), fix.latitude(), fix.latitude());
        hall.expandBy(
            150 / Wgs84.metresPerDegreeOfLongitude(fix.latitude()),
            100 / Wgs84.metresPerDegreeOfLatitude(fix.latitude()));
        halls.add(hall);
      }
    }
    return halls;
  }

  private EpochSnapshot withCrowds(
      Census census, List<Envelope> halls, double speed, IntUnaryOperator heading) {
    Random random = new Random(census.epoch);
    LongStream.Builder crowds = LongStream.builder();
    for (Envelope hall : halls) {
      for (int walker = 0; walker < WALKERS; walker++) {
        double longitude = random.nextDouble(hall.getMinX(), hall.getMaxX());
        double latitude = random.nextDouble(hall.getMinY(), hall.getMaxY());
        crowds.add(
            Census.key(pipeline.frame, longitude, latitude, speed, heading.applyAsInt(walker)));
      }
    }
    return pipeline.release(
        census.epoch, Longs.concat(census.keys, crowds.build().toArray()), census.nowhere);
  }

  private double estimate(EpochSnapshot release, List<Envelope> halls) {
    List<Area> areas =
        halls.stream()
            .map(hall -> Area.of(pipeline.frame, new GeometryFactory().toGeometry(hall), "area"))
            .toList();
    return StoredSpan.counts(release, areas).stream()
        .map(counts -> requireNonNull(Pipeline.people(counts).estimate()))
        .mapToDouble(estimate -> Math.max(0, estimate.value()))
        .sum();
  }
}
