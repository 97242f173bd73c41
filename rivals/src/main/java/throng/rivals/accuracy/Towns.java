package throng.rivals.accuracy;

import static throng.rivals.accuracy.OutlineTrial.metresFrom;
import static throng.rivals.accuracy.OutlineTrial.square;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.util.AffineTransformation;
import throng.model.Bounds;
import throng.rivals.accuracy.CrowdTrial.Line;

/** Towns east of a city. Each has one crowd, whose people keep moving within it. */
final class Towns {
  private static final List<Integer> PHONES_A_SQUARE_KM = List.of(0, 300, 1500, 0, 300, 1500, 4000);
  private static final double HALF_TOWN = 1250;
  private static final double APART = 5000;
  private static final int COLUMNS = 9;

  /** An outline to ask about, in degrees. */
  record Question(String kind, Geometry outline) {}

  /** Where somebody is, and its velocity as a report has it. */
  record Whereabouts(Coordinate at, double speed, double heading) {}

  /** A rectangle, whose middle and sides a transformation takes from metres to degrees. */
  private record Ground(
      AffineTransformation toDegrees, double turn, double halfLength, double halfWidth) {
    Geometry outline(double margin) {
      return AffineTransformation.scaleInstance(halfLength + margin, halfWidth + margin)
          .compose(toDegrees)
          .transform(square(0, 0, 1));
    }

    /** A square that begins 15 m from its side. */
    Geometry beside(double metres) {
      return toDegrees.transform(square(0, halfWidth + 15 + metres / 2, metres / 2));
    }
  }

  /** Somebody who turns back at the sides of its ground. */
  private record Person(Ground ground, double x, double y, double alongSpeed, double acrossSpeed) {}

  final List<Question> questions = new ArrayList<>();
  private final List<Person> people = new ArrayList<>();
  private final Bounds city;
  private final Random random;
  private int towns;

  Towns(Bounds city, Random random) {
    this.city = city;
    this.random = random;
    for (int density : PHONES_A_SQUARE_KM) {
      for (CrowdTrial.Gait gait : CrowdTrial.GAITS) {
        double half = random.nextDouble(50, 300);
        Ground venue = addTown(density, half, half * random.nextDouble(0.5, 1));
        fill(venue, 500 * Math.pow(16, random.nextDouble()), gait.share(), gait.speed(), 360);
        ask("A venue, " + gait.name(), venue.outline(0));
        ask("Around a venue", venue.outline(300).difference(venue.outline(0)));
        ask("500 m beside a venue", venue.beside(500));
        Ground platform = addTown(density, random.nextDouble(100, 200), random.nextDouble(25, 50));
        fill(platform, random.nextInt(600, 3000), gait.share(), gait.speed(), 2);
        ask("A platform, " + gait.name(), platform.outline(0));
      }
      for (Line line : Line.values()) {
        Ground road = addTown(density, line.metres / 2.0, 15);
        fill(road, line.people, 1, line.speed, line.twoWay ? 2 : 1);
        ask("A line's corridor", road.outline(15));
        ask("1 km beside a line", road.beside(1000));
        ask("500 m across a line", road.toDegrees.transform(square(250, 0, 250)));
      }
    }
  }

  /** Of the city and all the towns. */
  Bounds bounds() {
    Coordinate corner = degrees(COLUMNS + 1, towns / COLUMNS + 2);
    return new Bounds(city.west(), city.south(), corner.x, Math.max(city.north(), corner.y));
  }

  int size() {
    return people.size();
  }

  Whereabouts locate(int person, double seconds) {
    Person who = people.get(person);
    Ground ground = who.ground;
    double along = Math.PI / 2 * (who.x + who.alongSpeed * seconds) / ground.halfLength;
    double across = Math.PI / 2 * (who.y + who.acrossSpeed * seconds) / ground.halfWidth;
    double speed = Math.hypot(who.alongSpeed, who.acrossSpeed);
    if (speed == 0) {
      return new Whereabouts(
          ground.toDegrees.transform(new Coordinate(who.x, who.y), new Coordinate()), 0, 0);
    }
    Coordinate at =
        new Coordinate(ground.halfLength * zigzag(along), ground.halfWidth * zigzag(across));
    double angle =
        Math.atan2(
            who.acrossSpeed * Math.signum(Math.cos(across)),
            who.alongSpeed * Math.signum(Math.cos(along)));
    return new Whereabouts(
        ground.toDegrees.transform(at, at),
        speed,
        (810 - Math.toDegrees(angle + ground.turn)) % 360);
  }

  /** The triangle wave that has the sine's peaks. */
  private static double zigzag(double phase) {
    double turns = phase / (2 * Math.PI) + 0.25;
    return 4 * Math.abs(turns - Math.rint(turns)) - 1;
  }

  /** A quarter of its people walk. It gives the ground of its crowd. */
  private Ground addTown(int density, double halfLength, double halfWidth) {
    int row = towns / COLUMNS;
    int column = towns++ % COLUMNS;
    Coordinate middle =
        degrees(column + random.nextDouble(0.84, 1.16), row + random.nextDouble(0.84, 1.16));
    AffineTransformation site = metresFrom(middle.x, middle.y);
    double phones = density * 4e-6 * HALF_TOWN * HALF_TOWN;
    fill(new Ground(site, 0, HALF_TOWN, HALF_TOWN), phones, 0.25, 1.3, 360);
    double turn = random.nextDouble(Math.PI);
    return new Ground(
        AffineTransformation.rotationInstance(turn).compose(site), turn, halfLength, halfWidth);
  }

  private void fill(Ground ground, double phones, double movers, double speed, int headings) {
    for (int i = 0; i < phones; i++) {
      double its = random.nextDouble() < movers ? speed : 0;
      double angle = 2 * Math.PI * random.nextInt(headings) / headings;
      people.add(
          new Person(
              ground,
              ground.halfLength * random.nextDouble(-1, 1),
              ground.halfWidth * random.nextDouble(-1, 1),
              its * Math.cos(angle),
              its * Math.sin(angle)));
    }
  }

  private Coordinate degrees(double columns, double rows) {
    Coordinate at = new Coordinate(columns * APART, rows * APART);
    return metresFrom(city.east(), city.south()).transform(at, at);
  }

  private void ask(String kind, Geometry outline) {
    questions.add(new Question(kind, outline));
  }
}
