package throng.cli.places;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.index.area.ZoneLocator;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.Grid;
import throng.model.Parameters;
import throng.model.Zone;
import throng.model.Zoning;
import throng.model.flows.ZoneTree;
import throng.proxy.catalog.FlowValidator;

class ZoneFileTest {
  private static final Parameters PARAMETERS =
      Parameters.defaults(new Bounds(10, 45, 10.1, 45.02), ClockSource.WALL);
  private static final String QUAY = zone("'id': 'quay', 'group': 'g', 'region': 'r'", 10, 10.02);

  @TempDir Path folder;
  private final List<String> notes = new ArrayList<>();

  @Test
  void aShapefilesExportReadsLikeACleanFile() throws IOException {
    Zoning clean = read(zone("'id': '7', 'group': 'g', 'region': 'r'", 10.02, 10.04), QUAY);
    String exported =
        collection(QUAY, zone("'ID ': 7.0, 'GROUP': ' g', 'Region': 'r'", 10.02, 10.04));

    assertThat(clean.zones()).map(Zone::id).containsExactly("7", "quay");
    assertThat(ZoneFile.read(Files.writeString(file(), exported, UTF_16), PARAMETERS, notes::add))
        .isEqualTo(clean);
    assertThat(notes).isEmpty();
    FlowValidator.checkZoning(clean);
  }

  @Test
  void aSliverBetweenZonesIsInTheNearestAndOtherGroundIsElsewhere() throws IOException {
    Zoning zoning =
        read(
            zone("'id': 'a'", 10, 10.02),
            zone("'id': 'b'", 10.0212, 10.05),
            zone("'id': 'c'", 11, 12));
    Grid grid = PARAMETERS.grid(PARAMETERS.initialRules());
    ZoneLocator locator = new ZoneLocator(grid, zoning);
    List<Integer> row = new ArrayList<>();
    for (int column = 0; column < grid.columns(); column++) {
      row.add(locator.zoneOf(grid.cell(column, 5)));
    }

    assertThat(row.subList(0, row.lastIndexOf(2))).containsOnly(1, 2).isSorted();
    assertThat(row).endsWith(ZoneTree.ELSEWHERE);
    assertThat(zoning.zones().get(1).region()).isEqualTo("b");
    assertThat(notes).hasSize(2).first().asString().startsWith("left out 1 of 3 zones");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'id': 'quay', 'group': 'g', 'region': 'r'      | 10.02   | 10.04   | zone 'quay' (features[1]) has the id of features[0]
          'id': 'hill', 'group': 'g', 'region': 'r'      | 10.01   | 10.04   | zone 'quay' (features[0]) overlaps zone 'hill'
          'id': 'hill', 'group': 'g', 'region': 's'      | 10.02   | 10.04   | group 'g' is in two regions: zone 'hill' says 's'
          'id': 'hill', 'region': 'r'                    | 10.02   | 10.04   | zone 'hill' (features[1]) has no 'group'
          'id': 'hill', 'group': 1.5, 'region': 'r'      | 10.02   | 10.04   | zone 'hill': features[1].properties.group must be
          'id': 'hill', 'group': 'g', 'region': 'r'      | 10.02   | 190     | zone 'hill': features[1]
          'id': 'hill', 'group': 'g', 'region': 'r'      | 10.02   | 10.02001| zone 'hill' (features[1]) holds the middle of no cell
          'id': 'elsewhere', 'group': 'g', 'region': 'r' | 10.02   | 10.04   | zone 'elsewhere' can't use the id
          'TAZ': 12                                      | 10.02   | 10.04   | features[1].properties needs an 'id'; it has TAZ
          """)
  void aFaultNamesItsZone(String properties, double west, double east, String message) {
    assertThatThrownBy(() -> read(QUAY, zone(properties, west, east)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageStartingWith(file().toString())
        .hasMessageContaining(message);
  }

  @Test
  void aFileWithNoZoneHereSaysWhy() {
    assertThatThrownBy(this::read).hasMessageEndingWith("it has no Feature");
    assertThatThrownBy(() -> read(zone("'id': 'a'", 45, 46)))
        .hasMessageContaining("longitude first");
  }

  @Test
  void aZoneThatOnlyTouchesTheServiceAreaIsLeftOut() throws IOException {
    Zoning zoning = read(zone("'id': 'a'", 9.9, 10.0002), zone("'id': 'b'", 10.0002, 10.05));

    assertThat(zoning.zones()).map(Zone::id).containsExactly("b");
    assertThat(notes).contains("left out 1 of 2 zones, which only touch the service area: a");
  }

  @Test
  void aRowsNumberIsNoIdBesideARealOne() throws IOException {
    assertThat(numbered("'tile_ID': 1, 'people': 50", "'tile_ID': 2, 'people': 60").zones())
        .map(Zone::id)
        .containsExactly("1", "2");
    assertThat(numbered("'OBJECTID': 0, 'km2': 1.5", "'OBJECTID': 1, 'km2': 2.5").zones())
        .map(Zone::id)
        .containsExactly("0", "1");
    assertThatThrownBy(() -> numbered("'TAZ': 4, 'GEOID': 'a'", "'TAZ': 5, 'GEOID': 'b'"))
        .hasMessageEndingWith("it may be TAZ or GEOID");
    assertThatThrownBy(() -> numbered("'COMUNE': 'a'", "'COMUNE': 'b'"))
        .hasMessageEndingWith("it may be COMUNE");
  }

  @Test
  void anOfficialIdStandsBesideAMeasureOrAnotherThingsCode() throws IOException {
    for (String name : List.of("zone_population", "postcode", "zip_code", "osm_id", "COMUNE")) {
      assertThat(idsBeside(name, 15146)).as(name).containsExactly("15146", "15147");
    }
    for (String name : List.of("population", "zone_population", "POP2021", "area_ha")) {
      assertThat(idsBeside(name, 1)).as(name).containsExactly("1", "2");
    }
    assertThatThrownBy(() -> idsBeside("postcode", 0)).hasMessageEndingWith("it may be postcode");
  }

  @Test
  void aZonesOwnCodeIsItsIdInRowsFromTheMiddleOfATable() throws IOException {
    for (String name : List.of("GEOID", "GEOID20", "zone_id", "TAZ", "tile_ID", "zone_code")) {
      assertThat(idsBeside(name, 57)).as(name).containsExactly("20121", "20122");
    }
    assertThat(idsBeside("area_code", 0)).containsExactly("20121", "20122");
    assertThat(idsBeside("COD_ACE", 57)).containsExactly("57", "58");
    assertThat(notes).anyMatch(note -> note.contains("COD_ACE"));
  }

  private List<String> idsBeside(String property, int firstId) throws IOException {
    return numbered(firstId, "'" + property + "': 20121", "'" + property + "': 20122")
        .zones()
        .stream()
        .map(Zone::id)
        .toList();
  }

  private Zoning numbered(String first, String second) throws IOException {
    return numbered(0, first, second);
  }

  private Zoning numbered(int from, String first, String second) throws IOException {
    return read(
        zone(first, 10, 10.02).replaceFirst("\\{", "{'id': '" + from + "', "),
        zone(second, 10.02, 10.04).replaceFirst("\\{", "{'id': '" + (from + 1) + "', "));
  }

  private Zoning read(String... features) throws IOException {
    return ZoneFile.read(Files.writeString(file(), collection(features)), PARAMETERS, notes::add);
  }

  private Path file() {
    return folder.resolve("zones.geojson");
  }

  private static String collection(String... features) {
    return ("{'type': 'FeatureCollection', 'features': [" + String.join(",", features) + "]}")
        .replace('\'', '"');
  }

  private static String zone(String properties, double west, double east) {
    return ("{'type': 'Feature', 'properties': {%1$s}, 'geometry': {'type': 'Polygon', 'coordinates':"
            + " [[[%2$s, 45], [%3$s, 45], [%3$s, 45.02], [%2$s, 45.02], [%2$s, 45]]]}}")
        .formatted(properties, west, east);
  }
}
