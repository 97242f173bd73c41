package throng.index.area;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static throng.index.IndexSamples.HALVERN;
import static throng.index.area.AreaException.Kind.INVALID;
import static throng.index.area.AreaException.Kind.OUTSIDE;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.sf.geographiclib.Geodesic;
import net.sf.geographiclib.GeodesicData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import throng.index.counts.Counts;
import throng.index.counts.Total;
import throng.index.geometry.Polygons;
import throng.index.geometry.ReferenceFrame;
import throng.index.geometry.Shape;
import throng.index.geometry.Share;
import throng.index.geometry.ShareTest;
import throng.model.Bounds;
import throng.model.Box;
import throng.model.ClockSource;
import throng.model.EpochTotals;
import throng.model.Grid;
import throng.model.Json;
import throng.model.Parameters;
import throng.model.Place;
import throng.model.Rest;

/** Areas as people really send them. In the JSON here, ' stands for ". */
class AreaTest {
  private static final Grid GRID = HALVERN.grid();
  private static final String SQUARE = "[[10,45],[10.1,45],[10.1,45.1],[10,45.1],[10,45]]";
  private static final String CLEAN = "{'type':'Polygon','coordinates':[" + SQUARE + "]}";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'type':'Feature','properties':null,'geometry':" + CLEAN + "}",
        "{'type':'FeatureCollection','features':[{'type':'Feature','geometry':" + CLEAN + "}]}",
        "{'type':'FeatureCollection','generator':'x','features':[{'type':'Feature','geometry':null},"
            + "{'type':'Feature','id':7,'geometry':"
            + CLEAN
            + "}]}",
        "{'type':'Polygon','bbox':[10,45,10.1,45.1],'coordinates':[" + SQUARE + "]}",
        "{'type':'GeometryCollection','geometries':[" + CLEAN + "," + CLEAN + "]}",
        "{'type':'MultiPolygon','coordinates':[[[[10.02,45.02],[10.04,45.02],[10.03,45.04]]],["
            + SQUARE
            + "]]}",
        "{'type':'Polygon','coordinates':[[[10.1,45],[10,45],[10,45.1],[10.1,45.1],[10.1,45]]]}",
        "{'type':'Polygon','coordinates':[[[10,45,7],[10.1,45,8],[10.1,45.1,9],[10,45.1,7]]]}",
        "{'type':'Polygon','coordinates':[[[10,45],[10.1,45],[10.1,45],[10.1,45.1],[10,45.1]]]}",
        "{'crs':{'type':'name','properties':{'name':'urn:ogc:def:crs:OGC:1.3:CRS84'}},"
            + "'type':'Feature','geometry':"
            + CLEAN
            + "}",
        "{'crs':{'type':'name','properties':{'name':'urn:ogc:def:crs:EPSG::4326'}},"
            + "'type':'Feature','geometry':"
            + CLEAN
            + "}",
      })
  void waysOfWritingOneShapeAreOneArea(String json) {
    assertThat(read(json).encode()).isEqualTo(read(CLEAN).encode());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          Polygon | [[[10,45],[10.1,45.1],[10.1,45],[10,45.1]]] | INVALID | area.coordinates[0] crosses or touches itself at [10.0500000, 45.0500000]
          Polygon | [[[10,45],[10.1,45],[10.2,45]]] | INVALID | area.coordinates[0] is a line
          Polygon | [[[10,45],[10.1,45],[10,45]]] | INVALID | area.coordinates[0] needs three different positions
          Polygon | [] | INVALID | area.coordinates has no ring
          Polygon | [[10,45],[10.1,45],[10,45.1]] | INVALID | area.coordinates[0][0] must be two numbers
          Polygon | [[[10,45],[10.1,'NaN'],[10,45.1]]] | INVALID | area.coordinates[0][1] must be two numbers
          Polygon | [[[10,45],[10.1,1e999],[10,45.1]]] | INVALID | area.coordinates[0][1] has latitude Infinity
          Polygon | [[[10,45],[10.1,-96],[10,45.1]]] | INVALID | area.coordinates[0][1] has latitude -96.0
          Polygon | [[[1113194,5621521],[1113294,5621521],[1113194,5621621]]] | INVALID | not projected metres
          Polygon | [[[10,45],[10.1,45],[10,45.1]],[[10.2,45],[10.3,45],[10.2,45.1]]] | INVALID | has a hole outside its outer ring
          Polygon | [[[10,45],[10.3,45],[10,45.2]],[[10.03,45.03],[10.04,45.03],[10.03,45.04]],[[10.01,45.01],[10.2,45.01],[10.01,45.1]]] | INVALID | area.coordinates[1] lies inside a hole, at [10.03
          Polygon | [[[179.9,45],[-179.9,45],[-179.9,45.1],[179.9,45.1]]] | INVALID | has an edge from [179.9000000, 45.0000000] that spans over 180
          Polygon | [[[179.9,45],[-180,45],[-180,45.1],[179.9,45.1]]] | INVALID | spans over 180
          LineString | [[10,45],[10.1,45]] | INVALID | area.type is LineString, which encloses no area
          polygon | [] | INVALID | area.type must be Polygon
          MultiPolygon | [[[[10,45],[10.1,45],[10,45.1]]],[[[10,45],[10.1,45],[10.1,45.1],[10.1,45],[10,45]]]] | INVALID | crosses or touches itself
          MultiPolygon | [] | INVALID | area holds no polygon
          Polygon | [[[45,10],[45,10.1],[45.1,10]]] | OUTSIDE | with its numbers swapped
          Polygon | [[[2,48],[2.1,48],[2,48.1]]] | OUTSIDE | area lies outside the service area (west 9.62
          Polygon | [[[10.38,45],[10.5,45],[10.5,45.1],[10.38,45.1]]] | OUTSIDE | outside the service area
          """)
  void aBadShapeIsRefusedWithItsPlaceAndCause(
      String type, String coordinates, AreaException.Kind kind, String message) {
    assertRefused("{'type':'" + type + "','coordinates':" + coordinates + "}", kind, message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          [10,45] | -5 | INVALID | area.radius must be a number of metres
          [10,45] | 0 | INVALID | area.radius must be a number of metres
          [10,45] | '300' | INVALID | area.radius must be a number of metres
          [10,45] | 1e999 | INVALID | area.radius must be a number of metres
          [10,-96] | 300 | INVALID | area.center has latitude -96.0
          null | 300 | INVALID | area.center must be two numbers
          [45,10] | 300 | OUTSIDE | with its numbers swapped
          [-170,-45] | 5000000 | OUTSIDE | outside the service area
          """)
  void aBadCircleIsRefusedWithItsFieldAndCause(
      String centre, String radius, AreaException.Kind kind, String message) {
    assertRefused(
        "{'type':'Circle','center':" + centre + ",'radius':" + radius + "}", kind, message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {'type':'Circle','center':[10,45],'radius':2,'units':'km'}  | area.units is not a member of a Circle
          {'type':'Circle','center':[10,45],'radius':2,'crs':{}}      | area.crs must name WGS84
          {'type':'Polygon','coordinates':[],'buffer':50}             | area.buffer is not a member
          {'type':'Feature','geometry':null,'radius':50}              | area.radius is not a member
          {'type':'FeatureCollection','features':[],'geometry':{}}    | area.geometry is not a member
          {'type':'Feature','geom':{}}                                | area.geometry must be
          {'type':'Feature','geometry':null}                          | area holds no polygon
          """)
  void whatWouldBeIgnoredIsRefused(String json, String message) {
    assertRefused(json, INVALID, message);
  }

  @Test
  void aBoxAroundTheWorldIsTheServiceArea() {
    assertThat(read(polygon("[[-180,-90],[180,-90],[180,90],[-180,90]]")).tiles())
        .isEqualTo(GRID.tiles());
  }

  @Test
  void anIslandIsCountedAsAPolygonOfItsOwn() {
    String lake = "[[10.01,45.01],[10.09,45.01],[10.09,45.09],[10.01,45.09]]";
    String island = "[[10.04,45.04],[10.06,45.04],[10.06,45.06],[10.04,45.06]]";
    Area area =
        read(
            "{'type':'MultiPolygon','coordinates':[[%s,%s],[%s]]}".formatted(SQUARE, lake, island));
    assertThat(area.shape().share(cellAt(10.05, 45.05))).isEqualTo(Share.WHOLE);
    assertThat(area.shape().share(cellAt(10.02, 45.02))).isEqualTo(Share.OUTSIDE);
  }

  @Test
  void anotherCrsIsRefused() {
    assertRefused(
        "{'type':'Feature','crs':{'properties':{'name':'EPSG:3857'}},'geometry':" + CLEAN + "}",
        INVALID,
        "area.crs must name WGS84");
  }

  @Test
  void aSwapIsSuggestedEvenWhereTheLongitudeIsNoLatitude() {
    ReferenceFrame sydney =
        new ReferenceFrame(
            Parameters.defaults(new Bounds(151, -34, 151.4, -33.6), ClockSource.WALL));
    JsonNode circle = json("{'type':'Circle','center':[-33.8,151.2],'radius':300}");
    assertThatThrownBy(() -> Area.read(sydney, circle, "area"))
        .isInstanceOfSatisfying(AreaException.class, e -> assertThat(e.kind()).isEqualTo(OUTSIDE))
        .hasMessageContaining("swapped");
  }

  @Test
  void limitsAreEnforced() {
    assertRefused(
        polygon(ring(Area.MAX_VERTICES + 1, i -> "[10,45]")), INVALID, "past 10000 vertices");
    IntFunction<String> tall = i -> "[" + (10 + i * 1e-5) + "," + (45 + i % 2 * 0.2) + "]";
    assertRefused(
        polygon(
            ring(2001, i -> i == 2000 ? "[10,44.9]" : i == 1999 ? "[10.2,44.9]" : tall.apply(i))),
        INVALID,
        "has an outline");
    IntFunction<String> wide = i -> "[" + (10 + i % 2 * 0.2) + "," + (45.1 + i * 1e-5) + "]";
    String a = ring(302, i -> i == 301 ? "[10,44.9]" : tall.apply(i));
    String b = ring(302, i -> i == 301 ? "[9.9,45.1]" : wide.apply(i));
    assertRefused(
        "{'type':'MultiPolygon','coordinates':[[" + a + "],[" + b + "]]}",
        INVALID,
        "meet more than 10000 times");
  }

  @Test
  void aHoleIsLeftOutEvenIfItTouchesASlantedEdge() {
    for (int i = 1; i < 20; i++) {
      String touch = "[" + (10_000 + 3 * i) / 1e3 + "," + (45_000 + 7 * i) / 1e3 + "]";
      Area area =
          read(
              polygon(
                  "[[10,45],[10.3,45],[10.06,45.14]],[" + touch + ",[10.1,45.01],[10.1,45.06]]"));
      assertThat(area.shape().share(cellAt(10.095, 45.035))).isEqualTo(Share.OUTSIDE);
      assertThat(area.shape().share(cellAt(10.15, 45.02))).isEqualTo(Share.WHOLE);
    }
  }

  @Test
  void aSpeckTooSmallForTheGridIsNothing() {
    String speck = "[[10.2,45.2],[10.20000000001,45.2],[10.2,45.20000000001]]";
    assertRefused(polygon(speck), INVALID, "too thin");
    Area area = read("{'type':'MultiPolygon','coordinates':[[%s],[%s]]}".formatted(SQUARE, speck));
    assertThat(area.tiles()).isEqualTo(read(CLEAN).tiles());
    assertThat(Area.decode(HALVERN, area.encode()).tiles()).isEqualTo(area.tiles());
  }

  @Test
  void overlappingMembersCountOnce() {
    Area area =
        read(
            "{'type':'MultiPolygon','coordinates':[[%s],[[[10.05,45],[10.2,45],[10.2,45.1],[10.05,45.1]]]]}"
                .formatted(SQUARE));
    assertThat(area.geometry().getArea()).isCloseTo(0.02, within(1e-12));
  }

  @Test
  void holdingACellsCornersIsNotHoldingTheCell() {
    Box cell = cellAt(10, 45);
    int middle = cell.west() + 5000;
    int[][] notched = {
      {cell.west() - 9, cell.south() - 9}, {cell.east() + 9, cell.south() - 9},
      {cell.east() + 9, cell.north() + 9}, {middle + 100, cell.north() + 9},
      {middle, cell.south() + 5000}, {middle - 100, cell.north() + 9},
      {cell.west() - 9, cell.north() + 9}
    };
    long share = read(polygon(ring(notched))).shape().share(cell);
    assertThat(share).isBetween(Share.WHOLE * 9 / 10, Share.WHOLE - 1);
  }

  @Test
  void aCellDrawnFromItsPrintedEdgesIsWholeAndItsNeighboursAreOutside() {
    Box cell = cellAt(10, 45);
    int[][] corners = {
      {cell.west(), cell.south()}, {cell.east(), cell.south()},
      {cell.east(), cell.north()}, {cell.west(), cell.north()}
    };
    Shape shape = read(polygon(ring(corners))).shape();
    assertThat(shape.share(cell)).isEqualTo(Share.WHOLE);
    assertThat(shape.share(cell.east(), cell.south(), cell.east() + 9000, cell.north()))
        .isEqualTo(Share.OUTSIDE);
  }

  @Test
  void anAreaSmallerThanACellGetsItsShare() {
    Box cell = cellAt(10, 45);
    Area area =
        Area.circle(
            HALVERN,
            GRID.longitude(cell.west() + 5000),
            GRID.latitude(cell.south() + 5000),
            10,
            "area");
    assertThat(ShareTest.fraction(area.shape().share(cell))).isCloseTo(0.0313, within(0.0003));
    assertThat(area.tiles()).isEqualTo(1);
    assertThat(area.partitions()).hasSize(1);
  }

  @Test
  void whatReachesOutsideIsClippedAndSaysSo() {
    assertThat(read(CLEAN).clipped()).isFalse();
    assertThat(read(polygon("[[9.62,44.73],[10.38,44.73],[10.38,45.27],[9.62,45.27]]")).clipped())
        .isFalse();
    assertThat(read(polygon("[[10.3,45],[10.5,45],[10.3,45.1]]")).clipped()).isTrue();
    for (double radius : new double[] {1e5, 2e6, 1e12}) {
      Area everything = Area.circle(HALVERN, 10, 45, radius, "area");
      assertThat(everything.clipped()).isTrue();
      assertThat(everything.shape().share(GRID.extent())).isEqualTo(Share.WHOLE);
      assertThat(everything.tiles()).isEqualTo(GRID.tiles());
    }
  }

  @ParameterizedTest
  @CsvSource({
    "10,35", "10,0", "-30,50", "10,90", "0,-90", "-170,80", "-179,10", "175,-40", "100,-45"
  })
  void aVastCircleWhoseEdgeCrossesTheServiceAreaIsClipped(double lon, double lat) {
    double radius = Geodesic.WGS84.Inverse(lat, lon, 45, 10).s12;
    Area area = Area.circle(HALVERN, lon, lat, radius, "area");
    assertThat(area.clipped()).isTrue();
    Geometry shape = Area.decode(HALVERN, area.encode()).geometry();
    double towards = Geodesic.WGS84.Inverse(lat, lon, 45, 10).azi1;
    for (int step = -20; step <= 20; step++) {
      double azimuth = towards + step * 1e4 / radius;
      for (double beyond : new double[] {-5000, -0.2, 0.2, 5000}) {
        GeodesicData point = Geodesic.WGS84.Direct(lat, lon, azimuth, radius + beyond);
        assertThat(
                shape.covers(Polygons.FACTORY.createPoint(new Coordinate(point.lon2, point.lat2))))
            .as("%s m beyond the edge at azimuth %s", beyond, azimuth)
            .isEqualTo(beyond < 0);
      }
    }
  }

  @Test
  void aLargeRestAddsToMaxOnlyWhatTheOverlappedTilesCouldHaveLeft() {
    Area area = read(CLEAN);
    Total large = firstRest(area, new Rest(GRID.extent(), 9000));
    assertThat(large.count()).isCloseTo(9000 * 0.01 / (0.76 * 0.54), within(1e-5));
    assertThat(large.min()).isZero();
    assertThat(large.max()).isEqualTo(23L * area.tiles());

    Area small = Area.circle(HALVERN, 10, 45, 1, "area");
    assertThat(firstRest(small, new Rest(GRID.extent(), 39)).max()).isEqualTo(39);
    assertThat(firstRest(small, new Rest(GRID.extent(), 40)).max()).isEqualTo(23);
    assertThat(firstRest(small, new Rest(GRID.tileBox(0), 40))).isEqualTo(Total.ZERO);
  }

  private static Total firstRest(Area area, Rest rest) {
    return area.rest(new EpochTotals.V1(rest, 1, 1, List.of()), new Counts(0, 1), 0).total();
  }

  @Test
  void placesAreReadByNameAndWrittenBack() {
    String feature = "{'type':'Feature','properties':{'name':%s},'geometry':" + CLEAN + "}";
    String collection = "{'type':'FeatureCollection','features':[%s]}";
    List<String> faults = new ArrayList<>();
    PlaceFeatures features = new PlaceFeatures(null, skipped -> {}, faults::add);
    features.add("", json(collection.formatted(feature.formatted("'Quay Station'"))));
    List<PlaceFeatures.Named> places = features.all();
    assertThat(places).extracting(PlaceFeatures.Named::name).containsExactly("Quay Station");

    Place place = new Place(1, "Quay Station", places.get(0).shape().toText(), 0, 1);
    JsonNode written = GeoJson.write(Area.of(HALVERN, place).geometry());
    assertThat(Area.read(HALVERN, written, "area").encode()).isEqualTo(read(CLEAN).encode());

    JsonNode nameless = json(collection.formatted(feature.formatted("null")));
    features.add("", nameless);
    assertThat(features.all()).hasSize(1);
    assertThat(faults).singleElement().asString().startsWith("features[0].properties.name");
  }

  private static void assertRefused(String json, AreaException.Kind kind, String message) {
    assertThatThrownBy(() -> read(json))
        .isInstanceOfSatisfying(AreaException.class, e -> assertThat(e.kind()).isEqualTo(kind))
        .hasMessageContaining(message);
  }

  private static Box cellAt(double longitude, double latitude) {
    return GRID.box(
        GRID.regionOfCell(GRID.nearestCell((int) GRID.x(longitude), (int) GRID.y(latitude)), 0));
  }

  private static String ring(int[][] units) {
    return ring(
        units.length,
        i -> "[" + GRID.longitude(units[i][0]) + "," + GRID.latitude(units[i][1]) + "]");
  }

  private static String ring(int vertices, IntFunction<String> vertex) {
    return IntStream.range(0, vertices).mapToObj(vertex).collect(Collectors.joining(",", "[", "]"));
  }

  private static String polygon(String rings) {
    return "{'type':'Polygon','coordinates':[" + rings + "]}";
  }

  private static Area read(String text) {
    return Area.read(HALVERN, json(text), "area");
  }

  private static JsonNode json(String text) {
    return Json.read(text.replace('\'', '"').getBytes(StandardCharsets.UTF_8), JsonNode.class);
  }
}
