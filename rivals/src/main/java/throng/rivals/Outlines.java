package throng.rivals;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.GeometryFactory;
import throng.city.Fix;
import throng.city.Simulation;
import throng.index.area.Area;
import throng.index.geometry.ReferenceFrame;
import throng.model.Grid;

/** The shapes that the benchmarks ask about. */
enum Outlines {
  STATION("300 x 200 m", 150, 100, -1, -1, 1, -1, 1, 1, -1, 1),
  SQUARE("1 km square", 500, 500, -1, -1, 1, -1, 1, 1, -1, 1),
  CIRCLE("circle, radius 500 m", 500, 500),
  TILTED("1 km square, tilted", 500, 500, -0.2, -1.4, 1.4, -0.2, 0.2, 1.4, -1.4, 0.2),
  CONCAVE(
      "1 km, concave", 500, 500, -1, -1, 1, -0.9, 0.9, 1, 0.3, 0.9, 0, -0.2, -0.4, 1, -1.1, 0.8),
  DISTRICT("5 km square", 2500, 2500, -1, -1, 1, -1, 1, 1, -1, 1),
  CITY("whole city", 1e5, 1e5);

  private final String title;
  private final double metresEast;
  private final double metresNorth;

  /** Pairs of factors of the two lengths; none for a circle. */
  @SuppressWarnings("ImmutableEnumChecker") // Never written.
  private final double[] corners;

  Outlines(String title, double metresEast, double metresNorth, double... corners) {
    this.title = title;
    this.metresEast = metresEast;
    this.metresNorth = metresNorth;
    this.corners = corners;
  }

  /** Encoded areas, each centred on a random phone, so that busy places are asked about most. */
  List<byte[]> draw(Recording recording, int count) {
    return draw(recording.frame, recording.simulation, recording.firstEpoch, count);
  }

  List<byte[]> draw(ReferenceFrame frame, Simulation simulation, long epoch, int count) {
    Random random = new Random(1);
    Fix fix = new Fix();
    return Stream.generate(
            () -> {
              int phone = random.nextInt(simulation.phones());
              simulation.report(phone, frame.epochs(), epoch, fix);
              return around(frame, fix.longitude(), fix.latitude()).encode();
            })
        .limit(count)
        .toList();
  }

  private Area around(ReferenceFrame frame, double longitude, double latitude) {
    if (corners.length == 0) {
      return Area.circle(frame, longitude, latitude, metresEast, title);
    }
    Grid grid = frame.grid();
    int tile = grid.nearestTile(grid.x(longitude), grid.y(latitude));
    double east = metresEast * grid.unitsPerMetreEast(tile) / Grid.UNITS_PER_DEGREE;
    double north = metresNorth * grid.unitsPerMetreNorth(tile) / Grid.UNITS_PER_DEGREE;
    Coordinate[] ring = new Coordinate[corners.length / 2 + 1];
    for (int i = 0; i < ring.length; i++) {
      int at = 2 * i % corners.length;
      ring[i] = new Coordinate(longitude + east * corners[at], latitude + north * corners[at + 1]);
    }
    return Area.of(frame, new GeometryFactory().createPolygon(ring), title);
  }

  @Override
  public String toString() {
    return title;
  }
}
