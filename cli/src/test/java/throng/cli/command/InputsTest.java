package throng.cli.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.cli.places.PlaceFile;
import throng.cli.places.PlaceOptions;
import throng.cluster.folder.PlaceDefinition;
import throng.index.area.GeoJson;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.Parameters;
import throng.model.Place;

/** Files of places as other programs write them. In the JSON here, ' stands for ". */
class InputsTest {
  private static final String WEST =
      "'geometry':{'type':'Polygon','coordinates':[[[10,45],[10.1,45],[10,45.1]]]}";
  private static final String EAST =
      "{'type':'Feature','properties':{'name':'12'},'geometry':{'type':'Polygon','coordinates':[[[10.2,45],[10.3,45],[10.2,45.1]]]}}";
  private static final String HALL =
      "{'type':'Feature','properties':{'name':'Süd Hall'}," + WEST + "}";
  private static final String COLLECTION = "{'type':'FeatureCollection','features':[";
  private static final String NOWHERE = "{'type':'Feature','properties':null,'geometry':null}";

  @TempDir Path folder;

  private Path file(String json) throws IOException {
    return Files.writeString(folder.resolve("places.geojson"), json.replace('\'', '"'));
  }

  private static Map<String, PlaceDefinition> places(Path file) throws IOException {
    return PlaceFile.read(
        file,
        PlaceOptions.withMinStay(Duration.ofMinutes(1)),
        Parameters.defaults(new Bounds(9, 44, 11, 46), ClockSource.FEED),
        List.of(new Place(1, "Quay", "POLYGON ((9 44, 9.1 44, 9 44.1, 9 44))", 0, Place.FOREVER)));
  }

  private Map<String, PlaceDefinition> withProperties(String properties) throws IOException {
    return places(file("{'type':'Feature','properties':{" + properties + "}," + WEST + "}"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        HALL + "\r\n" + EAST + "\r\n\r\n",
        "\u001e" + HALL + "\n\u001e" + EAST + "\n",
        "[" + HALL + "," + EAST + "]",
        COLLECTION + HALL + "]}\n" + COLLECTION + EAST + "]}",
        COLLECTION + HALL + "," + NOWHERE + "," + EAST + "]}",
      })
  void waysOfListingFeaturesGiveTheSamePlacesAndTheSameArea(String json) throws IOException {
    Path clean = file(COLLECTION + HALL + "," + EAST + "]}");
    Map<String, PlaceDefinition> places = places(clean);
    var area = GeoJson.shape(Inputs.json(clean), "area");

    assertThat(places(file(json))).hasSize(2).containsExactlyEntriesOf(places);
    assertThat(GeoJson.shape(Inputs.json(file(json)), "area").toText()).isEqualTo(area.toText());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'Name':'Süd Hall'",
        "'NAME':'Süd Hall','name':null",
        "'Name':'Hall 3','name':'Süd Hall'",
        "'name':'Su\\u0308d\\u00a0 Hall '",
        "'name':'\\ufeffSüd Hall\\u200b'",
        "'name':'Süd Hall','floors':NaN",
      })
  void waysOfNamingAPlaceGiveOneName(String properties) throws IOException {
    assertThat(withProperties(properties)).containsOnlyKeys("Süd Hall");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'min_stay':'2m'                  | 120
          'MIN_STAY':'90 s'                | 90
          'minStay':'2m','min-stay':'120s' | 120
          'min_stay':0                     | 0
          'min_stay':null                  | 60
          'min_stay':''                    | 60
          'max_stay':'2m'                  | 60
          """)
  void aFeaturesOwnLeastStayComesFirst(String properties, long seconds) throws IOException {
    assertThat(withProperties("'name':'A'," + properties).get("A").minStayMillis())
        .isEqualTo(seconds * 1000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"60", "'60'", "'-1m'", "true", "{}", "'1m','Min_Stay':'2m'"})
  void anUnclearLeastStayIsRefused(String value) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> withProperties("'name':'A','min_stay':" + value))
        .withMessageContaining("properties.min_stay");
  }

  @Test
  void aNumberIsAName() throws IOException {
    assertThat(withProperties("'name':12")).containsOnlyKeys("12");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'Name':'A','NAME':'B' | could be Name or NAME, which differ
          'title':'A','id':1    | the properties are title, id
          'name':'A','name':'B' | Duplicate field 'name'
          'name':'A\\u0000'     | has the control character U+0000
          'name':NaN            | must be the place's name
          """)
  void anUnclearNameIsRefused(String properties, String cause) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> withProperties(properties))
        .withMessageContaining(cause);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'type':'Polygon','coordinates':[]",
        "'type':'MultiPolygon','coordinates':[[[]]]",
        "'type':'Point','coordinates':[]",
        "'type':'GeometryCollection','geometries':[{'type':'Polygon','coordinates':[]}]"
      })
  void anEmptyGeometryIsSkippedAsANullOneIs(String geometry) throws IOException {
    Path file =
        file(COLLECTION + HALL + "," + NOWHERE.replace("null}", "{" + geometry + "}}") + "]}");

    assertThat(places(file)).containsOnlyKeys("Süd Hall");
    assertThat(GeoJson.shape(Inputs.json(file), "area").getNumPoints()).isEqualTo(4);
  }

  @Test
  void everyFaultIsListedAtOnce() {
    String features =
        String.join(
            ",",
            HALL,
            EAST.replaceAll("'Polygon'.*]", "'Point','coordinates':[10,45]"),
            EAST.replace("'name'", "'ref'"),
            EAST.replace("10.3", "10.2001").replace("45.1", "45.0001"),
            HALL,
            HALL.replace("Süd Hall", "Quay"),
            HALL.replace("Süd", "Far").replace("10.1", "12"));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> places(file(COLLECTION + features + "]}")))
        .withMessageContainingAll(
            "features[1]: '12' is a Point",
            "features[2].properties.name",
            "features[3]: \"12\" covers",
            "features[4]: two places are named 'Süd Hall': this, and features[0]",
            "features[5]: two places are named 'Quay'",
            "features[6]: \"Far Hall\" is not inside the service area");
  }

  @Test
  void aFileWhoseFeaturesAllLackAGeometryIsRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> places(file(COLLECTION + NOWHERE + "]}")))
        .withMessageEndingWith("no Feature has a geometry");
  }
}
