package throng.rivals.accuracy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.GeometryFactory;
import throng.city.Fix;
import throng.city.Landmark;
import throng.city.Scenario;
import throng.city.Simulation;
import throng.model.Place;
import throng.model.Wgs84;

/** The named places of the study: the station, the stadium, a street stop and some squares. */
final class StudyPlaces {
  static final int STATION = 1;
  static final int STADIUM = 2;

  /** On the busiest road in town. */
  static final int STREET_STOP = 3;

  private static final double STOP_METRES = 110;
  private static final int SQUARES = 6;
  private static final double RING_METRES = 900;

  private static final int SCATTERED = 48;
  private static final List<Integer> SIDES = List.of(110, 150, 220, 300);
  private static final double GOLDEN_ANGLE = Math.PI * (3 - Math.sqrt(5));
  private static final double SPIRAL_METRES = 280;

  /** The street stop is this many of its own widths from the station. */
  private static final int NEAREST = 4;

  private static final int FURTHEST = 25;
  private static final double DRIVING = 5;
  private static final double BY_TRAIN = 21;

  /** A stop-sized square, counted east and north from the station. */
  private record Point(int x, int y) {}

  private StudyPlaces() {}

  static List<Place> of(Population population) {
    Landmark station = population.city().station();
    Landmark stadium = population.city().stadium();
    List<Place> places = new ArrayList<>(population.city().places());
    Point road = busiestRoad(population, station);
    places.add(
        square(STREET_STOP, station, road.x() * STOP_METRES, road.y() * STOP_METRES, STOP_METRES));
    for (int i = 0; i < SQUARES; i++) {
      double angle = 2 * Math.PI * i / SQUARES + population.seed();
      double east = RING_METRES * Math.cos(angle);
      double north = RING_METRES * Math.sin(angle);
      places.add(square(places.size() + 1, stadium, east, north, STOP_METRES * (1 + i % 2)));
    }
    return places;
  }

  /**
   * Those of {@link #of}, and squares of many sizes that lie apart on a spiral around the station.
   */
  static List<Place> scattered(Population population) {
    List<Place> places = of(population);
    for (int i = 0; i < SCATTERED; i++) {
      double angle = GOLDEN_ANGLE * i + population.seed();
      double metres = SPIRAL_METRES * Math.sqrt(i + 2.0);
      double side = SIDES.get(i % SIDES.size());
      places.add(
          square(
              places.size() + 1,
              population.city().station(),
              metres * Math.cos(angle),
              metres * Math.sin(angle),
              side));
    }
    return places;
  }

  private static Point busiestRoad(Population population, Landmark station) {
    Simulation simulation = population.living(Scenario.RUSH);
    long time = Population.EPOCHS.startMillis(Population.epoch("17:00"));
    Multiset<Point> drivers = HashMultiset.create();
    Fix fix = new Fix();
    for (int phone = 0; phone < population.phones(); phone++) {
      simulation.locate(phone, time, fix);
      double east = (fix.longitude() - station.longitude()) * metresEast(station) / STOP_METRES;
      double north = (fix.latitude() - station.latitude()) * metresNorth(station) / STOP_METRES;
      double away = Math.hypot(east, north);
      if (fix.speed() > DRIVING && fix.speed() < BY_TRAIN && away > NEAREST && away < FURTHEST) {
        drivers.add(new Point((int) Math.round(east), (int) Math.round(north)));
      }
    }
    return drivers.elementSet().stream()
        .max(Comparator.comparingInt(drivers::count))
        .orElse(new Point(FURTHEST, 0));
  }

  private static Place square(int id, Landmark from, double east, double north, double side) {
    Envelope box =
        new Envelope(east - side / 2, east + side / 2, north - side / 2, north + side / 2);
    Envelope degrees =
        new Envelope(
            from.longitude() + box.getMinX() / metresEast(from),
            from.longitude() + box.getMaxX() / metresEast(from),
            from.latitude() + box.getMinY() / metresNorth(from),
            from.latitude() + box.getMaxY() / metresNorth(from));
    String shape = new GeometryFactory().toGeometry(degrees).toText();
    return new Place(id, "place " + id, shape, Place.ALWAYS, Place.FOREVER);
  }

  static double metresEast(Landmark at) {
    return Wgs84.metresPerDegreeOfLongitude(at.latitude());
  }

  static double metresNorth(Landmark at) {
    return Wgs84.metresPerDegreeOfLatitude(at.latitude());
  }
}
