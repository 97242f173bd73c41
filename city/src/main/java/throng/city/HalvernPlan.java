package throng.city;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Halvern as its transit agency sees it: the inner stations, and the roads and railway lines. */
public final class HalvernPlan {

  private static final City CITY = City.HALVERN;

  /** It ends well short of the stadium's gates. */
  private static final double STADIUM_STATION_METRES = 200;

  private static final double STATION_METRES = 300;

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
    return CITY.stop("Stadium Station", City.STADIUM_LINE, City.STADIUM_STOP, STADIUM_STATION_METRES);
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
