package throng.bench.history;

import java.time.LocalTime;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.geom.PrecisionModel;
import org.locationtech.jts.util.GeometricShapeFactory;
import throng.city.City;
import throng.city.Fix;
import throng.city.Scenario;
import throng.city.Simulation;
import throng.model.Place;
import throng.model.Wgs84;

/** Any number of named places for a city: its landmarks, and then round ones where people are. */
public final class BusyPlaces {
  public static final int MAX_PLACES = 3_000;

  /** Each place has a square of this size to itself, so that none overlap. */
  private static final double SPACING_METRES = 420;

  private static final double MIN_RADIUS = 80;
  private static final double MAX_RADIUS = 200;
  private static final int CORNERS = 12;
  private static final int PEOPLE = 1_000_000;

  private BusyPlaces() {}

  public static List<Place> of(City city, long seed, int count) {
    if (count < 0 || count > MAX_PLACES) {
      throw new IllegalArgumentException("--places must be from 0 to " + MAX_PLACES);
    }
    List<Place> places = new ArrayList<>(city.places().stream().limit(count).toList());
    Simulation noon = new Simulation(city, Scenario.RUSH, seed, PEOPLE, 0, LocalTime.NOON);
    double east = 1 / Wgs84.metresPerDegreeOfLongitude(city.station().latitude());
    double north = 1 / Wgs84.metresPerDegreeOfLatitude(city.station().latitude());
    var shapes = new GeometricShapeFactory(new GeometryFactory(new PrecisionModel(1e6)));
    shapes.setNumPoints(CORNERS);
    SplittableRandom random = new SplittableRandom(seed);
    Set<Coordinate> taken = new HashSet<>();
    Fix fix = new Fix();
    for (int person = 0; person < PEOPLE && places.size() < count; person++) {
      noon.locate(person, 0, fix);
      Coordinate centre = new Coordinate(snap(fix.longitude(), east), snap(fix.latitude(), north));
      if (!taken.add(centre)) {
        continue;
      }
      double across = 2 * random.nextDouble(MIN_RADIUS, MAX_RADIUS);
      shapes.setCentre(centre);
      shapes.setWidth(across * east);
      shapes.setHeight(across * north);
      Polygon outline = shapes.createEllipse();
      if (outline.disjoint(city.station().outline())
          && outline.disjoint(city.stadium().outline())) {
        int id = places.size() + 1;
        places.add(new Place(id, "Stop " + id, outline.toText(), Place.ALWAYS, Place.FOREVER));
      }
    }
    return places;
  }

  private static double snap(double degrees, double degreesPerMetre) {
    double spacing = SPACING_METRES * degreesPerMetre;
    return Math.rint(degrees / spacing) * spacing;
  }
}
