package throng.rivals.accuracy;

import static java.util.Objects.requireNonNull;
import static throng.rivals.accuracy.OutlineTrial.metresFrom;
import static throng.rivals.accuracy.OutlineTrial.square;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.util.AffineTransformation;
import throng.city.Fix;
import throng.city.Scenario;
import throng.city.Simulation;
import throng.gateway.answer.Estimate;
import throng.gateway.read.EpochSnapshot;
import throng.gateway.read.SpanCounts;
import throng.model.Bounds;

/**
 * Asks about crowds that are released only in wide regions: because they move, or because they are
 * small and have few people around them.
 */
final class CrowdTrial {
  /** How a crowd moves: so large a share of it, at so many metres a second. */
  record Gait(String name, double share, double speed) {}

  private static final Gait STANDING = new Gait("standing", 0, 0);
  private static final Gait WALKING = new Gait("walking", 0.75, 1.3);
  static final List<Gait> GAITS = List.of(STANDING, WALKING, new Gait("riding", 0.75, 10));
  private static final List<Integer> PHONES_A_SQUARE_KM = List.of(0, 100, 500);
  private static final List<String> TIMES = List.of("12:01", "16:15", "17:05", "17:31");
  private static final int FEWEST_PEOPLE = 100;
  private static final int LONE_CROWDS = 20;
  private static final int CORRIDORS = 100;

  /** A lone crowd's surroundings reach so far each way, in metres. */
  private static final double SURROUNDINGS = 3500;

  /** People in a line 30 m wide. The squares along it begin 15 m from its edge. */
  enum Line {
    MOTORWAY(2400, 1500, 25, true),
    QUEUE(800, 800, 0, true),
    MARCH(1200, 2500, 1.2, false),
    TRAIN(240, 800, 15, false);

    final int metres;
    final int people;
    final double speed;
    final boolean twoWay;

    Line(int metres, int people, double speed, boolean twoWay) {
      this.metres = metres;
      this.people = people;
      this.speed = speed;
      this.twoWay = twoWay;
    }
  }

  private record Question(String group, Zone zone) {}

  private record Guest(Coordinate at, double speed, double heading) {}

  private final Simulation simulation;
  private final Pipeline pipeline;
  private final Samples<AccuracyMeasure> samples;
  private final Random random;
  private final List<Question> questions = new ArrayList<>();
  private final List<Guest> guests = new ArrayList<>();
  private final List<String> groups = new ArrayList<>();

  CrowdTrial(Population population, Samples<AccuracyMeasure> samples) {
    this.samples = samples;
    simulation = population.living(Scenario.STADIUM);
    pipeline = new Pipeline(population);
    random = new Random(31 * population.seed() + population.city().name().hashCode());
  }

  /** Gives the kinds of area that it sampled. */
  List<String> run() {
    for (String time : TIMES) {
      Census census = pipeline.census(simulation, Population.epoch(time));
      addCorridors(census.epoch);
      score(census, true);
      for (Gait gait : GAITS) {
        OutlineTrial.sites(simulation, random, census.epoch).forEach(site -> addVenue(site, gait));
        score(census, true);
        OutlineTrial.sites(simulation, random, census.epoch)
            .forEach(site -> addPlatform(site, gait));
        score(census, true);
      }
      for (int density : PHONES_A_SQUARE_KM) {
        for (int i = 0; i < 2 * LONE_CROWDS; i++) {
          addLoneCrowd(density, i % 2 == 0 ? STANDING : WALKING);
          score(census, false);
        }
      }
    }
    return groups.stream().distinct().sorted().toList();
  }

  /**
   * Asks about areas along lines of people, in towns of so many phones a km². Gives their kinds.
   */
  List<String> runAlong(Line line, int density) {
    Census census = pipeline.census(simulation, Population.epoch(TIMES.get(0)));
    groups.clear();
    for (int i = 0; i < 2 * LONE_CROWDS; i++) {
      AffineTransformation site = loneSite();
      addCrowd(site, 1500, 1500, 9.0 * density, STANDING, false);
      addLine(site, line, " in a town of %d phones a km²".formatted(density));
      score(census, false);
    }
    return groups.stream().distinct().sorted().toList();
  }

  /** Asks only about platforms where people walk, and gives their kind. */
  String runPlatforms() {
    Census census = pipeline.census(simulation, Population.epoch(TIMES.get(0)));
    OutlineTrial.sites(simulation, random, census.epoch)
        .forEach(site -> addPlatform(site, WALKING));
    score(census, true);
    return groups.get(0);
  }

  private void addLine(AffineTransformation site, Line line, String where) {
    double turn = random.nextDouble(Math.PI);
    AffineTransformation road = AffineTransformation.rotationInstance(turn).compose(site);
    double half = line.metres / 2.0;
    for (int i = 0; i < line.people; i++) {
      Coordinate at = new Coordinate(random.nextDouble(-half, half), random.nextDouble(-15, 15));
      guests.add(
          new Guest(road.transform(at, at), line.speed, headingAlong(turn, line.twoWay ? i : 0)));
    }
    String name = line.name().toLowerCase(Locale.ROOT) + where;
    ask("1 km beside a " + name, road.transform(square(0, 530, 500)));
    ask("1 km that just holds a " + name, road.transform(square(0, 470, 500)));
    ask(
        "100 m around a " + name,
        AffineTransformation.scaleInstance(half + 100, 115)
            .compose(road)
            .transform(square(0, 0, 1)));
  }

  /** Each lies along some mover's way. */
  private void addCorridors(long epoch) {
    Fix fix = new Fix();
    while (questions.size() < CORRIDORS) {
      simulation.locate(
          random.nextInt(simulation.phones()), Population.EPOCHS.referenceMillis(epoch), fix);
      if (fix.speed() > 1) {
        ask(
            "A road's corridor",
            AffineTransformation.scaleInstance(
                    random.nextDouble(25, 60), random.nextDouble(300, 1500))
                .rotate(-Math.toRadians(fix.heading()))
                .compose(metresFrom(fix.longitude(), fix.latitude()))
                .transform(square(0, 0, 1)));
      }
    }
  }

  /** It is 100 to 600 m long, with 500 to 30,000 people. */
  private void addVenue(AffineTransformation site, Gait gait) {
    double half = logUniform(50, 300);
    Geometry venue =
        addCrowd(
            site, half, half * random.nextDouble(0.5, 1), logUniform(500, 30_000), gait, false);
    double reach = half * Math.sqrt(2);
    ask("A venue, " + gait.name, venue);
    ask(
        "Around a venue, " + gait.name,
        site.transform(square(0, 0, reach + 300)).difference(venue));
    ask("Beside a venue, " + gait.name, site.transform(square(reach + 250, 0, 250)));
  }

  /** It is 200 to 400 m long and 50 to 100 m wide, with 600 to 3,000 people. */
  private void addPlatform(AffineTransformation site, Gait gait) {
    ask(
        "A platform, " + gait.name,
        addCrowd(
            site,
            random.nextDouble(100, 200),
            random.nextDouble(25, 50),
            random.nextInt(600, 3000),
            gait,
            true));
  }

  /** It is 100 to 1,200 m long, with 150 to 3,000 people. The others are spread evenly. */
  private void addLoneCrowd(int density, Gait gait) {
    AffineTransformation site = loneSite();
    double kilometres = 2 * SURROUNDINGS / 1000;
    addCrowd(site, SURROUNDINGS, SURROUNDINGS, density * kilometres * kilometres, STANDING, false);
    double half = logUniform(50, 600);
    ask(
        "A small crowd among %d phones a km², %s".formatted(density, gait.name),
        addCrowd(
            site,
            half,
            Math.max(50, half * random.nextDouble(0.6, 1)),
            logUniform(150, 3000),
            gait,
            random.nextBoolean()));
  }

  /** Fills a turned rectangle, and gives it. Movers go either way along it, or else any way. */
  private Geometry addCrowd(
      AffineTransformation site,
      double halfLength,
      double halfWidth,
      double people,
      Gait gait,
      boolean along) {
    double turn = random.nextDouble(Math.PI);
    AffineTransformation toDegrees =
        AffineTransformation.scaleInstance(halfLength, halfWidth).rotate(turn).compose(site);
    for (int i = 0; i < people; i++) {
      Coordinate at = new Coordinate(random.nextDouble(-1, 1), random.nextDouble(-1, 1));
      guests.add(
          new Guest(
              toDegrees.transform(at, at),
              random.nextDouble() < gait.share ? gait.speed : 0,
              along ? headingAlong(turn, i) : random.nextDouble(359)));
    }
    return toDegrees.transform(square(0, 0, 1));
  }

  private AffineTransformation loneSite() {
    Bounds city = simulation.city().bounds();
    return metresFrom(
        city.west() + random.nextDouble(0.3, 0.7) * (city.east() - city.west()),
        city.south() + random.nextDouble(0.3, 0.7) * (city.north() - city.south()));
  }

  /** Every second mover goes the other way. */
  private static double headingAlong(double turn, int mover) {
    return (450 - Math.toDegrees(turn) + 180 * (mover % 2)) % 360;
  }

  private double logUniform(double least, double most) {
    return least * StrictMath.pow(most / least, random.nextDouble());
  }

  private void ask(String group, Geometry outline) {
    questions.add(new Question(group, Zone.of(outline)));
  }

  private void score(Census census, boolean inCity) {
    long[] keys =
        guests.stream()
            .mapToLong(
                guest ->
                    OutlineTrial.report(pipeline, random, guest.at, guest.speed, guest.heading))
            .toArray();
    EpochSnapshot release =
        inCity
            ? pipeline.release(census.epoch, Longs.concat(census.keys, keys), census.nowhere)
            : pipeline.release(census.epoch, keys, 0);
    Zones zones =
        new Zones(simulation.city().bounds(), questions.stream().map(Question::zone).toList());
    int[] truth = inCity ? Entries.present(simulation, zones, census.epoch) : new int[zones.size()];
    guests.forEach(guest -> OutlineTrial.count(guest.at, zones, truth));
    List<SpanCounts> stored = StoredSpan.counts(release, zones.asked(pipeline.frame));
    for (int zone = 0; zone < truth.length; zone++) {
      Estimate estimate = requireNonNull(Pipeline.people(stored.get(zone)).estimate());
      if (truth[zone] >= FEWEST_PEOPLE && estimate.known()) {
        String group = questions.get(zone).group;
        groups.add(group);
        samples.add(
            group, AccuracyMeasure.ERROR, 100.0 * (estimate.value() - truth[zone]) / truth[zone]);
        AccuracyMeasure.addRange(samples, group, estimate, truth[zone]);
      }
    }
    questions.clear();
    guests.clear();
  }
}
