package throng.city;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.GeometryFactory;
import throng.model.Bounds;
import throng.model.Place;

/** What no seed changes about a city: its extent, roads, railway and landmarks. */
@SuppressWarnings("ImmutableEnumChecker") // Bounds, roads and railways never change.
public enum City {
  /** Sixty kilometres across, on a north-south grid. */
  HALVERN(
      new Bounds(9.62, 44.73, 10.38, 45.27),
      29_000,
      new GridRoads(),
      new Railway(new Point(500, -300), 9, 52, 97, 141, 188, 229, 274, 318, 5),
      "Quay Station",
      "Halvern Stadium"),

  /** South of the equator and west of Greenwich, denser, with diagonal and winding roads. */
  PORT_ANSEL(
      new Bounds(-58.80, -34.86, -58.16, -34.34),
      20_000,
      new WindingRoads(),
      new Railway(new Point(-900, 700), 7, 115, 170, 240, 300, 20),
      "Ansel Central",
      "Ansel Oval"),

  /**
   * A thousand kilometres across, with 200 cities, motorways and countryside. Its capital is
   * Halvern, whose landmarks it has.
   */
  COUNTRY(new Bounds(3.65, 40.5, 16.35, 49.5), HALVERN);

  /** Those that are one city. */
  public static final List<City> CITIES = List.of(HALVERN, PORT_ANSEL);

  /** The line that serves the stadium. */
  static final int STADIUM_LINE = 0;

  /** The stop on that line, a ten-minute walk from the ground. */
  static final int STADIUM_STOP = 3;

  /** Half the length of the stadium. */
  static final double GROUND_X = 160;

  /** Half the width of the stadium. */
  static final double GROUND_Y = 130;

  private static final int GROUND_CORNERS = 16;
  private static final int STOP_CORNERS = 16;
  private static final double CUT_CORNER = 20;

  private final Bounds bounds;
  private final double reach;
  private final Roads roads;
  private final Railway railway;
  private final String stationName;
  private final String stadiumName;
  private final Projection projection;

  City(Bounds bounds, double reach, Roads roads, Railway railway, String station, String stadium) {
    this.bounds = bounds;
    this.reach = reach;
    this.roads = roads;
    this.railway = railway;
    stationName = station;
    stadiumName = stadium;
    projection =
        Projection.around(
            (bounds.west() + bounds.east()) / 2, (bounds.south() + bounds.north()) / 2);
  }

  City(Bounds bounds, City capital) {
    this(
        bounds,
        capital.reach,
        capital.roads,
        capital.railway,
        capital.stationName,
        capital.stadiumName);
  }

  /** A service area that no phone leaves. */
  public Bounds bounds() {
    return bounds;
  }

  /** The main station, 300 by 200 metres. */
  public Landmark station() {
    return landmark(stationName, stationCorners(), projection);
  }

  List<Point> stationCorners() {
    List<Point> corners = new ArrayList<>();
    double x = Railway.HALL_X;
    double y = Railway.HALL_Y;
    corners.add(railway.hub().plus(-x, -y));
    corners.add(railway.hub().plus(x, -y));
    corners.add(railway.hub().plus(x, y - CUT_CORNER));
    corners.add(railway.hub().plus(x - CUT_CORNER, y));
    corners.add(railway.hub().plus(CUT_CORNER - x, y));
    corners.add(railway.hub().plus(-x, y - CUT_CORNER));
    return corners;
  }

  /** The stadium, an oval of 320 by 260 metres. */
  public Landmark stadium() {
    List<Point> corners = new ArrayList<>();
    for (int i = 0; i < GROUND_CORNERS; i++) {
      double angle = 2 * Math.PI * i / GROUND_CORNERS;
      corners.add(
          ground().plus(GROUND_X * StrictMath.cos(angle), GROUND_Y * StrictMath.sin(angle)));
    }
    return landmark(stadiumName, corners, projection);
  }

  /** Every stop of the railway but the main station, as a circle of so many metres. */
  public List<Landmark> stops(double metres) {
    List<Landmark> stops = new ArrayList<>();
    for (int line = 0; line < railway.lines(); line++) {
      for (int stop = 1; stop <= railway.stops(); stop++) {
        stops.add(stop("Stop %d-%d".formatted(line, stop), line, stop, metres));
      }
    }
    return stops;
  }

  Landmark stop(String name, int line, int stop, double metres) {
    Point middle = railway.station(line, stop);
    List<Point> corners =
        IntStream.range(0, STOP_CORNERS)
            .mapToDouble(corner -> 2 * Math.PI * corner / STOP_CORNERS)
            .mapToObj(
                turn -> middle.plus(metres * StrictMath.cos(turn), metres * StrictMath.sin(turn)))
            .toList();
    return landmark(name, corners, projection);
  }

  /** For a new cluster's catalog: the station, the stadium, and in the country 9,998 more. */
  public List<Place> places() {
    List<Landmark> landmarks =
        this == COUNTRY ? new CountryMap().landmarks() : List.of(station(), stadium());
    return IntStream.range(0, landmarks.size())
        .mapToObj(i -> landmarks.get(i).toPlace(i + 1))
        .toList();
  }

  /** The name that users type. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** How far the built-up plan reaches from the middle along each axis. */
  double reach() {
    return reach;
  }

  Roads roads() {
    return roads;
  }

  Railway railway() {
    return railway;
  }

  /** The middle of the stadium. */
  Point ground() {
    return railway.station(STADIUM_LINE, STADIUM_STOP).plus(420, -480);
  }

  Projection projection() {
    return projection;
  }

  Landmark landmark(String name, List<Point> corners, Projection at) {
    Coordinate[] ring = new Coordinate[corners.size() + 1];
    Trace trace = new Trace();
    for (int i = 0; i < ring.length; i++) {
      trace.stay(corners.get(i % corners.size()));
      roads.lay(trace);
      ring[i] = new Coordinate(sixPlaces(at.longitude(trace.x)), sixPlaces(at.latitude(trace.y)));
    }
    return new Landmark(name, new GeometryFactory().createPolygon(ring));
  }

  private static double sixPlaces(double degrees) {
    return Math.rint(degrees * 1e6) / 1e6;
  }
}
