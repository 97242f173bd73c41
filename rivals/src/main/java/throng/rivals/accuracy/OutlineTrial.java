package throng.rivals.accuracy;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.util.AffineTransformation;
import throng.city.Fix;
import throng.city.Scenario;
import throng.city.Simulation;
import throng.gateway.answer.Estimate;
import throng.gateway.read.EpochSnapshot;
import throng.gateway.read.SpanCounts;
import throng.index.geometry.Polygons;
import throng.model.Wgs84;

/**
 * Asks about outlines that follow the edge of a crowd, which random squares seldom do. A city has
 * one stadium, always cut alike by the grid, so venues of many shapes are added to it.
 */
final class OutlineTrial {
  /** What is asked about, in the order of the table. */
  enum Outline {
    STADIUM("The full stadium"),
    STATION("The main station"),
    FILLED("An added venue, evenly filled"),
    STANDS("An added venue with an empty middle"),
    AROUND("The ground around a venue, without it"),
    ACROSS("A square that cuts a venue"),
    LOOSE("A venue, drawn 30% too long and wide"),
    MIDDLE("The inner half of a filled venue"),
    QUARTER("A quarter of a venue");

    final String label;

    Outline(String label) {
      this.label = label;
    }
  }

  private static final List<String> TIMES =
      List.of("15:47", "16:01", "16:15", "16:29", "16:43", "16:57");
  private static final int VENUES = 20;
  private static final double METRES_APART = 1500;
  private static final double GPS_ERROR_METRES = 8;

  /** Stands begin this far from a venue's middle to its edge. */
  private static final double PITCH = 0.6;

  private record Question(Outline outline, Zone zone) {}

  private final Simulation simulation;
  private final Pipeline pipeline;
  private final Samples<AccuracyMeasure> samples;
  private final Random random;

  OutlineTrial(Population population, Samples<AccuracyMeasure> samples) {
    this.samples = samples;
    simulation = population.living(Scenario.STADIUM);
    pipeline = new Pipeline(population);
    random = new Random(31 * population.seed() + population.city().name().hashCode());
  }

  void run() {
    for (String time : TIMES) {
      Census census = pipeline.census(simulation, Population.epoch(time));
      score(
          pipeline.release(census),
          List.of(
              new Question(Outline.STADIUM, Zone.of(simulation.city().stadium())),
              new Question(Outline.STATION, Zone.of(simulation.city().station()))),
          List.of());
      List<Question> questions = new ArrayList<>();
      List<Coordinate> guests = new ArrayList<>();
      sites(simulation, random, census.epoch).forEach(site -> addVenue(site, questions, guests));
      long[] keys =
          Longs.concat(
              census.keys,
              guests.stream().mapToLong(at -> report(pipeline, random, at, 0, 0)).toArray());
      score(pipeline.release(census.epoch, keys, census.nowhere), questions, guests);
    }
  }

  /** Each takes metres from some phone to degrees. */
  static List<AffineTransformation> sites(Simulation simulation, Random random, long epoch) {
    List<AffineTransformation> sites = new ArrayList<>();
    List<Envelope> taken = new ArrayList<>();
    Fix fix = new Fix();
    while (sites.size() < VENUES) {
      simulation.locate(
          random.nextInt(simulation.phones()), Population.EPOCHS.startMillis(epoch), fix);
      if (taken.stream().noneMatch(ground -> ground.contains(fix.longitude(), fix.latitude()))) {
        AffineTransformation site = metresFrom(fix.longitude(), fix.latitude());
        sites.add(site);
        taken.add(site.transform(square(0, 0, METRES_APART)).getEnvelopeInternal());
      }
    }
    return sites;
  }

  /** An oval or a rectangle, 100 to 600 m long, with 500 to 30,000 people. */
  private void addVenue(
      AffineTransformation site, List<Question> questions, List<Coordinate> guests) {
    double radius = 50 * StrictMath.pow(6, random.nextDouble());
    AffineTransformation toDegrees =
        AffineTransformation.scaleInstance(radius, radius * random.nextDouble(0.5, 1))
            .rotate(random.nextDouble(Math.PI))
            .compose(site);
    boolean oval = random.nextBoolean();
    boolean stands = random.nextBoolean();
    int all = guests.size() + (int) (500 * StrictMath.pow(60, random.nextDouble()));
    while (guests.size() < all) {
      Coordinate at = new Coordinate(random.nextDouble(-1, 1), random.nextDouble(-1, 1));
      double out = oval ? Math.hypot(at.x, at.y) : Math.max(Math.abs(at.x), Math.abs(at.y));
      if (out < 1 && (!stands || out > PITCH)) {
        guests.add(toDegrees.transform(at, at));
      }
    }
    Geometry venue = toDegrees.transform(shape(oval, 1));
    Geometry around = site.transform(square(0, 0, radius + 300)).difference(venue);
    Geometry across = site.transform(square(radius * random.nextDouble(1.3, 2.7), 0, 2 * radius));
    questions.add(new Question(stands ? Outline.STANDS : Outline.FILLED, Zone.of(venue)));
    questions.add(new Question(Outline.AROUND, Zone.of(around)));
    questions.add(new Question(Outline.ACROSS, Zone.of(across)));
    questions.add(new Question(Outline.LOOSE, Zone.of(toDegrees.transform(shape(oval, 1.3)))));
    if (!stands) {
      questions.add(new Question(Outline.MIDDLE, Zone.of(toDegrees.transform(shape(oval, 0.7)))));
    }
    Geometry quarter = shape(oval, 1).intersection(square(1, 1, 1));
    questions.add(new Question(Outline.QUARTER, Zone.of(toDegrees.transform(quarter))));
  }

  static long report(
      Pipeline pipeline, Random random, Coordinate guest, double speed, double heading) {
    Coordinate fix = withGpsError(random, guest);
    return Census.key(pipeline.frame, fix.x, fix.y, speed, heading);
  }

  static Coordinate withGpsError(Random random, Coordinate guest) {
    Coordinate fix =
        new Coordinate(
            random.nextGaussian(0, GPS_ERROR_METRES), random.nextGaussian(0, GPS_ERROR_METRES));
    return metresFrom(guest.x, guest.y).transform(fix, fix);
  }

  private void score(EpochSnapshot release, List<Question> questions, List<Coordinate> guests) {
    Zones zones =
        new Zones(simulation.city().bounds(), questions.stream().map(Question::zone).toList());
    int[] truth = Entries.present(simulation, zones, release.summary().epoch());
    guests.forEach(guest -> count(guest, zones, truth));
    List<SpanCounts> stored = StoredSpan.counts(release, zones.asked(pipeline.frame));
    for (int zone = 0; zone < truth.length; zone++) {
      if (truth[zone] >= PastTrial.FEWEST_PEOPLE) {
        String group = questions.get(zone).outline.label;
        Estimate estimate = requireNonNull(Pipeline.people(stored.get(zone)).estimate());
        samples.add(
            group, AccuracyMeasure.ERROR, 100.0 * (estimate.value() - truth[zone]) / truth[zone]);
        AccuracyMeasure.addRange(samples, group, estimate, truth[zone]);
      }
    }
  }

  /** Adds a guest to the truth of each zone that holds it. */
  static void count(Coordinate guest, Zones zones, int[] truth) {
    for (int zone : zones.near(guest.x, guest.y)) {
      truth[zone] += zones.holds(zone, guest.x, guest.y) ? 1 : 0;
    }
  }

  static AffineTransformation metresFrom(double longitude, double latitude) {
    return AffineTransformation.scaleInstance(
            1 / Wgs84.metresPerDegreeOfLongitude(latitude),
            1 / Wgs84.metresPerDegreeOfLatitude(latitude))
        .translate(longitude, latitude);
  }

  private static Geometry shape(boolean oval, double radius) {
    return oval
        ? Polygons.FACTORY.createPoint(new Coordinate()).buffer(radius, 16)
        : square(0, 0, radius);
  }

  static Geometry square(double x, double y, double half) {
    return Polygons.FACTORY.toGeometry(new Envelope(x - half, x + half, y - half, y + half));
  }
}
