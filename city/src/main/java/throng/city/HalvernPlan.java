package throng.city;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.locationtech.jts.geom.Geometry;
import throng.model.Zone;

/** Halvern as its transit agency sees it: the inner stations, and the roads and railway lines. */
public final class HalvernPlan {

  public static final String STADIUM_ZONE = "Stadium Park";

  private static final City CITY = City.HALVERN;

  /** It ends well short of the stadium's gates. */
  private static final double STADIUM_STATION_METRES = 200;

  private static final double STATION_METRES = 300;

  private static final double STADIUM_ZONE_METRES = 300;
  private static final double CENTRE_METRES = 4500;

  /** The first stop of each line. */
  private static final List<String> INNER_STATIONS =
      List.of(
          "Mill Lane",
          "Eastgate",
          "Tannery Row",
          "South Bridge",
          "Old Docks",
          "Westfield",
          "Corn Market",
          "North Parade");

  private HalvernPlan() {}

  public static Landmark stadiumStation() {
    return CITY.stop(
        "Stadium Station", City.STADIUM_LINE, City.STADIUM_STOP, STADIUM_STATION_METRES);
  }

  /** The city's own two landmarks, the stadium's station, and the first stop of each line. */
  public static List<Landmark> landmarks() {
    List<Landmark> all = new ArrayList<>(List.of(CITY.station(), CITY.stadium()));
    all.add(stadiumStation());
    for (int line = 0; line < CITY.railway().lines(); line++) {
      all.add(CITY.stop(INNER_STATIONS.get(line), line, 1, STATION_METRES));
    }
    return all;
  }

  /** The stadium's own ground, the centre, and the four quarters around them. */
  public static List<Zone> zones() {
    Point middle = new Point(0, 0);
    Geometry stadium = square(CITY.ground(), STADIUM_ZONE_METRES);
    Map<String, Geometry> shapes = new LinkedHashMap<>();
    shapes.put(STADIUM_ZONE, stadium);
    shapes.put("Centre", square(middle, CENTRE_METRES));
    List<Point> inner = corners(middle, CENTRE_METRES);
    List<Point> outer = corners(middle, CITY.reach());
    List<String> quarters = List.of("South", "East", "North", "West");
    for (int side = 0; side < quarters.size(); side++) {
      int next = (side + 1) % quarters.size();
      List<Point> wedge =
          List.of(inner.get(side), outer.get(side), outer.get(next), inner.get(next));
      shapes.put(quarters.get(side), outline(wedge).difference(stadium));
    }
    return shapes.entrySet().stream()
        .map(
            each -> new Zone(each.getKey(), each.getKey(), each.getKey(), each.getValue().toText()))
        .toList();
  }

  private static Geometry square(Point middle, double halfSide) {
    return outline(corners(middle, halfSide));
  }

  /** Anticlockwise from the south-west. */
  private static List<Point> corners(Point middle, double half) {
    return List.of(
        middle.plus(-half, -half),
        middle.plus(half, -half),
        middle.plus(half, half),
        middle.plus(-half, half));
  }

  private static Geometry outline(List<Point> corners) {
    return CITY.landmark("", corners, CITY.projection()).outline();
  }

  /** The avenues, motorways and railway lines, as a GeoJSON FeatureCollection. */
  public static Map<String, Object> roads() {
    List<Object> features = new ArrayList<>();
    features.add(lines(grid(GridRoads.AVENUES), "#7b8794", 0.8));
    features.add(lines(grid(GridRoads.MOTORWAYS), "#7b8794", 2));
    Railway railway = CITY.railway();
    features.add(
        lines(
            IntStream.range(0, railway.lines())
                .mapToObj(line -> line(railway.hub(), railway.station(line, railway.stops()))),
            "#8c1d5b",
            2));
    return Map.of("type", "FeatureCollection", "features", features);
  }

  private static Stream<List<List<Double>>> grid(double spacing) {
    double reach = CITY.reach();
    int each = (int) (reach / spacing);
    return IntStream.rangeClosed(-each, each)
        .mapToObj(road -> road * spacing)
        .flatMap(
            at ->
                Stream.of(
                    line(new Point(at, -reach), new Point(at, reach)),
                    line(new Point(-reach, at), new Point(reach, at))));
  }

  private static List<List<Double>> line(Point from, Point to) {
    Projection at = CITY.projection();
    return Stream.of(from, to)
        .map(end -> List.of(at.longitude(end.x()), at.latitude(end.y())))
        .toList();
  }

  private static Map<String, Object> lines(
      Stream<List<List<Double>>> lines, String colour, double width) {
    return Map.of(
        "type", "Feature",
        "properties", Map.of("stroke", colour, "stroke-width", width),
        "geometry", Map.of("type", "MultiLineString", "coordinates", lines.toList()));
  }
}
