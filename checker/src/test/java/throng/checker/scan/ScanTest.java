package throng.checker.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.sf.geographiclib.Geodesic;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LineSegment;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.Grid;
import throng.model.Json;
import throng.model.Parameters;
import throng.model.Rules;

/** The scan is the judge of every other count, so its own cases are small enough to do on paper. */
class ScanTest {
  /** On the equator, where 0.001 degree of longitude is 111.32 m. */
  private static final String DUMP =
      """
      epoch,west,south,east,north,east_mps,north_mps,weight,kind
      1970-01-01T00:00:00Z,0.010,0.000,0.011,0.001,0,0,40,cell
      1970-01-01T00:00:00Z,0.011,0.000,0.013,0.001,0,0,100,cell
      1970-01-01T00:00:00Z,0.009,0.000,0.010,0.001,0,0,60,cell
      1970-01-01T00:00:00Z,0.007,0.000,0.008,0.001,11.131949,0,20,cell
      1970-01-01T00:00:20Z,0.000,0.000,0.100,0.010,0,0,1000,rest
      """;

  private static final String QUESTION =
      """
      {"area": {"type": "Polygon", "coordinates":
        [[[0.010, 0], [0.012, 0], [0.012, 0.001], [0.010, 0.001], [0.010, 0]]]},
       "from": "1970-01-01T00:00:00Z", "to": "1970-01-01T00:00:30Z"}""";

  private static final String ANSWER =
      """
      {"from": "1970-01-01T00:00:00Z", "to": "1970-01-01T00:00:30Z", "closed": true,
       "people": {"count": 90, "min": 40, "max": 163, "method": "visits"},
       "peak": {"time": "1970-01-01T00:00:00Z", "count": 90, "min": 40, "max": 140},
       "mean": {"count": 46, "min": 20, "max": 81.5},
       "withheld_at_most": 19, "data_share": 0.666666,
       "gaps": [{"from": "1970-01-01T00:00:10Z", "to": "1970-01-01T00:00:20Z"}]}""";

  private final StoredObjects history =
      new StoredObjects(Parameters.defaults(new Bounds(0, -0.1, 0.2, 0.1), ClockSource.WALL));

  private final Rules versionOne = history.parameters().versionOneRules();

  @BeforeEach
  void readDump() throws IOException {
    history.readDump(new StringReader(DUMP), versionOne);
  }

  @Test
  void sharesWeightsAndIgnoresARegionThatOnlyTouches() throws IOException {
    assertNumbers(scan().present(0), 40 + 50, 40, 140);
  }

  @Test
  void capsTheRestObjectByTilesOverlapped() throws IOException {
    assertNumbers(scan().present(2), 2, 0, 23);
  }

  @Test
  void sharesTheRestOfVersionTwoAmongTheTilesThatReleased() {
    Rules rules = history.parameters().initialRules();
    Grid grid = history.parameters().grid(rules);
    int tile = grid.nearestTile(grid.x(0.1), grid.y(0.05));
    for (int each : new int[] {tile, tile + 2}) {
      history.add(
          5, rules, new ObjectShape(Frame.degrees(grid, grid.tileBox(each)), 0, 0, false), 40);
    }
    history.add(5, rules, new ObjectShape(rules.bounds(), 0, 0, true), 300);

    assertNumbers(scan(Frame.degrees(grid, grid.tileBox(tile))).present(5), 40 + 150, 40, 40 + 179);
    Scan blank = scan(Frame.degrees(grid, grid.tileBox(tile + 1)));
    assertNumbers(blank.present(5), 0, 0, 179);
    assertThat(blank.withheldAtMost(5)).isEqualTo(179);
    assertNumbers(scan(rules.bounds()).present(5), 380, 80, 380);
  }

  private Scan scan(Bounds box) {
    Envelope degrees = new Envelope(box.west(), box.east(), box.south(), box.north());
    return new Scan(history, ScanArea.read(new GeometryFactory().toGeometry(degrees).toText()));
  }

  @Test
  void aGapHasNoNumbers() throws IOException {
    assertThat(scan().present(1)).isNull();
  }

  @Test
  void movesRegionsAlongTheirVectors() throws IOException {
    assertThat(Objects.requireNonNull(scan().predicted(0, 1)).count()).isEqualTo(90);
    assertThat(Objects.requireNonNull(scan().predicted(0, 4)).count()).isCloseTo(110, within(1e-3));
    assertThat(Objects.requireNonNull(scan().predicted(0, 9)).count()).isEqualTo(90);
  }

  @Test
  void countsAPasserByOnce() throws IOException {
    assertNumbers(scan().passing(0, 1, 9), 110, 60, 160);
  }

  @Test
  void aSweepHasNoCracks() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 1000; trial++) {
      Coordinate from = new Coordinate(random.nextDouble(1e5), random.nextDouble(1e5));
      Coordinate to = new Coordinate(181 * from.x, 181 * from.y);
      ScanArea swept = ScanArea.read(star(random)).sweep(new SweptArea(from, to));

      // Every star holds its middle, so the track of that is wholly inside the sweep.
      for (int i = 0; i < 10; i++) {
        Envelope region = new Envelope(new LineSegment(from, to).pointAlong(i / 10.0));
        region.expandBy(3e6);
        assertThat(swept.overlap(region).all()).as("trial %d, region %d", trial, i).isTrue();
      }
    }
  }

  private static String star(SplittableRandom random) {
    List<String> corners = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      double reach = random.nextDouble(0.005, 0.01);
      corners.add(reach * Math.cos(i * Math.PI / 6) + " " + reach * Math.sin(i * Math.PI / 6));
    }
    return "POLYGON ((" + String.join(", ", corners) + ", " + corners.get(0) + "))";
  }

  @Test
  void takesTheInflowFromTheRegionOutsideAnEdge() throws IOException {
    history.add(
        3,
        versionOne,
        new ObjectShape(new Bounds(0.009, 0, 0.010, 0.001), 5.5659745, 0, false),
        20);
    history.add(
        3,
        versionOne,
        new ObjectShape(new Bounds(0.010, 0, 0.011, 0.001), 5.5659745, 0, false),
        60);

    assertThat(scan().inflow(3)).isCloseTo(10, within(1e-3));
  }

  @Test
  void acceptsTheRightAnswerAndNamesWhatIsWrongWithAnother() throws IOException {
    AnswerCheck check = new AnswerCheck(history, List.of(), json(QUESTION));

    assertThat(check.differences(json(QUESTION), json(ANSWER))).isEmpty();
    assertThat(check.differences(json(QUESTION), json(ANSWER.replace("46", "46.01"))))
        .singleElement()
        .asString()
        .startsWith("/mean/count is 46.01");
    assertThat(check.differences(json(QUESTION), json(ANSWER.replace("0.666666", "1"))))
        .containsExactly("/data_share is 1, and 2 epochs have data");
  }

  /** The servers' polygon for this circle has 512 corners. */
  @Test
  void aVectorThatGrazesACircleMayEnterItsPolygonOtherwise() throws IOException {
    history.add(3, versionOne, new ObjectShape(new Bounds(0.1, 0, 0.101, 0.001), 0, 0, false), 500);
    Bounds onTheRim = new Bounds(0.0998, 0.03, 0.1008, 0.031);
    history.add(3, versionOne, new ObjectShape(onTheRim, 25, 0, false), 100);
    history.add(4, versionOne, new ObjectShape(new Bounds(0.1, 0, 0.101, 0.001), 0, 0, false), 40);
    JsonNode question =
        json("{\"area\": {\"type\": \"Circle\", \"center\": [0.1, 0], \"radius\": 3371}}");
    Scan polygon = new Scan(history, ScanArea.read(polygonOfACircle(3371, 512)));
    double count = Objects.requireNonNull(polygon.present(3)).count() + polygon.inflow(3);
    String answer =
        """
        {"from": "1970-01-01T00:00:30Z", "to": "1970-01-01T00:00:50Z", "people": {"count": %s}}""";
    AnswerCheck check = new AnswerCheck(history, List.of(), question);

    assertThat(check.differences(question, json(answer.formatted(count))))
        .noneMatch(line -> line.startsWith("/people/count"));
    assertThat(check.differences(question, json(answer.formatted(count + 1))))
        .anyMatch(line -> line.startsWith("/people/count"));
  }

  private static String polygonOfACircle(double radius, int corners) {
    double angle = 2 * Math.PI / corners;
    double reach = radius * Math.sqrt(angle / Math.sin(angle));
    return IntStream.rangeClosed(0, corners)
        .mapToObj(i -> Geodesic.WGS84.Direct(0, 0.1, 360.0 * (i % corners) / corners, reach))
        .map(corner -> corner.lon2 + " " + corner.lat2)
        .collect(Collectors.joining(", ", "POLYGON ((", "))"));
  }

  private Scan scan() throws IOException {
    return new Scan(history, ScanArea.read(json(QUESTION).path("area"), 0));
  }

  private static JsonNode json(String text) throws IOException {
    return Json.MAPPER.readTree(text);
  }

  private static void assertNumbers(@Nullable Numbers found, double count, double min, double max) {
    assertThat(found)
        .usingRecursiveComparison()
        .withEqualsForType((a, b) -> Math.abs(a - b) < 1e-6, Double.class)
        .isEqualTo(new Numbers(count, min, max));
  }
}
