package throng.bench.questions;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import throng.city.Fix;
import throng.city.Landmark;
import throng.city.Simulation;
import throng.model.Wgs84;

/**
 * What partners ask. Two questions in three are about 1,000 regular areas, whose popularity follows
 * Zipf's law with the main station first. The third is about an area never asked before. Areas are
 * centred on a random phone, so they are where the objects are; they are circles, rectangles and
 * ragged polygons, from 200 m to 5 km across. The three kinds of window are equally likely.
 *
 * <p>Changing any of this makes results incomparable with earlier ones.
 */
public final class QuestionMix {
  private static final List<WindowKind> KINDS = List.of(WindowKind.values());
  private static final int REGULAR_AREAS = 1000;
  private static final double MIN_RADIUS = 100;
  private static final double MAX_RADIUS = 2500;
  private static final int MAX_CORNERS = 16;

  /** One question. {@code fresh} says that its area was never asked before. */
  record Question(WindowKind kind, boolean fresh, ObjectNode body) {}

  private final Simulation simulation;
  private final long timeMillis;
  private final double stadiumShare;
  private final SplittableRandom random;
  private final Landmark stadium;
  private final List<ObjectNode> regular = new ArrayList<>();
  private final List<ObjectNode> regularAtStadium = new ArrayList<>();
  private final Fix fix = new Fix();

  /**
   * A seeded stream of questions, for one thread.
   *
   * @param timeMillis areas are centred on where phones are then
   * @param stadiumShare the share of questions that are moved to the stadium
   */
  public QuestionMix(Simulation simulation, long timeMillis, double stadiumShare, long seed) {
    this.simulation = simulation;
    this.timeMillis = timeMillis;
    this.stadiumShare = stadiumShare;
    random = new SplittableRandom(seed);
    stadium = simulation.city().stadium();
    regular.add(Shapes.polygon(simulation.city().station().ring()));
    while (regular.size() < REGULAR_AREAS) {
      regular.add(aroundAPhone());
    }
    regularAtStadium.add(Shapes.polygon(stadium.ring()));
    for (double radius : new double[] {500, 1000, 2000}) {
      regularAtStadium.add(Shapes.circle(stadium.longitude(), stadium.latitude(), radius));
    }
  }

  Question next() {
    WindowKind kind = KINDS.get(random.nextInt(KINDS.size()));
    boolean fresh = random.nextInt(3) == 0;
    ObjectNode area;
    if (random.nextDouble() < stadiumShare) {
      area = fresh ? around(stadium.longitude(), stadium.latitude()) : popular(regularAtStadium);
    } else {
      area = fresh ? aroundAPhone() : popular(regular);
    }
    return new Question(kind, fresh, kind.window(Shapes.about(area)));
  }

  /** The chance of the nth is nearly in proportion to 1/n. */
  private ObjectNode popular(List<ObjectNode> areas) {
    return areas.get((int) Math.pow(areas.size() + 1, random.nextDouble()) - 1);
  }

  private ObjectNode aroundAPhone() {
    simulation.locate(random.nextInt(simulation.phones()), timeMillis, fix);
    return around(fix.longitude(), fix.latitude());
  }

  private ObjectNode around(double nearLongitude, double nearLatitude) {
    double radius = MIN_RADIUS * Math.pow(MAX_RADIUS / MIN_RADIUS, random.nextDouble());
    double wide = radius / Wgs84.metresPerDegreeOfLongitude(nearLatitude);
    double tall = radius / Wgs84.metresPerDegreeOfLatitude(nearLatitude);
    double longitude = nearLongitude + wide * random.nextDouble(-0.2, 0.2);
    double latitude = nearLatitude + tall * random.nextDouble(-0.2, 0.2);
    int shape = random.nextInt(3);
    if (shape == 0) {
      return Shapes.circle(longitude, latitude, radius);
    }
    List<List<Double>> ring = new ArrayList<>();
    if (shape == 1) {
      ring.add(List.of(longitude - wide, latitude - tall));
      ring.add(List.of(longitude + wide, latitude - tall));
      ring.add(List.of(longitude + wide, latitude + tall));
      ring.add(List.of(longitude - wide, latitude + tall));
    } else {
      int corners = random.nextInt(5, MAX_CORNERS + 1);
      for (int i = 0; i < corners; i++) {
        double angle = 2 * Math.PI * (i + random.nextDouble(0.8)) / corners;
        double reach = random.nextDouble(0.6, 1);
        ring.add(
            List.of(
                longitude + wide * reach * Math.cos(angle),
                latitude + tall * reach * Math.sin(angle)));
      }
    }
    ring.add(ring.get(0));
    return Shapes.polygon(ring);
  }
}
