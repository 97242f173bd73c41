package throng.cli.places;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.io.ByteOrderValues;
import org.locationtech.jts.io.ParseException;
import org.locationtech.jts.io.WKBWriter;
import org.locationtech.jts.io.WKTReader;
import picocli.CommandLine;
import throng.cluster.folder.PlaceDefinition;
import throng.index.area.GeoJson;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.Parameters;
import throng.model.Place;
import throng.model.PlaceDirectory;
import throng.model.Wgs84;

class PlaceFileTest {
  private static final Parameters PARAMETERS =
      Parameters.defaults(new Bounds(9, 44, 11, 46), ClockSource.FEED);
  private static final String STOPS =
      """
      stop_id,stop_name,stop_lat,stop_lon,location_type,parent_station
      007,"Quay, North",45.0,10.0,1,
      007N,"Quay, North",45.0,10.0,,007
      node-1,,,,3,007
      8,Mill St,45.0,10.1,,
      9,Mill St,45.0,10.2,0,
      """;

  @TempDir Path folder;
  private final List<Place> known = new ArrayList<>();

  @Test
  void aGtfsFeedGivesItsStationsWithTheirIds() throws Exception {
    Map<String, PlaceDefinition> places = add(STOPS);

    assertThat(places.keySet()).containsExactly("007", "8", "9");
    assertThat(squareMetres(places.get("8"))).isCloseTo(Math.PI * 80 * 80, withinPercentage(1));
    PlaceDirectory directory = new PlaceDirectory(known);
    assertThat(directory.one("Quay, North").publicId()).isEqualTo("007");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> directory.one("Mill St"))
        .withMessageEndingWith("ids: 8, 9");
  }

  @Test
  void aFeedIsTheSameAsAZipAsAFolderAndAsASpreadsheetSavesIt() throws IOException {
    Map<String, PlaceDefinition> clean =
        read(Files.writeString(folder.resolve("stops.txt"), STOPS));
    Path zip = folder.resolve("feed.zip");
    try (ZipOutputStream out = new ZipOutputStream(Files.newOutputStream(zip))) {
      out.putNextEntry(new ZipEntry("feed/route_stops.txt"));
      out.putNextEntry(new ZipEntry("feed/stops.txt"));
      out.write(STOPS.getBytes(UTF_8));
    }
    String saved =
        "\uFEFFsep=;\r\n"
            + STOPS.replaceAll(",(?! )", ";").replace('.', ',').replace("\n", "\r\n")
            + ";;;;;\r\n";

    assertThat(read(zip)).isEqualTo(clean);
    assertThat(read(folder)).isEqualTo(clean);
    assertThat(add(saved)).isEqualTo(clean);
  }

  @Test
  void aRadiusHasTheDecimalMarkOfItsRow() throws IOException {
    Map<String, PlaceDefinition> clean =
        read(
            Files.writeString(
                folder.resolve("clean.csv"), "name,lat,lon,radius\nB,45.1,10,90.5\n"));

    assertThat(add("name;lat;lon;radius\nB;45,1;10;90,5\n")).isEqualTo(clean);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> add("name;lat;lon;radius\nA;45,1;10;1.200\n", "--grow"))
        .withMessageContaining("line 2: radius may have a thousands separator");
  }

  @Test
  void whatCouldBeMisreadIsRefused() throws IOException {
    Path latin =
        Files.writeString(folder.resolve("latin.csv"), "name,lat,lon\nSüd,45,10\n", ISO_8859_1);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> read(latin))
        .withMessageContaining("UTF-8");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> add("lat,lon,name\n45,10,\"A\n45,10.1,B\n", "--skip-invalid"))
        .withMessageContaining("quote");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> add("name,lat,lon\nA,45,1,10,2\nB,,10\n"))
        .withMessageContainingAll("line 2 has 5 fields", "line 3: lat");
  }

  @Test
  void pointsAndCirclesTakeTheirOwnRadiusFirst() throws Exception {
    String feature = "{'type':'Feature','id':%d,'properties':{'Title':'Gate'%s},'geometry':{%s}}\n";
    Map<String, PlaceDefinition> places =
        add(
            (feature.formatted(1, "", "'type':'Point','coordinates':[10,45,3]")
                    + feature.formatted(
                        2, ",'radius':200", "'type':'Point','coordinates':[10.1,45]")
                    + feature.formatted(3, "", "'type':'Circle','center':[10.2,45],'radius':300"))
                .replace('\'', '"'),
            "--radius=100",
            "--name-property=title");

    for (int id = 1; id <= 3; id++) {
      assertThat(squareMetres(places.get("" + id)))
          .isCloseTo(Math.PI * 1e4 * id * id, withinPercentage(1));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          radius_m,min_stay_s | 400,300
          Radius (km),Minimum Stay (minutes) | 0.4,5
          radiusInMetres,minStayMs | 400,300000
          radius,radius_units,min_stay,min_stay_unit | 0.4,km,5,min
          radius,units,min_stay | 0.4,kilometers,5m
          radius,unit,min_stay | 400,m,300s
          radius,unit,min_stay | 400,H,5m
          radius,min_stay,radius,min_stay,note,note,, | 400,5m,,5m,a,b,c,d
          radius,unit,min_stay,max_stay,dwellings | 0.4 km,Cardiology,5m,2h,7
          """)
  void aSettingIsReadInItsUnit(String columns, String values) throws IOException {
    String file = "name,lat,lon,%s\nA,45,10,%s\n";
    Path clean =
        Files.writeString(folder.resolve("clean"), file.formatted("radius,min_stay", "400,5m"));

    assertThat(read(clean)).isEqualTo(add(file.formatted(columns, values)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          radius_deg | 0.1 | radius_deg
          geofence_radius | 400 | geofence_radius
          buffer_m | 400 | buffer_m
          diameter | 400 | diameter
          radius,radius_uni | 400,km | radius_uni
          radius,radius_unit | 400,furlongs | radius_unit
          radius_m,radius_unit | 400,km | radius_m
          radius,radius_km | 400,2 | radius_km
          min_dwell | 5m | min_dwell
          min_stay_weeks | 1 | min_stay_weeks
          radius,unit,min_stay | 400,m,90 | min_stay
          """)
  void whatOnlyLooksLikeASettingIsRefusedByName(String columns, String values, String name) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> add("name,lat,lon,%s\nA,45,10,%s\n".formatted(columns, values)))
        .withMessageContaining("line 2: " + name);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "NA", "gone", "8"})
  void aStopWhoseParentIsNoOtherStopIsAPlace(String parent) throws IOException {
    String stops =
        STOPS.replace("10.1,,", "10.1,," + parent).replace("parent_station", "Parent Station");

    assertThat(add(stops).keySet()).containsExactly("007", "8", "9");
  }

  @Test
  void aStationCoversItsPlatformsUnlessTheyAreTooFarToBeItsOwn() throws Exception {
    Map<String, PlaceDefinition> places =
        add(
            STOPS
                + "n,N,45.002,10,0,007\nb,,45.002,10.003,4,n\ne,E,44.999,10,2,007\nfar,Far,45.1,10,0,007\n");

    assertThat(places.keySet()).containsExactly("007", "8", "9", "far");
    Geometry parts = shape("MULTIPOINT (10 45, 10 45.002, 10.003 45.002, 10 44.999)");
    assertThat(shape(places.get("007").shape()).covers(parts.buffer(0.0002))).isTrue();
  }

  @Test
  void everyFeedOfAZipFromWindowsIsRead() throws IOException {
    Path zip = folder.resolve("feeds.zip");
    try (ZipOutputStream out = new ZipOutputStream(Files.newOutputStream(zip), ISO_8859_1)) {
      out.putNextEntry(new ZipEntry("légende.txt"));
      out.putNextEntry(new ZipEntry("bus\\stops.txt"));
      out.write(STOPS.getBytes(UTF_8));
      out.putNextEntry(new ZipEntry("rail\\Stops.txt"));
      out.write("stop_id,stop_name,stop_lat,stop_lon\nr,Central,45.2,10\n".getBytes(UTF_8));
    }

    assertThat(read(zip).keySet()).containsExactly("007", "8", "9", "r");
  }

  @ParameterizedTest
  @ValueSource(strings = {"X,Y", "Long,y", "lat,lon"})
  void aRowIsNoHeaderWhateverItsCellsSay(String cells) throws IOException {
    String file = "name,lat,lon,stand,shelter\nA,45,10,W,N\nB,%s," + cells + "\n";

    assertThatIllegalArgumentException()
        .isThrownBy(() -> add(file.formatted(",")))
        .withMessageContaining("line 3: lon must be a number");
    assertThat(add(file.formatted("45,10.1") + "C,45,10.2,Z,N\n")).containsOnlyKeys("A", "B", "C");
  }

  @Test
  void joinedFilesMayEachHaveTheirOwnHeader() throws IOException {
    assertThat(add("name,lat,lon\nA,45,10\nname,lat,lon\nB,45,10.1\nX,Y,stop_name\n10.2,45,C\n"))
        .containsOnlyKeys("A", "B", "C");
  }

  @ParameterizedTest
  @ValueSource(strings = {"title", "lat", "lon", "id", "radius", "min_stay_s", "parent_station"})
  void aRepeatedColumnThatIsReadMustAgree(String column) {
    String file = "title,lat,lon,%1$s,%1$s\nA,45,10,400,500\n".formatted(column);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> add(file, "--name-property=title"))
        .withMessageContaining("line 2: " + column + " is given twice");
  }

  @Test
  void anUnusedCellMayHaveALineBreak() throws IOException {
    assertThat(add("name,address,lat,lon\nA,\"12 Mill St\n20100, Halvern\",45,10\n"))
        .containsOnlyKeys("A");
  }

  @Test
  void aSmallOutlineGrowsJustEnoughAndStillHoldsWhatWasDrawn() throws Exception {
    String platform =
        """
        {"type":"Feature","properties":{"name":"P"},"geometry":{"type":"Polygon",
         "coordinates":[[[10,45],[10.002,45],[10.002,45.00003],[10,45.00003]]]}}""";

    assertThatIllegalArgumentException()
        .isThrownBy(() -> add(platform))
        .withMessageContaining("minimum area");
    PlaceDefinition grown = add(platform, "--grow").get("P");

    assertThat(squareMetres(grown)).isBetween(10_000.0, 11_000.0);
    assertThat(shape(grown.shape()).covers(shape("LINESTRING (10 45, 10.002 45.00003)"))).isTrue();
  }

  @Test
  void everyOverlapIsListedAndCanBeLeftOut() throws IOException {
    add("name,lat,lon\nA,45,10\n");
    String bays = "name,lat,lon\nB,45,10\nC,45,10\nD,45,10\nE,45,10\nF,45,10.1\nFar,50,10\n";

    assertThatIllegalArgumentException()
        .isThrownBy(() -> add(bays))
        .withMessageContainingAll("line 4: \"D\" overlaps", "line 5: \"E\" overlaps", "line 7");
    assertThat(add(bays, "--skip-invalid").keySet()).containsExactly("B", "C", "F");
  }

  @Test
  void busStopsDoNotCrowdOutTheirStation() throws IOException {
    String stops = "name,lat,lon,location_type\nA,45,10,0\nB,45,10,0\nC,45,10,0\nStation,45,10,1\n";

    assertThat(add(stops, "--skip-invalid").keySet()).containsExactly("Station", "A", "B");
  }

  @Test
  void filesThatBothNumberTheirRowsFromOneDoNotShareAnId() throws IOException {
    add("id,name,lat,lon\n1,Park,45,10\n2,Zoo,45,10.1\n");
    known.set(1, known.get(1).retiredAt(5));

    assertThat(add("id,name,lat,lon\n1,Dock,45,10.2\n2,Fair,45,10.3\n3,Hall,45,10.4\n").keySet())
        .containsExactly("Dock", "Fair", "3");
  }

  @Test
  void aPlaceThatIsDrawnAgainKeepsItsIdButOnlyOnceItIsRetired() throws IOException {
    add("id,name,lat,lon\n,Park,45,10\n2,Zoo,45,10.1\n3,Hall,45,10.2\n");
    String again = "id,name,lat,lon\n1,Park,45,10\n,Zoo,45,10.1\n3,Hall,45,10.2\n";
    assertThatIllegalArgumentException()
        .isThrownBy(() -> add(again))
        .withMessageContainingAll("line 2", "line 3", "line 4");

    known.replaceAll(place -> place.retiredAt(5));

    assertThat(add(again.replace("Hall", "New Hall")).keySet()).containsExactly("Park", "2", "3");
  }

  @Test
  void aMovedPlaceWhoseNewIdIsTakenKeepsItsOldOne() throws IOException {
    add("id,name,lat,lon\n1,Harbour,45,10\n2,Market,45,10.1\n");
    known.set(1, known.get(1).retiredAt(5));

    assertThat(add("id,name,lat,lon\n1,Market,45,10.2\n").keySet()).containsExactly("2");
  }

  @Test
  void aPlacesFormerNameNeverBecomesAnothersId() throws IOException {
    add("id,name,lat,lon\n2,Market,45,10.1\n");
    known.replaceAll(place -> place.retiredAt(5));
    add("id,name,lat,lon\n2,Old Market,45,10.1\n");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> add("name,lat,lon\nMarket,45,10.2\n"))
        .withMessageContaining("the place with the id 2");
  }

  @Test
  void namesakesAndNeighboursKeepTheIdsOfTheirOwnGround() throws IOException {
    add("id,name,lat,lon\n1,Zoo,45,10\n2,Station,45,10.1\n3,Station,45,10.2\n");
    add("id,name,lat,lon\n4,West,45.1,10.1\n5,East,45.1,10.101\n");
    known.subList(1, 5).replaceAll(place -> place.retiredAt(5));

    assertThat(add("id,name,lat,lon\n1,Station,45,10.2\n").keySet()).containsExactly("3");
    assertThat(add("id,name,lat,lon\n4,East,45.1,10.101\n5,West,45.1,10.1\n").keySet())
        .containsExactly("5", "4");
  }

  private Map<String, PlaceDefinition> add(String text, String... options) throws IOException {
    var places = read(Files.writeString(folder.resolve("places"), text), options);
    places.forEach((id, place) -> known.add(place.toPlace(known.size() + 1, id, 0)));
    return places;
  }

  @Test
  void anOutlineInATableIsThePlace() throws Exception {
    String wkt =
        "POLYGON ((9.995 44.996, 10.005 44.996, 10.005 45.004, 9.995 45.004, 9.995 44.996))";
    String json = GeoJson.write(shape(wkt)).toString().replace("\"", "\"\"");
    String wkb = WKBWriter.toHex(new WKBWriter(2, ByteOrderValues.LITTLE_ENDIAN).write(shape(wkt)));
    Path file = folder.resolve("park.csv");
    for (String cell : List.of(wkt, "SRID=4326;" + wkt.toLowerCase(Locale.ROOT), json, wkb)) {
      for (String table :
          List.of("name,lat,lon,any\nPark,45,10,", "name,WKT\nPark,", "name,Geo Shape\nPark,")) {
        Files.writeString(file, table + '"' + cell + "\"\n");
        assertThat(shape(read(file).values().iterator().next().shape()).equalsTopo(shape(wkt)))
            .isTrue();
      }
    }
    for (String cell :
        List.of(wkt.substring(0, 40), "SRID=3857;" + wkt, "LINESTRING (1 2, 3 4)", "<Polygon>")) {
      Files.writeString(file, "name,lat,lon,any\nPark,45,10,\"" + cell + "\"\n");
      assertThatIllegalArgumentException()
          .isThrownBy(() -> read(file))
          .withMessageContaining("line 2: any holds an outline, but");
    }
    Files.writeString(file, "name,lat,lon,geom\nPoint (North) 2,45,10,POINT (10 45)\n");
    assertThat(squareMetres(read(file).values().iterator().next())).isBetween(19_000.0, 21_000.0);
  }

  @Test
  void anOutlineThatIsNotReadIsNeverTakenForItsPoint() throws Exception {
    String wkt =
        "POLYGON ((9.995 44.996, 10.005 44.996, 10.005 45.004, 9.995 45.004, 9.995 44.996))";
    byte[] wkb = new WKBWriter(2, ByteOrderValues.LITTLE_ENDIAN).write(shape(wkt));
    Path file = folder.resolve("park.csv");
    for (String cell :
        List.of(
            "MULTIPOINT ((10 45), (10.04 45))",
            wkt + " " + wkt.replace("10.005", "10.05"),
            "<http://www.opengis.net/def/crs/OGC/1.3/CRS84> " + wkt,
            "[[9.995,44.996],[10.005,44.996],[10.005,45.004]]",
            "0xE6100000" + WKBWriter.toHex(wkb),
            Base64.getEncoder().encodeToString(wkb))) {
      Files.writeString(file, "name,lat,lon,any\nPark,45,10,\"" + cell + "\"\n");
      assertThatIllegalArgumentException()
          .as(cell)
          .isThrownBy(() -> read(file))
          .withMessageContaining("line 2: any holds an outline, but");
    }
    for (String cell :
        List.of("MULTIPOINT ((10 45))", "45.00012, 10.00034", "Open 9.30 to 17.00")) {
      Files.writeString(file, "name,lat,lon,any\nPark,45,10,\"" + cell + "\"\n");
      assertThat(read(file)).as(cell).hasSize(1);
    }
  }

  @Test
  void aColumnThatMayHoldAnExtentIsNeverLeftOut() throws Exception {
    Path file = folder.resolve("park.csv");
    Map<String, String> unread =
        Map.of(
            "any", "b'\\x01\\x03\\x00\\x00\\x00\\x01\\x00\\x00\\x00\\x05'",
            "data", "[1, 3, 0, 0, 0, 1, 0, 0, 0, 5]",
            "Boundary", "_p~iF~ps|U_ulLnnqC_mqNvxq`@",
            "the_geom", "[BLOB]",
            "bbox", "9.99,44.99,10.01,45.01",
            "min_lat", "44.99",
            "geofence_radius", "800");
    for (Map.Entry<String, String> each : unread.entrySet()) {
      Files.writeString(
          file, "name,lat,lon,%s\nPark,45,10,\"%s\"\n".formatted(each.getKey(), each.getValue()));
      assertThatIllegalArgumentException()
          .as(each.getKey())
          .isThrownBy(() -> read(file))
          .withMessageContaining("line 2: " + each.getKey().toLowerCase(Locale.ROOT));
    }
    Files.writeString(
        file,
        "name,lat,lon,shape,Shape_Area,geometry,geom\nPark,45,10,Point,12345.678901234567,\"(45.000123, 10.000123)\",\n");
    assertThat(read(file)).hasSize(1);
  }

  @Test
  void wordsAreNoSizeAndNoOutline() throws Exception {
    Path file = folder.resolve("stop.csv");
    Files.writeString(
        file,
        "name,lat,lon,buffer_stop,fare_boundary\nQuay,45,10,no,Zones 1 and 2 and 3 (inner)\n");
    assertThat(read(file)).hasSize(1);
  }

  private Map<String, PlaceDefinition> read(Path file, String... options) throws IOException {
    return PlaceFile.read(
        file, CommandLine.populateCommand(new PlaceOptions(), options), PARAMETERS, known);
  }

  private static Geometry shape(String text) throws ParseException {
    return new WKTReader().read(text);
  }

  private static double squareMetres(PlaceDefinition place) throws ParseException {
    return shape(place.shape()).getArea()
        * Wgs84.metresPerDegreeOfLatitude(45)
        * Wgs84.metresPerDegreeOfLongitude(45);
  }
}
